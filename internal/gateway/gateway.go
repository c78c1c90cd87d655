// Package gateway connects clients to the matchers and the ledger. A Gateway is a
// node.Core: it performs no I/O and keeps nothing durable. Package server
// attaches it to WebSockets.
//
// Its components run on three kinds of event loop, which only post events to each other:
//
//	session loops  each handle the frames of some connections, and accept or refuse envelopes
//	main loop      ingest, flow control and subkeys: everything that is exchanged with matchers
//	read loop      ledgerclient, auth, stream and query
//
// So an order never waits for a stream or a query.
package gateway

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/gateway/ingest"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/gateway/subkeys"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// DefaultMaxSessions is the limit on a gateway's connections.
const DefaultMaxSessions = 1 << 17

// anonymousIdleTimeout is the least time without a frame after which an anonymous session is closed.
const anonymousIdleTimeout = time.Minute

// Config identifies a gateway.
type Config struct {
	Network *protocol.Network
	// Administrator is that of the genesis.
	Administrator protocol.TraderID
	// Index is the gateway's index in Network.Gateways.
	Index int
	Key   *signature.PrivateKey
	// MaxSessions defaults to DefaultMaxSessions.
	MaxSessions int
	// AnonymousFramesPerSecond is that of stream.Publisher, for market streams and again for book streams.
	AnonymousFramesPerSecond int
	// Loops defaults to loops that share the thread of the environment.
	Loops *Loops
}

// Loops are the event loops of a gateway. Main is that of its node.Environment.
type Loops struct {
	Main, Read node.Loop
	Sessions   []node.Loop
}

// Gateway is the protocol logic of one gateway.
type Gateway struct {
	config   Config
	loops    Loops
	sessions *session.Registry
	ingest   *ingest.Ingest
	subkeys  *subkeys.Relay
	reads    *readPath
	// openedCount assigns sessions to loops in rotation.
	openedCount atomic.Uint32
	// announcedCount is the number of live amendments that every session has been sent.
	announcedCount int
	// announcedConfirmations are the history confirmations that accompanied them, sorted.
	announcedConfirmations [][]byte
	// started is closed by markStarted once the gateway has been available.
	started     chan struct{}
	markStarted func()
	// isSaturated is the argument of MonitorSaturation, or nil.
	isSaturated func() bool
}

// New returns the Gateway that config describes.
func New(environment node.Environment, config Config) *Gateway {
	if config.Loops == nil {
		newLoop := func() node.Loop { return node.NewSharedLoop(environment) }
		config.Loops = &Loops{Main: newLoop(), Read: newLoop(), Sessions: []node.Loop{newLoop(), newLoop()}}
	}
	config.MaxSessions = cmp.Or(config.MaxSessions, DefaultMaxSessions)
	g := &Gateway{config: config, loops: *config.Loops, sessions: session.NewRegistry(environment.Metrics(), config.MaxSessions)}
	g.started = make(chan struct{})
	g.markStarted = sync.OnceFunc(func() { close(g.started) })
	g.ingest = ingest.New(g.loops.Main, ingest.Config{
		Network: config.Network, Index: config.Index, Key: config.Key, SessionLoops: g.loops.Sessions, RefreshQuota: g.refreshQuota,
	}, g.handleCut)
	g.subkeys = subkeys.NewRelay(g.loops.Main, config.Network)
	g.reads = newReadPath(g.loops.Read, config, g.describeNetwork, func(batch uint64) {
		g.loops.Main.Post(func() { g.ingest.HandleSettlement(batch) })
	})
	return g
}

// GetConfig returns the Config of g with its defaults. It is safe for concurrent use.
func (g *Gateway) GetConfig() Config { return g.config }

// Started returns a channel that is closed once the gateway has been able to serve clients.
func (g *Gateway) Started() <-chan struct{} { return g.started }

