package gateway

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/gateway/ingest"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The nominal time on a session loop of what a client can send.
const (
	messageTime   = 2 * time.Microsecond
	frameByteTime = time.Nanosecond
	// readRequestTime includes the read loop's time to queue the request.
	readRequestTime     = 20 * time.Microsecond
	idTime              = 50 * time.Nanosecond
	refusedEnvelopeTime = 500 * time.Nanosecond
	// signatureTime is for a credential or a subkey request. The budget limits further credentials.
	signatureTime         = 20 * time.Microsecond
	maxChargedCredentials = 64
	suspensionTime        = 10 * time.Microsecond
)

const (
	// minSuspension is the delay below which a session is not worth a timer.
	minSuspension = 5 * time.Millisecond
	// minCharge is the time that a session collects before it charges its owner, whose bucket is rarely cached.
	minCharge = 50 * time.Microsecond
	// freeRequestCount requests of a new session are not charged, so that anonymous clients
	// cannot keep traders from connecting. An HTTP query has none, since each is a new session.
	freeRequestCount = 4
)

// Session handles the frames of one client connection. HandleFrame must be called on its loop.
type Session struct {
	*session.Session
	gateway *Gateway
	loop    node.Loop

	// frames holds the input that waits while the session is suspended, either for
	// an authentication or a check of its seen cut in progress, or for its owner's time.
	frames []queuedFrame
	// inlineFrames backs frames at first, which saves a cache miss.
	inlineFrames [1]queuedFrame
	isSuspended  bool
	requestCount int
	unpaidTime   time.Duration
	// knowsEscrow is set once the client has asked for a certified epoch or for subkeys.
	knowsEscrow bool
	// hasSeenCut is set once the client has sent GetProgress.seen_cut.
	hasSeenCut bool
	// hasRead is set by the first stream or query.
	hasRead bool
}

type queuedFrame struct {
	Frame
	done func()
}

// ChooseSessionLoop returns the index in Loops.Sessions for a new session. It is safe for concurrent use.
func (g *Gateway) ChooseSessionLoop() int { return int(g.openedCount.Add(1)) % len(g.loops.Sessions) }

// GetMaxInputDelay returns how long the frames that arrive now may stay unread. It is safe for concurrent use.
func (g *Gateway) GetMaxInputDelay() time.Duration { return g.ingest.GetMaxInputDelay() }

// OpenSession is OpenSessionOnLoop for a Gateway whose loops share a thread.
func (g *Gateway) OpenSession(connection session.Connection) *Session {
	return g.OpenSessionOnLoop(g.ChooseSessionLoop(), connection)
}

// OpenSessionOnLoop greets a new client, or closes connection if the gateway cannot serve
// it. It must be called on the session loop at loopIndex.
func (g *Gateway) OpenSessionOnLoop(loopIndex int, connection session.Connection) *Session {
	s := &Session{gateway: g, loop: g.loops.Sessions[loopIndex]}
	s.frames = s.inlineFrames[:0]
	var challenge protocol.Challenge
	s.loop.FillRandom(challenge[:])
	s.Session = g.sessions.OpenSession(connection, challenge)
	if s.failIfUnavailable() || s.failIfSaturated() {
		return s
	}
	network := g.config.Network
	s.SendMessage(0, &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Hello{Hello: &kiwarav1.Hello{
		NetworkId: network.ID[:], Gateway: uint32(g.config.Index), Challenge: challenge[:], Progress: s.describeProgress(true),
		Amendments: network.EncodeAmendments(), LiveAmendments: network.EncodeLiveAmendments(), HistoryConfirmations: network.HistoryConfirmations.Encode(),
	}}})
	return s
}

// HandleFrame handles the messages of frame after those of earlier frames, and
// then calls done, if it is not nil. The caller bounds the frames that are not done.
func (s *Session) HandleFrame(frame Frame, done func()) {
	s.MarkActive()
	s.frames = append(s.frames, queuedFrame{frame, done})
	if len(s.frames) > len(s.inlineFrames) {
		clear(s.inlineFrames[:])
	}
	if s.handleQueuedFrames(); len(s.frames) > 0 {
		s.forwardReveals(s.frames[len(s.frames)-1].requests)
	}
}

// MayBeLoggingIn reports whether s has sent only what precedes a trader's authentication. It must be called on its loop.
func (s *Session) MayBeLoggingIn() bool { return !s.hasRead && s.requestCount <= freeRequestCount }

