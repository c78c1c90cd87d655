package fixsession

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"
)

const (
	timerResolution = 100 * time.Millisecond
	logoutTimeout   = 2 * time.Second
	// confirmationDelay is the time from a report to the TestRequest whose answer confirms it.
	confirmationDelay = 5 * time.Second
	// maxUnconfirmedReports sends that TestRequest earlier, because the application keeps each report in memory until then.
	maxUnconfirmedReports = 4096
	// resendTimeout is the time without progress after which a gap is requested again.
	resendTimeout = 10 * time.Second
	// maxQueuedMessages bounds the messages that are kept behind a gap. The resend request also covers the others.
	maxQueuedMessages = 256
	maxTestRequests   = 64
	// minMessageLimitBytes is the smallest MaxMessageSize (383) that holds the report of a fill.
	minMessageLimitBytes = 512
)

var errLoggedOut = errors.New("logged out")

type receivedMessage struct {
	Message
	arrivalTime time.Time
	// isValidated is set if the connection's reader has found that validateFields accepts Message.
	isValidated bool
	// isUrgent is the result of Config.isUrgent.
	isUrgent bool
}

// session is the protocol state of one authenticated connection.
type session struct {
	sender
	// prepareRequest is nil without Config.PrepareRequest.
	prepareRequest func(request Message, arrivalTime time.Time)
	// heartbeatInterval is 0 if the initiator asked for no heartbeats.
	heartbeatInterval time.Duration
	// idleSince is the time of the last incoming message or, if isProbing, of the TestRequest that followed it.
	idleSince time.Time
	isProbing bool
	// confirmationTime is when to send a TestRequest, and zero if no report was sent since the last one.
	confirmationTime time.Time
	// unconfirmedCount counts those reports.
	unconfirmedCount int
	// testRequests maps the TestReqID of at most maxTestRequests unanswered requests to their sequence numbers.
	testRequests map[string]int

	// queued holds messages behind a gap, by sequence number. A nil message has already been handled.
	queued map[int]receivedMessage
	// The last resend request covers the messages up to resendEnd. It is not repeated before resendDeadline.
	resendEnd      int
	resendDeadline time.Time

	// logoutSequence is that of the Logout that was sent, or 0.
	logoutSequence int
	logoutDeadline time.Time
	// violation is the initiator's error that caused the Logout. After it, only a Logout is accepted.
	violation error
	// deferredLogoutSequence is that of an incoming Logout behind a gap, or 0. It is answered once the gap is filled,
	// or at logoutDeadline.
	deferredLogoutSequence int
}

func newSession(config *Config, addRound func(round)) *session {
	return &session{sender: sender{Config: config, addRound: addRound}, idleSince: time.Now()}
}

func (s *session) handleLogon(m Message) {
	s.logonRoute = m.GetReplyRoute()
	if err := cmp.Or[error](s.authenticateLogon(m), s.validateFields(m), checkSendingTime(m, time.Now()), s.checkLogonValues(m)); err != nil {
		s.abortSession(err)
		return
	}
	if m.HasFlag(tag.ResetSeqNumFlag) {
		s.recordError(s.Application.ResetSequences())
	}
	if s.OnLogon != nil {
		s.recordError(s.OnLogon())
	}
	s.heartbeatInterval = time.Duration(m.getNumber(tag.HeartBtInt)) * time.Second
	s.testRequests, s.queued, s.resendEnd, s.deferredLogoutSequence = map[string]int{}, map[int]receivedMessage{}, 0, 0
	s.maxMessageBytes = max(0, m.getNumber(tag.MaxMessageSize))
	sequence, nextExpected := m.getNumber(tag.MsgSeqNum), m.getNumber(tag.NextExpectedMsgSeqNum)
	replySequence := s.sendMessage(s.buildLogonReply(m))
	s.Logger.Info("the FIX initiator logged on", "sequence", m.getNumber(tag.MsgSeqNum), "reset", m.HasFlag(tag.ResetSeqNumFlag))
	if replySequence > 1 {
		s.scheduleConfirmation() // The previous connection may have left reports unconfirmed.
	}
	if nextExpected > 0 && nextExpected < replySequence {
		s.resendMessages(nextExpected, replySequence)
	}
	if nextExpected > 0 { // The reply's NextExpectedMsgSeqNum is the request for any gap.
		s.resendEnd, s.resendDeadline = sequence, time.Now().Add(resendTimeout)
	}
	s.sequenceMessage(sequence, receivedMessage{})
}

