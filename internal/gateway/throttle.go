package gateway

import (
	"time"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The nominal CPU time of what a client can ask for. Accepted envelopes and reveals
// are free here, because the limiter bounds them.
const (
	messageWork = 2 * time.Microsecond
	queryWork   = 20 * time.Microsecond
	// itemWork is for a credential, a refused envelope or each KiB of a dropped reveal.
	itemWork = 500 * time.Nanosecond
	idWork   = 50 * time.Nanosecond
)

const (
	// throttleRatio is the elapsed time that earns one unit of work.
	throttleRatio = 8
	// throttleBurst is the elapsed time that can be spent in advance.
	throttleBurst = 100 * time.Millisecond
	// throttleQuantum is earned before suspended sessions resume.
	throttleQuantum = 5 * time.Millisecond
)

// throttle limits the event loop's time that a group of sessions can use: those
// that first authenticated as one trader, or all that have not authenticated.
type throttle struct {
	// spentUntil is when the work done so far will have been earned.
	spentUntil time.Duration
	// waiting holds the suspended sessions. A timer is running if it is not empty.
	waiting []*Session
}

func getRequestWork(request *kiwarav1.ClientMessage) time.Duration {
	switch body := request.Body.(type) {
	case *kiwarav1.ClientMessage_Submit, *kiwarav1.ClientMessage_Reveal, *kiwarav1.ClientMessage_GetProgress:
		return messageWork
	case *kiwarav1.ClientMessage_Authenticate:
		return queryWork + itemWork*time.Duration(len(body.Authenticate.GetCredentials()))
	}
	idCount := len(request.GetSubscribe().GetTraders()) + len(request.GetSubscribe().GetInstruments()) +
		len(request.GetGetBalances().GetAccounts()) + len(request.GetGetHistory().GetKinds())
	return queryWork + idWork*time.Duration(idCount)
}

func (s *Session) chargeWork(work time.Duration) {
	s.throttle.spentUntil = max(s.throttle.spentUntil, s.gateway.environment.Now()) + throttleRatio*work
}

// suspendIfThrottled reports whether next must wait. A session's first Authenticate
// never does, so that anonymous clients cannot keep traders from connecting.
func (s *Session) suspendIfThrottled(next *kiwarav1.ClientMessage) bool {
	g, shared := s.gateway, s.throttle
	excess := shared.spentUntil - g.environment.Now() - throttleBurst
	if excess <= 0 || (next.GetAuthenticate() != nil && !s.hasSentCredentials) {
		return false
	}
	s.suspended = true
	if shared.waiting = append(shared.waiting, s); len(shared.waiting) == 1 {
		g.environment.Metrics().AddCounter("throttled_sessions", 1)
		g.environment.After(excess+throttleQuantum, func() { g.resumeSessions(shared) })
	}
	return true
}

// resumeSessions resumes the waiting sessions in rotation while shared has time left.
func (g *Gateway) resumeSessions(shared *throttle) {
	for len(shared.waiting) > 0 {
		if excess := shared.spentUntil - g.environment.Now() - throttleBurst; excess > 0 {
			g.environment.After(excess+throttleQuantum, func() { g.resumeSessions(shared) })
			return
		}
		// The session leaves the list afterwards, so that suspending it again starts no second timer.
		shared.waiting[0].resumeInput()
		shared.waiting[0], shared.waiting = nil, shared.waiting[1:]
	}
}
