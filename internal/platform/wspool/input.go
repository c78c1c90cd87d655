package wspool

import (
	"bytes"
	"errors"
	"fmt"
	"time"
)

const (
	// messageOverheadBytes allows for a message's WebSocket and TLS headers.
	messageOverheadBytes = 256
	overheadPeriod       = time.Minute
)

// input is the reading half of a connection.
type input struct {
	decoder decoder
	// undecoded holds the plaintext that followed the handshake or the message that caused a pause.
	undecoded []byte
	isPaused  bool
	// isDrained is set if neither undecoded nor crypto/tls holds anything that could be delivered.
	isDrained bool
	timeout   messageTimeout
	// overheadBytes counts the bytes read since overheadSince that delivered messages do not explain.
	overheadBytes int
	overheadSince time.Time
}

// readInput delivers messages until the stream would block or the receiver pauses.
func (c *Connection) readInput(buffers *workerBuffers) error {
	input := &c.input
	if input.isPaused || (input.isDrained && !c.stream.isReadable) {
		return nil
	}
	plaintext := input.undecoded
	input.undecoded, input.isDrained = nil, false
	var readErr error
	for {
		if err := c.deliverMessages(plaintext, &buffers.headers); err != nil || input.isPaused {
			return err // The transport repeats readErr after the pause.
		}
		if readErr != nil {
			break
		}
		var count int
		count, readErr = c.transport.Read(buffers.plaintext[:SmallMessageBytes])
		plaintext = buffers.plaintext[:count]
	}
	if !errors.Is(readErr, errWouldBlock) {
		return readErr
	}
	if input.isDrained = true; input.decoder.isInMessage {
		input.timeout.startTimer(c, "read")
	}
	return nil
}

// checkOverhead ends a flood of pings, empty fragments or TLS control records, which no Receiver sees or can limit.
func (c *Connection) checkOverhead() error {
	input := &c.input
	if input.overheadBytes = max(0, input.overheadBytes+c.stream.turnReadBytes); input.overheadBytes <= 2*(c.pool.config.MaxMessageBytes+maxTurnReadBytes) {
		return nil
	}
	if time.Since(input.overheadSince) < overheadPeriod {
		return fmt.Errorf("the peer has sent %d bytes outside messages within %s", input.overheadBytes, overheadPeriod)
	}
	input.overheadBytes, input.overheadSince = 0, time.Now()
	return nil
}

func (c *Connection) deliverMessages(plaintext []byte, headers *headerCodec) error {
	input := &c.input
	for len(plaintext) > 0 && !input.isPaused {
		decoded, rest, err := input.decoder.decodeItem(plaintext, headers, c.receiver)
		if err != nil {
			return err
		}
		switch plaintext = rest; decoded.kind {
		case itemMessage:
			input.timeout.stopTimer()
			input.overheadBytes -= 2*len(decoded.payload) + messageOverheadBytes
			input.isPaused = c.receiver.HandleMessage(decoded.payload)
		case itemPing:
			// RFC 6455 allows answering only the latest ping, which bounds the memory.
			c.output.pong = append([]byte{}, decoded.payload...)
		}
	}
	if len(plaintext) > 0 {
		input.undecoded = bytes.Clone(plaintext)
	}
	return nil
}
