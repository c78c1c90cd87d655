package fixbridge

import (
	"slices"
	"time"

	"github.com/quickfixgo/quickfix"
)

// messageStore implements quickfix.MessageStore and its factory on the journal. The stores that come with quickfix
// cannot change atomically with the bridge's state.
type messageStore struct {
	journal *journal
	// isTargetAdvanced is set while the entry of the message being received has already advanced the target sequence
	// number. Only the session's goroutine uses it.
	isTargetAdvanced bool
}

func (m *messageStore) Create(quickfix.SessionID) (quickfix.MessageStore, error) { return m, nil }

func (m *messageStore) NextSenderMsgSeqNum() int {
	return readState(m.journal, func(s *state) int { return s.NextSenderSequence })
}

func (m *messageStore) NextTargetMsgSeqNum() int {
	return readState(m.journal, func(s *state) int { return s.NextTargetSequence })
}

func (m *messageStore) SetNextSenderMsgSeqNum(next int) error {
	return m.journal.commit(&entry{NextSenderSequence: next})
}

func (m *messageStore) SetNextTargetMsgSeqNum(next int) error {
	return m.journal.commit(&entry{NextTargetSequence: next})
}

func (m *messageStore) IncrNextSenderMsgSeqNum() error {
	return m.SetNextSenderMsgSeqNum(m.NextSenderMsgSeqNum() + 1)
}

func (m *messageStore) IncrNextTargetMsgSeqNum() error {
	if m.isTargetAdvanced {
		m.isTargetAdvanced = false
		return nil
	}
	return m.SetNextTargetMsgSeqNum(m.NextTargetMsgSeqNum() + 1)
}

func (m *messageStore) SaveMessage(sequence int, message []byte) error {
	return m.journal.commit(newMessageEntry(sequence, message))
}

func (m *messageStore) SaveMessageAndIncrNextSenderMsgSeqNum(sequence int, message []byte) error {
	e := newMessageEntry(sequence, message)
	e.NextSenderSequence = sequence + 1
	return m.journal.commit(e)
}

func newMessageEntry(sequence int, message []byte) *entry {
	return &entry{Message: slices.Clone(message), MessageSequence: sequence}
}

func (m *messageStore) GetMessages(first, last int) ([][]byte, error) {
	return readState(m.journal, func(s *state) (messages [][]byte) {
		for sequence := max(1, first); sequence <= min(last, s.NextSenderSequence); sequence++ {
			if message, isStored := s.sentMessages[sequence]; isStored {
				messages = append(messages, message)
			}
		}
		return messages
	}), nil
}

func (m *messageStore) IterateMessages(first, last int, visit func([]byte) error) error {
	messages, err := m.GetMessages(first, last)
	for i := 0; i < len(messages) && err == nil; i++ {
		err = visit(messages[i])
	}
	return err
}

func (m *messageStore) CreationTime() time.Time {
	return readState(m.journal, func(s *state) time.Time { return s.SessionStart })
}

func (m *messageStore) Reset() error { return m.journal.resetSession() }

// Only Reset starts a session, and the journal has no other writer and outlives the store.
func (*messageStore) SetCreationTime(time.Time) {}
func (*messageStore) Refresh() error            { return nil }
func (*messageStore) Close() error              { return nil }
