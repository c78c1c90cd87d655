package server

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/wspool"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// testTimeout only ends a test that would otherwise hang.
const testTimeout = time.Minute

var getProgress = &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetProgress{GetProgress: &kiwarav1.GetProgress{}}}

type testServer struct {
	t       *testing.T
	ctx     context.Context
	cluster *gatewaytest.Cluster
	handler *Handler
	url     string
}

// startServer serves gateway 0 of a cluster whose virtual time advances with each post.
// It also posts periodically, since a throttled session resumes only if that time passes.
func startServer(t *testing.T, adjust func(*limits)) *testServer {
	return serveCluster(t, gatewaytest.StartCluster(t), adjust)
}

func serveCluster(t *testing.T, cluster *gatewaytest.Cluster, adjust func(*limits)) *testServer {
	var loop sync.Mutex
	post := func(callback func()) {
		loop.Lock()
		defer loop.Unlock()
		callback()
		cluster.RunFor(10 * time.Millisecond)
	}
	adjusted := defaultLimits
	adjust(&adjusted)
	handler := newLimitedHandler(cluster.Gateways[0], []func(func()){post, post}, nil, adjusted)
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	handler.RegisterPublicQueries(mux)
	listener := httptest.NewUnstartedServer(applySourceHeader(mux))
	listener.Listener = wspool.WrapListener(listener.Listener)
	listener.Config.ConnState = handler.TrackConnection
	listener.Start()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	var clock sync.WaitGroup
	clock.Go(func() {
		for ticks := time.Tick(10 * time.Millisecond); ctx.Err() == nil; <-ticks {
			post(func() {})
		}
	})
	t.Cleanup(func() {
		cancel()
		clock.Wait()
		listener.Close()
		require.Eventually(t, func() bool {
			return handler.sockets.ConnectionCount() == 0 && handler.sockets.QueuedBytes() == 0 && countInputBytes(handler) == 0 && handler.socketSources.sourceCount.Load() == 0
		}, testTimeout, time.Millisecond, "closed connections must release every budget")
	})
	return &testServer{t, ctx, cluster, handler, listener.URL}
}

func countInputBytes(handler *Handler) int {
	handler.inputBudget.mutex.Lock()
	defer handler.inputBudget.mutex.Unlock()
	return handler.inputBudget.totalBytes
}

func (s *testServer) connectClient() (*websocket.Conn, *kiwarav1.Hello) {
	return s.connectFrom("")
}

// connectFrom connects as the IP address source, or as the real one if that is empty.
func (s *testServer) connectFrom(source string) (*websocket.Conn, *kiwarav1.Hello) {
	socket, _, err := websocket.Dial(s.ctx, s.url, &websocket.DialOptions{HTTPHeader: http.Header{sourceHeader: {source}}})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = socket.CloseNow() })
	socket.SetReadLimit(kiwarav1.MaxServerFrameBytes)
	return socket, s.readMessages(socket, 1)[0].GetHello()
}

func (s *testServer) readMessages(socket *websocket.Conn, count int) (messages []*kiwarav1.ServerMessage) {
	for len(messages) < count {
		_, frame, err := socket.Read(s.ctx)
		require.NoError(s.t, err)
		messages = append(messages, s.cluster.DecodeFrame(frame)...)
	}
	return messages
}

func (s *testServer) callGateway(socket *websocket.Conn, messages ...*kiwarav1.ClientMessage) []*kiwarav1.ServerMessage {
	require.NoError(s.t, socket.Write(s.ctx, websocket.MessageBinary, s.cluster.EncodeFrame(messages...)))
	return s.readMessages(socket, len(messages))
}

// requireRefused sends frame, and requires the server to close socket without a reply.
func (s *testServer) requireRefused(socket *websocket.Conn, frame []byte) {
	err := socket.Write(s.ctx, websocket.MessageBinary, frame)
	if err == nil {
		_, _, err = socket.Read(s.ctx)
	}
	require.Error(s.t, err)
	require.NoError(s.t, s.ctx.Err())
}

// startLargeFrame sends the first part of a frame that is never completed.
func (s *testServer) startLargeFrame(socket *websocket.Conn) {
	writer, err := socket.Writer(s.ctx, websocket.MessageBinary)
	require.NoError(s.t, err)
	_, err = writer.Write(make([]byte, 3*wspool.SmallMessageBytes/2))
	require.NoError(s.t, err)
}

func TestRepliesKeepTheirOrderAcrossFrameSizes(t *testing.T) {
	server := startServer(t, func(*limits) {})
	socket, _ := server.connectClient()
	for _, count := range []int{1, 100, kiwarav1.MaxClientFrameMessages} {
		requests := make([]*kiwarav1.ClientMessage, count)
		for i := range requests {
			requests[i] = &kiwarav1.ClientMessage{RequestId: uint64(i) << 40, Body: getProgress.Body}
		}
		for i, reply := range server.callGateway(socket, requests...) {
			require.Equal(t, requests[i].RequestId, reply.RequestId)
		}
	}
}