// HandleClose closes s, and finishes its waiting frames at once. It must be called on its loop.
func (s *Session) HandleClose() {
	s.Close()
	s.resumeInput()
}

// forwardReveals takes the reveals out of requests that must wait, because a suspension can outlast
// the reveal window. Their time is still charged in order.
func (s *Session) forwardReveals(requests []request) {
	for i := range requests {
		if waiting := &requests[i]; len(waiting.openings) > 0 && ingest.CanReveal(s.Session, waiting.openings...) {
			s.gateway.ingest.SubmitReveals(s.Session, waiting.GetReveal().GetBatch(), waiting.openings)
			waiting.openings = nil
		}
	}
}

func (s *Session) resumeInput() {
	s.isSuspended = false
	s.handleQueuedFrames()
}

func (s *Session) handleQueuedFrames() {
	for len(s.frames) > 0 && !s.isSuspended {
		frame := &s.frames[0]
		if frame.err != nil {
			s.Fail(session.NewError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "malformed frame: %v", frame.err))
		}
		switch {
		case len(frame.requests) == 0 || s.IsClosed():
			done := frame.done
			if s.frames = slices.Delete(s.frames, 0, 1); done != nil {
				done()
			}
		default:
			s.handleNextMessage(&frame.Frame)
		}
	}
}

// handleNextMessage handles the first message of frame, unless its charge suspends s.
func (s *Session) handleNextMessage(frame *Frame) {
	next := &frame.requests[0]
	message, rest := next.peekMessage(s.gateway.config.Network)
	if !next.isCharged {
		s.chargeRequest(next.frameTime + getRequestTime(message.ClientMessage))
		next.frameTime, next.isCharged = 0, true
	}
	if s.isSuspended {
		return
	}
	next.run, next.isCharged = rest, false
	if len(rest) == 0 {
		frame.requests = frame.requests[1:]
	}
	s.handleRequest(&message)
}

// chargeRequest suspends s until its owner has earned requestTime. Sessions of one owner
// therefore resume in the order of their charges.
func (s *Session) chargeRequest(requestTime time.Duration) {
	charge := s.unpaidTime + requestTime
	s.requestCount++
	if s.requestCount <= freeRequestCount && !s.ConvertsToJSON {
		return
	}
	if s.unpaidTime = charge; charge < minCharge && !s.ConvertsToJSON {
		return
	}
	s.unpaidTime = 0
	if delay := s.ChargeInput(s.loop.Now(), charge); delay > minSuspension {
		s.ChargeInput(s.loop.Now(), suspensionTime)
		s.isSuspended = true
		s.loop.Metrics().AddCounter("throttled_sessions", 1)
		s.loop.After(delay, s.resumeInput)
	}
}

func getRequestTime(request *kiwarav1.ClientMessage) time.Duration {
	if request == nil {
		return 0
	}
	switch body := request.Body.(type) {
	case *kiwarav1.ClientMessage_Submit, *kiwarav1.ClientMessage_Reveal, *kiwarav1.ClientMessage_GetProgress:
		return messageTime
	case *kiwarav1.ClientMessage_Authenticate:
		return readRequestTime + signatureTime*time.Duration(min(len(body.Authenticate.GetCredentials()), maxChargedCredentials))
	case *kiwarav1.ClientMessage_RequestSubkeys:
		return readRequestTime + signatureTime*time.Duration(len(body.RequestSubkeys.GetRequests())/escrow.SubkeyRequestBytes)
	}
	idCount := len(request.GetSubscribe().GetTraders()) + len(request.GetSubscribe().GetInstruments()) +
		len(request.GetGetBalances().GetAccounts()) + len(request.GetGetHistory().GetKinds())
	return readRequestTime + idTime*time.Duration(idCount)
}

