package clientconn

import (
	"context"
	"crypto/rand"
	"net"
	"time"

	"kiwara.example/kiwara/internal/platform/pinnedtls"
	"kiwara.example/kiwara/internal/platform/wspool"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// All clients of a process share a few goroutines for their sockets and timers.
var (
	sharedSockets = wspool.New(wspool.Config{MaxMessageBytes: kiwarav1.MaxServerFrameBytes, WritesPerSecond: wspool.GetDefaultWriteRate()})
	sharedTimers  = newTimerBatches(runTimers)
)

// maxIgnoredInputDelay is well below the timeouts after which a client dials another gateway.
const maxIgnoredInputDelay = 100 * time.Millisecond

// runTimers lets timers wait as long as received frames do. In a process that lacks CPU time, the timeouts would otherwise
// overtake the replies, and the resulting handshakes would leave even less time to read them.
func runTimers(run func()) {
	if delay := sharedSockets.GetQueueDelay(); delay > maxIgnoredInputDelay {
		time.Sleep(delay)
	}
	sharedSockets.RunBatch(run)
}

// environment implements clientcore.Environment.
type environment struct {
	client      *Client
	interceptor Interceptor
}

// connection is one attempt to use a gateway. It implements clientcore.Connection and
// wspool.Receiver. The core's limits on pending operations and queries bound its output.
type connection struct {
	client            *Client
	receiver          clientcore.Receiver
	cancelDial        context.CancelFunc
	onSend, onReceive func(frame []byte)
	// socket is nil until the handshake ends. Client.mutex guards that change.
	socket *wspool.Connection
}

func (e *environment) Now() time.Time { return time.Now() }

func (e *environment) After(delay time.Duration, callback func()) {
	sharedTimers.scheduleTask(delay, func() { e.client.runLocked(callback) })
}

func (e *environment) FillRandom(buffer []byte) { rand.Read(buffer) }

func (e *environment) Connect(gateway int, receiver clientcore.Receiver) clientcore.Connection {
	ctx, cancel := context.WithCancel(context.Background())
	opened := &connection{client: e.client, receiver: receiver, cancelDial: cancel}
	opened.onSend, opened.onReceive = e.interceptor(gateway, opened.writeFrame, opened.deliverFrame)
	go opened.dialGateway(ctx, e.client.core.ListGatewayAddresses(gateway), e.client.core.Network().GetGateway(gateway).Key)
	return opened
}

func (c *connection) Send(frame []byte) { c.onSend(frame) }

// writeFrame has a socket, because the core sends nothing before the gateway's Hello.
func (c *connection) writeFrame(frame []byte) { c.socket.Send(frame) }

func (c *connection) Close() {
	if c.cancelDial(); c.socket != nil {
		c.socket.Abort(net.ErrClosed)
	}
}

func (c *connection) dialGateway(ctx context.Context, addresses []string, key protocol.PublicKey) {
	socket, err := dialFirst(ctx, addresses, func(ctx context.Context, address string) (*wspool.Connection, error) {
		return sharedSockets.Dial(ctx, "wss://"+address+kiwarav1.Path, pinnedtls.NewClientConfig(key))
	})
	if err != nil {
		c.HandleClose(err)
		return
	}
	if c.client.runLocked(func() { c.socket = socket }); ctx.Err() != nil {
		socket.Abort(net.ErrClosed)
	}
	socket.Start(c)
}

// ReserveBytes sets no limit beyond MaxServerFrameBytes.
func (c *connection) ReserveBytes(int) error { return nil }

func (c *connection) deliverFrame(frame []byte) {
	c.client.runLocked(func() {
		c.receiver.HandleFrame(frame)
		c.client.limitBacklog()
	})
}

// HandleMessage never pauses the socket, because the running callback may await a reply from it.
func (c *connection) HandleMessage(frame []byte) (shouldPause bool) {
	c.onReceive(frame)
	return false
}

func (c *connection) HandleClose(cause error) {
	c.client.runLocked(func() { c.receiver.HandleDisconnect(cause) })
}
