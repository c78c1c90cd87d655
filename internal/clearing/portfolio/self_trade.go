package portfolio

import (
	"math"

	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/protocol"
)

// HeapLinks makes an order a node of a list of pairing heaps, which holds the orders of its (account, instrument, side).
// A new order is a heap of its own. Only a request that crosses the position's bound joins the heaps to find the best
// price, so most orders are never compared, and a removal takes amortized logarithmic time at worst.
type HeapLinks struct {
	child, sibling uint32
	// previous is the parent of a first child, 0 at the head of the list, and otherwise the preceding sibling.
	previous uint32
}

// CrossesOwnOrder reports whether request would cross an order of the same position in s. It may restructure the heaps.
func (s *OrderSet) CrossesOwnOrder(request *protocol.Order) bool {
	p, side := s.Positions.Find(s.Positions.NewKey(uint32(request.Account), request.Instrument)), request.Side.Opposite()
	if p.MayCross(request) {
		p.Heads[side] = s.meldSiblings(p.Heads[side])
		p.rankBounds[side] = toRankBound(side, s.Slots.At(p.Heads[side]).Price)
	}
	return p.MayCross(request)
}

// SetSelfTradeScope makes all accounts share their positions, or not. A change visits every order, and keeps its slot.
func (s *OrderSet) SetSelfTradeScope(mergesAccounts bool) {
	if mergesAccounts == (s.Positions.MergedAccountBits != 0) {
		return
	}
	if s.Positions = NewPositionTable(s.Positions.seed); mergesAccounts {
		s.Positions.MergedAccountBits = math.MaxUint32
	}
	for _, slot := range s.listOpenSlots() {
		s.Slots.At(slot).HeapLinks, s.Slots.At(slot).heapRun = HeapLinks{}, heapRun{}
		s.pushHeap(slot)
	}
}

func (s *OrderSet) pushHeap(slot uint32) {
	o := s.Slots.At(slot)
	key := s.Positions.GetKey(o)
	p := s.Positions.FindOrCreate(key, s.Positions.Hash(key))
	s.setLink(slot, &o.sibling, p.Heads[o.Side])
	p.Heads[o.Side] = slot
	p.AddPrice(o.Side, o.Price)
	if s.CountOrders() > maxUnindexedOrders {
		s.meldRuns(&p.Heads[o.Side])
	}
}

// heapRun keeps the lists of a large set short, so that no self-trade check joins a million heaps. Like the digits of a
// counter, maxRunLength consecutive heaps of one level become one of the next. Removals make it approximate.
type heapRun struct {
	// length counts this heap and the following ones of its level.
	level, length uint8
}

const maxRunLength = 16

// meldRuns follows the addition of a heap at head.
func (s *OrderSet) meldRuns(head *uint32) {
	for level := uint8(0); ; level++ {
		first := s.Slots.At(*head)
		first.heapRun = heapRun{level, 1}
		if next := s.Slots.At(first.sibling); next.level == level {
			first.length += next.length
		}
		if first.length < maxRunLength {
			return
		}
		last := first
		for count := 1; count < maxRunLength && last.sibling != 0; count++ {
			last = s.Slots.At(last.sibling)
		}
		rest := last.sibling
		last.sibling = 0
		*head = s.meldSiblings(*head)
		s.setLink(*head, &s.Slots.At(*head).sibling, rest)
	}
}

func (s *OrderSet) removeFromHeap(slot uint32) {
	o := s.Slots.At(slot)
	replacement := o.sibling
	if o.child != 0 {
		replacement = s.meldSiblings(o.child)
		s.setLink(replacement, &s.Slots.At(replacement).sibling, o.sibling)
	}
	if o.previous == 0 {
		if s.Positions.setHead(s.Positions.GetKey(o), o.Side, replacement); replacement != 0 {
			s.Slots.At(replacement).previous = 0
		}
		return
	}
	if previous := s.Slots.At(o.previous); previous.child == slot {
		s.setLink(o.previous, &previous.child, replacement)
	} else {
		s.setLink(o.previous, &previous.sibling, replacement)
	}
}

// setLink points link, which is the child or sibling field of source, at target, which may be 0.
func (s *OrderSet) setLink(source uint32, link *uint32, target uint32) {
	if *link = target; target != 0 {
		s.Slots.At(target).previous = source
	}
}

// meldHeaps joins two roots, either of which may be 0, and returns the new root.
func (s *OrderSet) meldHeaps(first, second uint32) uint32 {
	if first == 0 || second == 0 {
		return first | second
	}
	if side := s.Slots.At(first).Side; market.ToRank(side, s.Slots.At(second).Price) > market.ToRank(side, s.Slots.At(first).Price) {
		first, second = second, first
	}
	s.setLink(second, &s.Slots.At(second).sibling, s.Slots.At(first).child)
	s.setLink(first, &s.Slots.At(first).child, second)
	return first
}

// meldSiblings joins a list of siblings into one heap: in pairs from the left, then the pairs from the right.
func (s *OrderSet) meldSiblings(list uint32) (root uint32) {
	var pairs uint32
	for list != 0 {
		pair := s.popSibling(&list)
		if list != 0 {
			pair = s.meldHeaps(pair, s.popSibling(&list))
		}
		s.Slots.At(pair).sibling, pairs = pairs, pair
	}
	for pairs != 0 {
		root = s.meldHeaps(root, s.popSibling(&pairs))
	}
	return root
}

// popSibling detaches the first node of a non-empty list and returns it as a root.
func (s *OrderSet) popSibling(list *uint32) uint32 {
	slot := *list
	node := s.Slots.At(slot)
	*list, node.sibling, node.previous = node.sibling, 0, 0
	return slot
}
