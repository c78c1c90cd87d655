package wspool

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
)

const (
	// testTimeout only ends a test that would otherwise hang.
	testTimeout         = time.Minute
	testMaxMessageBytes = 32 << 20
)

// testReceiver records a connection's input.
type testReceiver struct {
	*Connection
	pausesAlways bool
	messages     chan []byte
	closed       chan error
}

func startReceiver(connection *Connection, pausesAlways bool) *testReceiver {
	receiver := &testReceiver{connection, pausesAlways, make(chan []byte, 1<<12), make(chan error, 1)}
	connection.Start(receiver)
	return receiver
}

func (*testReceiver) ReserveBytes(int) error { return nil }

func (r *testReceiver) HandleMessage(message []byte) bool {
	r.messages <- bytes.Clone(message)
	return r.pausesAlways
}

func (r *testReceiver) HandleClose(cause error) { r.closed <- cause }

// opaqueListener hides its connections' file descriptors, so the pool uses portableSocket.
type opaqueListener struct{ net.Listener }

func (l opaqueListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return struct{ net.Conn }{conn}, err
}

type serverKind struct{ isEncrypted, isPortable bool }

type testServer struct {
	t         testing.TB
	ctx       context.Context
	pool      *Pool
	url       string
	tlsConfig *tls.Config
	accepted  chan *Connection
}

func startServer(t testing.TB, kind serverKind, config Config) *testServer {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	config.MaxMessageBytes = cmp.Or(config.MaxMessageBytes, testMaxMessageBytes)
	s := &testServer{t: t, ctx: ctx, pool: New(config), accepted: make(chan *Connection, 1)}
	listener := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if connection, err := s.pool.Upgrade(writer, request); err == nil {
			s.accepted <- connection
		}
	}))
	if kind.isPortable {
		listener.Listener = opaqueListener{listener.Listener}
	}
	if listener.Listener = WrapListener(listener.Listener); kind.isEncrypted {
		listener.StartTLS()
		s.tlsConfig = listener.Client().Transport.(*http.Transport).TLSClientConfig
	} else {
		listener.Start()
	}
	t.Cleanup(listener.Close)
	s.url = strings.Replace(listener.URL, "http", "ws", 1)
	return s
}

// runOnEachServer runs test with and without TLS, and with each kind of socket.
func runOnEachServer(t *testing.T, config Config, test func(t *testing.T, server *testServer)) {
	for name, kind := range map[string]serverKind{"tls": {true, false}, "plain": {false, false}, "portable tls": {true, true}, "portable plain": {false, true}} {
		t.Run(name, func(t *testing.T) { test(t, startServer(t, kind, config)) })
	}
}

// connectPeer connects a client of an independent WebSocket implementation.
func (s *testServer) connectPeer() (*websocket.Conn, *Connection) {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: s.tlsConfig}}
	peer, _, err := websocket.Dial(s.ctx, s.url, &websocket.DialOptions{HTTPClient: client})
	require.NoError(s.t, err)
	peer.SetReadLimit(testMaxMessageBytes)
	s.t.Cleanup(func() { _ = peer.CloseNow() })
	return peer, receiveValue(s, s.accepted)
}

// connectRaw returns a client's byte stream after the handshake.
func (s *testServer) connectRaw() (net.Conn, *Connection) {
	peer, _, _, err := ws.Dialer{TLSConfig: s.tlsConfig}.Dial(s.ctx, s.url)
	require.NoError(s.t, err)
	require.NoError(s.t, peer.SetDeadline(time.Now().Add(testTimeout)))
	s.t.Cleanup(func() { peer.Close() })
	return peer, receiveValue(s, s.accepted)
}

// connectPool returns both ends of a connection from clients.
func (s *testServer) connectPool(clients *Pool) (dialed, accepted *Connection) {
	dialed, err := clients.Dial(s.ctx, s.url, s.tlsConfig)
	require.NoError(s.t, err)
	s.t.Cleanup(dialed.Close)
	return dialed, receiveValue(s, s.accepted)
}

func receiveValue[T any](server *testServer, channel <-chan T) (value T) {
	select {
	case value = <-channel:
	case <-server.ctx.Done():
		require.FailNow(server.t, "no value arrived within testTimeout")
	}
	return value
}

// requireBytes requires that the receiver's next messages concatenate to expected.
func (s *testServer) requireBytes(receiver *testReceiver, expected []byte) {
	var received []byte
	for len(received) < len(expected) {
		received = append(received, receiveValue(s, receiver.messages)...)
	}
	require.True(s.t, bytes.Equal(expected, received), "the %d received bytes differ from the %d sent", len(received), len(expected))
}

func generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length)}).Read(data)
	return data
}

func encodeClientFrames(frames ...ws.Frame) (encoded []byte) {
	for _, frame := range frames {
		encoded = append(encoded, ws.MustCompileFrame(ws.MaskFrame(frame))...)
	}
	return encoded
}