func TestConnectionWaitsForAGatewayThatIsStarting(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	cluster.LaunchGateway(0)
	_, hello := serveCluster(t, cluster, func(l *limits) { l.startTimeout = testTimeout }).connectClient()
	require.NotNil(t, hello)
}

func TestConnectionIsRefusedAfterTheStartTimeout(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	cluster.Intercept = func(*nodetest.Packet) bool { return false }
	cluster.LaunchGateway(0)
	server := serveCluster(t, cluster, func(l *limits) { l.startTimeout = time.Millisecond })
	socket, _, err := websocket.Dial(server.ctx, server.url, nil)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, server.readMessages(socket, 1)[0].GetError().GetCode())
}

func TestErrorIsWrittenBeforeTheClose(t *testing.T) {
	server := startServer(t, func(*limits) {})
	socket, _ := server.connectClient()
	require.NoError(t, socket.Write(server.ctx, websocket.MessageText, []byte("{}")))
	require.ErrorContains(t, server.readMessages(socket, 1)[0].GetError(), "malformed frame")
	server.requireRefused(socket, server.cluster.EncodeFrame(getProgress))
}

func TestOversizedFrameIsRefused(t *testing.T) {
	server := startServer(t, func(*limits) {})
	socket, _ := server.connectClient()
	server.requireRefused(socket, make([]byte, 2*kiwarav1.MaxClientFrameBytes))
}

func TestClientThatStopsReadingIsDisconnected(t *testing.T) {
	for name, adjust := range map[string]func(*limits){
		"owner limit":   func(l *limits) { l.ownerOutputBytes = 64 << 10 },
		"total limit":   func(l *limits) { l.outputBytes = 64 << 10 },
		"write timeout": func(l *limits) { l.frameTimeout = time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			server := startServer(t, func(l *limits) {
				l.connectionOutputBytes, l.ownerOutputBytes, l.outputBytes, l.frameTimeout = 1<<30, 1<<30, 1<<30, 2*testTimeout
				adjust(l)
			})
			stalled, _ := server.connectClient()
			other, _ := server.connectClient()
			getStatus := &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetNetworkStatus{GetNetworkStatus: &kiwarav1.GetNetworkStatus{}}}
			frame := slices.Repeat(server.cluster.EncodeFrame(getStatus), 50)
			for stalled.Write(server.ctx, websocket.MessageBinary, frame) == nil {
				require.NotNil(t, server.callGateway(other, getProgress)[0].GetProgress())
			}
			require.NoError(t, server.ctx.Err())
		})
	}
}

func TestIncompleteFrameTimesOut(t *testing.T) {
	server := startServer(t, func(l *limits) { l.frameTimeout = time.Second })
	socket, _ := server.connectClient()
	server.startLargeFrame(socket)
	_, _, err := socket.Read(server.ctx)
	require.Error(t, err)
	require.NoError(t, server.ctx.Err())
}

func TestAnonymousClientsCannotUseTheTradersInputBudget(t *testing.T) {
	server := startServer(t, func(l *limits) { l.inputBytes, l.frameTimeout = 3*wspool.SmallMessageBytes, testTimeout })
	holder, _ := server.connectClient()
	server.startLargeFrame(holder)
	require.Eventually(t, func() bool { return countInputBytes(server.handler) > 0 }, testTimeout, time.Millisecond)

	requests := slices.Repeat([]*kiwarav1.ClientMessage{{RequestId: 1, Body: getProgress.Body}}, 3000)
	anonymous, _ := server.connectClient()
	server.requireRefused(anonymous, server.cluster.EncodeFrame(requests...))
	trader, hello := server.connectClient()
	server.callGateway(trader, server.cluster.NewAuthenticate(hello, 1, gatewaytest.DeriveTraderKey(1)))
	server.callGateway(trader, getProgress)
	require.Len(t, server.callGateway(trader, requests...), len(requests))
}

func TestConnectionLimitIsEnforced(t *testing.T) {
	server := startServer(t, func(l *limits) { l.spareSocketCount = 1 - gateway.DefaultMaxSessions })
	server.connectClient()
	_, response, err := websocket.Dial(server.ctx, server.url, nil)
	require.Error(t, err)
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}

func TestOldestIdleHTTPConnectionIsClosedAtTheLimit(t *testing.T) {
	server := startServer(t, func(l *limits) { l.handshakeCount = 1 })
	idle, err := net.Dial("tcp", strings.TrimPrefix(server.url, "http://"))
	require.NoError(t, err)
	defer idle.Close()
	server.connectClient()
	require.NoError(t, idle.SetReadDeadline(time.Now().Add(testTimeout)))
	_, err = idle.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
