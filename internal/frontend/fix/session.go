package fix

import (
	"maps"
	"slices"

	"kiwara.example/kiwara/client"
)

const reasonRestarted = "the bridge restarted before the request reached a batch"

// exchangeSession is the directory's session at the exchange. Each process opens a generation of it, which fences the
// earlier ones. It outlives the sequence resets of the FIX session.
type exchangeSession struct {
	// Session is as of state.Batch. Its ID is 0 in a journal of 0.5.0 or earlier, and its Generation until one has opened.
	client.Session
	// SentGenerations are those that the journal's processes have tried to open, from Generation on.
	SentGenerations []uint64 `json:",omitempty"`
	// StartMS is when the last process started, until it has opened OwnGeneration. Only one of them is set.
	StartMS       int64  `json:",omitempty"`
	OwnGeneration uint64 `json:",omitempty"`
	// The journal has every operation of the last generation that it opened, with the IDs above AfterID up to LastID.
	AfterID, LastID uint64
	// GapID is at least the ID of each request whose record a gateway may have omitted.
	GapID uint64 `json:",omitempty"`
	// Two gateways have been searched for the requests up to SearchedID, so each that is still pending has a record.
	SearchedID uint64 `json:",omitempty"`
	// CountedBatch is that of the last record with a request count. The omitted records that no search has covered are
	// in GapBatch or later.
	CountedBatch, GapBatch uint64 `json:",omitempty"`
}

// isStarting reports whether the state may still lack requests of earlier processes.
func (s *exchangeSession) isStarting() bool { return s.StartMS != 0 }

func (s *exchangeSession) isFenced() bool {
	return s.OwnGeneration != 0 && s.Generation > s.OwnGeneration
}

// applySessionChanges applies the steps of a start in e.
func (s *state) applySessionChanges(e *entry) {
	if e.StartedSessionID != 0 {
		s.Identity.Version = journalVersion
		s.Session.ID, s.Session.StartMS, s.Session.OwnGeneration = e.StartedSessionID, e.TimeMS, 0
	}
	if e.SentGeneration != 0 && !slices.Contains(s.Session.SentGenerations, e.SentGeneration) {
		s.Session.SentGenerations = append(s.Session.SentGenerations, e.SentGeneration)
	}
	s.Session.SearchedID = max(s.Session.SearchedID, e.SearchedID)
	if e.OpenedSession == nil {
		return
	}
	if e.OpenedSession.Generation >= s.Session.Generation {
		s.applySessionRecord(*e.OpenedSession)
	}
	// An earlier request without a record can no longer take effect. After a gap only a cancel fails here,
	// since repeating it is safe, and searchGap decides the rest.
	for _, id := range slices.Sorted(maps.Keys(s.Requests)) {
		if r := s.Requests[id]; r != nil && id < s.BarrierID && (r.Order == nil || id > s.Session.GapID) {
			s.failRequest(id, reasonRestarted, e.TimeMS)
		}
	}
	s.Session.StartMS, s.Session.OwnGeneration = 0, e.OpenedSession.Generation
	s.Session.AfterID, s.Session.LastID = e.BarrierID, e.BarrierID
}

func (s *state) applySessionRecord(opened client.Session) {
	if !slices.Contains(s.Session.SentGenerations, opened.Generation) {
		s.markOldCopy()
	}
	s.checkRequestCount(opened.RequestCount)
	s.Session.Generation = opened.Generation
	if opened.RequestCount != unprovenRequestCount {
		s.Session.RequestCount = opened.RequestCount
	}
	s.Session.SentGenerations = slices.DeleteFunc(s.Session.SentGenerations, func(sent uint64) bool { return sent < opened.Generation })
}

// checkRequestCount takes the number of requests that the exchange has recorded before the current record.
func (s *state) checkRequestCount(expected uint64) {
	if s.Session.RequestCount != expected {
		if s.Session.SearchedID >= s.Session.GapID {
			s.Session.GapBatch = s.Session.CountedBatch
		}
		s.Session.GapID = s.LastID
		s.markOldCopy()
	}
	s.Session.CountedBatch = *s.Batch
}

// markOldCopy records that another process has continued the directory. The requests that it received and that
// reached no batch are unknown, so no resend from before the start may execute.
func (s *state) markOldCopy() {
	s.PrunedUntilMS = max(s.PrunedUntilMS, s.Session.StartMS)
	s.MayLackOrdersBeforeMS = max(s.MayLackOrdersBeforeMS, s.Session.StartMS)
}
