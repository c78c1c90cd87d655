package portfolio

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// Sessions holds a trader's sessions, the least recently used first. Only an opening evicts one, and it brings the
// highest generation, so GetLastGeneration never decreases.
type Sessions []protocol.Session

// GetLastGeneration returns the highest generation that the trader has opened, or 0.
func (s Sessions) GetLastGeneration() (generation uint64) {
	for i := range s {
		generation = max(generation, s[i].Generation)
	}
	return generation
}

// FindID returns the index of the session with id, or -1.
func (s Sessions) FindID(id uint64) int {
	return slices.IndexFunc(s, func(session protocol.Session) bool { return session.ID == id })
}

// FindGeneration returns the index of the session with generation, or -1.
func (s Sessions) FindGeneration(generation uint64) int {
	return slices.IndexFunc(s, func(session protocol.Session) bool { return session.Generation == generation })
}

// StoreSession makes session the most recently used one, and may evict another. It modifies s in place.
func (s *Sessions) StoreSession(session protocol.Session) {
	replacedIndex := s.FindID(session.ID)
	if replacedIndex < 0 && len(*s) == protocol.MaxSessionsPerTrader {
		replacedIndex = 0
	}
	if replacedIndex >= 0 {
		*s = slices.Delete(*s, replacedIndex, replacedIndex+1)
	}
	*s = append(*s, session)
}
