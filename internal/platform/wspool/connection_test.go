package wspool

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"
)

// blockingBytes is more than the kernel buffers of a connection whose peer does not read.
const blockingBytes = 24 << 20

var testLengths = []int{0, 1, 125, 126, SmallMessageBytes, SmallMessageBytes + 1, maxSegmentBytes - 1, maxSegmentBytes, maxSegmentBytes + 1, 9<<20 + 3}

func TestMessagesOfEveryLengthReachAnIndependentPeer(t *testing.T) {
	runOnEachServer(t, Config{}, func(t *testing.T, server *testServer) {
		peer, accepted := server.connectPeer()
		receiver := startReceiver(accepted, false)
		for _, length := range testLengths {
			message := generateBytes(length)
			require.NoError(t, peer.Write(server.ctx, websocket.MessageBinary, message))
			accepted.Send(receiveValue(server, receiver.messages))
			_, echoed, err := peer.Read(server.ctx)
			require.NoError(t, err)
			require.True(t, bytes.Equal(message, echoed), "length %d", length)
		}
	})
}

func TestQueuedMessagesKeepTheirOrderAndPrecedeTheClose(t *testing.T) {
	runOnEachServer(t, Config{}, func(t *testing.T, server *testServer) {
		clients := New(Config{MaxMessageBytes: testMaxMessageBytes})
		for _, clientSends := range []bool{true, false} {
			sending, receiving := server.connectPool(clients)
			if !clientSends {
				sending, receiving = receiving, sending
			}
			var sent [][]byte
			for _, length := range slices.Concat(testLengths, testLengths[:4]) {
				sent = append(sent, generateBytes(length))
				sending.Send(sent[len(sent)-1])
			}
			sending.Close()
			sender, receiver := startReceiver(sending, false), startReceiver(receiving, false)
			require.ErrorIs(t, receiveValue(server, sender.closed), net.ErrClosed)
			server.requireBytes(receiver, slices.Concat(sent...))
			require.ErrorContains(t, receiveValue(server, receiver.closed), "the peer closed the connection with status 1001")
		}
		require.Zero(t, clients.ConnectionCount()+clients.QueuedBytes()+server.pool.ConnectionCount()+server.pool.QueuedBytes())
	})
}

func TestConcatenationIsBounded(t *testing.T) {
	require.Len(t, selectParts(slices.Repeat([][]byte{{1}}, 5000)), maxConcatenatedMessages)
	require.Len(t, selectParts(slices.Repeat([][]byte{make([]byte, maxSegmentBytes/2)}, 3)), 2)
}

func TestManyConnectionsLoseNoEvent(t *testing.T) {
	runOnEachServer(t, Config{}, func(_ *testing.T, server *testServer) {
		clients := New(Config{MaxMessageBytes: testMaxMessageBytes})
		var receivers []*testReceiver
		for range 300 {
			dialed, accepted := server.connectPool(clients)
			accepted.Start(echoReceiver{accepted})
			receivers = append(receivers, startReceiver(dialed, false))
		}
		// Smaller rounds take the pollers from collecting events back to waiting for them.
		for count := len(receivers); count > 0; count = count * 3 / 4 {
			for i, receiver := range receivers[:count] {
				receiver.Send(fmt.Appendf(nil, "%d of %d", i, count))
			}
			for i, receiver := range receivers[:count] {
				server.requireBytes(receiver, fmt.Appendf(nil, "%d of %d", i, count))
			}
		}
	})
}

func TestPausedConnectionStillWritesAndLosesNoInput(t *testing.T) {
	runOnEachServer(t, Config{}, func(t *testing.T, server *testServer) {
		peer, accepted := server.connectRaw()
		var frames []ws.Frame
		for length := range 20 {
			frames = append(frames, ws.NewBinaryFrame(generateBytes(length*100)))
		}
		_, err := peer.Write(encodeClientFrames(frames...))
		require.NoError(t, err)
		receiver := startReceiver(accepted, true)
		for _, frame := range frames {
			accepted.Send(receiveValue(server, receiver.messages))
			echoed, err := wsutil.ReadServerBinary(peer)
			require.NoError(t, err)
			require.True(t, bytes.Equal(frame.Payload, echoed))
			require.Empty(t, receiver.messages)
			accepted.ResumeInput()
		}
	})
}

func TestFrameThatArrivesWithTheHandshakeIsDelivered(t *testing.T) {
	server := startServer(t, serverKind{}, Config{})
	peer, err := net.Dial("tcp", strings.TrimPrefix(server.url, "ws://"))
	require.NoError(t, err)
	defer peer.Close()
	request := "GET / HTTP/1.1\r\nHost: test\r\nUpgrade: websocket\r\nConnection: keep-alive, Upgrade\r\n" +
		"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n"
	_, err = peer.Write(append([]byte(request), encodeClientFrames(ws.NewBinaryFrame([]byte("early")))...))
	require.NoError(t, err)
	server.requireBytes(startReceiver(receiveValue(server, server.accepted), false), []byte("early"))
}

