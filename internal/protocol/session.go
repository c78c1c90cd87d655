package protocol

import (
	"encoding/binary"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// Limits on sessions.
const (
	// MaxSessionsPerTrader bounds a trader's sessions. Opening another evicts the least recently used.
	MaxSessionsPerTrader = 64
	// MaxSessionReferenceBytes and MaxSessionGeneration let a session request fit one slot.
	MaxSessionReferenceBytes = 84
	MaxSessionGeneration     = 1<<40 - 1
)

// Session is a sequence of requests from one process at a time.
type Session struct {
	ID uint64
	// Generation identifies the process that may send requests. No two of a trader's sessions ever have the same.
	Generation uint64
	// RequestCount counts the recorded requests of all generations. It restarts at 0 after an eviction.
	RequestCount uint64
}

// Append appends the canonical bytes of s.
func (s *Session) Append(buffer []byte) []byte {
	return appendUvarint(appendUvarint(binary.BigEndian.AppendUint64(buffer, s.ID), s.Generation), s.RequestCount)
}

// ReadSession reads what Session.Append wrote.
func ReadSession(decoder *codec.Decoder) Session {
	return Session{decoder.Uint64(), readGeneration(decoder), decoder.Uvarint()}
}

// SessionRequest names the requester of the next OperationCount operations.
type SessionRequest struct {
	SessionID uint64
	// RequestCount is Session.RequestCount after this request, so a reader can detect an omitted record.
	RequestCount   uint64
	OperationCount int
	// Reference is the sender's Operation.Reference. It need not be UTF-8.
	Reference string
}

// Append appends the canonical bytes of r.
func (r *SessionRequest) Append(buffer []byte) []byte {
	buffer = appendUvarint(binary.BigEndian.AppendUint64(buffer, r.SessionID), r.RequestCount)
	return codec.AppendBytes(codec.AppendCount(buffer, r.OperationCount), r.Reference)
}

func readSessionRequest(decoder *codec.Decoder) SessionRequest {
	return SessionRequest{decoder.Uint64(), decoder.Uvarint(), readGuardedCount(decoder, "a session_request"), readSessionReference(decoder)}
}

func readGeneration(decoder *codec.Decoder) uint64 {
	generation := decoder.Uvarint()
	if generation > MaxSessionGeneration {
		decoder.Failf("generation is %d, expected at most %d", generation, uint64(MaxSessionGeneration))
	}
	return generation
}

// readGuardedCount names the guarding operation in its error with guard.
func readGuardedCount(decoder *codec.Decoder, guard string) int {
	count := decoder.Uvarint()
	if count < 1 || count >= MaxBodyOperations {
		decoder.Failf("the operation count of %s is %d, expected 1 to %d", guard, count, MaxBodyOperations-1)
		return 0
	}
	return int(count)
}

func readSessionReference(decoder *codec.Decoder) string {
	length := decoder.Uvarint()
	if length > MaxSessionReferenceBytes {
		decoder.Failf("the reference of a session_request has %d bytes, expected at most %d", length, MaxSessionReferenceBytes)
		return ""
	}
	return string(decoder.Raw(int(length)))
}
