package portfolio

import (
	"crypto/sha256"
	"encoding/binary"
	"sort"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/protocol"
)

// IDKind selects one of a trader's logs of used IDs.
type IDKind uint8

// The ID kinds.
const (
	MovementIDs IDKind = iota
	UniqueOrderIDs
	IDKindCount
)

// GetRetentionMS returns the batch time for which an ID of kind k stays in use.
func (k IDKind) GetRetentionMS() int64 {
	return [...]int64{MovementIDs: protocol.MovementIDRetentionMS, UniqueOrderIDs: protocol.UniqueOrderIDRetentionMS}[k]
}

// UsedID remembers a successful movement with an ID, or a unique order.
type UsedID struct {
	ID uint64
	// Value is the ComputeFingerprint of a movement, or the batch of an order.
	Value  uint64
	TimeMS int64
}

// ComputeFingerprint distinguishes the retry of a movement from another one. Either is refused, so a collision changes only the result code.
func ComputeFingerprint(operation *protocol.Operation) uint64 {
	digest := sha256.Sum256(operation.Append(make([]byte, 0, protocol.MaxBodyBytesPerSlot)))
	return binary.BigEndian.Uint64(digest[:])
}

// IDLog holds one trader's used IDs of one kind. A nil log is empty. Under rules 2, each addition removes a few expired entries.
type IDLog struct {
	// entries is oldest first.
	entries container.PagedQueue[UsedID]
	// positions maps an ID to its index in entries plus removedCount.
	positions    map[uint64]int
	removedCount int
	retentionMS  int64
	// TrackedCount is its part of the state's entry count. It is 0 unless the state has queued the log for expiry.
	TrackedCount int
}

// GetEntries returns a view that later changes of l do not affect.
func (l *IDLog) GetEntries() container.PagedQueue[UsedID] {
	if l == nil {
		return container.PagedQueue[UsedID]{}
	}
	return l.entries
}

func (l *IDLog) isInUse(entry *UsedID, timeMS int64) bool { return timeMS-entry.TimeMS < l.retentionMS }

// CountInUse returns the number of IDs that have not expired at timeMS.
func (l *IDLog) CountInUse(timeMS int64) int {
	if l == nil {
		return 0
	}
	length := l.entries.GetLength()
	if length == 0 || l.isInUse(l.entries.At(0), timeMS) {
		return length
	}
	return length - sort.Search(length, func(i int) bool { return l.isInUse(l.entries.At(i), timeMS) })
}

// FindValue returns the value of the latest entry with id.
func (l *IDLog) FindValue(id uint64, timeMS int64) (value uint64, isInUse bool) {
	if l == nil {
		return 0, false
	}
	position, found := l.positions[id]
	if !found {
		return 0, false
	}
	entry := l.entries.At(position - l.removedCount)
	return entry.Value, l.isInUse(entry, timeMS)
}

// AddUsedID appends used to the trader's log of kind.
func (t *Trader) AddUsedID(kind IDKind, used UsedID) {
	if t.IDLogs[kind] == nil {
		t.IDLogs[kind] = &IDLog{positions: map[uint64]int{}, retentionMS: kind.GetRetentionMS()}
	}
	l := t.IDLogs[kind]
	l.positions[used.ID] = l.removedCount + l.entries.GetLength()
	l.entries.Push(used)
}

// RemoveExpired removes up to maxCount entries that are not in use at timeMS.
func (l *IDLog) RemoveExpired(timeMS int64, maxCount int) {
	if l == nil {
		return
	}
	for range min(maxCount, l.entries.GetLength()-l.CountInUse(timeMS)) {
		id := l.entries.At(0).ID
		if l.positions[id] == l.removedCount {
			delete(l.positions, id)
		}
		l.entries.RemoveOldest()
		l.removedCount++
	}
}