func (s *session) buildLogonReply(logon Message) Message {
	reply := NewMessage(enum.MsgType_LOGON, Field{tag.EncryptMethod, "0"},
		Field{tag.HeartBtInt, logon.GetValue(tag.HeartBtInt)}, Field{tag.ResetSeqNumFlag, logon.GetValue(tag.ResetSeqNumFlag)})
	if logon.GetValue(tag.NextExpectedMsgSeqNum) != "" {
		nextTarget := s.Application.GetNextTargetSequence()
		if logon.getNumber(tag.MsgSeqNum) == nextTarget {
			nextTarget++
		}
		reply.AddField(tag.NextExpectedMsgSeqNum, fmt.Sprint(nextTarget))
	}
	if logon.GetValue(tag.MaxMessageSize) != "" {
		reply.AddField(tag.MaxMessageSize, fmt.Sprint(maxBodyBytes))
	}
	return reply
}

func (s *session) checkLogonValues(m Message) error {
	nextSender, nextTarget := s.Application.GetNextSenderSequence(), s.Application.GetNextTargetSequence()
	if m.HasFlag(tag.ResetSeqNumFlag) {
		nextSender, nextTarget = 1, 1
	}
	switch sequence, nextExpected := m.getNumber(tag.MsgSeqNum), m.getNumber(tag.NextExpectedMsgSeqNum); {
	case m.getNumber(tag.EncryptMethod) != 0:
		return fmt.Errorf("EncryptMethod (98) is %d, expected 0", m.getNumber(tag.EncryptMethod))
	case m.HasFlag(tag.TestMessageIndicator):
		return errors.New("TestMessageIndicator (464) is Y, expected N, because every order of this session trades")
	case m.GetValue(tag.MaxMessageSize) != "" && m.getNumber(tag.MaxMessageSize) < minMessageLimitBytes:
		return fmt.Errorf("MaxMessageSize (383) is %d, expected at least %d", m.getNumber(tag.MaxMessageSize), minMessageLimitBytes)
	case sequence < nextTarget:
		return newLowSequenceError(nextTarget, sequence)
	case m.HasFlag(tag.ResetSeqNumFlag) && sequence != 1:
		return fmt.Errorf("MsgSeqNum (34) is %d, expected 1 with ResetSeqNumFlag (141)", sequence)
	case nextExpected == 0 || nextExpected > nextSender:
		return fmt.Errorf("NextExpectedMsgSeqNum (789) is %d, expected 1 to %d", nextExpected, nextSender)
	}
	return nil
}

func newLowSequenceError(expected, received int) error {
	return fmt.Errorf("MsgSeqNum too low, expecting %d but received %d", expected, received)
}

// handleMessage handles each message after the first logon.
func (s *session) handleMessage(received receivedMessage) {
	m := received.Message
	if s.violation != nil {
		if m.GetType() == enum.MsgType_LOGOUT {
			s.consumeSequence(m.getNumber(tag.MsgSeqNum))
			s.recordError(s.violation)
		}
	} else if err := checkBeginString(m); err != nil {
		s.abortSession(err)
	} else if m.getNumber(tag.MsgSeqNum) < 0 {
		s.abortSession(fmt.Errorf("MsgSeqNum (34) is %.32q, expected a number from 1 to %d", m.GetValue(tag.MsgSeqNum), math.MaxInt32))
	} else if cause := cmp.Or(s.checkCompIDs(m), checkSendingTime(m, received.arrivalTime)); cause != nil {
		s.rejectInvalidMessage(m, cause)
		s.consumeSequence(m.getNumber(tag.MsgSeqNum))
		s.abortSession(cause)
	} else {
		s.routeMessage(received)
	}
	if s.deferredLogoutSequence != 0 && s.Application.GetNextTargetSequence() > s.deferredLogoutSequence {
		s.sendReports()
		s.sendOrderlyLogout("")
	}
}

// routeMessage decides by the type and sequence number of m whether it is processed now, in sequence or never.
func (s *session) routeMessage(received receivedMessage) {
	m := received.Message
	sequence, expected := m.getNumber(tag.MsgSeqNum), s.Application.GetNextTargetSequence()
	switch messageType := m.GetType(); {
	case messageType == enum.MsgType_LOGON && m.HasFlag(tag.ResetSeqNumFlag) && !m.HasFlag(tag.PossDupFlag) && s.logoutSequence == 0:
		s.handleLogon(m)
	case messageType == enum.MsgType_SEQUENCE_RESET && cmp.Or(m.GetValue(tag.GapFillFlag), "N") == "N":
		s.processMessage(received)
		s.processQueued()
	case sequence < expected && !m.HasFlag(tag.PossDupFlag):
		s.abortSession(newLowSequenceError(expected, sequence))
	case sequence < expected:
		if cause := validateHeader(m); cause != nil {
			s.sendRejection(m, cause)
		}
	case sequence > expected && (messageType == enum.MsgType_RESEND_REQUEST || messageType == enum.MsgType_LOGOUT):
		// The initiator would replace these with a gap fill, and wait for their answers forever.
		s.processMessage(received)
		s.sequenceMessage(sequence, receivedMessage{})
	default:
		s.sequenceMessage(sequence, received)
	}
}

