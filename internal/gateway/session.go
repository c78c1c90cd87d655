package gateway

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Connection is the gateway's end of a reliable, ordered link to one client. Its
// methods never block and never call the Session.
type Connection interface {
	// Send queues an encoded ServerFrame, which nobody modifies afterwards. If the
	// client does not read, the Connection ends the link rather than drop a frame.
	Send(frame []byte)
	// QueuedBytes returns the length of the frames that are not yet written.
	QueuedBytes() int
	// Close ends the link after the queued frames.
	Close()
}

// Session is the state of one client connection.
type Session struct {
	gateway    *Gateway
	connection Connection
	challenge  protocol.Challenge
	closed     bool

	// frames holds the input that waits while the session is suspended, either for
	// an authentication in progress or by its throttle.
	frames             []queuedFrame
	suspended          bool
	throttle           *throttle
	hasSentCredentials bool

	// firstTrader is valid if traders is not empty.
	firstTrader protocol.TraderID
	traders     map[protocol.TraderID]*traderState
	streams     []*stream
	// queryCount counts the unanswered queries, and historyPageCount their history reads.
	queryCount, historyPageCount int
}

type queuedFrame struct {
	Frame
	done func()
}

// OpenSession greets a new client, or closes connection if the gateway is not ready.
func (g *Gateway) OpenSession(connection Connection) *Session {
	session := &Session{gateway: g, connection: connection, throttle: &g.anonymousThrottle, traders: map[protocol.TraderID]*traderState{}}
	if reason := g.getUnreadyReason(); reason != "" {
		session.fail(newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s", reason))
		return session
	}
	g.environment.FillRandom(session.challenge[:])
	g.sessions = append(g.sessions, session)
	session.send(0, &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Hello{Hello: &kiwarav1.Hello{
		NetworkId: g.network.ID[:], Gateway: uint32(g.config.Index), Challenge: session.challenge[:], Progress: g.getProgress(),
		Amendments: g.network.EncodeAmendments(),
	}}})
	return session
}

// HandleFrame handles the messages of frame after those of earlier frames, and
// then calls done, if it is not nil. The caller bounds the frames that are not done.
func (s *Session) HandleFrame(frame Frame, done func()) {
	s.frames = append(s.frames, queuedFrame{frame, done})
	s.handleQueuedFrames()
}

// FirstTrader returns the trader that the session's resources are charged to, if
// one has authenticated.
func (s *Session) FirstTrader() (trader protocol.TraderID, found bool) {
	return s.firstTrader, len(s.traders) > 0
}

// Close ends the session and its connection. Its accepted envelopes are still
// forwarded. Further calls do nothing.
func (s *Session) Close() {
	if s.closed {
		return
	}
	s.closed = true
	for _, stream := range s.streams {
		stream.closed = true
	}
	for _, trader := range s.traders {
		trader.logins = slices.DeleteFunc(trader.logins, func(login login) bool { return login.session == s })
	}
	s.traders, s.streams = nil, nil
	s.connection.Close()
}

func (s *Session) resumeInput() {
	s.suspended = false
	s.handleQueuedFrames()
}

func (s *Session) handleQueuedFrames() {
	for len(s.frames) > 0 && !s.suspended {
		frame := &s.frames[0]
		if frame.err != nil {
			s.fail(newError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "malformed frame: %v", frame.err))
		}
		if len(frame.requests) > 0 && !s.closed {
			request := &frame.requests[0]
			if s.suspendIfThrottled(request.ClientMessage) {
				return
			}
			frame.requests = frame.requests[1:]
			s.handleRequest(request)
			continue
		}
		done := frame.done
		if s.frames = slices.Delete(s.frames, 0, 1); done != nil {
			done()
		}
	}
}

func (s *Session) handleRequest(request *request) {
	g := s.gateway
	s.chargeWork(getRequestWork(request.ClientMessage))
	switch body := request.Body.(type) {
	case *kiwarav1.ClientMessage_Submit:
		g.submitEnvelopes(s, request.submissions)
	case *kiwarav1.ClientMessage_Reveal:
		g.forwardReveals(s, body.Reveal.GetBatch(), request.openings)
	case *kiwarav1.ClientMessage_Authenticate:
		g.authenticateTraders(s, request.ClientMessage)
	case *kiwarav1.ClientMessage_Subscribe:
		g.openStream(s, request.RequestId, body.Subscribe)
	case *kiwarav1.ClientMessage_Unsubscribe:
		s.closeStream(request.RequestId)
	case *kiwarav1.ClientMessage_GetProgress:
		s.send(request.RequestId, &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Progress{Progress: g.getProgress()}})
	default:
		g.startQuery(s, request.ClientMessage)
	}
}

// checkTrader returns an error unless trader has authenticated on s.
func (s *Session) checkTrader(trader uint32) *kiwarav1.Error {
	if s.traders[protocol.TraderID(trader)] == nil {
		return newError(kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "trader %d has not authenticated on this connection", trader)
	}
	return nil
}

func (s *Session) send(requestID uint64, message *kiwarav1.ServerMessage) {
	message.RequestId = requestID
	s.sendFrame(encodeFrame(message))
}

func (s *Session) sendFrame(frame []byte) {
	if !s.closed {
		s.connection.Send(frame)
	}
}

// fail reports failure to the client and closes s.
func (s *Session) fail(failure *kiwarav1.Error) {
	if !s.closed {
		s.gateway.environment.Metrics().AddCounter("failed_sessions", 1)
		s.send(0, newErrorMessage(failure))
		s.Close()
	}
}
