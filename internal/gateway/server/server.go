// Package server serves a gateway.Gateway over WebSockets, and bounds the memory that
// clients can occupy.
//
// The workers of a wspool.Pool read, decode and hash frames, and hand them to the
// event loop in batches. Frames that are queued together leave in one WebSocket message.
package server

import (
	"net/http"
	"time"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/platform/wspool"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// limits bounds the resources of a Handler.
type limits struct {
	connectionCount int64
	// connectionOutputBytes bounds one connection's unwritten frames. A frame of
	// any size is accepted while they are below it.
	connectionOutputBytes int
	// Above outputBytes over all connections, a connection whose current write began
	// more than congestedWriteTimeout ago is closed rather than given another frame.
	outputBytes           int64
	congestedWriteTimeout time.Duration
	// inputBytes is the capacity of the inputBudget.
	inputBytes int
	// frameTimeout bounds the time to read or write a message once it has begun.
	frameTimeout time.Duration
}

var defaultLimits = limits{
	connectionCount:       1 << 16,
	connectionOutputBytes: 16 << 20,
	outputBytes:           128 << 20,
	congestedWriteTimeout: 250 * time.Millisecond,
	inputBytes:            128 << 20,
	frameTimeout:          10 * time.Second,
}

// Handler upgrades HTTP requests to client connections. Mount it at kiwarav1.Path,
// on a listener of wspool.WrapListener.
type Handler struct {
	core    *gateway.Gateway
	network *protocol.Network
	limits  limits

	sockets     *wspool.Pool
	inbox       inbox
	inputBudget inputBudget
}

// NewHandler returns the Handler of core. post must run its argument on core's
// event loop, in call order, and may do so before it returns. waitForNetwork, if not
// nil, blocks while an injected fault stops all traffic.
func NewHandler(core *gateway.Gateway, post func(func()), waitForNetwork func()) *Handler {
	return newLimitedHandler(core, post, waitForNetwork, defaultLimits)
}

func newLimitedHandler(core *gateway.Gateway, post func(func()), waitForNetwork func(), limits limits) *Handler {
	h := &Handler{core: core, network: core.Network(), limits: limits, inbox: inbox{post: post}, inputBudget: inputBudget{ownerBytes: map[int64]int{}}}
	h.sockets = wspool.New(wspool.Config{
		MaxMessageBytes: kiwarav1.MaxClientFrameBytes, MessageTimeout: limits.frameTimeout,
		BeforeTurn: waitForNetwork, AfterTurns: h.inbox.postEvents,
	})
	return h
}

// ServeHTTP returns once the connection is established, which releases the HTTP
// server's goroutine and request.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if h.sockets.ConnectionCount() >= h.limits.connectionCount {
		http.Error(writer, "the gateway has reached its connection limit", http.StatusServiceUnavailable)
		return
	}
	// Any origin may connect: authority comes from signatures, never from cookies.
	socket, err := h.sockets.Upgrade(writer, request)
	if err != nil {
		return
	}
	input := newInput(h, socket)
	h.inbox.post(func() {
		input.session = h.core.OpenSession(&output{h, socket})
		socket.Start(input)
	})
}
