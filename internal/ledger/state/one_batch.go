package state

import (
	"fmt"
	"math/bits"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	maxOneBatchSlots = 1 << 12
	// sectionBytesPerSlot gives an order, whose opening and end take 12 bytes or more, at least two slots.
	sectionBytesPerSlot = 6
)

// oneBatchTable checks the events of the one-batch orders in one section. They all end in that
// section, so they need not enter their trader's orderSet, which is rarely in the cache.
type oneBatchTable struct {
	hashSeed uint64
	// slots is empty until the section's first order, and then at most half used.
	slots                []oneBatchSlot
	usedCount, openCount int
	storage              [maxOneBatchSlots]oneBatchSlot
}

type oneBatchSlot struct {
	clientOrderID uint64
	remaining     int64
	isUsed        bool
}

func (t *oneBatchTable) findSlot(clientOrderID uint64) *oneBatchSlot {
	for index := hashOrderID(clientOrderID, t.hashSeed); ; index++ {
		if slot := &t.slots[index&(len(t.slots)-1)]; !slot.isUsed || slot.clientOrderID == clientOrderID {
			return slot
		}
	}
}

// openOrder reports whether it has taken order, which is in a section of sectionBytes.
func (t *oneBatchTable) openOrder(order *protocol.Order, sectionBytes int) bool {
	if order.TimeInForce != protocol.OneBatch {
		return false
	}
	if len(t.slots) == 0 {
		t.slots = t.storage[:min(1<<bits.Len(uint(sectionBytes/sectionBytesPerSlot)), maxOneBatchSlots)]
	}
	slot := t.findSlot(order.ClientOrderID)
	if !slot.isUsed {
		if 2*(t.usedCount+1) > len(t.slots) {
			return false
		}
		t.usedCount++
	}
	*slot = oneBatchSlot{order.ClientOrderID, order.Quantity, true}
	t.openCount++
	return true
}

// reduceOrder reports whether the order is open in t.
func (t *oneBatchTable) reduceOrder(clientOrderID uint64, removedLots, remainingLots int64) (isFound bool, err error) {
	if t.openCount == 0 {
		return false, nil
	}
	slot := t.findSlot(clientOrderID)
	if slot.remaining == 0 {
		return false, nil
	}
	if slot.remaining != removedLots+remainingLots {
		return true, newQuantityError(clientOrderID, slot.remaining, removedLots+remainingLots)
	}
	slot.remaining = remainingLots
	if remainingLots == 0 {
		t.openCount--
	}
	return true, nil
}

// applyRecord reports whether it has consumed record, which is a posting or an order event.
func (t *oneBatchTable) applyRecord(record *protocol.Record, sectionBytes int) (isConsumed bool, err error) {
	switch record.Kind {
	case protocol.RecordOrderOpened:
		return t.openOrder(&record.Order, sectionBytes), nil
	case protocol.RecordFill:
		return t.reduceOrder(record.Fill.ClientOrderID, record.Fill.Quantity, record.Fill.Remaining)
	case protocol.RecordOrderClosed:
		return t.reduceOrder(record.Closure.ClientOrderID, record.Closure.Remaining, 0)
	default:
		return false, nil
	}
}

func (t *oneBatchTable) finishSection() error {
	if t.openCount > 0 {
		return fmt.Errorf("%d one-batch orders are still open, expected none", t.openCount)
	}
	clear(t.slots)
	t.slots, t.usedCount = nil, 0
	return nil
}
