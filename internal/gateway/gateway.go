// Package gateway connects clients to the matchers and the ledger. A Gateway is a
// node.Core: it performs no I/O and keeps nothing durable. Package server
// attaches it to WebSockets.
//
// An envelope takes this path:
//
//  1. A Session submits it for an authenticated trader, and the limiter accepts
//     or refuses it.
//  2. The chain packs it into a commit chunk, which is sent to every matcher
//     until a cut includes it.
//  3. The first valid notice of that cut yields one Acknowledgments message for
//     each session.
//  4. The client's reveal goes into a reveal chunk, within bytes that were
//     reserved in step 1.
//  5. When the batch reaches the watermark, each stream gets its traders' records.
//
// Every accepted envelope is acknowledged, or its session is closed so that the
// client resends it. Every method runs on the event loop, except DecodeFrame.
package gateway

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Config identifies a gateway.
type Config struct {
	Network *protocol.Network
	// Index is the gateway's index in Network.Gateways.
	Index int
	Key   *signature.PrivateKey
}

// Gateway is the protocol logic of one gateway.
type Gateway struct {
	environment node.Environment
	config      Config
	network     *protocol.Network
	ledger      *ledgerclient.Reader
	// matchersConnected is indexed by matcher.
	matchersConnected []bool
	isDraining        bool

	// sessions is in opening order, and may hold closed sessions until the next tick.
	sessions []*Session
	// traders has an entry for each trader that has authenticated or revoked a key.
	traders map[protocol.TraderID]*traderState

	authenticator     authenticator
	anonymousThrottle throttle
	limiter           limiter
	screening         screening
	chain             chain
	notices           notices
	saturation        saturationDetector
	// reveals holds the unsettled batches that have members or reveals.
	reveals   map[uint64]*batchReveals
	publisher publisher
	queries   queries
	catalog   catalogCache
	recent    recentBatches
}

// New returns the Gateway that config describes.
func New(environment node.Environment, config Config) *Gateway {
	g := &Gateway{
		environment:       environment,
		config:            config,
		network:           config.Network,
		matchersConnected: make([]bool, len(config.Network.Matchers)),
		traders:           map[protocol.TraderID]*traderState{},
		authenticator:     newAuthenticator(environment),
		limiter:           newLimiter(&config.Network.Parameters),
		screening:         screening{queue: environment.NewQueue()},
		notices:           notices{queue: environment.NewQueue(), senders: make([]noticeSender, len(config.Network.Matchers))},
		reveals:           map[uint64]*batchReveals{},
		publisher:         publisher{queue: environment.NewQueue()},
		queries:           queries{queue: environment.NewQueue()},
	}
	g.ledger = ledgerclient.New(environment, config.Network, config.Index, g.handleLedgerProgress)
	return g
}

// Network returns the network that g belongs to. It is safe for concurrent use.
func (g *Gateway) Network() *protocol.Network { return g.network }

// Start implements node.Core.
func (g *Gateway) Start() {
	g.ledger.Start()
	g.handleTick()
}

// HandleMessage implements node.Core.
func (g *Gateway) HandleMessage(from node.ID, message node.Message) {
	switch {
	case from.Role == node.RoleLedger:
		g.ledger.HandleMessage(from, message)
	case from.Role == node.RoleMatcher && message.Kind == node.KindCutNotice:
		g.enqueueNotice(from.Index, message.Payload)
	default:
		g.environment.Metrics().AddCounter("invalid_messages", 1)
	}
}

// HandleConnection implements node.Core.
func (g *Gateway) HandleConnection(peer node.ID, connected bool) {
	g.ledger.HandleConnection(peer, connected)
	if peer.Role != node.RoleMatcher {
		return
	}
	g.matchersConnected[peer.Index] = connected
	if connected {
		g.resendReveals(peer)
		g.resendCommits(peer)
		g.requestNotices(peer.Index)
	}
}

