// Package subkeys relays traders' requests for escrow subkeys to the matchers, and their
// responses back. The matchers answer one gateway's requests in order, so a relay keeps few
// outstanding and lets the sources take turns. It forwards only correctly signed requests, because
// the matchers count each against its trader's limit before they verify it.
package subkeys

import (
	"cmp"
	"time"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/fairqueue"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// flushInterval gathers requests into few messages, and the matchers' responses into few frames.
	flushInterval = 2 * time.Millisecond
	// A route is forgotten after one to two periods, or once maxRoutes later ones have been added.
	routePeriod = 15 * time.Second
	maxRoutes   = 1 << 17
	// maxQueuedRequests bounds the requests that wait. A client repeats one that was evicted.
	maxQueuedRequests = 1 << 16
	// A request is outstanding until a quorum has answered, or until outstandingTimeout passes without
	// progress towards it. Slow matchers therefore receive requests only as fast as they answer them.
	maxOutstandingRequests = 512
	outstandingTimeout     = time.Second
	// maxResponseBytes bounds an encoded escrow.SubkeyResponse.
	maxResponseBytes = 128 + escrow.MaxEncryptedKeysBytes
)

type route struct {
	queuedRequest
	// messageNumber is that of the first message that carried the request and may still be queued at the matchers.
	messageNumber uint64
	responseCount int
	// hasResponded is indexed by matcher, so that a faulty one cannot flood the session.
	hasResponded []bool
	// missingCount is the number of responses until the request is no longer outstanding.
	missingCount int
	// heldResponses wait while the request is outstanding. The client needs a quorum, and verifies it fastest from one frame.
	heldResponses []byte
}

type queuedRequest struct {
	escrow.SubkeyRequest
	session *session.Session
}

// Relay is one gateway's relay. One event loop must make all calls.
type Relay struct {
	environment node.Environment
	network     *protocol.Network
	// routes and oldRoutes are keyed by request digest.
	routes, oldRoutes map[protocol.Hash]*route

	queue            fairqueue.Queue[session.Source, queuedRequest]
	isQueued         map[queuedRequest]bool
	outstandingCount int
	// messageCount counts the messages sent to each matcher.
	messageCount uint64
	// grantedMessageNumber is the messageNumber of the last route whose quorum a grant completed, at grantedAt.
	grantedMessageNumber uint64
	grantedAt            time.Duration

	isFlushDue bool
	// recipients holds the keys of responses in a deterministic order.
	recipients []*session.Session
	responses  map[*session.Session][]byte
}

// NewRelay returns a Relay without routes.
func NewRelay(environment node.Environment, network *protocol.Network) *Relay {
	return &Relay{
		environment: environment, network: network, routes: map[protocol.Hash]*route{},
		isQueued: map[queuedRequest]bool{}, responses: map[*session.Session][]byte{},
	}
}

// Start starts the timer.
func (r *Relay) Start() { node.RunPeriodically(r.environment, routePeriod, r.rotateRoutes) }

func (r *Relay) rotateRoutes() { r.routes, r.oldRoutes = map[protocol.Hash]*route{}, r.routes }

func (r *Relay) findRoute(digest protocol.Hash) *route {
	return cmp.Or(r.routes[digest], r.oldRoutes[digest])
}

