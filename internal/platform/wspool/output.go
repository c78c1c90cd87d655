package wspool

import (
	"net"

	"github.com/gobwas/ws"
)

const (
	// maxSegmentBytes bounds the payload that one turn writes, and a concatenation of messages.
	maxSegmentBytes = 64 << 10
	// segmentOverheadBytes covers a segment's frame header, a pong and the TLS record headers.
	segmentOverheadBytes = 1 << 10
	// maxConcatenatedMessages is below the API's limit on the messages of one frame.
	maxConcatenatedMessages = 1024
	// maxIdleQueueCapacity bounds the queue storage that a connection keeps after a burst.
	maxIdleQueueCapacity = 64
)

// output is the writing half of a connection.
type output struct {
	encoder encoder
	// taken came from Connection.queue. The messages from takenIndex on are not yet encoded.
	taken      [][]byte
	takenIndex int
	// messageBytes is the length of the WebSocket message that is being written.
	messageBytes int
	// pong is not nil while a ping is unanswered.
	pong []byte
	// isCloseDue is set once the queue of a closing connection is empty. The next segment is the last.
	isCloseDue, isCloseWritten bool
	timeout                    messageTimeout
}

// writeOutput writes at most one segment, and reports whether another could be written at once.
func (c *Connection) writeOutput(buffers *workerBuffers) (hasOutput bool, err error) {
	if hasOutput, err = c.flushOutput(); !hasOutput {
		return false, err
	}
	if _, err := c.transport.Write(c.output.encodeSegment(buffers)); err != nil {
		return false, err
	}
	return c.flushOutput()
}

// flushOutput passes the stream's bytes to the socket, accounts for a finished message and takes
// further ones from the queue. It reports whether a segment can be written.
func (c *Connection) flushOutput() (hasOutput bool, err error) {
	output := &c.output
	isFlushed, err := c.stream.flushWrites()
	if err != nil {
		return false, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.abortCause != nil {
		return false, c.abortCause
	}
	if !isFlushed || output.encoder.isInFrame() {
		output.timeout.startTimer(c, "write")
		return isFlushed, nil
	}
	output.timeout.stopTimer()
	if output.messageBytes > 0 {
		c.addQueuedBytes(-output.messageBytes)
		output.messageBytes = 0
	}
	if len(output.taken) == 0 && len(c.queue) > 0 {
		output.taken, c.queue = c.queue, output.taken
	}
	if len(output.taken) == 0 && c.isClosing {
		if output.isCloseWritten {
			return false, net.ErrClosed
		}
		output.isCloseDue = true
		return true, nil
	}
	return len(output.taken) > 0 || output.pong != nil, nil
}

func (o *output) encodeSegment(buffers *workerBuffers) []byte {
	segment := buffers.plaintext[:0]
	if o.encoder.isInFrame() {
		return o.encoder.continueFrame(segment)
	}
	if o.isCloseDue {
		o.isCloseWritten = true
		return o.encoder.appendClose(segment, &buffers.headers, ws.StatusGoingAway)
	}
	if o.pong != nil {
		segment, _ = o.encoder.beginFrame(segment, &buffers.headers, ws.OpPong, o.pong)
		o.pong = nil
	}
	if len(o.taken) == 0 {
		return segment
	}
	parts := selectParts(o.taken[o.takenIndex:])
	segment, o.messageBytes = o.encoder.beginFrame(segment, &buffers.headers, ws.OpBinary, parts...)
	clear(parts)
	if o.takenIndex += len(parts); o.takenIndex == len(o.taken) {
		if o.taken, o.takenIndex = o.taken[:0], 0; cap(o.taken) > maxIdleQueueCapacity {
			o.taken = nil
		}
	}
	return segment
}

// selectParts returns the prefix of messages, which must not be empty, that forms one WebSocket message.
func selectParts(messages [][]byte) [][]byte {
	count, length := 1, len(messages[0])
	for ; count < min(len(messages), maxConcatenatedMessages) && length+len(messages[count]) <= maxSegmentBytes; count++ {
		length += len(messages[count])
	}
	return messages[:count]
}
