package fixsession

import (
	"cmp"
	"fmt"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"
)

const (
	// maxBacklogBytes bounds the memory of the messages behind a deferred request.
	maxBacklogBytes = 64 << 20
	// fieldOverheadBytes approximates the memory of a Field without its value.
	fieldOverheadBytes = 32
)

type receivedMessage struct {
	Message
	arrivalTime time.Time
	// isAnswered is set if only the message's sequence number remains to be consumed.
	isAnswered bool
}

// deferral holds the input while the application defers a request. The session keeps reading, so that it detects a
// disconnect, and keeps sending reports and heartbeats.
type deferral struct {
	// isDeferring is set while the queued message with the expected sequence number is deferred.
	isDeferring bool
	// backlog has the messages that arrived meanwhile. backlogBytes counts them from when it was last empty.
	backlog      []receivedMessage
	backlogBytes int
	// isDeferralDisabled is set for the rest of the connection by endDeferral.
	isDeferralDisabled bool
}

func (s *session) shouldDefer(m receivedMessage) bool {
	isEnding := s.isDeferralDisabled || s.logoutSequence != 0 || s.deferredLogoutSequence != 0
	return !isEnding && m.Message != nil && sessionMessages[m.GetType()] == nil && s.Application.ShouldDeferRequest(m.Message, m.arrivalTime)
}

func (s *session) appendBacklog(c *connection, m receivedMessage) {
	if m.GetType() == enum.MsgType_LOGOUT && s.CancelsOnDisconnect {
		s.answerLogoutAheadOfBacklog(m)
		return
	}
	m.isAnswered = s.answerAheadOfBacklog(m)
	s.backlog = append(s.backlog, m)
	for _, f := range m.Message {
		s.backlogBytes += fieldOverheadBytes + len(f.Value)
	}
	if m.GetType() == enum.MsgType_LOGOUT || s.backlogBytes > maxBacklogBytes {
		s.endDeferral(c)
	}
}

// answerAheadOfBacklog reports whether m is a valid TestRequest or ResendRequest, and answers it if so. The initiator
// cannot continue without these answers, which depend on no waiting request.
func (s *session) answerAheadOfBacklog(m receivedMessage) bool {
	if m.GetType() != enum.MsgType_TEST_REQUEST && m.GetType() != enum.MsgType_RESEND_REQUEST {
		return false
	}
	isValid := s.hasValidHeader(m) && s.validateFields(m.Message) == nil
	return isValid && m.getNumber(tag.MsgSeqNum) > s.Application.GetNextTargetSequence() && s.applyMessage(m.Message, m.arrivalTime) == nil
}

// answerLogoutAheadOfBacklog leaves the waiting messages to a resend, as finishBacklog does.
func (s *session) answerLogoutAheadOfBacklog(m receivedMessage) {
	sequence, deferredSequence := m.getNumber(tag.MsgSeqNum), s.Application.GetNextTargetSequence()
	switch {
	case s.logoutSequence != 0:
		s.recordError(cmp.Or(s.violation, errLoggedOut))
	case sequence == deferredSequence && !m.HasFlag(tag.PossDupFlag):
		s.abortSession(newLowSequenceError(deferredSequence+1, sequence))
	case sequence == deferredSequence:
	case sequence < deferredSequence || !s.hasValidHeader(m):
		s.handleMessage(m) // It rejects or ignores m, and consumes no sequence number.
	default:
		s.sendOrderlyLogout(fmt.Sprintf("the messages from MsgSeqNum (34) %d on were not processed, because a Logout cancels every order; "+
			"a logon without ResetSeqNumFlag (141) requests them again", deferredSequence))
	}
}

func (s *session) hasValidHeader(m receivedMessage) bool {
	return checkBeginString(m.Message) == nil && cmp.Or(s.checkCompIDs(m.Message), checkSendingTime(m.Message, m.arrivalTime)) == nil
}

// endDeferral handles the deferred request and the backlog now, so that a cancel in the backlog is not lost.
func (s *session) endDeferral(c *connection) {
	s.isDeferralDisabled = true
	s.resumeDeferred(c)
}

// finishBacklog follows the end of the connection, whatever caused it. With CancelsOnDisconnect it leaves the waiting messages
// to a resend, because their cancels are redundant and their orders could trade after the disconnect.
func (s *session) finishBacklog(c *connection) {
	if s.isDeferring && !s.CancelsOnDisconnect {
		cause := s.err
		s.err = nil
		s.endDeferral(c)
		s.recordError(cause)
	}
}

// resumeDeferred handles the deferred request and the backlog, up to the next request that the application defers.
// With CancelsOnDisconnect, it handles nothing after a Logout.
func (s *session) resumeDeferred(c *connection) {
	if !s.isDeferring || s.CancelsOnDisconnect && s.logoutSequence != 0 {
		return
	}
	s.isDeferring = false
	s.processQueued()
	for count := 1; len(s.backlog) > 0 && !s.isDeferring && s.err == nil; count++ {
		m := s.backlog[0]
		s.backlog = s.backlog[1:]
		s.dispatchMessage(c, m)
		if count%maxRequestsPerRound == 0 {
			s.flushMessages()
		}
	}
	if len(s.backlog) == 0 {
		s.backlog, s.backlogBytes = nil, 0
	}
}
