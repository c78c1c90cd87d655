package state

import (
	"math"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
)

// IDLogTracker follows all traders' logs of one kind.
type IDLogTracker struct {
	EntryCount int
	// byOldestEntry has each trader with a log, under a time at or before that of its oldest entry.
	byOldestEntry container.SlotQueue
}

// TrackIDLogs must follow each change of the logs of id, each of which must then be nil or have an entry.
func (s *State) TrackIDLogs(id protocol.TraderID) {
	for kind, l := range s.Traders[id].IDLogs {
		s.IDLogs[kind].trackLog(id, l)
	}
}

func (t *IDLogTracker) trackLog(id protocol.TraderID, l *portfolio.IDLog) {
	if l == nil {
		return
	}
	entries := l.GetEntries()
	if l.TrackedCount == 0 {
		t.byOldestEntry.Push(container.QueuedSlot{Key: uint64(entries.At(0).TimeMS), Slot: uint32(id)})
	}
	t.EntryCount += entries.GetLength() - l.TrackedCount
	l.TrackedCount = entries.GetLength()
}

// ExpireUsedIDs removes every entry that is not in use at timeMS, so that an idle trader holds no memory.
func (s *State) ExpireUsedIDs(timeMS int64) {
	for kind := range portfolio.IDKindCount {
		queue := &s.IDLogs[kind].byOldestEntry
		for len(*queue) > 0 && timeMS-int64((*queue)[0].Key) >= kind.GetRetentionMS() {
			s.expireLog(protocol.TraderID(queue.Pop().Slot), kind, timeMS)
		}
	}
}

func (s *State) expireLog(id protocol.TraderID, kind portfolio.IDKind, timeMS int64) {
	owner, tracker := s.GetWritableTrader(id), &s.IDLogs[kind]
	l := owner.IDLogs[kind]
	tracker.EntryCount -= l.TrackedCount
	l.TrackedCount = 0
	if l.CountInUse(timeMS) == 0 {
		owner.IDLogs[kind] = nil
		return
	}
	l.RemoveExpired(timeMS, math.MaxInt)
	tracker.trackLog(id, l)
}
