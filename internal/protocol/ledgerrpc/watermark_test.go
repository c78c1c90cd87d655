package ledgerrpc

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const moveBatch = 1000

// newMovingWatermark returns the Watermark of a network that moves every shard from the ledger nodes
// 0, 1 and 2 to 0, 3 and 4 at moveBatch, and a function that makes nodes announce every shard.
func newMovingWatermark() (watermark *Watermark, announce func(batch uint64, ledgers ...int)) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	hosts := slices.Repeat([][]int{{0, 3, 4}}, network.Parameters.ShardCount)
	protocoltest.Amend(network, moveBatch, network.NewPlacementChange(hosts, []protocol.Member{protocoltest.NewLedgerMember(3), protocoltest.NewLedgerMember(4)}, nil))
	watermark = NewWatermark(network)
	return watermark, func(batch uint64, ledgers ...int) {
		for _, ledger := range ledgers {
			watermark.Update(ledger, Progress{DurableBatch: batch, IsReassigned: true, Shards: network.GenesisPlacement().ListShards(0)})
		}
	}
}

func TestHostsOfAPendingPlacementProveNothing(t *testing.T) {
	watermark, announce := newMovingWatermark()
	announce(20, 0, 3, 4)
	require.Zero(t, watermark.Batch())
	require.False(t, watermark.IsCurrent())
	require.EqualValues(t, uint64(math.MaxUint64), watermark.GetUpperBound())

	announce(25, 1, 2)
	require.EqualValues(t, 25, watermark.Batch())
	require.EqualValues(t, 25, watermark.GetUpperBound())
}

func TestPendingPlacementNeedsNoRunningHost(t *testing.T) {
	watermark, announce := newMovingWatermark()
	announce(25, 0, 1, 2)
	require.EqualValues(t, 25, watermark.GetUpperBound())
	require.Equal(t, [][]int{{0, 1, 2}}, watermark.ListPossibleSettlers(0))
}

func TestMajorityOfOnePlacementSettlesUntilTheNextHasTakenOver(t *testing.T) {
	watermark, announce := newMovingWatermark()
	announce(moveBatch+1, 1, 2)
	require.EqualValues(t, moveBatch+1, watermark.Batch(), "the old hosts settle while the new ones do not run")
	require.Equal(t, [][]int{{0, 1, 2}, {0, 3, 4}}, watermark.ListPossibleSettlers(0))

	announce(moveBatch+2, 1, 3)
	require.EqualValues(t, moveBatch+1, watermark.Batch(), "one old and one new host are a majority of neither placement")

	announce(moveBatch+2, 4)
	require.EqualValues(t, moveBatch+2, watermark.Batch())
	require.Equal(t, [][]int{{0, 3, 4}}, watermark.ListPossibleSettlers(0))
	announce(moveBatch+3, 1, 2)
	require.EqualValues(t, moveBatch+2, watermark.Batch(), "a starting node would not wait for the old hosts")
}

func TestRemovedHostsAreNotAwaited(t *testing.T) {
	watermark, announce := newMovingWatermark()
	announce(2*moveBatch, 0, 3, 4)
	require.EqualValues(t, 2*moveBatch, watermark.GetUpperBound())
}

// A starting node creates its Watermark before it adopts its stored amendments.
func TestHostThatALaterAdoptedAmendmentRemovesIsNotAwaited(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	watermark := NewWatermark(network)
	hosts := slices.Repeat([][]int{{1, 2, 3}}, network.Parameters.ShardCount)
	protocoltest.Amend(network, moveBatch, network.NewPlacementChange(hosts, []protocol.Member{protocoltest.NewLedgerMember(3)}, nil))
	for _, ledger := range hosts[0] {
		watermark.Update(ledger, Progress{DurableBatch: 2 * moveBatch, IsReassigned: true, Shards: network.LatestPlacement().ListShards(ledger)})
	}
	require.EqualValues(t, 2*moveBatch, watermark.GetUpperBound())
}
