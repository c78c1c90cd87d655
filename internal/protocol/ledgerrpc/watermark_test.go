package ledgerrpc

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/internode"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const moveBatch = 1000

var (
	oldVoters        = protocol.Voters{}
	transitionVoters = protocol.Voters{Next: 1}
	newVoters        = protocol.Voters{Current: 1, Next: 1}
)

// moveShards moves every shard from the ledger nodes 0, 1 and 2 to 0, 3 and 4 at moveBatch.
func moveShards(network *protocol.Network) {
	hosts := slices.Repeat([][]int{{0, 3, 4}}, network.Parameters.ShardCount)
	protocoltest.Amend(network, moveBatch, network.NewPlacementChange(hosts, []protocol.Member{protocoltest.NewLedgerMember(3), protocoltest.NewLedgerMember(4)}, nil))
}

func newMovingWatermark() *Watermark {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	moveShards(network)
	return NewWatermark(network)
}

// announceBatch makes ledgers announce every shard as witnesses.
func announceBatch(watermark *Watermark, batch uint64, voters protocol.Voters, ledgers ...int) {
	for _, ledger := range ledgers {
		shards := watermark.network.GenesisPlacement().ListShards(0)
		watermark.Update(internode.Ledger(ledger), Progress{DurableBatch: batch, Voters: voters, IsWitness: true, Shards: shards})
	}
}

func TestWatermarkNeedsAMajorityOfCurrentReplicas(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	watermark := NewWatermark(network)
	for _, step := range []struct {
		description   string
		ledger        int
		progress      Progress
		expectedBatch uint64
	}{
		{"one replica is no majority", 0, Progress{Incarnation: 1, DurableBatch: 5}, 0},
		{"the second highest counts", 1, Progress{Incarnation: 1, DurableBatch: 3}, 3},
		{"a reordered announcement is ignored", 0, Progress{Incarnation: 1, DurableBatch: 2}, 3},
		{"the first replica still counts", 2, Progress{Incarnation: 1, DurableBatch: 4}, 4},
		{"a wipe does not lower the watermark", 0, Progress{Incarnation: 2}, 4},
		{"the wiped replica no longer counts", 1, Progress{Incarnation: 1, DurableBatch: 5}, 4},
	} {
		previousBatch := watermark.Batch()
		step.progress.Shards = network.GenesisPlacement().ListShards(step.ledger)
		require.Equal(t, step.expectedBatch > previousBatch, watermark.Update(internode.Ledger(step.ledger), step.progress), step.description)
		require.Equal(t, step.expectedBatch, watermark.Batch(), step.description)
	}
}

func TestAnnouncementCountsOnlyForItsShardsAndUntilItsLinkCloses(t *testing.T) {
	watermark := NewWatermark(protocoltest.NewFixtureNetwork())
	announceBatch(watermark, 300, oldVoters, 0)
	watermark.Update(internode.Ledger(1), Progress{DurableBatch: 300, Shards: []int{1, 3, 9}})
	require.Equal(t, []uint64{0, 300, 0, 300}, watermark.ShardBatches())
	watermark.Remove(internode.Ledger(0))
	announceBatch(watermark, 300, oldVoters, 1)
	require.Zero(t, watermark.Batch())
}

func TestOnlyTheCurrentVotersOfABatchSettleIt(t *testing.T) {
	watermark := newMovingWatermark()
	announceBatch(watermark, moveBatch, transitionVoters, 0)
	announceBatch(watermark, moveBatch+1, transitionVoters, 3, 4)
	require.Zero(t, watermark.Batch(), "the next voters are no write quorum")
	require.False(t, watermark.IsCurrent())

	announceBatch(watermark, moveBatch+1, transitionVoters, 1, 2)
	require.EqualValues(t, moveBatch+1, watermark.Batch())

	announceBatch(watermark, moveBatch+20, newVoters, 1, 2, 3)
	require.EqualValues(t, moveBatch+1, watermark.Batch(), "former voters settle nothing")

	announceBatch(watermark, moveBatch+20, newVoters, 4)
	require.EqualValues(t, moveBatch+20, watermark.Batch())
	require.Equal(t, newVoters, watermark.Voters())
	require.Equal(t, []internode.ID{internode.Ledger(0), internode.Ledger(3), internode.Ledger(4), internode.Ledger(1), internode.Ledger(2)}, watermark.ListShardReplicas(0))
}

