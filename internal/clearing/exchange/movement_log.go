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

// movementLog holds one trader's movement IDs. A nil log is empty. Each addition removes a few expired entries.
type movementLog struct {
	// entries is oldest first. Its elements are never modified, so snapshots share it.
	entries []usedMovementID
	// positions maps an ID to its index in entries plus removedCount.
	positions    map[uint64]int
	removedCount int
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
