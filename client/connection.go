package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"

	"kiwara.example/kiwara/internal/pinnedtls"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// maxQueuedCallbacks is the backlog of callbacks at which the client stops reading its socket.
const maxQueuedCallbacks = 1 << 14

var readBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// environment implements clientcore.Environment. Client.mutex guards it.
type environment struct {
	client  *Client
	current *connection
}

// connection is the outgoing side of one WebSocket. The core's limits on pending operations and
// queries bound its queue.
type connection struct {
	close     context.CancelFunc
	hasFrames chan struct{}

	mutex  sync.Mutex
	frames [][]byte
}

func (e *environment) Now() time.Time { return time.Now() }

func (e *environment) After(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { e.client.runLocked(callback) })
}

func (e *environment) FillRandom(buffer []byte) { rand.Read(buffer) }

func (e *environment) Connect(gateway int) {
	ctx, cancel := context.WithCancel(context.Background())
	opened := &connection{close: cancel, hasFrames: make(chan struct{}, 1)}
	e.current = opened
	member := e.client.core.Network().Gateways[gateway]
	go func() {
		err := e.readFrames(ctx, opened, member)
		e.runIfCurrent(opened, func() { e.client.core.HandleDisconnect(err) })
	}()
}

func (e *environment) Send(frame []byte) {
	current := e.current
	current.mutex.Lock()
	current.frames = append(current.frames, frame)
	current.mutex.Unlock()
	current.wakeWriter()
}

func (e *environment) Disconnect() {
	if e.current != nil {
		e.current.close()
		e.current = nil
	}
}

func (e *environment) runIfCurrent(source *connection, action func()) {
	e.client.runLocked(func() {
		if e.current == source {
			action()
		}
	})
}

// readFrames dials gateway and delivers its frames until the socket fails or ctx ends.
func (e *environment) readFrames(ctx context.Context, opened *connection, gateway protocol.Member) error {
	transport := &http.Transport{TLSClientConfig: pinnedtls.NewClientConfig(gateway.Key), DisableKeepAlives: true}
	options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}}
	socket, _, err := websocket.Dial(ctx, "wss://"+gateway.ClientAddress+kiwarav1.Path, options)
	if err != nil {
		transport.CloseIdleConnections() // Also cancels a handshake that outlived ctx.
		return err
	}
	socket.SetReadLimit(kiwarav1.MaxServerFrameBytes)
	go opened.writeFrames(ctx, socket)
	for {
		e.client.callbacks.waitForLength(maxQueuedCallbacks)
		frame, err := readFrame(socket)
		if err != nil {
			return err
		}
		e.runIfCurrent(opened, func() { e.client.core.HandleFrame(frame) })
	}
}

// readFrame makes one allocation of the frame's size, and holds no buffer while it waits.
func readFrame(socket *websocket.Conn) ([]byte, error) {
	_, message, err := socket.Reader(context.Background())
	if err != nil {
		return nil, err
	}
	buffer := readBuffers.Get().(*bytes.Buffer)
	defer readBuffers.Put(buffer)
	buffer.Reset()
	_, err = buffer.ReadFrom(message)
	return bytes.Clone(buffer.Bytes()), err
}

func (c *connection) wakeWriter() {
	select {
	case c.hasFrames <- struct{}{}:
	default:
	}
}

// writeFrames writes the queued frames, and closes socket when a write fails or ctx ends. Reads and
// writes get no cancellable context, since the library would register a callback for each of them.
func (c *connection) writeFrames(ctx context.Context, socket *websocket.Conn) {
	context.AfterFunc(ctx, func() {
		_ = socket.CloseNow()
		c.wakeWriter()
	})
	defer c.close()
	var taken [][]byte
	for ctx.Err() == nil {
		<-c.hasFrames
		c.mutex.Lock()
		taken, c.frames = c.frames, taken[:0]
		c.mutex.Unlock()
		for remaining := taken; len(remaining) > 0; {
			var merged []byte
			merged, remaining = mergeFrames(remaining)
			if socket.Write(context.Background(), websocket.MessageBinary, merged) != nil {
				return
			}
		}
		clear(taken)
	}
}

// mergeFrames concatenates the longest prefix of the single-message frames that is a valid frame.
func mergeFrames(frames [][]byte) (merged []byte, remaining [][]byte) {
	merged, count := frames[0], 1
	for count < min(len(frames), kiwarav1.MaxClientFrameMessages) && len(merged)+len(frames[count]) <= kiwarav1.MaxClientFrameBytes {
		merged = append(merged, frames[count]...)
		count++
	}
	return merged, frames[count:]
}
