package exchange

import (
	"crypto/sha256"
	"encoding/binary"
	"sort"

	"kiwara.example/kiwara/internal/protocol"
)

// usedMovementID remembers a successful movement with an ID.
type usedMovementID struct {
	id uint64
	// fingerprint distinguishes a retry from another movement. Either is refused, so a collision changes only the result code.
	fingerprint uint64
	timeMS      int64
}

func computeFingerprint(operation *protocol.Operation) uint64 {
	digest := sha256.Sum256(operation.Append(make([]byte, 0, protocol.MaxBodyBytesPerSlot)))
	return binary.BigEndian.Uint64(digest[:])
}

// movementLog holds one trader's movement IDs. A nil log is empty. Under rules 2, each addition removes a few expired entries.
type movementLog struct {
	// entries is oldest first. Its elements are never modified, so snapshots share it.
	entries []usedMovementID
	// positions maps an ID to its index in entries plus removedCount.
	positions    map[uint64]int
	removedCount int
	// trackedCount is its part of movementLogs.entryCount. It is 0 unless the log is in movementLogs.byOldestEntry.
	trackedCount int
}

// movementLogs follows the logs of all traders.
type movementLogs struct {
	entryCount int
	// byOldestEntry has each trader with a log, under a time at or before that of its oldest entry.
	byOldestEntry slotQueue
}

// trackMovementLog must follow each change of the log of id, which must then be nil or have an entry.
func (e *Exchange) trackMovementLog(id protocol.TraderID) {
	l := e.traders[id].movementIDs
	if l == nil {
		return
	}
	if l.trackedCount == 0 {
		e.movementLogs.byOldestEntry.push(queuedSlot{uint64(l.entries[0].timeMS), uint32(id)})
	}
	e.movementLogs.entryCount += len(l.entries) - l.trackedCount
	l.trackedCount = len(l.entries)
}

// expireMovementIDs removes every entry that is not in use in the running batch, so that an idle trader holds no memory.
func (e *Exchange) expireMovementIDs() {
	timeMS, queue := e.batch.header.TimeMS, &e.movementLogs.byOldestEntry
	for len(*queue) > 0 && timeMS-int64((*queue)[0].key) >= protocol.MovementIDRetentionMS {
		id := protocol.TraderID(queue.pop().slot)
		owner := e.getWritableTrader(id)
		l := owner.movementIDs
		e.movementLogs.entryCount -= l.trackedCount
		l.trackedCount = 0
		if l.countInUse(timeMS) == 0 {
			owner.movementIDs = nil
			continue
		}
		l.removeExpired(timeMS, len(l.entries))
		e.trackMovementLog(id)
	}
}

func (l *movementLog) getEntries() []usedMovementID {
	if l == nil {
		return nil
	}
	return l.entries
}

func (u *usedMovementID) isInUse(timeMS int64) bool {
	return timeMS-u.timeMS < protocol.MovementIDRetentionMS
}

func (l *movementLog) countInUse(timeMS int64) int {
	entries := l.getEntries()
	return len(entries) - sort.Search(len(entries), func(i int) bool { return entries[i].isInUse(timeMS) })
}

func (l *movementLog) findFingerprint(id uint64, timeMS int64) (fingerprint uint64, isInUse bool) {
	if l == nil {
		return 0, false
	}
	position, found := l.positions[id]
	if !found {
		return 0, false
	}
	entry := &l.entries[position-l.removedCount]
	return entry.fingerprint, entry.isInUse(timeMS)
}

// addMovementID appends used to the trader's log.
func (t *trader) addMovementID(used usedMovementID) {
	if t.movementIDs == nil {
		t.movementIDs = &movementLog{positions: map[uint64]int{}}
	}
	l := t.movementIDs
	l.positions[used.id], l.entries = l.removedCount+len(l.entries), append(l.entries, used)
}

// removeExpired removes up to maxCount entries that are not in use at timeMS.
func (l *movementLog) removeExpired(timeMS int64, maxCount int) {
	for range min(maxCount, len(l.getEntries())-l.countInUse(timeMS)) {
		if id := l.entries[0].id; l.positions[id] == l.removedCount {
			delete(l.positions, id)
		}
		l.entries, l.removedCount = l.entries[1:], l.removedCount+1
	}
}
