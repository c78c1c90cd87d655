package fix

import (
	"cmp"
	"maps"
	"slices"
)

// An order chain is a NewOrderSingle and its replacements. They share an OrderID. The chain's current version is the
// last that the exchange opened, or the first if it opened none. Only the current version has the chain's status.

// The requests pay for spilling closed orders in small steps, because a settlement would delay its reports by that time.
const (
	spillStepsPerRequest    = 3
	spillStepsPerSettlement = 256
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
	if o := s.getResidentChain(orderID); o != nil {
		return o
	}
	return s.closed.findChain(orderID)
}

func (s *state) getResidentChain(orderID uint64) *order {
	return cmp.Or(s.laterVersions[orderID], s.Orders[orderID])
}

// findChain returns the current version of the chain that clOrdID belongs to, or nil.
func (s *state) findChain(clOrdID string) *order {
	if id, isKnown := s.ClOrdIDs[clOrdID]; isKnown {
		return s.getCurrentVersion(s.Orders[id])
	}
	if spilled, isSpilled := s.closed.receipts.findReceipt(clOrdID); isSpilled {
		return s.getChain(spilled.OrderID)
	}
	if earlier, _ := s.findReceipt(clOrdID); !earlier.IsSuperseded {
		return s.getChain(earlier.OrderID)
	}
	return nil
}

// isClOrdIDUsed reports whether an order has had clOrdID since the last sequence reset.
func (s *state) isClOrdIDUsed(clOrdID string) bool {
	_, isKnown := s.ClOrdIDs[clOrdID]
	_, isSpilled := s.closed.receipts.findReceipt(clOrdID)
	return isKnown || isSpilled
}

// loadChain puts current, the current version of a chain that may be closed or spilled, into Orders and the indexes.
func (s *state) loadChain(current *order) {
	if s.Orders[current.getID()] == nil {
		s.Orders[current.getID()], s.residentIDs = current, append(s.residentIDs, current.getID())
	}
	if current.getID() != current.OrderID {
		s.laterVersions[current.OrderID] = current
	}
	s.addActiveID(current.OrderID)
	if current.isQuote() && !current.isActive() {
		s.indexQuote(current)
	}
}

// addActiveID keeps activeIDs sorted, although a rebuilt order can be below the last.
func (s *state) addActiveID(orderID uint64) {
	if index, isListed := slices.BinarySearch(s.activeIDs, orderID); !isListed {
		s.activeIDs = slices.Insert(s.activeIDs, index, orderID)
	}
}

func (s *state) dropClosedIDs() {
	s.activeIDs = slices.DeleteFunc(s.activeIDs, s.isChainClosed)
}

func (s *state) isChainClosed(orderID uint64) bool {
	o := s.getResidentChain(orderID)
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

// newCancel returns a request without an ID that closes the chain whose current version is o. It is nil if a later
// quote has taken the client order ID of the only version that can be open.
func (s *state) newCancel(o *order) *request {
	targetIDs := slices.Clone(s.replacementIDs[o.OrderID])
	if !s.isIDTaken(o) {
		targetIDs = slices.Insert(targetIDs, 0, o.getID())
	}
	if len(targetIDs) == 0 {
		return nil
	}
	return &request{TargetID: targetIDs[0], ReplacementIDs: targetIDs[1:]}
}

func (s *state) indexCurrentVersions() {
	s.laterVersions, s.activeIDs, s.residentIDs = map[uint64]*order{}, nil, slices.Sorted(maps.Keys(s.Orders))
	s.reusingIDs = map[uint64][]uint64{}
	for _, id := range s.residentIDs {
		o := s.Orders[id]
		s.indexReusedID(o)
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

// spillOrders examines the next maxCount versions in turn, and spills the closed ones that no request needs.
func (s *state) spillOrders(maxCount int) {
	for range min(maxCount, len(s.residentIDs)) {
		id := s.residentIDs[0]
		s.residentIDs = s.residentIDs[1:]
		if o := s.Orders[id]; o != nil && !s.trySpill(o) {
			s.residentIDs = append(s.residentIDs, id)
		}
	}
	if len(s.activeIDs) > 2*len(s.Orders) {
		s.dropClosedIDs()
	}
}

func (s *state) trySpill(o *order) bool {
	if o.isActive() || s.Requests[o.getID()] != nil || s.targetedVersions[o.getID()] > 0 {
		return false
	}
	if s.getResidentChain(o.OrderID) == o {
		if s.targetedChains[o.OrderID] > 0 {
			return false
		}
		// The first version would otherwise become the current one.
		if first := s.Orders[o.OrderID]; first != nil && first != o {
			s.spillVersion(first)
		}
		s.closed.addChain(o)
		delete(s.laterVersions, o.OrderID)
	}
	s.spillVersion(o)
	return true
}

func (s *state) spillVersion(o *order) {
	if s.ClOrdIDs[o.ClOrdID] == o.getID() {
		s.closed.receipts.addReceipt(o.ClOrdID, s.getReceipt(o))
		delete(s.ClOrdIDs, o.ClOrdID)
	}
	delete(s.Orders, o.getID())
	s.removeReusedID(o)
}

// pruneOrders empties closed, and releases the ClOrdIDs of the closed versions that no request names. It deletes
// these versions, except for the current one of a chain that a receipt or a request names.
func (s *state) pruneOrders() {
	hasReceipt := map[uint64]bool{}
	for _, r := range s.Receipts {
		if o := s.closed.findChain(r.OrderID); o != nil {
			s.Orders[o.getID()], s.laterVersions[o.OrderID] = o, o
		}
		hasReceipt[r.OrderID] = true
	}
	s.closed.space.closeFiles()
	s.closed = newClosedOrders(s.closed.space)
	isReleased := func(id uint64) bool { return !s.Orders[id].isActive() && s.targetedVersions[id] == 0 }
	maps.DeleteFunc(s.ClOrdIDs, func(_ string, id uint64) bool { return isReleased(id) })
	maps.DeleteFunc(s.Orders, func(id uint64, o *order) bool {
		isChainNamed := hasReceipt[o.OrderID] || s.targetedChains[o.OrderID] > 0
		return isReleased(id) && (!isChainNamed || s.getCurrentVersion(o) != o)
	})
	s.indexCurrentVersions()
}