func TestBeforeTurnHoldsBackOutputAndTheClose(t *testing.T) {
	entered, released := make(chan struct{}), make(chan struct{})
	server := startServer(t, serverKind{}, Config{BeforeTurn: sync.OnceFunc(func() {
		close(entered)
		<-released
	})})
	peer, accepted := server.connectPeer()
	startReceiver(accepted, false)
	accepted.Send([]byte("held"))
	accepted.Close()
	receiveValue(server, entered)
	require.Equal(t, []int64{1, 4}, []int64{server.pool.ConnectionCount(), server.pool.QueuedBytes()})
	close(released)
	_, message, err := peer.Read(server.ctx)
	require.NoError(t, err)
	require.Equal(t, "held", string(message))
}

func TestPingAndCloseAreAnswered(t *testing.T) {
	runOnEachServer(t, Config{}, func(t *testing.T, server *testServer) {
		peer, accepted := server.connectPeer()
		receiver := startReceiver(accepted, false)
		require.NoError(t, peer.Close(websocket.StatusGoingAway, "done"))
		require.ErrorContains(t, receiveValue(server, receiver.closed), `status 1001 and reason "done"`)

		peer, accepted = server.connectPeer()
		startReceiver(accepted, false)
		require.NoError(t, peer.Ping(peer.CloseRead(server.ctx)))
	})
}

func TestFloodOfControlFramesEndsTheConnection(t *testing.T) {
	runOnEachServer(t, Config{MaxMessageBytes: 1024}, func(t *testing.T, server *testServer) {
		peer, accepted := server.connectRaw()
		receiver, flood := startReceiver(accepted, false), bytes.Repeat(encodeClientFrames(ws.NewPongFrame(nil)), 10_000)
		for err := error(nil); err == nil; {
			_, err = peer.Write(flood)
		}
		require.ErrorContains(t, receiveValue(server, receiver.closed), "bytes outside messages")
	})
}

func TestUnfinishedMessageTimesOut(t *testing.T) {
	runOnEachServer(t, Config{MessageTimeout: 200 * time.Millisecond}, func(t *testing.T, server *testServer) {
		peer, accepted := server.connectRaw()
		_, err := peer.Write(encodeClientFrames(ws.NewFrame(ws.OpBinary, false, []byte("first part"))))
		require.NoError(t, err)
		require.ErrorContains(t, receiveValue(server, startReceiver(accepted, false).closed), "read of a message")

		_, accepted = server.connectRaw()
		accepted.Send(make([]byte, blockingBytes))
		require.ErrorContains(t, receiveValue(server, startReceiver(accepted, false).closed), "write of a message")
		require.Zero(t, server.pool.QueuedBytes())
	})
}

func TestAbortDoesNotWaitForThePeer(t *testing.T) {
	runOnEachServer(t, Config{}, func(t *testing.T, server *testServer) {
		peer, accepted := server.connectRaw()
		receiver, cause := startReceiver(accepted, false), errors.New("test cause")
		accepted.Send(make([]byte, blockingBytes))
		_, err := ws.ReadHeader(peer)
		require.NoError(t, err)
		queuedBytes, _ := accepted.Backlog()
		require.Equal(t, blockingBytes, queuedBytes)

		accepted.Abort(cause)
		require.ErrorIs(t, receiveValue(server, receiver.closed), cause)
		accepted.Send([]byte("ignored"))
		require.Zero(t, server.pool.QueuedBytes())
	})
}

func TestFloodingPeersDoNotOccupyTheWorkers(t *testing.T) {
	server := startServer(t, serverKind{}, Config{})
	pings := slices.Repeat(encodeClientFrames(ws.NewPingFrame(generateBytes(100))), 10_000)
	var floods sync.WaitGroup
	defer floods.Wait()
	for range getWorkerLimit() {
		peer, accepted := server.connectRaw()
		defer peer.Close()
		startReceiver(accepted, false)
		floods.Go(func() {
			for err := error(nil); err == nil; {
				_, err = peer.Write(pings)
			}
		})
	}
	peer, accepted := server.connectPeer()
	require.NoError(t, peer.Write(server.ctx, websocket.MessageBinary, []byte("order")))
	server.requireBytes(startReceiver(accepted, false), []byte("order"))
}

// The names of the fields of crypto/tls can change with a release of Go.
func TestFootprintFindsTheStateOfTLS(t *testing.T) {
	server := startServer(t, serverKind{isEncrypted: true}, Config{})
	dialed, accepted := server.connectPool(New(Config{MaxMessageBytes: testMaxMessageBytes}))
	accepted.Start(&echoReceiver{accepted})
	dialed.Start(&echoReceiver{dialed})
	hints := &accepted.footprint
	for index, hint := range slices.Concat(hints.common[:], hints.input[:], hints.output[:]) {
		require.False(t, hint.IsEmpty(), "range %d", index)
	}
}

func TestBatchSendsEveryMessage(t *testing.T) {
	runOnEachServer(t, Config{}, func(_ *testing.T, server *testServer) {
		clients := New(Config{MaxMessageBytes: testMaxMessageBytes})
		var senders, receivers []*testReceiver
		for range turnsPerWorker + 1 {
			dialed, accepted := server.connectPool(clients)
			senders, receivers = append(senders, startReceiver(dialed, false)), append(receivers, startReceiver(accepted, false))
		}
		for _, count := range []int{len(senders), 1} {
			clients.RunBatch(func() {
				for _, sender := range senders[:count] {
					sender.Send([]byte("message"))
				}
			})
			for _, receiver := range receivers[:count] {
				server.requireBytes(receiver, []byte("message"))
			}
		}
	})
}
