package portfolio

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestFilterIndexListsWhatAScanFinds(t *testing.T) {
	const accountCount, instrumentCount = 3, 20
	random, orders := rand.New(rand.NewPCG(1, 2)), OrderStore{OrderSet: NewOrderSet(1)}
	drawFilter := func() OrderFilter {
		// The first instrument has half of the orders, so that its pairs have long lists.
		return NewOrderFilter(random.Uint32N(accountCount), protocol.InstrumentID(random.IntN(2)*random.IntN(instrumentCount)))
	}
	listedCount := 0
	for round := range uint64(2000) {
		for i := range random.Uint64N(40) {
			filter := drawFilter()
			orders.insert(&Order{ClientOrderID: round<<8 + i, Account: uint32(filter >> 32), Instrument: protocol.InstrumentID(filter), Remaining: 1, ExpiryMS: NoDeadlineMS})
		}
		for _, slot := range orders.scanSlots(AnyOrder, orders.CountOrders()) {
			if random.IntN(20) == 0 {
				orders.Remove(slot)
			}
		}
		filter := drawFilter() | []OrderFilter{0, AnyAccount, AnyInstrument, AnyOrder}[random.IntN(4)]
		listed := orders.ListMatchingSlots(filter)
		require.Equal(t, orders.scanSlots(filter, orders.CountOrders()), slices.Sorted(slices.Values(listed)))
		listedCount += len(listed)
		if random.IntN(10) == 0 {
			orders.WithdrawOrders(listed, protocol.CloseCancelled, func(*Order) {})
			require.Empty(t, orders.ListMatchingSlots(filter))
		}
		for range min(len(orders.Withdrawn), 10) {
			orders.Remove(orders.Withdrawn.Pop().Slot)
		}
		for _, list := range orders.ByFilter.getLists() {
			require.LessOrEqual(t, len(list.slots), 2*list.orderCount, "a lookup reads at most twice what it returns")
		}
	}
	require.Greater(t, listedCount, 100_000)
}

func (x *FilterIndex) getLists() map[OrderFilter]*slotList {
	if x == nil {
		return nil
	}
	return x.lists
}
