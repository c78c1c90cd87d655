package fixsession

import (
	"bufio"
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	writeTimeout = 30 * time.Second
	// writeQueueLength bounds the flushes that wait for the socket. Reports use at most half of the queue, so an
	// initiator that writes many requests before it reads does not block the session.
	writeQueueLength = 64
	// roundQueueLength bounds the rounds that the session handles ahead of the disk.
	roundQueueLength = 8
)

// socket is a TCP or TLS connection.
type socket interface {
	net.Conn
	CloseWrite() error
}

// round holds the encoded messages that may be written once flush has succeeded.
type round struct {
	flush    func() error
	messages [][]byte
}

// connection reads, flushes and writes on three goroutines. The second ends in finishRounds, and the others in close.
type connection struct {
	socket socket
	// incoming omits garbled messages. readErr is set before incoming is closed, and is nil after an orderly close.
	incoming chan receivedMessage
	readErr  error
	rounds   chan round
	// flushResult receives the first error of a round, or nil, after rounds is closed.
	flushResult chan error
	outgoing    chan []byte
	// roundCount counts the rounds that have not been flushed. flushed signals that it has fallen, and written the
	// progress of the writer.
	roundCount       atomic.Int32
	flushed, written chan struct{}
	// urgentCount counts the urgent messages that the session has not taken, and the end of the input.
	urgentCount atomic.Int32
	// hasInputEnded is set before incoming is closed, while it may still hold messages.
	hasInputEnded atomic.Bool
	// reportClosing calls Config.OnClosing once.
	reportClosing func()
}

// startConnection takes over scanner, which reads from s.
func startConnection(s socket, scanner *bufio.Scanner, config *Config) *connection {
	c := &connection{
		socket: s, incoming: make(chan receivedMessage, maxRequestsPerBurst), rounds: make(chan round, roundQueueLength), flushResult: make(chan error, 1),
		outgoing: make(chan []byte, writeQueueLength), flushed: make(chan struct{}, 1), written: make(chan struct{}, 1),
	}
	c.reportClosing = sync.OnceFunc(func() {
		if config.OnClosing != nil {
			config.OnClosing()
		}
	})
	go c.flushRounds()
	go c.readMessages(scanner, config)
	go c.writeMessages()
	return c
}

// readMessages also validates, because the session's goroutine limits the rate.
func (c *connection) readMessages(scanner *bufio.Scanner, config *Config) {
	defer close(c.incoming)
	for wasGarbled := false; scanner.Scan(); {
		m, err := parseMessage(scanner.Bytes())
		if err == nil {
			received := receivedMessage{Message: m, arrivalTime: time.Now(), isValidated: config.validateFields(m) == nil, isUrgent: config.isUrgent(m)}
			if received.isUrgent {
				c.urgentCount.Add(1)
			}
			c.incoming <- received
		} else if !wasGarbled {
			config.Logger.Warn("ignoring FIX input", "error", errGarbled)
		}
		wasGarbled = err != nil
	}
	c.readErr = scanner.Err()
	c.hasInputEnded.Store(true)
	c.urgentCount.Add(1)
	c.reportClosing()
}

func (c *connection) addRound(next round) {
	c.roundCount.Add(1)
	c.rounds <- next
}

// flushRounds closes the socket after a failure, which ends the session.
func (c *connection) flushRounds() {
	var err error
	for next := range c.rounds {
		if err == nil {
			err = next.flush()
		}
		if err != nil {
			c.socket.Close()
		} else if len(next.messages) > 0 {
			c.outgoing <- bytes.Join(next.messages, nil)
		}
		c.roundCount.Add(-1)
		signalChannel(c.flushed)
	}
	c.flushResult <- err
}

// finishRounds waits for the queued rounds.
func (c *connection) finishRounds() error {
	close(c.rounds)
	return <-c.flushResult
}

func (c *connection) writeMessages() {
	defer close(c.written)
	for encoded := range c.outgoing {
		_ = c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)) // It fails only on a closed socket, as Write does.
		if _, err := c.socket.Write(encoded); err != nil {
			c.socket.Close()
		}
		signalChannel(c.written)
	}
}

func signalChannel(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (c *connection) hasReportCapacity() bool { return len(c.outgoing) < writeQueueLength/2 }

// close flushes the queue and closes the socket within logoutTimeout. It reads the remaining input first, because
// unread input causes a TCP reset, which discards the last messages.
func (c *connection) close() {
	defer c.socket.Close()
	defer time.AfterFunc(logoutTimeout, func() { c.socket.Close() }).Stop()
	close(c.outgoing)
	drainChannel(c.written)
	_ = c.socket.CloseWrite() // The peer may have closed the connection.
	drainChannel(c.incoming)
}

func drainChannel[T any](channel <-chan T) {
	for isOpen := true; isOpen; {
		_, isOpen = <-channel
	}
}
