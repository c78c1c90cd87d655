package session

import "kiwara.example/kiwara/internal/protocol"

// forcedClose says why the gateway closes a session whose client has done nothing wrong. It is immutable.
type forcedClose struct {
	// responsibleTrader is nil if no trader of the session has caused the close.
	responsibleTrader *protocol.TraderID
}

// RecordForcedClose precedes a close that the client did not cause. responsibleTrader, if not nil,
// has caused it. The call does nothing to a session that is closed already.
func (s *Session) RecordForcedClose(responsibleTrader *protocol.TraderID) {
	if !s.IsClosed() {
		s.forcedClose.CompareAndSwap(nil, &forcedClose{responsibleTrader})
	}
}

// IsCloseExcused reports whether s was closed through no fault of trader, which then had no chance to reveal.
func (s *Session) IsCloseExcused(trader protocol.TraderID) bool {
	forced := s.forcedClose.Load()
	return forced != nil && (forced.responsibleTrader == nil || *forced.responsibleTrader != trader)
}