// Details is the role-specific part of a gateway's node.Status.
type Details struct {
	CutBatch         uint64 `json:"cut_batch"`
	Watermark        uint64 `json:"watermark"`
	ConnectionCount  int    `json:"connection_count"`
	PendingEnvelopes int    `json:"pending_envelopes"`
	Congested        bool   `json:"congested"`
}

// Status implements node.Core.
func (g *Gateway) Status() node.Status {
	reason := g.getUnreadyReason()
	if g.isDraining {
		reason = "shutting down"
	}
	return node.Status{Ready: reason == "", Reason: reason, Batch: g.publisher.publishedBatch, Details: Details{
		CutBatch: g.notices.cutBatch, Watermark: g.ledger.Watermark(), ConnectionCount: len(g.sessions),
		PendingEnvelopes: g.limiter.pendingEnvelopes, Congested: g.limiter.congested,
	}}
}

// getUnreadyReason says why clients should use another gateway, or returns "".
func (g *Gateway) getUnreadyReason() string {
	switch {
	case !slices.Contains(g.matchersConnected, true):
		return "no matcher is connected"
	case !g.ledger.IsReady():
		return "waiting for the watermark"
	case g.notices.cutBatch == 0:
		return "waiting for a cut notice"
	case g.notices.cutBatch > g.ledger.Watermark()+2*g.network.Parameters.MaxUnsettledBatches:
		// Matchers do not cut this far ahead, so it is this gateway that lags.
		return fmt.Sprintf("watermark %d is out of date at cut %d", g.ledger.Watermark(), g.notices.cutBatch)
	}
	return ""
}

// handleTick does the periodic work, twice per batch interval.
func (g *Gateway) handleTick() {
	g.retryChunks()
	g.releaseWaiters()
	if reason := g.getUnreadyReason(); reason != "" {
		for _, session := range g.sessions {
			session.fail(newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s", reason))
		}
	}
	g.sessions = slices.DeleteFunc(g.sessions, func(session *Session) bool { return session.closed })
	g.publisher.removeClosedStreams()

	metrics := g.environment.Metrics()
	metrics.SetGauge("client_connections", float64(len(g.sessions)))
	metrics.SetGauge("pending_envelopes", float64(g.limiter.pendingEnvelopes))
	metrics.SetGauge("unsettled_batches", float64(g.countUnsettledBatches()))
	g.environment.After(g.network.Parameters.BatchInterval()/2, g.handleTick)
}

func (g *Gateway) handleLedgerProgress() {
	g.publishSettledBatches()
	g.releaseWaiters()
}

func (g *Gateway) countUnsettledBatches() uint64 {
	return g.notices.cutBatch - min(g.notices.cutBatch, g.publisher.publishedBatch)
}

func (g *Gateway) getProgress() *kiwarav1.Progress {
	return &kiwarav1.Progress{CutBatch: max(g.notices.cutBatch, g.ledger.Watermark()), SettledBatch: g.ledger.Watermark()}
}

func (g *Gateway) sendChunk(matcher node.ID, encoded []byte) {
	g.environment.Send(matcher, node.Message{Kind: node.KindChunk, Payload: encoded})
}

func (g *Gateway) broadcastChunk(encoded []byte) {
	for matcher, connected := range g.matchersConnected {
		if connected {
			g.sendChunk(node.Matcher(matcher), encoded)
		}
	}
}

// flushTimer spaces the flushes of a buffer, without delaying the first one after a pause.
type flushTimer struct {
	// earliest is the first time at which the next flush may run.
	earliest  time.Duration
	scheduled bool
}

// schedule arranges one call of flush, unless one is already due. The following
// call comes at least interval later.
func (t *flushTimer) schedule(environment node.Environment, interval time.Duration, flush func()) {
	if t.scheduled {
		return
	}
	t.scheduled = true
	environment.After(max(0, t.earliest-environment.Now()), func() {
		t.scheduled, t.earliest = false, environment.Now()+interval
		flush()
	})
}
