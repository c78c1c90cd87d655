package fixsession

import (
	"context"
	"slices"
	"time"

	"github.com/quickfixgo/enum"
)

// Requests are handled in order, so the messages behind one wait while the application prepares it. The session keeps
// sending heartbeats and reports meanwhile, and shortens the wait for an urgent message or the end of the connection.

const (
	// urgentTimeout is the time from its arrival for which a request may delay those. It allows a distant round trip.
	urgentTimeout = 500 * time.Millisecond
	// flushDelay is the wait after which the earlier requests are flushed.
	flushDelay = time.Millisecond
)

func (c *Config) isUrgent(m Message) bool {
	messageType := m.GetType()
	return messageType == enum.MsgType_TEST_REQUEST || messageType == enum.MsgType_LOGOUT || slices.Contains(c.UrgentTypes, messageType)
}

// hasUrgentInput includes the messages that a gap has delayed.
func (s *session) hasUrgentInput(c *connection) bool {
	for _, m := range s.queued {
		if m.isUrgent {
			return true
		}
	}
	return c.urgentCount.Load() > 0
}

// waitForPreparation returns once Config.PrepareRequest has finished, or request may wait no longer.
func (s *session) waitForPreparation(ctx context.Context, c *connection, request Message, arrivalTime time.Time) {
	done, deadline := s.PrepareRequest(request, arrivalTime)
	if done == nil {
		return
	}
	timer := time.NewTimer(flushDelay)
	defer timer.Stop()
	for s.err == nil {
		select {
		case <-done:
			return
		case <-timer.C:
		}
		isUrgent := ctx.Err() != nil || s.hasUrgentInput(c)
		if !time.Now().Before(deadline) || isUrgent && time.Since(arrivalTime) >= urgentTimeout {
			return
		}
		s.idleSince = time.Now() // The initiator's heartbeats wait behind request.
		s.checkTimers()
		s.sendDueOutput(c)
		timer.Reset(timerResolution)
	}
}
