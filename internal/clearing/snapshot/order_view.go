package snapshot

import (
	"sync"
	"sync/atomic"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/portfolio"
)

const slotsPerWord = 64

// orderView is one trader's orders at a snapshot. It shares the live slots, and saves each order before its first
// change. So a batch's time and the snapshot's memory follow what has changed since. A nil view has no orders.
type orderView struct {
	slots      container.PagedList[portfolio.Order]
	orderCount int
	// mutex guards the changes of the other fields. A batch changes a slot only after its bit is set, and readers skip those.
	mutex     sync.Mutex
	savedBits []atomic.Uint64
	saved     container.PagedQueue[savedOrder]
	// inlineBits backs savedBits for a small trader.
	inlineBits [2]atomic.Uint64
}

type savedOrder struct {
	portfolio.Order
	slot uint32
}

func (v *orderView) shareSlots(live *portfolio.OrderStore) {
	if v == nil {
		return
	}
	if v.slots, v.orderCount = live.Slots.Share(), live.CountOrders(); v.savedBits == nil {
		v.savedBits = v.inlineBits[:]
	}
	wordCount := (v.slots.GetLength() + slotsPerWord - 1) / slotsPerWord
	v.savedBits = container.Reserve(v.savedBits[:0], wordCount)[:wordCount]
}

// saveOrder precedes a change of slot. If the live orders have moved since, it saves one that will not change, which is harmless.
func (v *orderView) saveOrder(slot uint32) {
	if v == nil || int(slot) >= v.slots.GetLength() {
		return
	}
	word, bit := &v.savedBits[slot/slotsPerWord], uint64(1)<<(slot%slotsPerWord)
	if word.Load()&bit != 0 {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if o := v.slots.At(slot); word.Or(bit)&bit == 0 && o.Remaining > 0 {
		saved := savedOrder{slot: slot}
		copyStoredFields(&saved.Order, o)
		v.saved.Push(saved)
	}
}

// copyStoredFields reads only the fields that a snapshot encodes. Batches change the others without saveOrder.
func copyStoredFields(target, source *portfolio.Order) {
	target.Price, target.Account, target.Instrument, target.Side = source.Price, source.Account, source.Instrument, source.Side
	target.WithdrawalReason, target.ClientOrderID, target.Remaining = source.WithdrawalReason, source.ClientOrderID, source.Remaining
	target.FeeCredit, target.Sequence, target.ExpiryMS = source.FeeCredit, source.Sequence, source.ExpiryMS
	target.Batch, target.Quantity = source.Batch, source.Quantity
}

// orderReader reuses its lists for one trader after another.
type orderReader struct {
	orders []portfolio.Order
	// skippedBits has each word of savedBits as it was when its slots were read.
	skippedBits []uint64
	sorter      container.IndexSorter
}

// readOrders sets r.orders to the open orders of v, withdrawn ones included, in no particular order.
func (r *orderReader) readOrders(v *orderView) {
	r.orders, r.skippedBits = r.orders[:0], r.skippedBits[:0]
	if v == nil {
		return
	}
	r.orders = container.Reserve(r.orders, v.orderCount)
	for word := range v.savedBits {
		r.readUnsavedOrders(v, word)
	}
	v.mutex.Lock()
	saved := v.saved
	v.mutex.Unlock()
	for i := range saved.GetLength() {
		if o := saved.At(i); r.skippedBits[o.slot/slotsPerWord]>>(o.slot%slotsPerWord)&1 != 0 {
			r.orders = append(r.orders, o.Order)
		}
	}
}

// readUnsavedOrders holds the lock for one word's slots, so that a batch waits for no more than those.
func (r *orderReader) readUnsavedOrders(v *orderView, word int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	savedBits := v.savedBits[word].Load()
	r.skippedBits = append(r.skippedBits, savedBits)
	for slot := word * slotsPerWord; slot < min((word+1)*slotsPerWord, v.slots.GetLength()); slot++ {
		if o := v.slots.At(uint32(slot)); savedBits>>(slot%slotsPerWord)&1 == 0 && o.Remaining > 0 {
			copyStoredFields(container.AppendStale(&r.orders), o)
		}
	}
}

// sortByAge returns the indexes of r.orders, oldest first.
func (r *orderReader) sortByAge() []container.KeyedIndex {
	keys := r.sorter.Reset(len(r.orders))
	for i := range keys {
		keys[i] = container.KeyedIndex{High: r.orders[i].Batch, Low: r.orders[i].Sequence, Index: uint32(i)}
	}
	return r.sorter.Sort()
}

// sortByClientOrderID returns the indexes of r.orders.
func (r *orderReader) sortByClientOrderID() []container.KeyedIndex {
	keys := r.sorter.Reset(len(r.orders))
	for i := range keys {
		keys[i] = container.KeyedIndex{High: r.orders[i].ClientOrderID, Index: uint32(i)}
	}
	return r.sorter.Sort()
}

// getOrder returns the order of keys[position], and prefetches a later one.
func (r *orderReader) getOrder(keys []container.KeyedIndex, position int) *portfolio.Order {
	const prefetchDistance = 8
	container.PrefetchElement(r.orders, keys[min(position+prefetchDistance, len(keys)-1)].Index)
	return &r.orders[keys[position].Index]
}
