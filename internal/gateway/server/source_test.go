package server

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/platform/handshake"
	"kiwara.example/kiwara/internal/platform/wspool"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	sourceHeader             = "Test-Source"
	heavySource, lightSource = "192.0.2.1", "192.0.2.2"
)

// applySourceHeader lets a test choose each request's remote address.
func applySourceHeader(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if source := request.Header.Get(sourceHeader); source != "" {
			request.RemoteAddr = source + ":1"
		}
		next.ServeHTTP(writer, request)
	})
}

func TestLargeFrameEvictsThoseOfAHeavierSource(t *testing.T) {
	const holderCount = 4
	server := startServer(t, func(l *limits) { l.inputBytes, l.frameTimeout = 2*holderCount*wspool.SmallMessageBytes, testTimeout })
	for count := 1; count <= holderCount; count++ {
		holder, _ := server.connectFrom(heavySource)
		server.startLargeFrame(holder)
		require.Eventually(t, func() bool { return countInputBytes(server.handler) == count*wspool.SmallMessageBytes }, testTimeout, time.Millisecond)
	}
	requests := slices.Repeat([]*kiwarav1.ClientMessage{{RequestId: 1, Body: getProgress.Body}}, 3000)
	heavy, _ := server.connectFrom(heavySource)
	server.requireRefused(heavy, server.cluster.EncodeFrame(requests...))
	light, _ := server.connectFrom(lightSource)
	require.Len(t, server.callGateway(light, requests...), len(requests))
}

type abortCounter struct{ count int }

func (c *abortCounter) Abort(error) { c.count++ }

func TestManySourcesShareTheInputBudgetEqually(t *testing.T) {
	const capacity, sourceCount = 1 << 10, 64
	budget, owner := inputBudget{}, &session.Owner{}
	var reservations []*reservation
	var sockets []*abortCounter
	for index := range sourceCount {
		party := session.Party{Owner: owner, IsAnonymous: true, Source: handshake.ParseSource(fmt.Sprintf("192.0.2.%d:1", index))}
		grantedCount := 0
		for ; ; grantedCount++ {
			reserved, socket := &reservation{party: party}, &abortCounter{}
			if !budget.tryExtend(reserved, socket, 1, capacity) {
				break
			}
			reservations, sockets = append(reservations, reserved), append(sockets, socket)
			for i, evicted := range sockets {
				if evicted.count > 0 {
					budget.releaseReservation(*reservations[i])
					evicted.count = 0
				}
			}
		}
		require.GreaterOrEqual(t, grantedCount, capacity/2/(index+1)-1, "source %d", index)
		require.LessOrEqual(t, budget.totalBytes, capacity/2)
	}
}

// fillOutput requests replies without reading them, until the gateway queues minBytes.
func (s *testServer) fillOutput(socket *websocket.Conn, minBytes int64) {
	frame := slices.Repeat(s.cluster.EncodeFrame(&kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetProgress{GetProgress: &kiwarav1.GetProgress{Certificate: true}}}), 500)
	for s.handler.sockets.QueuedBytes() < minBytes {
		require.NoError(s.t, socket.Write(s.ctx, websocket.MessageBinary, frame))
		time.Sleep(5 * time.Millisecond)
	}
}

func TestUnreadOutputOfOneSourceDelaysNoOtherSource(t *testing.T) {
	const limitBytes = 64 << 10
	server := startServer(t, func(l *limits) {
		l.ownerOutputBytes, l.maxOwnerOutputBytes, l.congestedWriteTimeout, l.frameTimeout = limitBytes, 1<<30, 2*testTimeout, 2*testTimeout
	})
	heavy, _ := server.connectFrom(heavySource)
	server.fillOutput(heavy, 8<<20)
	light, _ := server.connectFrom(lightSource)
	getStatus := &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetNetworkStatus{GetNetworkStatus: &kiwarav1.GetNetworkStatus{}}}
	require.NotNil(t, server.callGateway(light, getStatus)[0].GetNetworkStatus())
}

func TestStalledConnectionIsClosedWithoutAFurtherMessage(t *testing.T) {
	server := startServer(t, func(l *limits) { l.ownerOutputBytes, l.frameTimeout = 64<<10, 2*testTimeout })
	connection := make(chan *output, 1)
	serveOutput := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		socket, err := server.handler.sockets.Upgrade(writer, request)
		if err == nil {
			socket.Start(idleReceiver{})
			connection <- &output{handler: server.handler, socket: socket}
		}
	})
	listener := httptest.NewUnstartedServer(serveOutput)
	listener.Listener = wspool.WrapListener(listener.Listener)
	listener.Start()
	defer listener.Close()
	stalled, _, err := websocket.Dial(server.ctx, listener.URL, nil)
	require.NoError(t, err)
	t.Cleanup(func() { _ = stalled.CloseNow() })
	opened := <-connection
	opened.setParty(session.Party{Owner: &session.Owner{}})
	opened.Send(make([]byte, 32<<20))
	require.Eventually(t, func() bool { return server.handler.sockets.ConnectionCount() == 0 }, testTimeout, time.Millisecond)
}

type idleReceiver struct{}

func (idleReceiver) ReserveBytes(int) error    { return nil }
func (idleReceiver) HandleMessage([]byte) bool { return false }
func (idleReceiver) HandleClose(error)         {}

func TestUnreadHTTPRepliesOfOneSourceDelayNoOtherSource(t *testing.T) {
	server := startServer(t, func(l *limits) { l.frameTimeout = testTimeout })
	handler := server.handler
	heavy := &httpConnection{handler: handler, source: handler.httpSources.addConnection(handshake.ParseSource(heavySource + ":1"))}
	heavy.addUnreadBytes(2 * int(handler.limits.jsonBytes))
	require.False(t, heavy.IsWritable())
	request, err := http.NewRequestWithContext(server.ctx, http.MethodGet, server.url+"/v1/status", nil)
	require.NoError(t, err)
	request.Header.Set(sourceHeader, lightSource)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestOnlyOthersUseOfTheInputBudgetForcesAClose(t *testing.T) {
	const capacity = 100
	budget := inputBudget{ownerBytes: map[*session.Owner]int{}}
	first, second := reservation{party: session.Party{Owner: new(session.Owner)}}, reservation{party: session.Party{Owner: new(session.Owner)}}
	require.True(t, budget.tryExtend(&first, nil, capacity/2, capacity))
	require.True(t, budget.exceedsOwnPart(&first, 1, capacity))
	require.False(t, budget.tryExtend(&second, nil, capacity/2, capacity))
	require.False(t, budget.exceedsOwnPart(&second, capacity/2, capacity))
}
