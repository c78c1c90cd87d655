package flow

import (
	"container/heap"
	"slices"
)

// fairQueue keeps one FIFO per trader, and serves them by start-time fair queueing: each envelope advances its trader's tag
// by the seconds of share that it costs, and the lowest tag is next. Cancels have a tag of their own.
//
// An envelope keeps the share with which it arrived. So those that were signed before an overload lowered the share do not
// wait until they expire, with their traders' cancels behind them.
type fairQueue[Item any] struct {
	traders   traderHeap[Item]
	byAccount map[*Account]*traderQueue[Item]
	units     int
	// virtualTime is the start tag of the last envelope that had to wait.
	virtualTime, maxFinishTag float64
	// orderShare and cancelShare are for the envelopes that arrive.
	orderShare, cancelShare float64
	// pushCount orders equal tags by arrival.
	pushCount uint64
}

// service describes a trader's last envelope of orders, or of cancels.
type service struct{ startTag, units, share float64 }

type traderQueue[Item any] struct {
	// entries is not empty. startTag is that of the first.
	entries  []queueEntry[Item]
	startTag float64
}

type queueEntry[Item any] struct {
	Charge
	item     Item
	share    float64
	sequence uint64
}

func (q *fairQueue[Item]) newEntry(charge Charge, item Item) queueEntry[Item] {
	q.pushCount++
	if charge.IsCancelOnly {
		return queueEntry[Item]{charge, item, q.cancelShare, q.pushCount}
	}
	return queueEntry[Item]{charge, item, q.orderShare, q.pushCount}
}

// computeStartTag prices the previous envelope at the higher of the two shares, as a client repays its debt.
func (q *fairQueue[Item]) computeStartTag(entry queueEntry[Item]) float64 {
	last := entry.getLastService()
	return max(last.startTag+last.units/max(last.share, entry.share), q.virtualTime)
}

// recordService takes an envelope that is forwarded, whether or not it was queued.
func (q *fairQueue[Item]) recordService(entry queueEntry[Item], startTag float64) {
	*entry.getLastService() = service{startTag, float64(entry.Units), entry.share}
	q.maxFinishTag = max(q.maxFinishTag, startTag+float64(entry.Units)/entry.share)
}

// endBusyPeriod forgets what each trader has used. The queue must be empty.
func (q *fairQueue[Item]) endBusyPeriod() { q.virtualTime = q.maxFinishTag }

// pushItem reports whether its trader has no earlier item.
func (q *fairQueue[Item]) pushItem(charge Charge, item Item) (isFirst bool) {
	q.units += charge.Units
	entry := q.newEntry(charge, item)
	if trader := q.byAccount[charge.Account]; trader != nil {
		trader.entries = append(trader.entries, entry)
		return false
	}
	trader := &traderQueue[Item]{[]queueEntry[Item]{entry}, q.computeStartTag(entry)}
	q.byAccount[charge.Account] = trader
	heap.Push(&q.traders, trader)
	return true
}

func (q *fairQueue[Item]) peekCharge() Charge { return q.traders[0].entries[0].Charge }

func (q *fairQueue[Item]) popItem() (Charge, Item) {
	trader := q.traders[0]
	entry := trader.entries[0]
	q.virtualTime = max(q.virtualTime, trader.startTag)
	q.recordService(entry, trader.startTag)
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
	trader.startTag = q.computeStartTag(trader.entries[0])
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
