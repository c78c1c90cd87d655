package flow

import (
	"container/heap"
	"slices"
)

// fairQueue keeps one FIFO per trader, and serves them by start-time fair queueing: each envelope advances
// its trader's tag by its units, and the lowest tag is next. Cancels have a tag of their own, which advances slower.
type fairQueue[Item any] struct {
	traders   traderHeap[Item]
	byAccount map[*Account]*traderQueue[Item]
	units     int
	// virtualTime is the start tag of the last envelope that had to wait.
	virtualTime, maxFinishTag float64
	// cancelWeight divides the units of a cancel-only envelope.
	cancelWeight float64
	// pushCount orders equal tags by arrival.
	pushCount uint64
}

type traderQueue[Item any] struct {
	// entries is not empty. startTag is that of the first.
	entries  []queueEntry[Item]
	startTag float64
}

type queueEntry[Item any] struct {
	Charge
	item     Item
	sequence uint64
}

func newFairQueue[Item any]() fairQueue[Item] {
	return fairQueue[Item]{byAccount: map[*Account]*traderQueue[Item]{}, cancelWeight: 1}
}

func (q *fairQueue[Item]) computeStartTag(charge Charge) float64 {
	if charge.IsCancelOnly {
		return max(charge.Account.cancelTag, q.virtualTime)
	}
	return max(charge.Account.orderTag, q.virtualTime)
}

// advanceTags records the service of an envelope, whether or not it was queued.
func (q *fairQueue[Item]) advanceTags(charge Charge, startTag float64) {
	tag, cost := &charge.Account.orderTag, float64(charge.Units)
	if charge.IsCancelOnly {
		tag, cost = &charge.Account.cancelTag, cost/q.cancelWeight
	}
	*tag = startTag + cost
	q.maxFinishTag = max(q.maxFinishTag, *tag)
}

// endBusyPeriod forgets what each trader has used. The queue must be empty.
func (q *fairQueue[Item]) endBusyPeriod() { q.virtualTime = q.maxFinishTag }

// pushItem reports whether its trader has no earlier item.
func (q *fairQueue[Item]) pushItem(charge Charge, item Item) (isFirst bool) {
	q.pushCount++
	q.units += charge.Units
	entry := queueEntry[Item]{charge, item, q.pushCount}
	if trader := q.byAccount[charge.Account]; trader != nil {
		trader.entries = append(trader.entries, entry)
		return false
	}
	trader := &traderQueue[Item]{[]queueEntry[Item]{entry}, q.computeStartTag(charge)}
	q.byAccount[charge.Account] = trader
	heap.Push(&q.traders, trader)
	return true
}

func (q *fairQueue[Item]) peekCharge() Charge { return q.traders[0].entries[0].Charge }

func (q *fairQueue[Item]) popItem() (Charge, Item) {
	trader := q.traders[0]
	entry := trader.entries[0]
	q.virtualTime = max(q.virtualTime, trader.startTag)
	q.advanceTags(entry.Charge, trader.startTag)
	if q.removeFirstEntry(trader) {
		heap.Pop(&q.traders)
	} else {
		heap.Fix(&q.traders, 0)
	}
	return entry.Charge, entry.item
}

// removeFirstEntry leaves it to the caller to restore the heap.
func (q *fairQueue[Item]) removeFirstEntry(trader *traderQueue[Item]) (isEmpty bool) {
	account := trader.entries[0].Account
	q.units -= trader.entries[0].Units
	trader.entries[0] = queueEntry[Item]{}
	trader.entries = trader.entries[1:]
	if len(trader.entries) == 0 {
		delete(q.byAccount, account)
		return true
	}
	trader.startTag = q.computeStartTag(trader.entries[0].Charge)
	return false
}

// dropItems removes each trader's first items for as long as tryDrop reports true.
func (q *fairQueue[Item]) dropItems(tryDrop func(Charge, Item) bool) {
	q.traders = slices.DeleteFunc(q.traders, func(trader *traderQueue[Item]) bool {
		for tryDrop(trader.entries[0].Charge, trader.entries[0].item) {
			if q.removeFirstEntry(trader) {
				return true
			}
		}
		return false
	})
	heap.Init(&q.traders)
}

type traderHeap[Item any] []*traderQueue[Item]

func (h traderHeap[Item]) Len() int      { return len(h) }
func (h traderHeap[Item]) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *traderHeap[Item]) Push(x any)   { *h = append(*h, x.(*traderQueue[Item])) }

func (h traderHeap[Item]) Less(i, j int) bool {
	if h[i].startTag != h[j].startTag {
		return h[i].startTag < h[j].startTag
	}
	return h[i].entries[0].sequence < h[j].entries[0].sequence
}

func (h *traderHeap[Item]) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}