// ForwardRequests sends the encoded requests of client's traders to every matcher, and ignores others.
func (r *Relay) ForwardRequests(client *session.Session, requestID uint64, encoded []byte) {
	requests, err := escrow.DecodeSubkeyRequests(encoded)
	if err != nil {
		client.SendError(requestID, session.NewError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%v", err))
		return
	}
	for _, request := range requests {
		queued := queuedRequest{request, client}
		if client.FindTrader(request.Trader) == nil || r.isQueued[queued] {
			continue
		}
		r.isQueued[queued] = true
		r.queue.Push(client.Source, queued)
		if r.queue.Len() > maxQueuedRequests {
			delete(r.isQueued, r.queue.Evict())
		}
	}
	r.scheduleFlush()
}

// verifyNextRequests fills one message, unless too many requests are outstanding.
func (r *Relay) verifyNextRequests() {
	var requests []queuedRequest
	for r.queue.Len() > 0 && len(requests) < escrow.MaxSubkeyRequests && r.outstandingCount < maxOutstandingRequests {
		next := r.queue.Pop()
		isUnanswered := r.isQueued[next]
		delete(r.isQueued, next)
		if isUnanswered && !next.session.IsClosed() {
			requests = append(requests, next)
			r.outstandingCount++
		}
	}
	if len(requests) == 0 {
		return
	}
	items := make([]signature.Item, len(requests))
	var isValid []bool
	r.environment.Run(func() {
		for i := range requests {
			items[i] = signature.Item{Key: requests[i].Key, Digest: requests[i].Digest(r.network), Signature: requests[i].Signature, IsKeyRare: true}
		}
		isValid = signature.VerifyBatch(items)
	}, func() { r.sendRequests(requests, items, isValid) })
}

func (r *Relay) sendRequests(requests []queuedRequest, items []signature.Item, isValid []bool) {
	var payload []byte
	var added []*route
	messageNumber := r.messageCount + 1
	for i := range requests {
		if !isValid[i] {
			r.refuseRequest(&requests[i], items[i].Digest)
			continue
		}
		earlier := r.findRoute(items[i].Digest)
		if earlier != nil && earlier.missingCount > 0 {
			// Responses name only the digest, so a second route would take those of the first, which would then stay outstanding.
			earlier.queuedRequest = requests[i]
			r.outstandingCount--
			continue
		}
		if len(r.routes) == maxRoutes {
			r.rotateRoutes()
		}
		target := &route{
			queuedRequest: requests[i], messageNumber: messageNumber,
			hasResponded: make([]bool, len(r.network.Matchers)), missingCount: r.network.Quorum(),
		}
		if earlier != nil && earlier.responseCount < r.network.Quorum() {
			target.messageNumber = earlier.messageNumber
		}
		r.routes[items[i].Digest] = target
		added, payload = append(added, target), requests[i].Append(payload)
	}
	r.scheduleFlush()
	if len(added) == 0 {
		return
	}
	for matcher := range r.network.Matchers {
		r.environment.PeerLimits().ExpectMessages(node.Matcher(matcher), node.KindSubkeyResponses, len(added), len(added)*maxResponseBytes)
		r.environment.Send(node.Matcher(matcher), node.Message{Kind: node.KindSubkeyRequests, Payload: payload})
	}
	r.messageCount = messageNumber
	r.environment.After(outstandingTimeout, func() { r.expireRoutes(added, messageNumber) })
}

// expireRoutes ends the wait for the routes of one message, unless the matchers are still granting its requests or
// earlier ones. They grant in order, so a grant for a later message shows that the remaining requests are lost.
func (r *Relay) expireRoutes(routes []*route, messageNumber uint64) {
	remainingTime := r.grantedAt + outstandingTimeout - r.environment.Now()
	if r.grantedMessageNumber <= messageNumber && remainingTime > 0 {
		r.environment.After(remainingTime, func() { r.expireRoutes(routes, messageNumber) })
		return
	}
	for _, target := range routes {
		r.countResponses(target, target.missingCount)
	}
	r.scheduleFlush()
}

// refuseRequest answers a request with an invalid signature as each matcher would.
func (r *Relay) refuseRequest(request *queuedRequest, digest protocol.Hash) {
	r.outstandingCount--
	for matcher := range r.network.Matchers {
		refusal := escrow.SubkeyResponse{Trader: request.Trader, RequestDigest: digest, Matcher: uint8(matcher), Status: escrow.SubkeysInvalidRequest}
		r.addResponses(request.session, refusal.Append(nil))
	}
}

// countResponses releases the held responses of target, unless it is still outstanding after count more.
func (r *Relay) countResponses(target *route, count int) {
	if target.missingCount > 0 {
		target.missingCount -= count
		if target.missingCount > 0 {
			return
		}
		r.outstandingCount--
	}
	if target.heldResponses != nil {
		r.addResponses(target.session, target.heldResponses)
		target.heldResponses = nil
	}
}

func (r *Relay) addResponses(recipient *session.Session, encoded []byte) {
	if r.responses[recipient] == nil {
		r.recipients = append(r.recipients, recipient)
	}
	r.responses[recipient] = append(r.responses[recipient], encoded...)
}

// HandleResponses takes the payload of a node.KindSubkeyResponses message.
func (r *Relay) HandleResponses(matcher int, payload []byte) {
	responses, err := escrow.DecodeSubkeyResponses(payload)
	if err != nil {
		node.RejectMessage(r.environment, node.Matcher(matcher), err)
		return
	}
	for i := range responses {
		target := r.findRoute(responses[i].RequestDigest)
		if target == nil || int(responses[i].Matcher) != matcher || target.hasResponded[matcher] {
			continue
		}
		target.hasResponded[matcher] = true
		target.responseCount++
		if target.responseCount == r.network.Quorum() {
			// The client repeated the request before this answer, and repeats it again if it must.
			delete(r.isQueued, target.queuedRequest)
			if responses[i].Status == escrow.SubkeysGranted {
				r.grantedMessageNumber, r.grantedAt = target.messageNumber, r.environment.Now()
			}
		}
		target.heldResponses = responses[i].Append(target.heldResponses)
		r.countResponses(target, 1)
	}
	r.scheduleFlush()
}

func (r *Relay) scheduleFlush() {
	if !r.isFlushDue {
		r.isFlushDue = true
		r.environment.After(flushInterval, r.flushMessages)
	}
}

func (r *Relay) flushMessages() {
	r.verifyNextRequests()
	for _, recipient := range r.recipients {
		responses := &kiwarav1.SubkeyResponses{Responses: r.responses[recipient]}
		recipient.SendMessage(0, &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_SubkeyResponses{SubkeyResponses: responses}})
	}
	r.isFlushDue, r.recipients = false, nil
	clear(r.responses)
}
