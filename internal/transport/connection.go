package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	heartbeatInterval = time.Second
	readTimeout       = 3 * time.Second

	tlsRecordBytes    = 16 << 10
	socketBufferBytes = 68 << 10
)

// bufferedSocket sits below TLS, which would otherwise make one system call per 16 KiB record.
type bufferedSocket struct {
	net.Conn
	reader *bufio.Reader
	// writer is nil during the handshake, whose writes must not be held back.
	writer *bufio.Writer
	// hasReadTimeout is set on an established control lane.
	hasReadTimeout bool
}

func (s *bufferedSocket) Read(buffer []byte) (int, error) {
	// The deadline starts at each read, so time spent blocked on the receiver does not count.
	if s.hasReadTimeout && s.reader.Buffered() == 0 {
		if err := s.SetReadDeadline(time.Now().Add(readTimeout)); err != nil {
			return 0, err
		}
	}
	return s.reader.Read(buffer)
}

func (s *bufferedSocket) Write(buffer []byte) (int, error) {
	if s.writer == nil {
		return s.Conn.Write(buffer)
	}
	return s.writer.Write(buffer)
}

// connection is one lane of a link.
type connection struct {
	socket  *bufferedSocket
	stream  *tls.Conn
	lane    lane
	peerKey protocol.PublicKey
	queue   sendQueue
	// cancel ends exchangeFrames. It is set before the connection is attached to a link.
	cancel context.CancelCauseFunc
}

func newConnection(socket net.Conn, newStream func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *connection {
	buffered := &bufferedSocket{Conn: socket, reader: bufio.NewReaderSize(socket, socketBufferBytes)}
	return &connection{socket: buffered, stream: newStream(buffered, config), queue: sendQueue{ready: make(chan struct{}, 1)}}
}

// exchangeFrames reads and writes until ctx ends or the connection fails, and returns the cause.
func (t *Transport) exchangeFrames(ctx context.Context, peer node.ID, c *connection) error {
	c.socket.writer = bufio.NewWriterSize(c.socket.Conn, socketBufferBytes)
	c.socket.hasReadTimeout = c.lane == controlLane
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
		message, err := reader.readFrame()
		if err != nil {
			return err
		}
		if message.Kind == heartbeatKind {
			continue
		}
		t.config.Metrics.AddCounter("transport_received_bytes", uint64(len(message.Payload)))
		if err := t.receiver.DeliverMessage(ctx, peer, message); err != nil {
			return err
		}
	}
}

func (t *Transport) writeFrames(ctx context.Context, c *connection) error {
	records := bufio.NewWriterSize(c.stream, tlsRecordBytes)
	idleTimer := time.NewTimer(heartbeatInterval)
	var messages []node.Message
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-idleTimer.C:
			c.queue.push(node.Message{Kind: heartbeatKind})
		case <-c.queue.ready:
			messages = c.queue.takeAll(messages)
			if err := t.writeMessages(c, records, messages); err != nil {
				return err
			}
			clear(messages)
			if c.lane == controlLane {
				idleTimer.Reset(heartbeatInterval)
			}
		}
	}
}

// writeMessages packs messages into as few TLS records and system calls as the buffers allow.
func (t *Transport) writeMessages(c *connection, records *bufio.Writer, messages []node.Message) error {
	payloadBytes := 0
	for _, message := range messages {
		// A bufio.Writer keeps its first error, which Flush returns.
		_, _ = records.Write(appendFrameHeader(records.AvailableBuffer(), message))
		_, _ = records.Write(message.Payload)
		payloadBytes += len(message.Payload)
	}
	t.config.Metrics.AddCounter("transport_sent_messages", uint64(len(messages)))
	t.config.Metrics.AddCounter("transport_sent_bytes", uint64(payloadBytes))
	if err := records.Flush(); err != nil {
		return err
	}
	return c.socket.writer.Flush()
}

// Causes with which a link cancels a connection.
var (
	errReplaced      = errors.New("replaced by a newer connection")
	errControlClosed = errors.New("the control lane closed")
	errKeyRetired    = errors.New("the peer's key was replaced")
)
