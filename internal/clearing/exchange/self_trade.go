package exchange

import "kiwara.example/kiwara/internal/protocol"

// heapLinks makes an order a node of the pairing heap of its (account, instrument, side), whose root has the best
// price. The self-trade check reads one root, insertion takes constant time, and removal amortized logarithmic time.
type heapLinks struct {
	child, sibling uint32
	// previous is the parent of a first child, the preceding sibling of any other child, and 0 at the root.
	previous uint32
}

// newHeapKey has the side in its lowest bit.
func newHeapKey(account uint32, instrument protocol.InstrumentID, side protocol.Side) uint64 {
	return uint64(account)<<33 | uint64(instrument)<<1 | uint64(side)
}

func (o *order) heapKey() uint64 { return newHeapKey(o.account, o.instrument, o.side) }

func (s *orderSet) readHeapKey(slot uint32) uint64 { return s.slots[slot].heapKey() }

// crossesOwnOrder reports whether request would cross an order of the same account in s.
func (s *orderSet) crossesOwnOrder(request *protocol.Order) bool {
	best := s.heapRoots.get(newHeapKey(uint32(request.Account), request.Instrument, request.Side.Opposite()), s.readHeapKey)
	return best != 0 && toRank(request.Side, request.Price) >= toRank(request.Side, s.slots[best].price)
}

func (s *orderSet) pushHeap(slot uint32) {
	key := s.slots[slot].heapKey()
	if root := s.heapRoots.get(key, s.readHeapKey); root == 0 {
		s.heapRoots.insert(key, slot, s.readHeapKey)
	} else if s.meldHeaps(root, slot) == slot {
		s.heapRoots.replace(key, root, slot)
	}
}

func (s *orderSet) removeFromHeap(slot uint32) {
	o := &s.slots[slot]
	replacement := s.meldSiblings(o.child)
	switch {
	case o.previous == 0 && replacement == 0:
		s.heapRoots.remove(o.heapKey(), slot)
		return
	case o.previous == 0:
		s.heapRoots.replace(o.heapKey(), slot, replacement)
		return
	case replacement == 0:
		replacement = o.sibling
	default:
		s.setLink(replacement, &s.slots[replacement].sibling, o.sibling)
	}
	if previous := &s.slots[o.previous]; previous.child == slot {
		s.setLink(o.previous, &previous.child, replacement)
	} else {
		s.setLink(o.previous, &previous.sibling, replacement)
	}
}

// setLink points link, which is the child or sibling field of source, at target, which may be 0.
func (s *orderSet) setLink(source uint32, link *uint32, target uint32) {
	if *link = target; target != 0 {
		s.slots[target].previous = source
	}
}

// meldHeaps joins two roots, either of which may be 0, and returns the new root.
func (s *orderSet) meldHeaps(first, second uint32) uint32 {
	if first == 0 || second == 0 {
		return first | second
	}
	if side := s.slots[first].side; toRank(side, s.slots[second].price) > toRank(side, s.slots[first].price) {
		first, second = second, first
	}
	s.setLink(second, &s.slots[second].sibling, s.slots[first].child)
	s.setLink(first, &s.slots[first].child, second)
	return first
}

// meldSiblings joins a list of siblings into one heap: in pairs from the left, then the pairs from the right.
func (s *orderSet) meldSiblings(list uint32) (root uint32) {
	var pairs uint32
	for list != 0 {
		pair := s.popSibling(&list)
		if list != 0 {
			pair = s.meldHeaps(pair, s.popSibling(&list))
		}
		s.slots[pair].sibling, pairs = pairs, pair
	}
	for pairs != 0 {
		root = s.meldHeaps(root, s.popSibling(&pairs))
	}
	return root
}

// popSibling detaches the first node of a non-empty list and returns it as a root.
func (s *orderSet) popSibling(list *uint32) uint32 {
	slot := *list
	node := &s.slots[slot]
	*list, node.sibling, node.previous = node.sibling, 0, 0
	return slot
}
