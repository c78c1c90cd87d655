package fix

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quickfixgo/enum"
)

// An order chain is a NewOrderSingle and its replacements. They share an OrderID. The chain's current version is the
// last that the exchange opened, or the first if it opened none. Only the current version has the chain's status.

// getCurrentVersion returns the current version of the chain of o, and nil if o is nil.
func (s *state) getCurrentVersion(o *order) *order {
	if o == nil {
		return nil
	}
	return s.getChain(o.OrderID)
}

// getChain returns the current version of the chain with orderID, or nil.
func (s *state) getChain(orderID uint64) *order {
	if o := cmp.Or(s.laterVersions[orderID], s.Orders[orderID]); o != nil {
		return o
	}
	return s.archive.findChain(orderID)
}

// findChain returns the current version of the chain that clOrdID belongs to, or nil.
func (s *state) findChain(clOrdID string) *order {
	if id, isKnown := s.ClOrdIDs[clOrdID]; isKnown {
		return s.getCurrentVersion(s.Orders[id])
	}
	if archived, isArchived := s.archive.findReceipt(clOrdID); isArchived {
		return s.getChain(archived.OrderID)
	}
	return s.getChain(s.Receipts[clOrdID].OrderID)
}

// isClOrdIDUsed reports whether an order has had clOrdID since the last sequence reset.
func (s *state) isClOrdIDUsed(clOrdID string) bool {
	_, isKnown := s.ClOrdIDs[clOrdID]
	_, isArchived := s.archive.findReceipt(clOrdID)
	return isKnown || isArchived
}

func (s *state) dropClosedIDs() {
	s.activeIDs = slices.DeleteFunc(s.activeIDs, func(orderID uint64) bool { return !s.getChain(orderID).isActive() })
}

// listActiveOrders returns the current versions of the open and pending chains in scope, oldest first.
func (s *state) listActiveOrders(scope orderScope) (orders []*order) {
	s.dropClosedIDs()
	for _, orderID := range s.activeIDs {
		if o := s.getChain(orderID); scope.matchesOrder(o) {
			orders = append(orders, o)
		}
	}
	return orders
}

// listQuotes returns the current versions of the open and pending quotes with key, oldest first.
func (s *state) listQuotes(key quoteKey) (orders []*order) {
	for _, orderID := range s.quoteIDs[key] {
		if o := s.getChain(orderID); o != nil && o.isActive() {
			orders = append(orders, o)
		}
	}
	return orders
}

// indexQuote also drops the closed quotes with the same key.
func (s *state) indexQuote(o *order) {
	key := quoteKey{o.Account, o.Instrument}
	var orderIDs []uint64
	for _, earlier := range s.listQuotes(key) {
		orderIDs = append(orderIDs, earlier.OrderID)
	}
	s.quoteIDs[key] = append(orderIDs, o.OrderID)
}

func (s *state) indexCurrentVersions() {
	s.laterVersions, s.activeIDs = map[uint64]*order{}, nil
	for _, id := range slices.Sorted(maps.Keys(s.Orders)) {
		o := s.Orders[id]
		wasOpened := o.Status != enum.OrdStatus_PENDING_NEW && o.Status != enum.OrdStatus_REJECTED
		if id != o.OrderID && (wasOpened || s.getChain(o.OrderID) == nil) {
			s.laterVersions[o.OrderID] = o
		}
		s.activeIDs = append(s.activeIDs, o.OrderID)
	}
	slices.Sort(s.activeIDs)
	s.activeIDs = slices.Compact(s.activeIDs)
}

// listNamedOrders returns the client order IDs and the OrderIDs that pending requests target.
func (s *state) listNamedOrders() (isTarget, isChainNamed map[uint64]bool) {
	isTarget, isChainNamed = map[uint64]bool{}, map[uint64]bool{}
	for _, r := range s.Requests {
		for _, id := range r.listTargetIDs() {
			isTarget[id], isChainNamed[s.Orders[id].OrderID] = true, true
		}
	}
	return isTarget, isChainNamed
}

// archiveOrders moves the closed versions that no request needs to the archive, whenever Orders has grown by half.
func (s *state) archiveOrders() {
	if len(s.Orders) < s.retainedCount+s.retainedCount/2 {
		return
	}
	s.dropClosedIDs()
	isTarget, isChainNamed := s.listNamedOrders()
	var closedChainIDs []uint64
	for id, o := range s.Orders {
		if o.isActive() || isTarget[id] {
			continue
		}
		if s.getCurrentVersion(o) == o {
			if isChainNamed[o.OrderID] {
				continue
			}
			s.archive.addChain(o)
			closedChainIDs = append(closedChainIDs, o.OrderID)
		}
		if s.ClOrdIDs[o.ClOrdID] == id {
			s.archive.addReceipt(o.ClOrdID, s.getReceipt(o))
			delete(s.ClOrdIDs, o.ClOrdID)
		}
		delete(s.Orders, id)
	}
	for _, orderID := range closedChainIDs {
		delete(s.laterVersions, orderID)
	}
	s.retainedCount = len(s.Orders)
}

// pruneOrders empties the archive, and releases the ClOrdIDs of the closed versions that no request names. It deletes
// these versions, except for the current one of a chain that a receipt or a request names.
func (s *state) pruneOrders() {
	isTarget, isChainNamed := s.listNamedOrders()
	for _, r := range s.Receipts {
		if o := s.archive.findChain(r.OrderID); o != nil {
			s.Orders[o.ClientOrderID], s.laterVersions[o.OrderID] = o, o
		}
		isChainNamed[r.OrderID] = true
	}
	s.archive, s.retainedCount = archive{}, 0
	isReleased := func(id uint64) bool { return !s.Orders[id].isActive() && !isTarget[id] }
	maps.DeleteFunc(s.ClOrdIDs, func(_ string, id uint64) bool { return isReleased(id) })
	maps.DeleteFunc(s.Orders, func(id uint64, o *order) bool {
		return isReleased(id) && (!isChainNamed[o.OrderID] || s.getCurrentVersion(o) != o)
	})
	s.indexCurrentVersions()
}