func (s *Session) handleRequest(request *request) {
	g, message := s.gateway, request.ClientMessage
	if message == nil {
		return
	}
	switch body := message.Body.(type) {
	case *kiwarav1.ClientMessage_Submit:
		s.submitEnvelopes(request.submissions, body.Submit.PreviousGateway)
	case *kiwarav1.ClientMessage_Reveal:
		g.ingest.SubmitReveals(s.Session, body.Reveal.GetBatch(), request.openings)
	case *kiwarav1.ClientMessage_GetProgress:
		// A current cut in the reply would attract the client until handleTick closes its session.
		if s.failIfUnavailable() {
			return
		}
		// A standby is as much new load as a new session. Only its probe is refused, because a client that has failed over has no other link.
		// It stays open, because its client would soon repeat the handshake, which costs as much as fifty messages.
		if s.IsStandby() {
			if failure := g.checkSaturation(); failure != nil {
				s.SendError(message.RequestId, failure)
				return
			}
		}
		s.knowsEscrow = s.knowsEscrow || body.GetProgress.GetCertificate()
		progress := s.describeProgress(body.GetProgress.GetCertificate())
		if body.GetProgress.GetOwnCut() {
			g.ingest.RequestOwnCut()
			progress.OwnCut = s.describeOwnCut()
		}
		s.SendMessage(message.RequestId, &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Progress{Progress: progress}})
		s.checkSeenCut(body.GetProgress.GetSeenCut())
	case *kiwarav1.ClientMessage_RequestSubkeys:
		s.knowsEscrow = true
		g.loops.Main.Post(func() { g.subkeys.ForwardRequests(s.Session, message.RequestId, body.RequestSubkeys.GetRequests()) })
	default:
		s.isSuspended = message.GetAuthenticate() != nil
		if !s.isSuspended {
			s.hasRead = true
			s.SetStandby(false)
		}
		g.loops.Read.Post(func() { s.handleReadRequest(message) })
	}
}

// checkSeenCut suspends s for its first seen cut. seen may be nil.
func (s *Session) checkSeenCut(seen *kiwarav1.SeenCut) {
	if seen == nil || s.hasSeenCut {
		return
	}
	s.hasSeenCut, s.isSuspended = true, true
	s.gateway.loops.Read.Post(func() {
		s.gateway.reads.continuity.CheckSession(s.Session, seen, func() { s.loop.Post(s.resumeInput) })
	})
}

func (s *Session) submitEnvelopes(submissions []ingest.Submission, previousGateway *uint32) {
	now, receivedCount := s.loop.Now(), len(submissions)
	if s.SetStandby(false); !s.knowsEscrow {
		submissions = s.gateway.ingest.RequireEscrow(s.Session, submissions)
	}
	submissions = s.gateway.ingest.RequireRules(s.Session, submissions)
	refusedCount := receivedCount - len(submissions) + s.gateway.ingest.SubmitEnvelopes(now, s.Session, submissions, previousGateway)
	if refusedCount > 0 {
		s.ChargeInput(now, time.Duration(refusedCount)*refusedEnvelopeTime)
	}
}

// checkCursors fails if message continues from a batch that a recovery has lost.
func checkCursors(network *protocol.Network, message *kiwarav1.ClientMessage) error {
	for _, batch := range []uint64{
		message.MinBatch, message.GetSubscribe().GetAfterBatch(), message.GetGetTrades().GetLastBatch(), message.GetGetBalanceProof().GetFirstBatch(),
		message.GetGetCatalog().GetBatch(), message.GetGetTrader().GetBatch(), message.GetListTraders().GetBatch(),
		message.GetGetBalances().GetBatch(), message.GetGetOpenOrders().GetBatch(), message.GetGetDepth().GetBatch(),
	} {
		if err := network.CheckNotLost(batch); err != nil {
			return err
		}
	}
	return nil
}

// handleReadRequest runs on the read loop.
func (s *Session) handleReadRequest(message *kiwarav1.ClientMessage) {
	reads, network := s.gateway.reads, s.gateway.config.Network
	if err := checkCursors(network, message); err != nil && message.GetAuthenticate() == nil {
		s.SendError(message.RequestId, session.NewError(kiwarav1.ErrorCode_ERROR_CODE_BATCH_LOST, "%v", err))
		return
	}
	switch body := message.Body.(type) {
	case *kiwarav1.ClientMessage_Authenticate:
		if body.Authenticate.GetImmediateAcknowledgments() {
			s.RequireImmediateAcknowledgments()
		}
		reads.authenticator.AuthenticateSession(s.Session, message, s.gateway.ingest.GetLatestCut().Batch, func() { s.loop.Post(s.resumeInput) })
	case *kiwarav1.ClientMessage_Subscribe:
		s.SetStandby(false) // An earlier Unsubscribe may have been handled meanwhile.
		reads.openStream(s.Session, message.RequestId, body.Subscribe)
	case *kiwarav1.ClientMessage_Unsubscribe:
		reads.closeStream(s.Session, message.RequestId)
		s.SetStandby(!reads.hasStreams(s.Session))
	default:
		reads.queries.StartQuery(s.Session, message)
	}
}
