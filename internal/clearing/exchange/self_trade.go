package exchange

import "kiwara.example/kiwara/internal/protocol"

// heapLinks makes an order a node of a list of pairing heaps, which holds the orders of its (account, instrument, side).
// A new order is a heap of its own. Only a request that crosses the position's bound joins the heaps to find the best
// price, so most orders are never compared, and a removal takes amortized logarithmic time at worst.
type heapLinks struct {
	child, sibling uint32
	// previous is the parent of a first child, 0 at the head of the list, and otherwise the preceding sibling.
	previous uint32
}

// crossesOwnOrder reports whether request would cross an order of the same account in s. It may restructure the heaps.
func (s *orderSet) crossesOwnOrder(request *protocol.Order) bool {
	p, side := s.positions.find(newPositionKey(uint32(request.Account), request.Instrument)), request.Side.Opposite()
	if p.mayCross(request) {
		p.heads[side] = s.meldSiblings(p.heads[side])
		p.rankBounds[side] = toRankBound(side, s.slots.at(p.heads[side]).price)
	}
	return p.mayCross(request)
}

func (s *orderSet) pushHeap(slot uint32) {
	o := s.slots.at(slot)
	p := s.positions.findOrCreate(o.getPositionKey(), s.positions.hash(o.getPositionKey()))
	s.setLink(slot, &o.sibling, p.heads[o.side])
	p.heads[o.side] = slot
	p.addPrice(o.side, o.price)
}

func (s *orderSet) removeFromHeap(slot uint32) {
	o := s.slots.at(slot)
	replacement := o.sibling
	if o.child != 0 {
		replacement = s.meldSiblings(o.child)
		s.setLink(replacement, &s.slots.at(replacement).sibling, o.sibling)
	}
	if o.previous == 0 {
		if s.positions.setHead(o.getPositionKey(), o.side, replacement); replacement != 0 {
			s.slots.at(replacement).previous = 0
		}
		return
	}
	if previous := s.slots.at(o.previous); previous.child == slot {
		s.setLink(o.previous, &previous.child, replacement)
	} else {
		s.setLink(o.previous, &previous.sibling, replacement)
	}
}

// setLink points link, which is the child or sibling field of source, at target, which may be 0.
func (s *orderSet) setLink(source uint32, link *uint32, target uint32) {
	if *link = target; target != 0 {
		s.slots.at(target).previous = source
	}
}

// meldHeaps joins two roots, either of which may be 0, and returns the new root.
func (s *orderSet) meldHeaps(first, second uint32) uint32 {
	if first == 0 || second == 0 {
		return first | second
	}
	if side := s.slots.at(first).side; toRank(side, s.slots.at(second).price) > toRank(side, s.slots.at(first).price) {
		first, second = second, first
	}
	s.setLink(second, &s.slots.at(second).sibling, s.slots.at(first).child)
	s.setLink(first, &s.slots.at(first).child, second)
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
		s.slots.at(pair).sibling, pairs = pairs, pair
	}
	for pairs != 0 {
		root = s.meldHeaps(root, s.popSibling(&pairs))
	}
	return root
}

// popSibling detaches the first node of a non-empty list and returns it as a root.
func (s *orderSet) popSibling(list *uint32) uint32 {
	slot := *list
	node := s.slots.at(slot)
	*list, node.sibling, node.previous = node.sibling, 0, 0
	return slot
}
