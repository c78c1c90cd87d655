package exchange

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/protocol"
)

// Run it with -race too. The trader's slots span both kinds of page.
func TestPendingSnapshotsKeepTheOrdersOfALargeTrader(t *testing.T) {
	t.Parallel()
	const orderCount, minPrice, priceCount = container.FirstPageLength + container.LaterPageLength/2, 1000, 2000
	random, h := rand.New(rand.NewPCG(1, 21)), newHarness(t, useLargeBalances)
	h.exchange.batch.Thresholds.SharedCommitBytes, h.exchange.batch.Thresholds.MassCloseOrders = 1<<14, orderCount/5
	drawAsk := func(id uint64) protocol.Operation {
		return placeOrder(id, protocol.AccountID(2+id%2), sell, 3, minPrice+random.Int64N(priceCount))
	}
	submitOperations := func(count int, draw func(index uint64) protocol.Operation) {
		operations := make([]protocol.Operation, count)
		for index := range operations {
			operations[index] = draw(uint64(index))
		}
		h.submitAll(1, operations)
	}
	buyLots := func(lots int64) { h.submit(2, placeOrder(1, 4, buy, lots, minPrice+priceCount)) }
	steps := []func(){
		func() { submitOperations(orderCount, drawAsk) },
		func() { buyLots(100) },
		func() {
			submitOperations(orderCount/3, func(index uint64) protocol.Operation { return cancelOrder(3 * index) })
		},
		func() {
			submitOperations(orderCount/2, func(index uint64) protocol.Operation { return drawAsk(3 * index) })
		},
		func() { buyLots(orderCount/4 + 1) },
		func() {
			h.submit(1, protocol.Operation{Kind: protocol.OperationCancelAll, FilterByAccount: true, Account: 2})
		},
		func() {},
		func() { buyLots(5 * orderCount / 4) },
		func() { submitOperations(1000, drawAsk) },
	}
	var readers sync.WaitGroup
	expected := map[*Snapshot][]byte{}
	for _, submitStep := range steps {
		submitStep()
		input := h.takeInput()
		speculateRandomly(t, h.exchange, input, random)
		_, err := h.exchange.ApplyBatch(input)
		require.NoError(t, err)
		snapshot := h.exchange.Snapshot()
		encoded := snapshot.Append(nil)
		expected[snapshot] = encoded
		readers.Go(func() { assert.True(t, bytes.Equal(encoded, snapshot.Append(nil))) })
	}
	readers.Wait()
	for snapshot, encoded := range expected {
		require.True(t, bytes.Equal(encoded, snapshot.Append(nil)), "batch %d", snapshot.Header().Batch)
	}
}

// Restore divides the traders among tasks, and starts the largest first.
func TestRestoreKeepsThePriorityAmongLargeTraders(t *testing.T) {
	t.Parallel()
	const orderCount, price = 1000, 100
	h := newHarness(t, useLargeBalances)
	for range 2 {
		for trader := range protocol.TraderID(3) {
			asks := placeUnitOrders(int(1+trader)*orderCount, protocol.AccountID(2+2*trader), sell, price)
			for i := range asks {
				asks[i].Order.ClientOrderID += h.exchange.Header().Batch << 32
			}
			h.submitAll(1+trader, asks)
		}
		h.clearBatch()
	}
	listQueue := func(e *Exchange) (queue []orderKey) {
		restored := &e.batch.Books[0]
		for index := restored.Sides[sell].Levels[0].Head; index != 0; index = restored.Entries.At(index).Next {
			queue = append(queue, orderKey{uint32(restored.Entries.At(index).Trader), restored.Entries.At(index).ClientOrderID})
		}
		return queue
	}
	require.Len(t, listQueue(h.exchange), 12*orderCount)
	require.True(t, slices.Equal(listQueue(h.exchange), listQueue(h.restoreReplica(1))))
}
