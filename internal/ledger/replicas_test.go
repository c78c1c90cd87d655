package ledger

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/matcher/feed"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// maxPromotionBatches bounds the time from an amendment, or from the start of its hosts, to their first batch as voters.
const maxPromotionBatches = 60

// voterSchedule stands in for the matchers' sequencer.
type voterSchedule struct {
	sequencer.VoterSchedule
	// isUnstated makes the batches those of release 0.5.0.
	isUnstated bool
}

// selectVoters promotes the configuration that f + 1 running feeds find ready.
func (h *harness) selectVoters(batch uint64) *protocol.Voters {
	schedule := &h.schedule
	switch {
	case schedule.isUnstated || len(h.Network.LiveAmendments()) == 0:
		return nil
	case !schedule.IsSet:
		number := h.Network.ConfigurationAt(batch).Number
		schedule.Voters, schedule.IsSet = protocol.Voters{Current: number, Next: number}, true
	default:
		reportCounts, previous := map[uint32]int{}, schedule.VoterSchedule
		for index, matcherFeed := range h.feeds {
			number := matcherFeed.FindReadyConfiguration(batch, previous.Voters)
			if h.GetEnvironment(node.Matcher(index)) != nil {
				reportCounts[number]++
			}
			if reportCounts[number] > h.Network.MaxFaulty() {
				schedule.VoterSchedule = previous.ApplyReadyConfiguration(h.Network, batch, number)
				break
			}
		}
	}
	return new(schedule.Voters)
}

func deriveReplicaKey(id node.ID) *signature.PrivateKey {
	if id.Generation == 0 {
		return protocoltest.DeriveKey("ledger", id.Index)
	}
	return protocoltest.DeriveKey(fmt.Sprint("ledger-generation-", id.Generation), id.Index)
}

// newInitializedDisk returns the data directory that 'kiwara init' creates for the key of id.
func newInitializedDisk(t *testing.T, id node.ID) *memoryfs.Disk {
	disk := memoryfs.New()
	require.NoError(t, witnessfile.RecordUnusedKey(disk.Root(), deriveReplicaKey(id).PublicKey()))
	return disk
}

// startReplica starts the process with the key of id. One that exits as retired is in h.retired until its next start.
func (h *harness) startReplica(id node.ID, disk *memoryfs.Disk) *Node {
	delete(h.retired, id)
	h.StartNode(id, func(environment *nodetest.Environment) node.Core {
		failTest := environment.OnFail
		environment.OnFail = func(err error) {
			if !errors.Is(err, node.ErrRetired) {
				failTest(err)
			}
			h.retired[id] = true
		}
		config := Config{Genesis: h.Genesis, Network: h.Network, Index: id.Index, Key: deriveReplicaKey(id), FS: disk.Root(), Archive: h.archivePolicy}
		h.replicas[id], h.replicaDisks[id] = New(slowQueueEnvironment{environment, &h.queueDelay}, config), disk
		if id.Generation == 0 {
			h.nodes[id.Index], h.disks[id.Index] = h.replicas[id], disk
		}
		return h.replicas[id]
	})
	return h.replicas[id]
}

// replaceLedgerKey returns the next generation of the node at index, whose amendment takes effect in effectiveBatch.
func (h *harness) replaceLedgerKey(index int, effectiveBatch uint64) node.ID {
	id := h.Network.LatestConfiguration().GetReplica(index)
	id.Generation++
	member := h.Network.GetMember(node.Ledger(index))
	member.Key, member.Address = deriveReplicaKey(id).PublicKey(), fmt.Sprint("replacement.example:", 7000+effectiveBatch)
	protocoltest.Amend(h.Network, effectiveBatch, h.Network.ProposeMemberChange(node.Ledger(index), member))
	return id
}

