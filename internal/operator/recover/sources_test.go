package recover

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// newRequest describes a network whose three ledger nodes host every shard.
func newRequest() *Request {
	genesis := protocoltest.NewGenesis()
	genesis.Ledgers = genesis.Ledgers[:3]
	return &Request{Loss: LostMatchers, Genesis: genesis, Network: protocoltest.NewNetwork(genesis), StoppedAt: time.UnixMilli(9000), OnBatch: func(uint64) {}}
}

// addLedgerSource adds a directory that holds the batches up to lastBatch, and returns its disk.
func addLedgerSource(t *testing.T, request *Request, index int, lastBatch uint64) *memoryfs.Disk {
	return addVotingSource(t, request, index, lastBatch, nil)
}

// addVotingSource is addLedgerSource for batches that state voters, unless that is nil.
func addVotingSource(t *testing.T, request *Request, index int, lastBatch uint64, voters *protocol.Voters) *memoryfs.Disk {
	disk := memoryfs.New()
	source, network := Source{node.Ledger(index), disk.Root()}, request.Network
	logs, err := openLogs(network, source, nil)
	require.NoError(t, err)
	cleared := exchange.New(request.Genesis, network, 1)
	for batch := range lastBatch {
		result, err := cleared.ApplyBatch(&protocol.BatchInput{Batch: batch + 1, TimeMS: 1000, Voters: voters})
		require.NoError(t, err)
		entry := ledgerrpc.NewEntry(result.Header, result.Slices, result.SliceTree)
		for signer := range network.Quorum() {
			require.NoError(t, entry.Certificate.Signatures.Sign(network, protocoltest.DeriveKey("matcher", signer), batch+1, result.Header.Digest(network)))
		}
		logs[0].Append(entry.SelectShards(logs[0].shards))
		require.NoError(t, logs[0].Sync())
	}
	require.NoError(t, closeLogs(logs))
	request.Sources = append(request.Sources, source)
	return disk
}

func tryBuildPlan(t *testing.T, request *Request) error {
	attempt := *request
	attempt.Network = request.Network.Clone()
	_, err := BuildPlan(t.Context(), attempt, memoryfs.New().Root())
	return err
}

func TestPlanRefusesAnUnreadableLogThatMayHoldSettledBatches(t *testing.T) {
	for _, loss := range []Loss{LostMatchers, LostEverything} {
		request := newRequest()
		request.Loss = loss
		disk := addLedgerSource(t, request, 0, 3)
		addLedgerSource(t, request, 2, 1)
		disk.UnreadablePrefix = "000000000001.log"
		require.ErrorContains(t, tryBuildPlan(t, request), "has read errors", "loss %v", loss)

		withThirdReplica := *request
		addLedgerSource(t, &withThirdReplica, 1, 1)
		require.NoError(t, tryBuildPlan(t, &withThirdReplica), "the other replicas show that batch 2 has not settled")

		disk.UnreadablePrefix = ""
		require.EqualValues(t, 3, buildSignedPlan(t, *request).Plan.LastBatch)
	}
}

// Old backups of a shard's replicas pass for a read quorum, so only another source can show that they are stale.
func TestPlanRefusesBackupsThatEndBeforeAProvenSettledBatch(t *testing.T) {
	t.Parallel()
	const backupBatch = 3
	request := newRequest()
	addLedgerSource(t, request, 0, backupBatch)
	addLedgerSource(t, request, 1, backupBatch)
	request.ReachedBatch = backupBatch + request.Network.Parameters.MaxUnsettledBatches
	require.NoError(t, tryBuildPlan(t, request))
	request.ReachedBatch++
	require.ErrorContains(t, tryBuildPlan(t, request), "they show that batch 4 has settled")
	request.Loss = LostEverything
	require.NoError(t, tryBuildPlan(t, request))
}

func TestTwoCopiesOfOneDirectoryAreOneReplica(t *testing.T) {
	request := newRequest()
	addLedgerSource(t, request, 0, 1)
	addLedgerSource(t, request, 0, 1)
	require.ErrorContains(t, tryBuildPlan(t, request), "batch 2 may have settled")
	addLedgerSource(t, request, 1, 1)
	require.NoError(t, tryBuildPlan(t, request))
}

func TestPendingHostsCanSettleABatchOnlyOnceTheirFirstBatchMayBeCut(t *testing.T) {
	tryWithPendingHosts := func(excessBatches uint64) error {
		request := newRequest()
		network, hosts := request.Network, slices.Repeat([][]int{{2, 3, 4}}, request.Network.Parameters.ShardCount)
		added := []protocol.Member{protocoltest.NewLedgerMember(3), protocoltest.NewLedgerMember(4)}
		addLedgerSource(t, request, 0, 100)
		addLedgerSource(t, request, 1, 100)
		protocoltest.Amend(network, 100+network.Parameters.MaxUnsettledBatches+excessBatches, network.NewPlacementChange(hosts, added, nil))
		return tryBuildPlan(t, request)
	}
	require.ErrorContains(t, tryWithPendingHosts(0), "batch 101 may have settled")
	require.NoError(t, tryWithPendingHosts(1))
}

func TestPlanNeedsAnAnswerFromEveryStore(t *testing.T) {
	request, mounted, unmounted := newRequest(), t.TempDir(), t.TempDir()
	addLedgerSource(t, request, 0, 1)
	_, err := objectstore.CreateDirectory("network", mounted, "")
	require.NoError(t, err)
	stores, err := objectstore.Open("network", mounted, unmounted)
	require.NoError(t, err)
	request.Loss, request.Stores = LostEverything, stores
	require.ErrorContains(t, tryBuildPlan(t, request), unmounted)
	request.Stores = stores[:1]
	require.NoError(t, tryBuildPlan(t, request))
}
