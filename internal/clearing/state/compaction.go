package state

import (
	"kiwara.example/kiwara/internal/clearing/book"
	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/protocol"
)

// These constants bound the time that CompactSparseStores takes. They affect no output.
const (
	// compactionIntervalBatches is the distance between two checks of one trader or book.
	compactionIntervalBatches = 32
	// maxCompactedOrders bounds the orders that one call moves. A store with more has a provisioned trader.
	maxCompactedOrders = 1 << 14
)

// CompactSparseStores frees the memory that some traders and books no longer use, so that the state limit bounds
// memory. It must be called between batches.
func (s *State) CompactSparseStores() {
	first, remainingOrders := int(s.LastHeader.Batch%compactionIntervalBatches), maxCompactedOrders
	for id := first; id < len(s.Traders); id += compactionIntervalBatches {
		if orders := &s.Traders[id].Orders; container.IsSparse(orders.CountOrders(), orders.Slots.GetLength()) && orders.CountOrders() <= remainingOrders {
			remainingOrders -= orders.CountOrders()
			s.GetWritableTrader(protocol.TraderID(id)).Orders.Compact()
		}
	}
	for id := first; id < len(s.Books); id += compactionIntervalBatches {
		if b := &s.Books[id]; b.IsSparse() && b.CountOrders() <= remainingOrders {
			remainingOrders -= b.CountOrders()
			b.Compact(s.relinkOrder)
		}
	}
}

func (s *State) relinkOrder(entry *book.Entry, index uint32) {
	orders := &s.GetWritableTrader(entry.Trader).Orders
	orders.Slots.At(orders.Find(entry.ClientOrderID)).BookEntry = index
}

// emptyHoldingsIntervalBatches is the distance between two checks of one trader by FreeIdleEmptyHoldings. It reaches the snapshots.
const emptyHoldingsIntervalBatches = 32

// FreeIdleEmptyHoldings frees the excess empty holdings that no posting has freed, such as those from earlier rules, or
// of a trader whose orders have closed since. It must be called after each batch.
func (s *State) FreeIdleEmptyHoldings() {
	rules := s.Network.RulesAt(s.LastHeader.Batch)
	if rules < protocol.Rules4 {
		return
	}
	for id := int(s.LastHeader.Batch % emptyHoldingsIntervalBatches); id < len(s.Traders); id += emptyHoldingsIntervalBatches {
		if s.Traders[id].HasExcessEmptyHoldings(rules) {
			s.GetWritableTrader(protocol.TraderID(id)).FreeEmptyHoldings()
		}
	}
}
