package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime/trace"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/rawsocket"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	heartbeatInterval = time.Second
	tlsRecordBytes    = 16 << 10
	// maxDirectBytes bounds what Flush itself writes to one connection. Waking the connection's
	// goroutine costs more than that write.
	maxDirectBytes = 64 << 10
)

// connection is one lane of a link.
type connection struct {
	socket  *bufferedSocket
	stream  *tls.Conn
	lane    lane
	peerKey protocol.PublicKey
	queue   sendQueue
	// peerKeyEpoch is set when the connection is attached to a link.
	peerKeyEpoch uint32
	// cancel ends exchangeFrames. It is set before the connection is attached to a link.
	cancel context.CancelCauseFunc
	// writerWake has an element if writeFrames may have something to write.
	writerWake chan struct{}

	// writeMutex is held from taking messages off queue until they are written, and guards the fields below.
	writeMutex    sync.Mutex
	records       *bufio.Writer
	spareMessages []node.Message
	lastWriteTime time.Time
}

func newConnection(socket net.Conn, newStream func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *connection {
	rawsocket.ShortenRetransmissionTimeout(socket)
	buffered := &bufferedSocket{Conn: socket, reader: bufio.NewReaderSize(socket, socketBufferBytes)}
	stream := newStream(buffered, config)
	return &connection{socket: buffered, stream: stream, records: bufio.NewWriterSize(stream, tlsRecordBytes), writerWake: make(chan struct{}, 1)}
}

// exchangeFrames reads and writes until ctx ends or the connection fails, and returns the cause.
func (t *Transport) exchangeFrames(ctx context.Context, peer node.ID, c *connection) error {
	group, ctx := errgroup.WithContext(ctx)
	// Closing the socket, not the TLS stream, cannot block on a peer that has stopped reading.
	context.AfterFunc(ctx, func() { c.socket.Close() })
	group.Go(func() error { return t.readFrames(ctx, peer, c) })
	group.Go(func() error { return t.writeFrames(ctx, c) })
	_ = group.Wait() // The first error, or an earlier cancellation, is the cause of ctx.
	return context.Cause(ctx)
}

func (t *Transport) readFrames(ctx context.Context, peer node.ID, c *connection) error {
	reader := frameReader{source: c.stream}
	for {
		kind, byteCount, err := reader.readHeader()
		if err != nil {
			return err
		}
		shouldRead, err := t.receiver.AdmitFrame(ctx, peer, kind, byteCount)
		if err != nil {
			return err
		}
		if !shouldRead || kind == heartbeatKind {
			if err := reader.discardPayload(byteCount); err != nil {
				return err
			}
			continue
		}
		message, err := reader.readPayload(kind, byteCount)
		if err != nil {
			return err
		}
		message.KeyEpoch = c.peerKeyEpoch
		traceMessage("receive", peer, message)
		t.config.Metrics.AddCounter("transport_received_bytes", uint64(len(message.Payload)))
		if err := t.receiver.DeliverMessage(ctx, peer, message); err != nil {
			return err
		}
	}
}

// traceMessage adds a log event to a running execution trace.
func traceMessage(category string, peer node.ID, message node.Message) {
	if trace.IsEnabled() {
		trace.Logf(context.Background(), category, "%s kind %d bytes %d", peer, message.Kind, len(message.Payload))
	}
}

// flushConnection writes c's queue if that is quick, and otherwise leaves it to writeFrames.
func (t *Transport) flushConnection(c *connection) {
	if c.queue.countBytes() <= maxDirectBytes && c.writeMutex.TryLock() {
		isWritten := c.socket.tryFlush() && t.encryptQueue(c) == nil && c.socket.tryFlush()
		if c.writeMutex.Unlock(); isWritten {
			return
		}
	}
	select {
	case c.writerWake <- struct{}{}:
	default:
	}
}

// writeFrames makes the writes that may block, and sends heartbeats.
func (t *Transport) writeFrames(ctx context.Context, c *connection) error {
	idleTimer := time.NewTimer(getHeartbeatDelay())
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-idleTimer.C:
			if c.lane.hasHeartbeats() {
				c.queueHeartbeatIfDue()
				idleTimer.Reset(getHeartbeatDelay())
			}
		case <-c.writerWake:
		}
		if err := t.writeQueue(c); err != nil {
			return err
		}
	}
}

// getHeartbeatDelay aligns the heartbeats of all connections, so that they wake a process once.
func getHeartbeatDelay() time.Duration {
	return heartbeatInterval - time.Duration(time.Now().UnixNano())%heartbeatInterval
}

func (c *connection) queueHeartbeatIfDue() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if time.Since(c.lastWriteTime) >= heartbeatInterval/2 {
		c.queue.push(node.Message{Kind: heartbeatKind})
	}
}

func (t *Transport) writeQueue(c *connection) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.socket.allowBlocking()
	return errors.Join(t.encryptQueue(c), c.socket.flush())
}

// encryptQueue packs c's queue into as few TLS records as possible. It requires c.writeMutex.
func (t *Transport) encryptQueue(c *connection) error {
	messages, payloadBytes := c.queue.takeAll(c.spareMessages), 0
	for _, message := range messages {
		// A bufio.Writer keeps its first error, which Flush returns.
		_, _ = c.records.Write(appendFrameHeader(c.records.AvailableBuffer(), message))
		_, _ = c.records.Write(message.Payload)
		payloadBytes += len(message.Payload)
	}
	if len(messages) > 0 {
		c.lastWriteTime = time.Now()
		t.config.Metrics.AddCounter("transport_sent_messages", uint64(len(messages)))
		t.config.Metrics.AddCounter("transport_sent_bytes", uint64(payloadBytes))
	}
	clear(messages)
	c.spareMessages = messages
	return c.records.Flush()
}

// Causes with which a link cancels a connection.
var (
	errReplaced      = errors.New("replaced by a newer connection")
	errControlClosed = errors.New("the control lane closed")
	errOtherKey      = errors.New("the peer connected with another of its keys")
	errKeyRetired    = errors.New("the peer's key was replaced")
)
