package fixsession

import (
	"cmp"
	"fmt"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"
)

const maxUnflushedBytes = 16 << 10

// sender numbers, stores and resends the outgoing messages of one connection.
type sender struct {
	*Config
	outgoing     chan<- []byte
	lastSendTime time.Time
	// unflushed holds the encoded messages that may not be durable yet.
	unflushed []byte
	// err is the reason to end the connection. Once it is set, no message is numbered.
	err error
}

// recordError keeps the first error that is not nil.
func (s *sender) recordError(err error) { s.err = cmp.Or(s.err, err) }

// sendMessage returns the sequence number of m.
func (s *sender) sendMessage(m *quickfix.Message) int {
	sequence := s.Application.GetNextSenderSequence()
	encoded := s.encodeMessage(m, sequence)
	if s.err == nil {
		s.err = s.Application.StoreMessage(sequence, encoded)
	}
	s.writeMessage(encoded)
	return sequence
}

func (s *sender) encodeMessage(m *quickfix.Message, sequence int) []byte {
	m.Header.SetString(tag.BeginString, quickfix.BeginStringFIX44).SetInt(tag.MsgSeqNum, sequence).
		SetString(tag.SenderCompID, s.SenderCompID).SetString(tag.TargetCompID, s.TargetCompID).
		SetField(tag.SendingTime, quickfix.FIXUTCTimestamp{Time: time.Now()})
	return m.Bytes()
}

func (s *sender) writeMessage(encoded []byte) {
	if s.err == nil {
		s.unflushed, s.lastSendTime = append(s.unflushed, encoded...), time.Now()
	}
	if len(s.unflushed) >= maxUnflushedBytes {
		s.flushMessages()
	}
}

func (s *sender) flushMessages() {
	if err := s.Application.Flush(); err != nil {
		s.recordError(err)
	} else if len(s.unflushed) > 0 {
		s.outgoing <- s.unflushed
	}
	s.unflushed = nil
}

func (s *sender) sendRejection(m message, cause rejection) {
	messageType, reasonTag := enum.MsgType_REJECT, tag.SessionRejectReason
	body := []field{{tag.RefSeqNum, m.getValue(tag.MsgSeqNum)}, {tag.RefMsgType, string(m.getType())}, {tag.Text, cause.Error()}}
	if cause.IsBusinessReject() {
		messageType, reasonTag = enum.MsgType_BUSINESS_MESSAGE_REJECT, tag.BusinessRejectReason
		body = append(body, field{tag.BusinessRejectRefID, cause.BusinessRejectRefID()})
	} else if fieldTag := cause.RefTagID(); fieldTag != nil {
		body = append(body, field{tag.RefTagID, fmt.Sprint(*fieldTag)})
	}
	s.Logger.Warn("rejecting a FIX message", "sequence", m.getNumber(tag.MsgSeqNum), "reply_type", messageType, "reason", cause.RejectReason())
	s.sendMessage(newMessage(messageType, append(body, field{reasonTag, fmt.Sprint(cause.RejectReason())})...))
}

func (s *sender) answerResendRequest(m message) rejection {
	const reason = enum.SessionRejectReason_VALUE_IS_INCORRECT
	first, last, lastSent := m.getNumber(tag.BeginSeqNo), m.getNumber(tag.EndSeqNo), s.Application.GetNextSenderSequence()-1
	if first < 1 || first > lastSent {
		return newRejection(reason, tag.BeginSeqNo, "BeginSeqNo (7) is %d, expected 1 to %d", first, lastSent)
	}
	if last != 0 && last < first {
		return newRejection(reason, tag.EndSeqNo, "EndSeqNo (16) is %d, expected 0 or at least %d", last, first)
	}
	s.resendMessages(first, min(cmp.Or(last, lastSent), lastSent))
	return nil
}

// resendMessages replaces each run of session-level messages, other than Reject, with one gap fill.
func (s *sender) resendMessages(first, last int) {
	gapStart := first
	for sequence := first; sequence <= last; sequence++ {
		stored, err := parseMessage(s.Application.GetMessage(sequence))
		if err != nil {
			s.recordError(fmt.Errorf("resend message %d: %w", sequence, err))
			return
		}
		if sessionMessages[stored.getType()] == nil || stored.getType() == enum.MsgType_REJECT {
			s.fillGap(gapStart, sequence)
			s.writeMessage(stored.encodeDuplicate(time.Now()))
			gapStart = sequence + 1
		}
	}
	s.fillGap(gapStart, last+1)
}

func (s *sender) fillGap(first, next int) {
	if first < next {
		gapFill := newMessage(enum.MsgType_SEQUENCE_RESET, field{tag.GapFillFlag, "Y"}, field{tag.NewSeqNo, fmt.Sprint(next)})
		gapFill.Header.SetBool(tag.PossDupFlag, true).SetField(tag.OrigSendingTime, quickfix.FIXUTCTimestamp{Time: time.Now()})
		s.writeMessage(s.encodeMessage(gapFill, first))
	}
}
