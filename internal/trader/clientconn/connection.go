package clientconn

import (
	"context"
	"crypto/rand"
	"net"
	"time"

	"kiwara.example/kiwara/internal/platform/pinnedtls"
	"kiwara.example/kiwara/internal/platform/wspool"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// maxQueuedCallbacks is the backlog of callbacks at which the client stops reading its socket.
const maxQueuedCallbacks = 1 << 14

// All clients of a process share a few goroutines for their sockets, timers and callbacks.
var (
	sharedSockets   = wspool.New(wspool.Config{MaxMessageBytes: kiwarav1.MaxServerFrameBytes, AfterTurns: sharedCallbacks.startTasks})
	sharedTimers    = newTimerBatches()
	sharedCallbacks taskBatch
)

// environment implements clientcore.Environment. Client.mutex guards it.
type environment struct {
	client      *Client
	interceptor Interceptor
	current     *connection
}

// connection is one attempt to use a gateway. It implements wspool.Receiver. The core's limits on
// pending operations and queries bound its output.
type connection struct {
	environment       *environment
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

func (e *environment) Connect(gateway int) {
	ctx, cancel := context.WithCancel(context.Background())
	e.current = &connection{environment: e, cancelDial: cancel}
	e.current.onSend, e.current.onReceive = e.interceptor(gateway, e.current.writeFrame, e.current.deliverFrame)
	go e.current.dialGateway(ctx, e.client.core.Network().Gateways[gateway])
}

func (e *environment) Send(frame []byte) { e.current.onSend(frame) }

// writeFrame has a socket, because the core sends nothing before the gateway's Hello.
func (c *connection) writeFrame(frame []byte) { c.socket.Send(frame) }

func (e *environment) Disconnect() {
	if e.current == nil {
		return
	}
	if e.current.cancelDial(); e.current.socket != nil {
		e.current.socket.Abort(net.ErrClosed)
	}
	e.current = nil
}

func (c *connection) dialGateway(ctx context.Context, gateway protocol.Member) {
	socket, err := sharedSockets.Dial(ctx, "wss://"+gateway.ClientAddress+kiwarav1.Path, pinnedtls.NewClientConfig(gateway.Key))
	if err != nil {
		c.HandleClose(err)
		return
	}
	if c.runIfCurrent(func() { c.socket = socket }); c.socket == nil {
		socket.Abort(net.ErrClosed)
	}
	socket.Start(c)
}

func (c *connection) runIfCurrent(action func()) {
	c.environment.client.runLocked(func() {
		if c.environment.current == c {
			action()
		}
	})
}

// ReserveBytes sets no limit beyond MaxServerFrameBytes.
func (c *connection) ReserveBytes(int) error { return nil }

func (c *connection) deliverFrame(frame []byte) {
	c.runIfCurrent(func() { c.environment.client.core.HandleFrame(frame) })
}

func (c *connection) HandleMessage(frame []byte) (shouldPause bool) {
	client := c.environment.client
	client.callbacks.beginSocketRead()
	c.onReceive(frame)
	if shouldPause = client.callbacks.endSocketRead() > maxQueuedCallbacks; shouldPause {
		go func() {
			client.callbacks.waitForLength(maxQueuedCallbacks)
			c.socket.ResumeInput()
		}()
	}
	return shouldPause
}

func (c *connection) HandleClose(cause error) {
	c.runIfCurrent(func() { c.environment.client.core.HandleDisconnect(cause) })
}
