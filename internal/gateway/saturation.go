package gateway

import (
	"time"

	"kiwara.example/kiwara/internal/gateway/session"
)

// saturatedRetryDelay keeps the handshakes of 20,000 refused standbys to a quarter of a core.
const saturatedRetryDelay = 30 * time.Second

// MonitorSaturation makes g refuse new sessions while isSaturated holds, which must be safe for concurrent use. Call it before any session opens.
func (g *Gateway) MonitorSaturation(isSaturated func() bool) { g.isSaturated = isSaturated }

// failIfSaturated reports whether it has closed the session. Credit cannot relieve the sockets, because
// their cost follows the number of active connections and not that of the operations.
func (s *Session) failIfSaturated() bool {
	if s.gateway.isSaturated == nil || !s.gateway.isSaturated() {
		return false
	}
	s.loop.Metrics().AddCounter("refused_sessions", 1)
	s.RecordForcedClose(nil)
	s.Fail(session.NewOverloadedError(saturatedRetryDelay, "the gateway cannot serve more than its %d connections; use another", s.gateway.sessions.CountSessions()-1))
	return true
}
