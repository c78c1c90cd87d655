package gateway

import (
	"time"

	"kiwara.example/kiwara/internal/gateway/session"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// saturatedRetryDelay keeps the handshakes of 20,000 refused standbys to a quarter of a core.
const saturatedRetryDelay = 30 * time.Second

// MonitorSaturation makes g refuse new sessions while isSaturated holds, which must be safe for concurrent use. Call it before any session opens.
func (g *Gateway) MonitorSaturation(isSaturated func() bool) { g.isSaturated = isSaturated }

// checkSaturation returns the refusal of further connections, or nil. Credit cannot relieve the sockets, because
// their cost follows the number of active connections and not that of the operations.
func (g *Gateway) checkSaturation() *kiwarav1.Error {
	if g.isSaturated == nil || !g.isSaturated() {
		return nil
	}
	return session.NewOverloadedError(saturatedRetryDelay, "the gateway cannot serve more than its %d connections; use another", g.sessions.CountSessions()-1)
}

// failIfSaturated reports whether it has closed the session.
func (s *Session) failIfSaturated() bool {
	failure := s.gateway.checkSaturation()
	if failure == nil {
		return false
	}
	s.loop.Metrics().AddCounter("refused_sessions", 1)
	s.RecordForcedClose(nil)
	s.Fail(failure)
	return true
}
