package portfolio

import (
	"crypto/sha256"
	"encoding/binary"
	"sort"

	"kiwara.example/kiwara/internal/protocol"
)

// UsedMovementID remembers a successful movement with an ID.
type UsedMovementID struct {
	ID uint64
	// Fingerprint distinguishes a retry from another movement. Either is refused, so a collision changes only the result code.
	Fingerprint uint64
	TimeMS      int64
}

// ComputeFingerprint returns the UsedMovementID.Fingerprint of a movement.
func ComputeFingerprint(operation *protocol.Operation) uint64 {
	digest := sha256.Sum256(operation.Append(make([]byte, 0, protocol.MaxBodyBytesPerSlot)))
	return binary.BigEndian.Uint64(digest[:])
}

// MovementLog holds one trader's movement IDs. A nil log is empty. Under rules 2, each addition removes a few expired entries.
type MovementLog struct {
	// Entries is oldest first. Its elements are never modified, so snapshots share it.
	Entries []UsedMovementID
	// positions maps an ID to its index in entries plus removedCount.
	positions    map[uint64]int
	removedCount int
	// TrackedCount is its part of MovementLogs.EntryCount. It is 0 unless the log is in MovementLogs.byOldestEntry.
	TrackedCount int
}

// GetEntries returns the entries, which are read-only.
func (l *MovementLog) GetEntries() []UsedMovementID {
	if l == nil {
		return nil
	}
	return l.Entries
}

func (u *UsedMovementID) isInUse(timeMS int64) bool {
	return timeMS-u.TimeMS < protocol.MovementIDRetentionMS
}

// CountInUse returns the number of IDs that have not expired at timeMS.
func (l *MovementLog) CountInUse(timeMS int64) int {
	entries := l.GetEntries()
	return len(entries) - sort.Search(len(entries), func(i int) bool { return entries[i].isInUse(timeMS) })
}

// FindFingerprint returns the fingerprint of the latest movement with id.
func (l *MovementLog) FindFingerprint(id uint64, timeMS int64) (fingerprint uint64, isInUse bool) {
	if l == nil {
		return 0, false
	}
	position, found := l.positions[id]
	if !found {
		return 0, false
	}
	entry := &l.Entries[position-l.removedCount]
	return entry.Fingerprint, entry.isInUse(timeMS)
}

// AddMovementID appends used to the trader's log.
func (t *Trader) AddMovementID(used UsedMovementID) {
	if t.MovementIDs == nil {
		t.MovementIDs = &MovementLog{positions: map[uint64]int{}}
	}
	l := t.MovementIDs
	l.positions[used.ID], l.Entries = l.removedCount+len(l.Entries), append(l.Entries, used)
}

// RemoveExpired removes up to maxCount entries that are not in use at TimeMS.
func (l *MovementLog) RemoveExpired(timeMS int64, maxCount int) {
	for range min(maxCount, len(l.GetEntries())-l.CountInUse(timeMS)) {
		if id := l.Entries[0].ID; l.positions[id] == l.removedCount {
			delete(l.positions, id)
		}
		l.Entries, l.removedCount = l.Entries[1:], l.removedCount+1
	}
}
