package state

import (
	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/protocol"
)

// MovementLogs follows the logs of all traders.
type MovementLogs struct {
	EntryCount int
	// byOldestEntry has each trader with a log, under a time at or before that of its oldest entry.
	byOldestEntry container.SlotQueue
}

// TrackMovementLog must follow each change of the log of id, which must then be nil or have an entry.
func (s *State) TrackMovementLog(id protocol.TraderID) {
	l := s.Traders[id].MovementIDs
	if l == nil {
		return
	}
	if l.TrackedCount == 0 {
		s.MovementLogs.byOldestEntry.Push(container.QueuedSlot{Key: uint64(l.Entries[0].TimeMS), Slot: uint32(id)})
	}
	s.MovementLogs.EntryCount += len(l.Entries) - l.TrackedCount
	l.TrackedCount = len(l.Entries)
}

// ExpireMovementIDs removes every entry that is not in use at TimeMS, so that an idle trader holds no memory.
func (s *State) ExpireMovementIDs(timeMS int64) {
	queue := &s.MovementLogs.byOldestEntry
	for len(*queue) > 0 && timeMS-int64((*queue)[0].Key) >= protocol.MovementIDRetentionMS {
		id := protocol.TraderID(queue.Pop().Slot)
		owner := s.GetWritableTrader(id)
		l := owner.MovementIDs
		s.MovementLogs.EntryCount -= l.TrackedCount
		l.TrackedCount = 0
		if l.CountInUse(timeMS) == 0 {
			owner.MovementIDs = nil
			continue
		}
		l.RemoveExpired(timeMS, len(l.Entries))
		s.TrackMovementLog(id)
	}
}