// The node has missed the amendment, and hears only the former voters.
func TestFormerVotersSettleNothingForANodeThatLacksTheAmendment(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	watermark := NewWatermark(network)
	announceBatch(watermark, 20, oldVoters, 0, 1, 2)
	announceBatch(watermark, 2*moveBatch, newVoters, 0, 1, 2)
	require.EqualValues(t, 20, watermark.Batch())
	require.EqualValues(t, uint64(math.MaxUint64), watermark.GetUpperBound())

	moveShards(network)
	announceBatch(watermark, 2*moveBatch, newVoters, 3)
	require.EqualValues(t, 2*moveBatch, watermark.Batch())
}

func TestEachKeyOfANodeIsAReplica(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	protocoltest.Amend(network, moveBatch, network.ProposeMemberChange(internode.Ledger(1), protocoltest.NewLedgerMember(9)))
	watermark, successor := NewWatermark(network), internode.Ledger(1).WithGeneration(1)
	progress := Progress{DurableBatch: moveBatch, Voters: transitionVoters, Shards: network.GenesisPlacement().ListShards(1)}
	watermark.Update(internode.Ledger(1), progress)
	watermark.Update(successor, progress)
	require.Zero(t, watermark.Batch(), "two keys of one node are no majority")

	announceBatch(watermark, 2*moveBatch, newVoters, 0, 1)
	require.EqualValues(t, moveBatch, watermark.Batch())
	progress.DurableBatch, progress.Voters = 2*moveBatch, newVoters
	watermark.Update(successor, progress)
	require.EqualValues(t, 2*moveBatch, watermark.Batch())
}

func TestUpperBoundNeedsEveryVoterOfTheHighestBatch(t *testing.T) {
	for name, test := range map[string]struct {
		voters     protocol.Voters
		ledgers    []int
		isExpected bool
	}{
		"no host of a pending move":      {oldVoters, []int{0, 1, 2}, true},
		"only the hosts of that move":    {oldVoters, []int{0, 3, 4}, false},
		"a silent voter":                 {oldVoters, []int{0, 1}, false},
		"only the current ones of both":  {transitionVoters, []int{0, 1, 2}, false},
		"only the next ones of both":     {transitionVoters, []int{0, 3, 4}, false},
		"both configurations":            {transitionVoters, []int{0, 1, 2, 3, 4}, true},
		"no former voter after the move": {newVoters, []int{0, 3, 4}, true},
		"only former voters":             {newVoters, []int{0, 1, 2}, false},
	} {
		watermark := newMovingWatermark()
		announceBatch(watermark, 2*moveBatch, test.voters, test.ledgers...)
		require.Equal(t, test.isExpected, watermark.GetUpperBound() == 2*moveBatch, name)
	}
}

func TestWipedFormerVotersGiveNoUpperBound(t *testing.T) {
	watermark := newMovingWatermark()
	for ledger := range 3 {
		watermark.Update(internode.Ledger(ledger), Progress{Shards: watermark.network.GenesisPlacement().ListShards(ledger)})
	}
	require.EqualValues(t, uint64(math.MaxUint64), watermark.GetUpperBound())
}

func BenchmarkWatermarkOfOneBatch(b *testing.B) {
	for _, shardCount := range []int{32, 1024} {
		b.Run(fmt.Sprint(shardCount, " shards on 3 nodes"), func(b *testing.B) {
			genesis := protocoltest.NewGenesis()
			genesis.Parameters.ShardCount = shardCount
			network := protocoltest.NewNetwork(genesis)
			watermark, shards := NewWatermark(network), network.GenesisPlacement().ListShards(0)
			progress := Progress{Shards: shards, ReadyShards: shards, CompleteShards: shards}
			for b.Loop() {
				progress.DurableBatch++
				for ledger := range network.Ledgers {
					decoded, _ := DecodeProgress(progress.Message().Payload)
					watermark.Update(internode.Ledger(ledger), decoded)
				}
			}
			require.Equal(b, progress.DurableBatch, watermark.Batch())
		})
	}
}
