// Package subkeys relays traders' requests for escrow subkeys to the matchers, and their
// responses back. Both are signed and the keys are encrypted, so a gateway checks nothing.
package subkeys

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// flushInterval gathers requests into few messages, and the matchers' responses into few frames.
	flushInterval = 2 * time.Millisecond
	// A route is forgotten after one to two periods, or once maxRoutes later ones have been added.
	routePeriod = 15 * time.Second
	maxRoutes   = 1 << 17
	// maxResponseBytes bounds an encoded escrow.SubkeyResponse.
	maxResponseBytes = 128 + escrow.MaxEncryptedKeysBytes
)

type route struct {
	session *session.Session
	// hasResponded is indexed by matcher, so that a faulty one cannot flood the session.
	hasResponded []bool
}

// Relay is one gateway's relay. One event loop must make all calls.
type Relay struct {
	environment node.Environment
	network     *protocol.Network
	// routes and oldRoutes are keyed by request digest.
	routes, oldRoutes map[protocol.Hash]*route

	isFlushDue bool
	requests   []byte
	// recipients holds the keys of responses in a deterministic order.
	recipients []*session.Session
	responses  map[*session.Session][]byte
}

// NewRelay returns a Relay without routes.
func NewRelay(environment node.Environment, network *protocol.Network) *Relay {
	return &Relay{environment: environment, network: network, routes: map[protocol.Hash]*route{}, responses: map[*session.Session][]byte{}}
}

// Start starts the timer.
func (r *Relay) Start() { node.RunPeriodically(r.environment, routePeriod, r.rotateRoutes) }

func (r *Relay) rotateRoutes() { r.routes, r.oldRoutes = map[protocol.Hash]*route{}, r.routes }

// ForwardRequests sends the encoded requests of client's traders to every matcher, and ignores others.
func (r *Relay) ForwardRequests(client *session.Session, requestID uint64, encoded []byte) {
	requests, err := escrow.DecodeSubkeyRequests(encoded)
	if err != nil {
		client.SendError(requestID, session.NewError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%v", err))
		return
	}
	for i := range requests {
		if client.FindTrader(requests[i].Trader) == nil {
			continue
		}
		if len(r.routes) == maxRoutes {
			r.rotateRoutes()
		}
		r.routes[requests[i].Digest(r.network)] = &route{client, make([]bool, len(r.network.Matchers))}
		r.requests = requests[i].Append(r.requests)
	}
	r.scheduleFlush()
}

// HandleResponses takes the payload of a node.KindSubkeyResponses message.
func (r *Relay) HandleResponses(matcher int, payload []byte) {
	responses, err := escrow.DecodeSubkeyResponses(payload)
	if err != nil {
		node.RejectMessage(r.environment, node.Matcher(matcher), err)
		return
	}
	for i := range responses {
		digest := responses[i].RequestDigest
		target := cmp.Or(r.routes[digest], r.oldRoutes[digest])
		if target == nil || int(responses[i].Matcher) != matcher || target.hasResponded[matcher] {
			continue
		}
		if target.hasResponded[matcher] = true; r.responses[target.session] == nil {
			r.recipients = append(r.recipients, target.session)
		}
		r.responses[target.session] = responses[i].Append(r.responses[target.session])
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
	for payload := range slices.Chunk(r.requests, escrow.MaxSubkeyRequests*escrow.SubkeyRequestBytes) {
		requestCount := len(payload) / escrow.SubkeyRequestBytes
		for matcher := range r.network.Matchers {
			r.environment.PeerLimits().ExpectMessages(node.Matcher(matcher), node.KindSubkeyResponses, requestCount, requestCount*maxResponseBytes)
			r.environment.Send(node.Matcher(matcher), node.Message{Kind: node.KindSubkeyRequests, Payload: payload})
		}
	}
	for _, recipient := range r.recipients {
		responses := &kiwarav1.SubkeyResponses{Responses: r.responses[recipient]}
		recipient.SendMessage(0, &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_SubkeyResponses{SubkeyResponses: responses}})
	}
	r.isFlushDue, r.requests, r.recipients = false, nil, nil
	clear(r.responses)
}