// sequenceMessage processes m once all messages before it have been processed.
func (s *session) sequenceMessage(sequence int, m receivedMessage) {
	expected := s.Application.GetNextTargetSequence()
	if sequence == expected || len(s.queued) < maxQueuedMessages {
		s.queued[sequence] = m
	}
	if sequence == expected {
		s.processQueued()
	} else if s.logoutSequence == 0 && (expected > s.resendEnd || time.Now().After(s.resendDeadline)) {
		s.sendMessage(NewMessage(enum.MsgType_RESEND_REQUEST, Field{tag.BeginSeqNo, fmt.Sprint(expected)}, Field{tag.EndSeqNo, "0"}))
		s.resendEnd, s.resendDeadline = sequence, time.Now().Add(resendTimeout)
	}
}

func (s *session) processQueued() {
	for s.err == nil && s.violation == nil {
		sequence := s.Application.GetNextTargetSequence()
		m, isQueued := s.queued[sequence]
		if !isQueued {
			return
		}
		delete(s.queued, sequence)
		if m.Message != nil {
			s.processMessage(m)
		}
		s.consumeSequence(sequence)
		s.resendDeadline = time.Now().Add(resendTimeout)
	}
}

// consumeSequence has no effect unless sequence is the expected one, or after the application has failed.
func (s *session) consumeSequence(sequence int) {
	if (s.err == nil || errors.Is(s.err, errLoggedOut)) && sequence == s.Application.GetNextTargetSequence() {
		s.recordError(s.Application.SetNextTargetSequence(sequence + 1))
	}
}

func (s *session) processMessage(received receivedMessage) {
	m := received.Message
	if !received.isValidated {
		if cause := s.validateFields(m); cause != nil {
			s.rejectInvalidMessage(m, cause)
			return
		}
	}
	if cause := s.applyMessage(m, received.arrivalTime); cause != nil {
		s.sendRejection(m, cause)
	}
}

// rejectInvalidMessage also informs the application, unless m repeats a sequence number that it has consumed.
func (s *session) rejectInvalidMessage(m Message, cause rejection) {
	if m.getNumber(tag.MsgSeqNum) >= s.Application.GetNextTargetSequence() {
		s.recordError(s.Application.HandleInvalidMessage(m))
	}
	s.sendRejection(m, cause)
}

func (s *session) applyMessage(m Message, arrivalTime time.Time) rejection {
	switch m.GetType() {
	case enum.MsgType_HEARTBEAT:
		s.applyHeartbeat(m)
	case enum.MsgType_TEST_REQUEST:
		s.sendMessage(NewMessage(enum.MsgType_HEARTBEAT, Field{tag.TestReqID, m.GetValue(tag.TestReqID)}))
	case enum.MsgType_RESEND_REQUEST:
		return s.answerResendRequest(m)
	case enum.MsgType_REJECT:
		s.Logger.Warn("the FIX initiator rejected a message", "sequence", m.getNumber(tag.RefSeqNum),
			"reason", m.getNumber(tag.SessionRejectReason), "tag", m.getNumber(tag.RefTagID))
	case enum.MsgType_BUSINESS_MESSAGE_REJECT:
		s.Logger.Warn("the FIX initiator's application rejected a message", "sequence", m.getNumber(tag.RefSeqNum), "reason", m.getNumber(tag.BusinessRejectReason))
	case enum.MsgType_SEQUENCE_RESET:
		return s.applySequenceReset(m)
	case enum.MsgType_LOGOUT:
		s.applyLogout(m.getNumber(tag.MsgSeqNum))
	case enum.MsgType_LOGON:
		if !m.HasFlag(tag.PossDupFlag) {
			s.abortSession(errors.New("the session is already logged on"))
		}
	default:
		if s.prepareRequest != nil {
			s.prepareRequest(m, arrivalTime)
		}
		cause, err := s.Application.HandleRequest(m, arrivalTime)
		s.recordError(err)
		return cause
	}
	return nil
}

func (s *session) applyLogout(sequence int) {
	switch {
	case s.logoutSequence != 0:
		s.recordError(errLoggedOut)
	case sequence > s.Application.GetNextTargetSequence():
		s.deferredLogoutSequence, s.logoutDeadline = sequence, time.Now().Add(logoutTimeout)
	default:
		s.sendOrderlyLogout("")
	}
}

