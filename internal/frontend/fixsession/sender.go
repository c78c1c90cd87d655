package fixsession

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/internal/platform/parallel"
)

const maxUnflushedBytes = 1 << 20

// sender numbers, stores and resends the outgoing messages of one connection.
type sender struct {
	*Config
	addRound     func(round)
	lastSendTime time.Time
	// hasInputEnded is nil without a connection.
	hasInputEnded func() bool
	// logonRoute addresses the messages that have no route of their own.
	logonRoute []Field
	// maxMessageBytes is the initiator's MaxMessageSize (383), or 0.
	maxMessageBytes int
	// sendingTime is the text of sendingTimeMS.
	sendingTime   string
	sendingTimeMS int64
	// unflushed holds the encoded messages that may not be durable yet, of unflushedBytes in all.
	unflushed      [][]byte
	unflushedBytes int
	// unflushedInputCount counts the incoming messages since the last round.
	unflushedInputCount int
	// err is the reason to end the connection. Once it is set, no message is numbered.
	err error
}

// recordError keeps the first error that is not nil.
func (s *sender) recordError(err error) { s.err = cmp.Or(s.err, err) }

// sendMessage returns the sequence number of m.
func (s *sender) sendMessage(m Message) int {
	sequence := s.Application.GetNextSenderSequence()
	encoded := s.encodeMessage(m, sequence)
	s.storeAndWrite(sequence, encoded)
	return sequence
}

func (s *sender) storeAndWrite(sequence int, encoded []byte) {
	if s.err == nil {
		s.err = s.Application.StoreMessage(sequence, encoded)
	}
	s.writeMessage(encoded)
}

func (s *sender) encodeMessage(m Message, sequence int) []byte {
	return s.encodeMessageAt(m, sequence, s.formatSendingTime())
}

// encodeMessageAt completes the header, and shortens Text (58) if the message is too long for the initiator. It only reads s.
func (s *sender) encodeMessageAt(m Message, sequence int, sendingTime string) []byte {
	const usualFieldCount = 48
	complete := append(make(Message, 0, usualFieldCount), m[0], Field{tag.SenderCompID, s.SenderCompID}, Field{tag.TargetCompID, s.TargetCompID},
		Field{tag.MsgSeqNum, strconv.Itoa(sequence)}, Field{tag.SendingTime, sendingTime})
	for _, f := range s.logonRoute {
		if m.GetValue(f.Tag) == "" {
			complete = append(complete, f)
		}
	}
	complete = append(complete, m[1:]...)
	encoded := complete.Encode()
	excessBytes := s.getExcessBytes(encoded)
	if excessBytes <= 0 {
		return encoded
	}
	if index := slices.IndexFunc(complete, func(f Field) bool { return f.Tag == tag.Text }); index >= 0 {
		text := complete[index].Value
		complete[index].Value = cmp.Or(strings.ToValidUTF8(text[:max(0, len(text)-excessBytes)], ""), "-")
	}
	return complete.Encode()
}

// encodeReports builds and encodes the next reports with consecutive sequence numbers, on several cores.
func (s *sender) encodeReports(firstSequence int) [][]byte {
	count, build := s.Application.PeekReports(maxReportsPerRound)
	if count == 0 {
		return nil
	}
	frames, sendingTime := make([][]byte, count), s.formatSendingTime()
	parallel.ForEachRange(count, func(start, end int) {
		buffer := make(Message, 0, usualFieldCount)
		for index := start; index < end; index++ {
			frames[index] = s.encodeMessageAt(build(index, buffer), firstSequence+index, sendingTime)
		}
	})
	return frames
}

func (s *sender) formatSendingTime() string {
	if now := time.Now(); now.UnixMilli() != s.sendingTimeMS {
		s.sendingTimeMS, s.sendingTime = now.UnixMilli(), FormatTime(now)
	}
	return s.sendingTime
}

// getExcessBytes returns by how much encoded, once it is marked as a duplicate, exceeds the initiator's limit.
func (s *sender) getExcessBytes(encoded []byte) int {
	const duplicateBytes = len("43=Y|122=20300131-09:30:00.000|") + 1 // BodyLength may gain a digit.
	if s.maxMessageBytes == 0 {
		return 0
	}
	return len(encoded) + duplicateBytes - s.maxMessageBytes
}

func (s *sender) writeMessage(encoded []byte) {
	if len(s.unflushed) == 0 {
		s.lastSendTime = time.Now()
	}
	if s.err == nil {
		s.unflushed = append(s.unflushed, encoded)
		s.unflushedBytes += len(encoded)
	}
	if s.unflushedBytes >= maxUnflushedBytes {
		s.flushMessages()
	}
}

func (s *sender) flushMessages() {
	s.addRound(round{s.Application.PrepareFlush(), s.unflushed})
	s.unflushed, s.unflushedBytes, s.unflushedInputCount = nil, 0, 0
}

func (s *sender) sendRejection(m Message, cause rejection) {
	messageType, reasonTag := enum.MsgType_REJECT, tag.SessionRejectReason
	body := append(m.GetReplyRoute(), Field{tag.RefSeqNum, m.GetValue(tag.MsgSeqNum)}, Field{tag.RefMsgType, string(m.GetType())}, Field{tag.Text, cause.Error()})
	if cause.IsBusinessReject() {
		messageType, reasonTag = enum.MsgType_BUSINESS_MESSAGE_REJECT, tag.BusinessRejectReason
		body = append(body, Field{tag.BusinessRejectRefID, cause.BusinessRejectRefID()})
	} else if fieldTag := cause.RefTagID(); fieldTag != nil {
		body = append(body, Field{tag.RefTagID, fmt.Sprint(*fieldTag)})
	}
	s.Logger.Warn("rejecting a FIX message", "sequence", m.getNumber(tag.MsgSeqNum), "reply_type", messageType, "reason", cause.RejectReason())
	s.sendMessage(NewMessage(messageType, append(body, Field{reasonTag, fmt.Sprint(cause.RejectReason())})...))
}

func (s *sender) answerResendRequest(m Message) rejection {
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
// It ends with the connection, because its reads would delay Application.HandleDisconnect.
func (s *sender) resendMessages(first, last int) {
	gapStart := first
	for sequence := first; sequence <= last; sequence++ {
		if s.err != nil || s.hasInputEnded != nil && s.hasInputEnded() {
			return
		}
		encoded, readErr := s.Application.ReadMessage(sequence)
		stored, err := parseMessage(encoded)
		if err := cmp.Or(readErr, err); err != nil {
			s.recordError(fmt.Errorf("resend message %d: %w", sequence, err))
			return
		}
		if sessionMessages[stored.GetType()] == nil || stored.GetType() == enum.MsgType_REJECT {
			s.fillGap(gapStart, sequence)
			s.writeMessage(stored.encodeDuplicate(time.Now()))
			gapStart = sequence + 1
		}
	}
	s.fillGap(gapStart, last+1)
}

func (s *sender) fillGap(first, next int) {
	if first < next {
		gapFill := NewMessage(enum.MsgType_SEQUENCE_RESET, Field{tag.PossDupFlag, "Y"}, Field{tag.OrigSendingTime, FormatTime(time.Now())},
			Field{tag.GapFillFlag, "Y"}, Field{tag.NewSeqNo, fmt.Sprint(next)})
		s.writeMessage(s.encodeMessage(gapFill, first))
	}
}
