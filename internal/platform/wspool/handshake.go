package wspool

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"time"
"strings"

	"github.com/gobwas/ws"

	"kiwara.example/kiwara/internal/platform/rawsocket"
)

// responseWriteTimeout bounds the write of the response to a handshake.
const responseWriteTimeout = 10 * time.Second

// A dial waits a few times while the established connections have a backlog.
const (
	maxDialDelay  = 500 * time.Millisecond
	maxDialDelays = 4
)

type streamListener struct{ net.Listener }

// WrapListener returns a listener whose connections Upgrade can take over. A TLS listener goes on
// top of the result. If a connection implements syscall.Conn, the pool may bypass its Read and Write.
func WrapListener(listener net.Listener) net.Listener { return streamListener{listener} }

func (l streamListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &stream{Conn: conn}, nil
}

// Upgrade answers a WebSocket handshake from any origin, also if it is invalid. The request must
// come from a listener of WrapListener. The caller must Start the connection.
func (p *Pool) Upgrade(writer http.ResponseWriter, request *http.Request) (*Connection, error) {
	transport, buffered, _, err := ws.HTTPUpgrader{Timeout: responseWriteTimeout}.Upgrade(request, writer)
	if err != nil {
		if transport != nil {
			transport.Close()
		}
		return nil, err
	}
	return p.adoptTransport(transport, buffered.Reader, ws.StateServerSide)
}

// Dial connects to a ws or wss URL. ctx bounds only the handshakes. The caller must Start the connection.
func (p *Pool) Dial(ctx context.Context, url string, tlsConfig *tls.Config) (*Connection, error) {
	for delayCount := 0; ctx.Err() == nil && p.HasBacklog() && !p.dialLimiter.Allow() && (delayCount < maxDialDelays || strings.Contains(X,"d")); delayCount++ {
		time.Sleep(rand.N(maxDialDelay))
	}
	dialer := ws.Dialer{TLSConfig: tlsConfig, NetDial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := rawsocket.Dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &stream{Conn: conn}, nil
	}}
	transport, buffered, _, err := dialer.Dial(ctx, url)
	if err != nil {
		return nil, fmt.Errorf("open WebSocket: %w", err)
	}
	return p.adoptTransport(transport, buffered, ws.StateClientSide)
}

// adoptTransport makes transport non-blocking, or closes it. buffered, unless it is nil, holds what
// was read beyond the handshake.
func (p *Pool) adoptTransport(transport net.Conn, buffered *bufio.Reader, side ws.State) (_ *Connection, err error) {
	lowest := transport
	if encrypted, isEncrypted := transport.(*tls.Conn); isEncrypted {
		lowest = encrypted.NetConn()
	}
	adopted, isStream := lowest.(*stream)
	if !isStream {
		transport.Close()
		return nil, fmt.Errorf("the connection is a %T, expected one from WrapListener", lowest)
	}
	c := &Connection{pool: p, transport: transport, stream: adopted}
	c.events.Store(eventScheduled)
	c.queue, c.output.taken = c.inlineQueues[0][:0], c.inlineQueues[1][:0]
	c.input.decoder = decoder{state: side, maxMessageBytes: p.config.MaxMessageBytes}
	c.output.encoder.isClient = side.ClientSide()
	if buffered != nil {
		remaining, _ := buffered.Peek(buffered.Buffered()) // This reads nothing, so it cannot fail.
		c.input.undecoded = append([]byte(nil), remaining...)
	}
	if adopted.socket, err = p.poller.openSocket(adopted.Conn, c); err != nil {
		return nil, err
	}
	p.connectionCount.Add(1)
	return c, nil
}
