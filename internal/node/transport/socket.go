package transport

import (
	"bufio"
	"errors"
	"net"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/platform/rawsocket"
)

const (
	readTimeout       = 3 * time.Second
	socketBufferBytes = 68 << 10
)

var errUnsentLimit = errors.New("the peer does not read the responses to its TLS messages")

// bufferedSocket sits below TLS, which would otherwise make one system call per 16 KiB record, and
// which cannot continue a partial write.
type bufferedSocket struct {
	net.Conn
	reader *bufio.Reader
	// isEstablished is false during the handshake, whose writes must not be held back.
	// hasReadTimeout is set on an established lane with heartbeats.
	isEstablished, hasReadTimeout bool

	// mutex guards the fields below, because reading from TLS can also write.
	mutex  sync.Mutex
	unsent []byte
	// mayBlock holds from allowBlocking until the end of flush.
	mayBlock bool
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
	if !s.isEstablished {
		return s.Conn.Write(buffer)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unsent) > 2*socketBufferBytes {
		return 0, errUnsentLimit
	}
	if s.unsent = append(s.unsent, buffer...); s.mayBlock && len(s.unsent)+tlsRecordBytes > socketBufferBytes {
		return len(buffer), s.writeUnsent()
	}
	return len(buffer), nil
}

func (s *bufferedSocket) writeUnsent() error {
	_, err := s.Conn.Write(s.unsent)
	s.unsent = s.unsent[:0]
	return err
}

// allowBlocking lets Write wait for the peer when the buffer is full.
func (s *bufferedSocket) allowBlocking() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.mayBlock = true
}

func (s *bufferedSocket) flush() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.mayBlock = false
	return s.writeUnsent()
}

// tryFlush sends what it can without waiting, and reports whether that was everything.
func (s *bufferedSocket) tryFlush() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unsent) > 0 {
		s.unsent = append(s.unsent[:0], s.unsent[rawsocket.TryWrite(s.Conn, s.unsent):]...)
	}
	return len(s.unsent) == 0
}
