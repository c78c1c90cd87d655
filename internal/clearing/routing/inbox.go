package routing

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// noTrader is above every trader ID.
const noTrader protocol.TraderID = math.MaxUint32

// Inbox orders a task's messages by trader. Each trader's keep their order.
type Inbox[T any] struct {
	messages []T
	// Keys has the trader and the index of each message, in ascending order. keys[TakenCount:] is not yet taken.
	Keys       []uint64
	TakenCount int
	spareKeys  []uint64
}

// Reset takes messages to the traders of ids.
func (b *Inbox[T]) Reset(messages []T, ids IDRange, getTrader func(*T) protocol.TraderID) {
	b.messages, b.Keys, b.TakenCount = messages, b.Keys[:0], 0
	for i := range messages {
		b.Keys = append(b.Keys, uint64(getTrader(&messages[i]))<<32|uint64(i))
	}
	for shift := 0; len(messages) > 1 && (ids.End-1-ids.Start)>>shift > 0; shift += 8 {
		b.Keys, b.spareKeys = sortByByte(b.spareKeys, b.Keys, uint64(ids.Start)<<32, 32+shift), b.Keys
	}
}

// sortByByte is one pass of a radix sort of keys minus base. The result reuses buffer.
func sortByByte(buffer, keys []uint64, base uint64, shift int) []uint64 {
	var offsets [256]uint32
	for _, key := range keys {
		offsets[uint8((key-base)>>shift)]++
	}
	total := uint32(0)
	for digit, count := range &offsets {
		offsets[digit], total = total, total+count
	}
	sorted := slices.Grow(buffer[:0], len(keys))[:len(keys)]
	for _, key := range keys {
		offset := &offsets[uint8((key-base)>>shift)]
		sorted[*offset] = key
		*offset++
	}
	return sorted
}

// GetMessage returns the message of an element of b.Keys.
func (b *Inbox[T]) GetMessage(key uint64) *T { return &b.messages[uint32(key)] }

// PeekTrader returns the trader of the next message, or noTrader.
func (b *Inbox[T]) PeekTrader() protocol.TraderID {
	if b.TakenCount == len(b.Keys) {
		return noTrader
	}
	return protocol.TraderID(b.Keys[b.TakenCount] >> 32)
}

// TakeNext returns the next message, which must exist.
func (b *Inbox[T]) TakeNext() *T {
	b.TakenCount++
	return b.GetMessage(b.Keys[b.TakenCount-1])
}
