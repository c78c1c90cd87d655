package fix

import (
	"cmp"
	"maps"
	"slices"
)

// An order chain is a NewOrderSingle and its replacements. They share an OrderID. The chain's current version is the
// last that the exchange opened, or the first if it opened none. Only the current version has the chain's status.

// The requests pay for archiving in small steps, because a settlement would delay its reports by that time.
const (
	archiveStepsPerRequest    = 3
	archiveStepsPerSettlement = 256
)

// getCurrentVersion returns the current version of the chain of o, and nil if o is nil.
func (s *state) getCurrentVersion(o *order) *order {
	if o == nil {
		return nil
	}
	return s.getChain(o.OrderID)
}

// getChain returns the current version of the chain with orderID, or nil.
func (s *state) getChain(orderID uint64) *order {
	if o := s.getUnarchivedChain(orderID); o != nil {
		return o
	}
	return s.archive.findChain(orderID)
}

func (s *state) getUnarchivedChain(orderID uint64) *order {
	return cmp.Or(s.laterVersions[orderID], s.Orders[orderID])
}

// findChain returns the current version of the chain that clOrdID belongs to, or nil.
func (s *state) findChain(clOrdID string) *order {
	if id, isKnown := s.ClOrdIDs[clOrdID]; isKnown {
		return s.getCurrentVersion(s.Orders[id])
	}
	if archived, isArchived := s.archive.receipts.findReceipt(clOrdID); isArchived {
		return s.getChain(archived.OrderID)
	}
	if earlier, _ := s.findReceipt(clOrdID); !earlier.IsSuperseded {
		return s.getChain(earlier.OrderID)
	}
	return nil
}

// isClOrdIDUsed reports whether an order has had clOrdID since the last sequence reset.
func (s *state) isClOrdIDUsed(clOrdID string) bool {
	_, isKnown := s.ClOrdIDs[clOrdID]
	_, isArchived := s.archive.receipts.findReceipt(clOrdID)
	return isKnown || isArchived
}

// addActiveID keeps activeIDs sorted, although the OrderID of a claimed order can be above LastID.
func (s *state) addActiveID(orderID uint64) {
	if index, isListed := slices.BinarySearch(s.activeIDs, orderID); !isListed {
		s.activeIDs = slices.Insert(s.activeIDs, index, orderID)
	}
}

func (s *state) dropClosedIDs() {
	s.activeIDs = slices.DeleteFunc(s.activeIDs, s.isChainClosed)
	maps.DeleteFunc(s.ClaimIDs, func(orderID, _ uint64) bool { return s.isChainClosed(orderID) })
}

func (s *state) isChainClosed(orderID uint64) bool {
	o := s.getUnarchivedChain(orderID)
	return o == nil || !o.isActive()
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
	s.laterVersions, s.activeIDs, s.unarchivedIDs = map[uint64]*order{}, nil, slices.Sorted(maps.Keys(s.Orders))
	for _, id := range s.unarchivedIDs {
		o := s.Orders[id]
		if current := s.getChain(o.OrderID); id != o.OrderID && (current == nil || o.wasOpened() && (!current.wasOpened() || o.AdoptedDepth >= current.AdoptedDepth)) {
			s.laterVersions[o.OrderID] = o
		}
		s.activeIDs = append(s.activeIDs, o.OrderID)
	}
	slices.Sort(s.activeIDs)
	s.activeIDs = slices.Compact(s.activeIDs)
}

// countTargets adds change to the counts of the versions and chains that r targets.
func (s *state) countTargets(r *request, change int) {
	for _, id := range r.listTargetIDs() {
		s.targetedVersions.addCount(id, change)
		s.targetedChains.addCount(s.Orders[id].OrderID, change)
	}
}

// referenceCounts holds only positive counts.
type referenceCounts map[uint64]int

func (c referenceCounts) addCount(id uint64, change int) {
	c[id] += change
	if c[id] == 0 {
		delete(c, id)
	}
}

// archiveOrders examines the next maxCount versions in turn, and archives the closed ones that no request needs.
func (s *state) archiveOrders(maxCount int) {
	for range min(maxCount, len(s.unarchivedIDs)) {
		id := s.unarchivedIDs[0]
		s.unarchivedIDs = s.unarchivedIDs[1:]
		if o := s.Orders[id]; o != nil && !s.tryArchive(o) {
			s.unarchivedIDs = append(s.unarchivedIDs, id)
		}
	}
	if len(s.activeIDs) > 2*len(s.Orders) {
		s.dropClosedIDs()
	}
}

func (s *state) tryArchive(o *order) bool {
	if o.isActive() || s.Requests[o.ClientOrderID] != nil || s.targetedVersions[o.ClientOrderID] > 0 {
		return false
	}
	if s.getUnarchivedChain(o.OrderID) == o {
		if s.targetedChains[o.OrderID] > 0 {
			return false
		}
		// The first version would otherwise become the current one.
		if first := s.Orders[o.OrderID]; first != nil && first != o {
			s.archiveVersion(first)
		}
		s.archive.addChain(o)
		delete(s.laterVersions, o.OrderID)
	}
	s.archiveVersion(o)
	return true
}

func (s *state) archiveVersion(o *order) {
	if s.ClOrdIDs[o.ClOrdID] == o.ClientOrderID {
		s.archive.receipts.addReceipt(o.ClOrdID, s.getReceipt(o))
		delete(s.ClOrdIDs, o.ClOrdID)
	}
	delete(s.Orders, o.ClientOrderID)
}

// pruneOrders empties the archive, and releases the ClOrdIDs of the closed versions that no request names. It deletes
// these versions, except for the current one of a chain that a receipt or a request names.
func (s *state) pruneOrders() {
	hasReceipt := map[uint64]bool{}
	for _, r := range s.Receipts {
		if o := s.archive.findChain(r.OrderID); o != nil {
			s.Orders[o.ClientOrderID], s.laterVersions[o.OrderID] = o, o
		}
		hasReceipt[r.OrderID] = true
	}
	s.archive.space.closeFiles()
	s.archive = newArchive(s.archive.space)
	isReleased := func(id uint64) bool { return !s.Orders[id].isActive() && s.targetedVersions[id] == 0 }
	maps.DeleteFunc(s.ClOrdIDs, func(_ string, id uint64) bool { return isReleased(id) })
	maps.DeleteFunc(s.Orders, func(id uint64, o *order) bool {
		isChainNamed := hasReceipt[o.OrderID] || s.targetedChains[o.OrderID] > 0
		return isReleased(id) && (!isChainNamed || s.getCurrentVersion(o) != o)
	})
	s.indexCurrentVersions()
}
