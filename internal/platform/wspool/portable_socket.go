package wspool

import (
	"bytes"
	"net"
	"sync"
	"time"
)

const (
	portableReadBytes = 8 << 10
	// closeWriteTimeout bounds the write that is in progress when a portableSocket is closed.
	closeWriteTimeout = 5 * time.Second
)

// portableSocket makes any net.Conn a socket, with one goroutine for each direction.
type portableSocket struct {
	conn       net.Conn
	postEvents func(uint32)

	// mutex guards the remaining fields, and changed signals changes to the goroutines.
	mutex   sync.Mutex
	changed sync.Cond
	// The reading goroutine waits while received is not empty. sending is not empty until its write ends.
	received, sending []byte
	readErr, writeErr error
	isClosed          bool
}

func newPortableSocket(conn net.Conn, postEvents func(uint32)) *portableSocket {
	s := &portableSocket{conn: conn, postEvents: postEvents}
	s.changed.L = &s.mutex
	go s.runReads()
	go s.runWrites()
	return s
}

func (s *portableSocket) readBytes(buffer []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case len(s.received) > 0:
		count := copy(buffer, s.received)
		s.received = s.received[count:]
		s.changed.Broadcast()
		return count, nil
	case s.readErr != nil:
		return 0, s.readErr
	}
	return 0, errWouldBlock
}

func (s *portableSocket) writeBytes(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.writeErr != nil:
		return 0, s.writeErr
	case len(s.sending) > 0:
		return 0, errWouldBlock
	}
	s.sending = bytes.Clone(data)
	s.changed.Broadcast()
	return len(data), nil
}

func (s *portableSocket) closeSocket() {
	_ = s.conn.SetWriteDeadline(time.Now().Add(closeWriteTimeout)) // If this fails, so does the write.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.changed.Broadcast()
}

func (s *portableSocket) runReads() {
	buffer := make([]byte, portableReadBytes)
	for s.waitUntil(func() bool { return len(s.received) == 0 }) {
		count, err := s.conn.Read(buffer)
		s.mutex.Lock()
		s.received, s.readErr = buffer[:count], err
		s.mutex.Unlock()
		if err != nil {
			s.postEvents(eventReadable | eventHangup)
			return
		}
		s.postEvents(eventReadable)
	}
}

// runWrites closes conn after closeSocket and the last write, which also ends runReads.
func (s *portableSocket) runWrites() {
	defer s.conn.Close()
	for s.waitUntil(func() bool { return len(s.sending) > 0 }) {
		_, err := s.conn.Write(s.sending)
		s.mutex.Lock()
		s.sending, s.writeErr = nil, err
		s.mutex.Unlock()
		s.postEvents(eventOutput)
	}
}

// waitUntil blocks until condition holds or the socket is closed, and returns condition's value.
func (s *portableSocket) waitUntil(condition func() bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !condition() && !s.isClosed {
		s.changed.Wait()
	}
	return condition()
}