// Start implements node.Core.
func (g *Gateway) Start() {
	g.loops.Read.Post(g.reads.start)
	g.ingest.Start()
	g.subkeys.Start()
	node.RunPeriodically(g.loops.Main, anonymousIdleTimeout, g.sessions.CloseIdleSessions)
	g.scheduleTick()
}

// HandleMessage implements node.Core.
func (g *Gateway) HandleMessage(from node.ID, message node.Message) {
	switch {
	case from.Role == node.RoleLedger:
		g.loops.Read.Post(func() { g.reads.ledger.HandleMessage(from, message) })
	case from.Role != node.RoleMatcher:
		g.loops.Main.Metrics().AddCounter("invalid_messages", 1)
	case message.Kind == node.KindSubkeyResponses:
		g.subkeys.HandleResponses(from.Index, message.Payload)
	default:
		g.ingest.HandleMessage(from.Index, message)
	}
}

// HandleConnection implements node.Core.
func (g *Gateway) HandleConnection(peer node.ID, connected bool) {
	if peer.Role == node.RoleMatcher {
		g.ingest.HandleConnection(peer.Index, connected)
	} else {
		g.loops.Read.Post(func() { g.reads.ledger.HandleConnection(peer, connected) })
	}
}

// Drain is ingest.Ingest.Drain, and then closes every session.
func (g *Gateway) Drain(done func()) {
	// closeFrameDelay lets the sockets write their close frames.
	const closeFrameDelay = 100 * time.Millisecond
	g.ingest.Drain(func() {
		g.sessions.CloseSessions()
		g.loops.Main.After(closeFrameDelay, done)
	})
}

func (g *Gateway) handleCut(certificate *protocol.CutCertificate) {
	now := g.loops.Main.Now()
	g.loops.Read.Post(func() { g.reads.recent.recordCut(certificate, now) })
}

func (g *Gateway) refreshQuota(trader *session.Trader) {
	g.loops.Read.Post(func() { g.reads.authenticator.RefreshQuota(trader) })
}

// announceAmendments repeats the amendments after a new history confirmation, for the clients that have deferred one.
func (g *Gateway) announceAmendments() {
	network := g.config.Network
	var confirmations [][]byte
	if network.RulesAt(math.MaxUint64) >= protocol.Rules4 {
		confirmations = network.HistoryConfirmations.Encode()
		slices.SortFunc(confirmations, bytes.Compare)
	}
	if g.announcedCount < len(network.LiveAmendments()) || !slices.EqualFunc(confirmations, g.announcedConfirmations, bytes.Equal) {
		message := &kiwarav1.LiveAmendments{Amendments: network.EncodeLiveAmendments(), HistoryConfirmations: confirmations}
		g.announcedCount, g.announcedConfirmations = len(message.Amendments), confirmations
		g.loops.Read.Post(func() {
			g.sessions.BroadcastMessage(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_LiveAmendments{LiveAmendments: message}})
		})
	}
}

func (g *Gateway) scheduleTick() {
	g.loops.Main.After(g.config.Network.ParametersAt(g.ingest.GetLatestCut().Batch+1).BatchInterval()/2, g.handleTick)
}

func (g *Gateway) handleTick() {
	g.scheduleTick()
	g.announceAmendments()
	reason := g.getUnavailableReason()
	if reason != "" || g.countConnectedMatchers() == 0 {
		g.ingest.RecordDisruption()
	}
	if reason != "" {
		g.sessions.FailSessions(session.NewError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s", reason))
	} else {
		g.markStarted()
	}
	ledger, cutBatch := g.reads.getState(), g.ingest.GetLatestCut().Batch
	if ledger.hasWatermark && !ledger.isProvenCurrent {
		g.ingest.SendProbe()
	}
	metrics := g.loops.Main.Metrics()
	metrics.SetGauge("client_connections", float64(g.sessions.CountSessions()))
	metrics.SetGauge("pending_envelopes", float64(g.ingest.CountPendingEnvelopes()))
	metrics.SetGauge("unsettled_batches", float64(cutBatch-min(cutBatch, ledger.publishedBatch)))
}
