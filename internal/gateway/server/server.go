// Package server serves a gateway.Gateway over WebSockets, and bounds the memory that
// clients can occupy.
//
// The workers of a wspool.Pool read, decode and hash frames, and hand them to the
// session loops in batches. Frames that are queued together leave in one WebSocket message.
package server

import (
	"net/http"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/platform/handshake"
	"kiwara.example/kiwara/internal/platform/wspool"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// limits bounds the resources of a Handler.
type limits struct {
	// spareSocketCount allows for the sockets of sessions that are being opened or closed.
	spareSocketCount int64
	// handshakeCount bounds the HTTP connections.
	handshakeCount int
	// No batch or reply is built for a connection that has connectionOutputBytes unread, or whose
	// owner has more than ownerOutputBytes or than is left of outputBytes.
	connectionOutputBytes         int
	ownerOutputBytes, outputBytes int64
	// A connection of such an owner is closed if its current write began more than
	// congestedWriteTimeout ago, or if the owner has maxOwnerOutputBytes unread.
	congestedWriteTimeout time.Duration
	maxOwnerOutputBytes   int64
	// The HTTP queries of a source wait while its unread replies exceed its part of jsonBytes.
	jsonBytes int64
	// inputBytes is the capacity of the inputBudget.
	inputBytes int
	// frameTimeout bounds the time to read or write a message once it has begun.
	frameTimeout time.Duration
	// startTimeout bounds the time for which a new connection waits for a gateway that is starting.
	// It is below the SDKs' handshake timeout.
	startTimeout time.Duration
}

var defaultLimits = limits{
	spareSocketCount:      256,
	handshakeCount:        1 << 14,
	connectionOutputBytes: 8 << 20,
	ownerOutputBytes:      64 << 20,
	outputBytes:           192 << 20,
	maxOwnerOutputBytes:   128 << 20,
	congestedWriteTimeout: 250 * time.Millisecond,
	jsonBytes:             32 << 20,
	inputBytes:            128 << 20,
	frameTimeout:          10 * time.Second,
	startTimeout:          3 * time.Second,
}

// Handler upgrades HTTP requests to client connections. Mount it at kiwarav1.Path,
// on a listener of WrapListener.
type Handler struct {
	core    *gateway.Gateway
	network *protocol.Network
	limits  limits

	sockets     *wspool.Pool
	shards      []shard
	inputBudget inputBudget
	handshakes  handshake.Pending
	// socketSources counts the unread output of WebSockets, and httpSources that of HTTP queries, whose sum is unreadJSONBytes.
	socketSources, httpSources sourceOutputs
	unreadJSONBytes            atomic.Int64
}

// NewHandler returns the Handler of core. Each of dispatchers must run its argument on the session
// loop of its index, in call order, and may do so before it returns. waitForNetwork, if not nil,
// blocks while an injected fault stops all traffic.
func NewHandler(core *gateway.Gateway, dispatchers []func(func()), waitForNetwork func()) *Handler {
	return newLimitedHandler(core, dispatchers, waitForNetwork, defaultLimits)
}

func newLimitedHandler(core *gateway.Gateway, dispatchers []func(func()), waitForNetwork func(), limits limits) *Handler {
	h := &Handler{
		core: core, network: core.GetConfig().Network, limits: limits,
		shards: make([]shard, len(dispatchers)), inputBudget: inputBudget{ownerBytes: map[*session.Owner]int{}},
	}
	for i := range h.shards {
		h.shards[i].dispatch = dispatchers[i]
	}
	h.sockets = wspool.New(wspool.Config{
		MaxMessageBytes: kiwarav1.MaxClientFrameBytes, MessageTimeout: limits.frameTimeout, BeforeTurn: waitForNetwork, AfterTurns: h.dispatchEvents,
		WritesPerSecond: wspool.GetDefaultWriteRate(), GetMaxPollDelay: core.GetMaxInputDelay,
	})
	core.MonitorSaturation(h.sockets.IsSaturated)
	return h
}

func (h *Handler) dispatchEvents() {
	for i := range h.shards {
		h.shards[i].dispatchEvents()
	}
}

// ServeHTTP returns once the connection is established, which releases the HTTP
// server's goroutine and request.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// Refused clients would repeat their TLS handshakes on the cores that the start needs.
	select {
	case <-h.core.Started():
	case <-time.After(h.limits.startTimeout):
	case <-request.Context().Done():
		return
	}
	if h.sockets.ConnectionCount() >= int64(h.core.GetConfig().MaxSessions)+h.limits.spareSocketCount {
		http.Error(writer, "the gateway has reached its connection limit", http.StatusServiceUnavailable)
		return
	}
	// Any origin may connect: authority comes from signatures, never from cookies.
	socket, err := h.sockets.Upgrade(writer, request)
	if err != nil {
		return
	}
	loopIndex, source := h.core.ChooseSessionLoop(), handshake.ParseSource(request.RemoteAddr)
	opened := &input{output: output{handler: h, socket: socket}, shard: &h.shards[loopIndex]}
	opened.finishSmallFrame = func() { opened.finishFrame(reservation{}) }
	opened.shard.dispatch(func() {
		opened.session = h.core.OpenSessionOnLoop(loopIndex, opened)
		opened.sharedSession = opened.session.Session
		opened.session.SetSource(source)
		opened.setParty(opened.session.GetParty())
		socket.Start(opened)
	})
}