func (s *session) applyHeartbeat(m Message) {
	if sequence, isPending := s.testRequests[m.GetValue(tag.TestReqID)]; isPending {
		maps.DeleteFunc(s.testRequests, func(_ string, other int) bool { return other <= sequence })
		s.recordError(s.Application.ConfirmMessages(sequence))
	}
}

func (s *session) applySequenceReset(m Message) rejection {
	next, minimum := m.getNumber(tag.NewSeqNo), s.Application.GetNextTargetSequence()
	if m.HasFlag(tag.GapFillFlag) {
		minimum++
	}
	if next < minimum {
		return newRejection(enum.SessionRejectReason_VALUE_IS_INCORRECT, tag.NewSeqNo, "NewSeqNo (36) is %d, expected at least %d", next, minimum)
	}
	maps.DeleteFunc(s.queued, func(sequence int, _ receivedMessage) bool { return sequence < next })
	s.recordError(s.Application.SetNextTargetSequence(next))
	return nil
}

func (s *session) handleReadError(err error) {
	if errors.Is(err, errTooLarge) {
		s.abortSession(err)
	}
	s.recordError(cmp.Or(s.violation, err))
}

func (s *session) abortSession(violation error) {
	s.violation = violation
	s.sendLogout(violation.Error())
}

// sendOrderlyLogout first lets the initiator confirm the latest reports, which a sequence reset would otherwise repeat.
func (s *session) sendOrderlyLogout(text string) {
	if s.logoutSequence == 0 && !s.confirmationTime.IsZero() {
		s.sendTestRequest()
	}
	s.sendLogout(text)
}

// sendLogout has no effect if a Logout was already sent.
func (s *session) sendLogout(text string) {
	if s.logoutSequence == 0 {
		s.logoutSequence = s.sendMessage(NewMessage(enum.MsgType_LOGOUT, Field{tag.Text, text}))
		s.logoutDeadline = time.Now().Add(logoutTimeout)
	}
}

// sendReports returns the number of reports that it has sent.
func (s *session) sendReports() (count int) {
	if s.logoutSequence != 0 || s.err != nil {
		return 0
	}
	firstSequence := s.Application.GetNextSenderSequence()
	for _, encoded := range s.encodeReports(firstSequence) {
		if excessBytes := s.getExcessBytes(encoded); excessBytes > 0 {
			s.sendLogout(fmt.Sprintf("MaxMessageSize (383) is %d, and the next report needs %d", s.maxMessageBytes, s.maxMessageBytes+excessBytes))
			break
		}
		s.storeAndWrite(firstSequence+count, encoded)
		s.scheduleConfirmation()
		count++
	}
	s.unconfirmedCount += count
	if s.unconfirmedCount >= maxUnconfirmedReports && s.logoutSequence == 0 {
		s.sendTestRequest()
	}
	return count
}

func (s *session) scheduleConfirmation() {
	if s.confirmationTime.IsZero() {
		s.confirmationTime = time.Now().Add(confirmationDelay)
	}
}

func (s *session) sendTestRequest() {
	id := rand.Text()
	sequence := s.sendMessage(NewMessage(enum.MsgType_TEST_REQUEST, Field{tag.TestReqID, id}))
	s.confirmationTime, s.unconfirmedCount = time.Time{}, 0
	if len(s.testRequests) == maxTestRequests {
		clear(s.testRequests)
	}
	s.testRequests[id] = sequence
}

func (s *session) checkTimers() {
	now, hasHeartbeats := time.Now(), s.heartbeatInterval > 0
	// FIX suggests 20% of the interval as the allowance for transmission.
	isIdle := hasHeartbeats && now.Sub(s.idleSince) >= s.heartbeatInterval+s.heartbeatInterval/5
	switch {
	case s.logoutSequence != 0:
		if now.After(s.logoutDeadline) {
			s.recordError(cmp.Or(s.violation, errLoggedOut))
		}
	case s.deferredLogoutSequence != 0:
		if now.After(s.logoutDeadline) {
			s.sendOrderlyLogout(fmt.Sprintf("MsgSeqNum (34) %d was not resent within %s", s.Application.GetNextTargetSequence(), logoutTimeout))
		}
	case isIdle && s.isProbing:
		s.recordError(errors.New("the initiator did not answer a TestRequest"))
	case isIdle:
		s.sendTestRequest()
		s.idleSince, s.isProbing = time.Now(), true
	case !s.confirmationTime.IsZero() && !now.Before(s.confirmationTime):
		s.sendTestRequest()
	case hasHeartbeats && now.Sub(s.lastSendTime) >= s.heartbeatInterval:
		s.sendMessage(NewMessage(enum.MsgType_HEARTBEAT))
	}
}
