// Package server serves a gateway.Gateway over WebSockets. It owns the sockets and
// their goroutines, and bounds the memory that clients can occupy.
//
// Each connection has one goroutine that reads, decodes and hashes frames and
// hands them to the event loop, and one that writes. Frames that are queued
// together leave in one WebSocket message.
package server

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"kiwara.example/kiwara/internal/gateway"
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
	// frameTimeout bounds the time to write a message, and to read a large frame.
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

// Handler upgrades HTTP requests to client connections. Mount it at kiwarav1.Path.
type Handler struct {
	core    *gateway.Gateway
	network *protocol.Network
	post    func(func())
	limits  limits

	connectionCount, outputBytes atomic.Int64
	inputBudget                  inputBudget
}

// NewHandler returns the Handler of core. post must run its argument on core's
// event loop, in call order, without blocking.
func NewHandler(core *gateway.Gateway, post func(func())) *Handler {
	return &Handler{core: core, network: core.Network(), post: post, limits: defaultLimits, inputBudget: inputBudget{ownerBytes: map[int64]int{}}}
}

// ServeHTTP returns once the connection is established, which releases the HTTP
// server's goroutine and request.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if h.connectionCount.Load() >= h.limits.connectionCount {
		http.Error(writer, "the gateway has reached its connection limit", http.StatusServiceUnavailable)
		return
	}
	// Any origin may connect: authority comes from signatures, never from cookies.
	socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return
	}
	socket.SetReadLimit(kiwarav1.MaxClientFrameBytes)
	h.connectionCount.Add(1)
	output := newOutput(h, socket)
	input := newInput(h, socket)
	h.post(func() { input.session = h.core.OpenSession(output) })
	go input.readFrames()
	go func() {
		output.writeFrames()
		h.connectionCount.Add(-1)
	}()
}
