package session

import "google.golang.org/protobuf/encoding/protowire"

// maxJoinedFrameBytes is the length above which copying a frame behind a deferred message costs more than queueing both.
const maxJoinedFrameBytes = 8 << 10

// Deferral describes messages with request ID 0 that wait for their sessions' next frames, so that they cost no write of their own. It is immutable.
type Deferral struct {
	// BodyField is the messages' field number in ServerMessage.
	BodyField protowire.Number
	// SharedFields completes each body.
	SharedFields []byte
	// EncodeCurrentFields returns further fields of a body, at the time when it is sent. It is safe for concurrent use.
	EncodeCurrentFields func() []byte
}

// deferredMessage is empty if deferral is nil.
type deferredMessage struct {
	deferral  *Deferral
	ownFields []byte
}

// encodeFrame returns the message with room for spareBytes after it.
func (m *deferredMessage) encodeFrame(spareBytes int) []byte {
	return wrapBodyParts(0, m.deferral.BodyField, spareBytes, m.ownFields, m.deferral.SharedFields, m.deferral.EncodeCurrentFields())
}

// DeferMessage takes ownership of ownFields, and sends the message at the next SendFrame or SendDeferred.
// If another one is still deferred, it sends both at once.
func (s *Session) DeferMessage(deferral *Deferral, ownFields []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added := deferredMessage{deferral, ownFields}
	if s.deferred.deferral != nil {
		s.sendAfterDeferred(added.encodeFrame(0))
		return
	}
	s.deferred = added
}

// SendDeferred sends the message of deferral, if that still waits.
func (s *Session) SendDeferred(deferral *Deferral) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.deferred.deferral == deferral {
		s.sendAfterDeferred(nil)
	}
}

// sendAfterDeferred needs the mutex. It joins the frames, because a socket's worker could otherwise write between them.
// frame may be empty only while a message is deferred.
func (s *Session) sendAfterDeferred(frame []byte) {
	deferred := s.deferred
	s.deferred = deferredMessage{}
	switch {
	case s.IsClosed():
	case deferred.deferral == nil:
		s.connection.Send(frame)
	case len(frame) > maxJoinedFrameBytes:
		s.connection.Send(deferred.encodeFrame(0))
		s.connection.Send(frame)
	default:
		s.connection.Send(append(deferred.encodeFrame(len(frame)), frame...))
	}
}

// RequireImmediateAcknowledgments exempts s from the deferral of acknowledgments.
func (s *Session) RequireImmediateAcknowledgments() { s.needsImmediateAcknowledgments.Store(true) }

// NeedsImmediateAcknowledgments reports whether RequireImmediateAcknowledgments has been called.
func (s *Session) NeedsImmediateAcknowledgments() bool { return s.needsImmediateAcknowledgments.Load() }