// changePlacement adopts hosts, and starts the nodes that it adds.
func (h *harness) changePlacement(addedCount int, hosts ...[]int) {
	var added []protocol.Member
	for range addedCount {
		added = append(added, protocoltest.NewLedgerMember(len(h.nodes)))
		h.nodes, h.disks = append(h.nodes, nil), append(h.disks, nil)
	}
	protocoltest.Amend(h.Network, uint64(len(h.Entries))+2, h.Network.NewPlacementChange(hosts, added, nil))
	for index := len(h.nodes) - addedCount; index < len(h.nodes); index++ {
		h.startLedger(index, memoryfs.New())
	}
}

// newThreeNodeHarness returns a harness whose three ledger nodes have every shard, and have settled batchCount batches.
func newThreeNodeHarness(t *testing.T, batchCount int) *harness {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.SnapshotIntervalBatches = 20
	h := newHarnessWithGenesis(t, genesis)
	h.settleBatches(batchCount, recoveryTimeout)
	return h
}

// newMovingHarness returns a harness that moves every shard from the nodes 0, 1 and 2 to hosts from batch 5, and has settled batch 3.
func newMovingHarness(t *testing.T, hosts ...int) *harness {
	h := newThreeNodeHarness(t, 3)
	h.moveShards(hosts...)
	return h
}

// moveShards gives every shard to hosts, and starts those that are new.
func (h *harness) moveShards(hosts ...int) {
	h.changePlacement(max(0, slices.Max(hosts)+1-len(h.nodes)), slices.Repeat([][]int{hosts}, h.Network.Parameters.ShardCount)...)
}

// settleUntilPromoted settles batches until the latest configuration has settled one.
func (h *harness) settleUntilPromoted() {
	h.t.Helper()
	for range maxPromotionBatches {
		h.settleBatches(1, recoveryTimeout)
		if h.schedule.Current == h.Network.LatestConfiguration().Number {
			return
		}
	}
	require.Fail(h.t, "no promotion", "the voters are %+v", h.schedule.Voters)
}

func (h *harness) restartLedgers(indexes ...int) {
	for _, index := range indexes {
		h.startLedger(index, h.disks[index])
	}
}

func (h *harness) stopLedgers(indexes ...int) {
	for _, index := range indexes {
		h.StopNode(node.Ledger(index))
	}
}

func (h *harness) publishBatches(count int) {
	for range count {
		h.publishBatch(h.GenerateBatch())
		h.RunFor(batchInterval)
	}
}

// startSurvey starts matcher 0 without any result, as after a restore.
func (h *harness) startSurvey() *feed.Survey {
	h.startFeed(0)
	return h.feeds[0].Survey()
}

func (h *harness) startFeed(index int) {
	h.StartNode(node.Matcher(index), func(environment *nodetest.Environment) node.Core {
		h.feeds[index] = feed.New(environment, h.Network, index)
		return feedCore{h.feeds[index]}
	})
}

// startMatchers starts every matcher with the results that may be unsettled.
func (h *harness) startMatchers() {
	for index := range h.feeds {
		h.startFeed(index)
	}
	for _, entry := range h.Entries[h.Network.ComputeProvenSettledBatch(uint64(len(h.Entries))):] {
		h.publishBatch(entry)
	}
}

// dropFetches loses every request for the slices of a batch that isLost selects.
func (h *harness) dropFetches(isLost func(batch uint64) bool) {
	h.Intercept = func(packet *nodetest.Packet) bool {
		fetch, err := ledgerrpc.DecodeFetch(packet.Payload)
		return packet.Kind != ledgerrpc.KindFetch || err != nil || len(fetch.Shards) == 0 || !isLost(fetch.Batch)
	}
}

// requireReadableHistory reads some traders' batches from 1 through lastBatch as a gateway does.
func (h *harness) requireReadableHistory(lastBatch uint64) {
	h.t.Helper()
	entries, _ := h.readAllHistory(ledgerclient.HistoryQuery{Traders: []protocol.TraderID{2, 5}, LastBatch: lastBatch})
	require.NotEmpty(h.t, entries)
}
