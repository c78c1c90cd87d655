package state

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// The trader takes several steps, between which batches cancel, reuse, fill, sweep and withdraw its orders.
func TestLaterBatchesChangeNoCaptureOfALargeTrader(t *testing.T) {
	t.Parallel()
	const orderCount, minPrice, priceCount, maker, buyer = 60_000, 1000, 2000, 1, 2
	genesis, random := protocoltest.NewGenesis(), rand.New(rand.NewPCG(1, 5))
	genesis.Allocations[0].Amount = 1 << 50
	newOrder := func(trader protocol.TraderID, id uint64, side protocol.Side, price, lots int64) protocol.Operation {
		return protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
			ClientOrderID: id, Account: protocol.AccountID(trader) * protocoltest.AccountsPerTrader, Side: side,
			TimeInForce: protocol.GoodTillCancelled, Price: price, Quantity: lots,
		}}
	}
	generator := ledgertest.NewGenerator(t, genesis, 1)
	ids, asks, replacements := []uint64{0, math.MaxUint64}, []protocol.Operation{}, []protocol.Operation{}
	for len(ids) < orderCount {
		ids = append(ids, random.Uint64())
	}
	for i, id := range ids {
		asks = append(asks, newOrder(maker, id, protocol.SideSell, minPrice+random.Int64N(priceCount), 2))
		if i%10 < 2 {
			replacements = append(replacements, protocol.Operation{Kind: protocol.OperationCancelOrder, TargetOrderID: id})
		}
	}
	buyLots := func(lots int64) map[protocol.TraderID][]protocol.Operation {
		return map[protocol.TraderID][]protocol.Operation{buyer: {newOrder(buyer, 1, protocol.SideBuy, minPrice+priceCount, lots)}}
	}
	for _, operations := range []map[protocol.TraderID][]protocol.Operation{
		{maker: asks}, buyLots(101), {maker: replacements}, {maker: asks[:orderCount/10]}, buyLots(2),
		buyLots(orderCount * 2 / 3), {maker: {{Kind: protocol.OperationCancelAll}}}, {},
	} {
		generator.ClearOperations(operations)
	}
	for _, batchesPerStep := range []int{1, len(generator.Entries)} {
		state := New(Config{Genesis: genesis, Shards: allShards})
		require.NoError(t, state.Apply(generator.Entries[0]))
		expected, capture, entries := state.TakeSnapshot(nil), state.StartCapture(), generator.Entries[1:]
		var actual *Encoding
		for actual == nil {
			isWithinTrader := capture.nextOrderID > 0
			for count := 0; (isWithinTrader || batchesPerStep > 1) && count < batchesPerStep && len(entries) > 0; count++ {
				require.NoError(t, state.Apply(entries[0]))
				entries = entries[1:]
			}
			actual = capture.EncodeRows()
		}
		require.Empty(t, entries)
		var produced []byte
		traderCount := 0
		actual.ProducePieces(func(section int, piece []byte) {
			if produced = append(produced, piece...); section == traderSection {
				traderCount++
			}
		})
		require.Equal(t, protocoltest.TraderCount, traderCount)
		require.True(t, bytes.Equal(expected.Data, produced))
		require.True(t, bytes.Equal(expected.Data, actual.Join(nil).Data), "%d batches per step", batchesPerStep)
	}
}
