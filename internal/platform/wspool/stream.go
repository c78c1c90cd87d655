package wspool

import (
	"errors"
	"fmt"
	"net"
	"time"
)

const (
	// maxTurnReadBytes ends a turn's reading, so that a flooding peer delays no other.
	maxTurnReadBytes = 64 << 10
	// maxUnsentBytes is exceeded only by the replies of crypto/tls to a peer that requests key
	// updates and does not read.
	maxUnsentBytes = 2 * maxSegmentBytes
)

// wouldBlockError is temporary, so crypto/tls keeps a partial record and allows another Read.
type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "the socket is not ready" }
func (wouldBlockError) Timeout() bool   { return true }
func (wouldBlockError) Temporary() bool { return true }

var errWouldBlock net.Error = wouldBlockError{}

// socket is a byte stream that never blocks. After a call that transfers less than its buffer, or
// returns errWouldBlock, it posts an event when it is ready again. Calls are not concurrent.
type socket interface {
	readBytes(buffer []byte) (int, error)
	writeBytes(data []byte) (int, error)
	closeSocket()
}

// stream is the net.Conn below crypto/tls. During the handshakes it is an ordinary blocking
// connection. Once it has a socket, only the connection's worker uses it: Read returns errWouldBlock
// rather than wait, and Write collects bytes for flushWrites, since crypto/tls cannot resume a write.
type stream struct {
	net.Conn
	socket socket

	isReadable, hasHangup bool
	turnReadBytes         int
	// collected is in the worker's buffer. It follows unsent, which the socket has refused.
	collected, unsent []byte
}

func (s *stream) beginTurn(events uint32, buffer []byte) {
	s.isReadable = s.isReadable || events&eventReadable != 0
	s.hasHangup = s.hasHangup || events&eventHangup != 0
	s.turnReadBytes, s.collected = 0, buffer
}

// isInBulkTransfer reports whether the socket's buffers, and so the delay of the next event, may limit the throughput.
func (s *stream) isInBulkTransfer() bool {
	return len(s.unsent) > 0 || s.turnReadBytes >= SmallMessageBytes
}

// endTurn follows flushWrites, and reports whether the socket may have more input.
func (s *stream) endTurn() (isReadable bool) {
	s.collected = nil
	return s.isReadable
}

func (s *stream) Read(buffer []byte) (int, error) {
	if s.socket == nil {
		return s.Conn.Read(buffer)
	}
	if !s.isReadable || s.turnReadBytes >= maxTurnReadBytes {
		return 0, errWouldBlock
	}
	count, err := s.socket.readBytes(buffer)
	s.turnReadBytes += count
	// A short read has emptied the socket, which saves the system call that would confirm it.
	if errors.Is(err, errWouldBlock) || (err == nil && count < len(buffer) && !s.hasHangup) {
		s.isReadable = false
	}
	return count, err
}

func (s *stream) Write(data []byte) (int, error) {
	if s.socket == nil {
		return s.Conn.Write(data)
	}
	s.collected = append(s.collected, data...)
	return len(data), nil
}

// SetWriteDeadline does not reach a socket, whose last write crypto/tls would interrupt on closing.
func (s *stream) SetWriteDeadline(deadline time.Time) error {
	if s.socket == nil {
		return s.Conn.SetWriteDeadline(deadline)
	}
	return nil
}

// Close leaves a socket to closeSocket.
func (s *stream) Close() error {
	if s.socket == nil {
		return s.Conn.Close()
	}
	return nil
}

// flushWrites makes at most one write to the socket, and reports whether no byte is left.
func (s *stream) flushWrites() (isFlushed bool, err error) {
	data, isBorrowed := s.collected, len(s.unsent) == 0
	if s.collected = s.collected[:0]; !isBorrowed {
		data = append(s.unsent, data...)
	}
	if len(data) == 0 {
		return true, nil
	}
	count, err := s.socket.writeBytes(data)
	switch data = data[count:]; {
	case err != nil && !errors.Is(err, errWouldBlock):
		return false, err
	case len(data) > maxUnsentBytes:
		return false, fmt.Errorf("the peer has left %d encrypted bytes unread, and the limit is %d", len(data), maxUnsentBytes)
	case isBorrowed || len(data) == 0:
		data = append([]byte(nil), data...)
	}
	s.unsent = data
	return len(data) == 0, nil
}

func (s *stream) closeSocket() {
	_, _ = s.flushWrites() // The connection has already ended.
	s.socket.closeSocket()
}
