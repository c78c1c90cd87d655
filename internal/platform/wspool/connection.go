package wspool

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"kiwara.example/kiwara/internal/platform/memory"
)

// The bits of Connection.events.
const (
	// eventScheduled is set while the connection is in the run queue or has a worker, and also
	// before Start and after its last turn. Whoever sets it must queue the connection.
	eventScheduled uint32 = 1 << iota
	eventReadable
	// eventHangup means that an end of input or an error follows the readable bytes.
	eventHangup
	// eventOutput means that the socket became writable, or that a field under the mutex changed.
	eventOutput
	eventResume
	eventBarrier
)

// Receiver consumes the input of one connection. Its methods are called one at a time by the
// pool's workers, so a method that blocks takes a worker from the other connections.
type Receiver interface {
	// ReserveBytes is called before the buffer of the next message grows by count bytes beyond
	// SmallMessageBytes. An error ends the connection.
	ReserveBytes(count int) error
	// HandleMessage must not retain message. After it returns true, no message is delivered until
	// Connection.ResumeInput, which may already be called before it returns.
	HandleMessage(message []byte) (shouldPause bool)
	// HandleClose is the last call. The socket is closed, and cause is not nil.
	HandleClose(cause error)
}

// Connection is one WebSocket. Its methods are safe for concurrent use, never block and never call
// the Receiver.
type Connection struct {
	pool   *Pool
	events atomic.Uint32
	// next and queueIndex are guarded by the pool's mutex.
	next         *Connection
	queuedAt     time.Time
	queueIndex   uint64
	isPaced      bool
	isBackground atomic.Bool
	// isInBulkTransfer describes the last turn. It belongs to whoever has set eventScheduled.
	isInBulkTransfer bool

	// mutex guards the fields of this group.
	mutex sync.Mutex
	queue [][]byte
	// inlineQueues back queue and output.taken until a burst, which saves cache misses.
	inlineQueues [2][2][]byte
	// queuedBytes covers queue and the message that is being written.
	queuedBytes int
	// Each of queueCounters that is not nil includes queuedBytes.
	queueCounters [2]*atomic.Int64
	// waitingSince is when a message was last finished or queuedBytes last became positive.
	waitingSince time.Time
	isClosing    bool
	abortCause   error
	// addedBarriers stays empty once isReleased is set.
	addedBarriers []barrier
	isReleased    bool

	// The remaining fields belong to the connection's worker.
	receiver  Receiver
	footprint footprint
	// transport is stream, or a tls.Conn on top of it.
	transport net.Conn
	stream    *stream
	input     input
	output    output
	barriers  []barrier
}

// Start begins to deliver input to receiver and to write output. Call it exactly once, even on a
// connection that is already closed or aborted.
func (c *Connection) Start(receiver Receiver) {
	c.receiver = receiver
	c.footprint = newFootprint(c)
	c.pool.scheduleTurn(c)
}

// Send queues a binary message, which nobody may modify afterwards. Messages that wait together may
// be concatenated, up to 1,024 of them and 64 KiB. The caller bounds the queue. After Close or a
// failure, Send does nothing.
func (c *Connection) Send(message []byte) {
	c.mutex.Lock()
	// Whatever takes an earlier message from the queue takes this one too.
	needsTurn := len(c.queue) == 0
	if !c.isClosing {
		previous := c.queue
		c.queue = append(previous, message)
		if len(previous) == cap(previous) {
			clear(previous) // It may be one of inlineQueues, which would retain the messages.
		}
		c.addQueuedBytes(len(message))
	}
	c.mutex.Unlock()
	if len(message) >= minUnpacedBytes || needsTurn && c.pool.pacer.tryPass(c) {
		c.postEvents(eventOutput)
	}
}

// SetBackground says whether the connection's turns and writes yield to those of the foreground connections, of which it is one at first.
func (c *Connection) SetBackground(isBackground bool) { c.isBackground.Store(isBackground) }

// Prefetch starts to load what Send uses.
func (c *Connection) Prefetch() {
	memory.PrefetchSlice(unsafe.Slice((*byte)(unsafe.Pointer(c)), unsafe.Offsetof(c.receiver)))
}

// Backlog returns the length of the unwritten messages and, if that is positive, the time since
// which none has been finished.
func (c *Connection) Backlog() (queuedBytes int, waitingSince time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queuedBytes, c.waitingSince
}

// SetQueueCounters makes two counters include the length of the unwritten messages, in place of the previous ones. Either may be nil.
func (c *Connection) SetQueueCounters(first, second *atomic.Int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addToCounters(-c.queuedBytes)
	c.queueCounters = [...]*atomic.Int64{first, second}
	c.addToCounters(c.queuedBytes)
}

// addToCounters needs the mutex.
func (c *Connection) addToCounters(delta int) {
	for _, counter := range c.queueCounters {
		if counter != nil {
			counter.Add(int64(delta))
		}
	}
}

// ResumeInput ends the pause that Receiver.HandleMessage requested.
func (c *Connection) ResumeInput() { c.postEvents(eventResume) }

// Close ends the connection after the queued messages and a close frame, with the cause net.ErrClosed.
func (c *Connection) Close() { c.requestClose(nil) }

// Abort discards the queued messages and ends the connection with cause, which must not be nil.
func (c *Connection) Abort(cause error) { c.requestClose(cause) }

func (c *Connection) requestClose(abortCause error) {
	c.mutex.Lock()
	c.isClosing, c.abortCause = true, cmp.Or(c.abortCause, abortCause)
	c.mutex.Unlock()
	c.postEvents(eventOutput)
}

func (c *Connection) postEvents(events uint32) {
	if c.events.Or(events|eventScheduled)&eventScheduled == 0 {
		c.pool.scheduleTurn(c)
	}
}

// addQueuedBytes needs the mutex.
func (c *Connection) addQueuedBytes(delta int) {
	if c.queuedBytes == 0 || (delta < 0 && c.queuedBytes+delta > 0) {
		c.waitingSince = time.Now()
	}
	c.queuedBytes += delta
	c.pool.queuedBytes.Add(int64(delta))
	c.addToCounters(delta)
}

// runTurn reads before it writes, so that the receiver's replies leave in the same turn.
func (c *Connection) runTurn(buffers *workerBuffers) (needsTurn bool) {
	events := c.events.Swap(eventScheduled)
	c.footprint.prefetch(events)
	c.stream.beginTurn(events, buffers.ciphertext[:0])
	if events&eventBarrier != 0 {
		c.takeBarriers()
	}
	c.input.isPaused = c.input.isPaused && events&eventResume == 0
	hasOutput, err := false, cmp.Or(c.readInput(buffers), c.checkOverhead())
	if err == nil {
		c.events.And(^eventOutput)
		hasOutput, err = c.writeOutput(buffers)
	}
	if err != nil {
		c.releaseResources(buffers, err)
		c.receiver.HandleClose(err)
		c.passBarriers(true)
		return false
	}
	if c.stream.isInBulkTransfer() {
		c.pool.shortenPollDelay()
	}
	hasInput := c.stream.endTurn() && !c.input.isPaused
	c.isInBulkTransfer = hasOutput || c.input.decoder.isInMessage
	c.passBarriers(!hasInput && !hasOutput)
	return hasInput || hasOutput || !c.events.CompareAndSwap(eventScheduled, 0)
}

func (c *Connection) releaseResources(buffers *workerBuffers, cause error) {
	// The peer gets a close frame and a TLS alert only if the socket takes them at once.
	if closure, found := errors.AsType[*closeError](cause); found && !c.output.encoder.isInFrame() {
		_, _ = c.transport.Write(c.output.encoder.appendClose(buffers.plaintext[:0], &buffers.headers, closure.status))
	}
	_ = c.transport.Close()
	c.stream.closeSocket()
	c.input.timeout.stopTimer()
	c.output.timeout.stopTimer()
	c.transport, c.stream, c.input, c.output = nil, nil, input{}, output{}

	c.mutex.Lock()
	c.isClosing, c.isReleased, c.queue = true, true, nil
	clear(c.inlineQueues[:])
	c.barriers, c.addedBarriers = append(c.barriers, c.addedBarriers...), nil
	c.addQueuedBytes(-c.queuedBytes)
	c.mutex.Unlock()
	c.pool.connectionCount.Add(-1)
}

// messageTimeout has a timer only while a message remains unfinished after a turn.
type messageTimeout struct{ timer *time.Timer }

// startTimer does nothing if the timer is running.
func (t *messageTimeout) startTimer(connection *Connection, operation string) {
	if timeout := connection.pool.config.MessageTimeout; t.timer == nil && timeout > 0 {
		t.timer = time.AfterFunc(timeout, func() {
			connection.Abort(fmt.Errorf("%s of a message took more than %s", operation, timeout))
		})
	}
}

func (t *messageTimeout) stopTimer() {
	if t.timer != nil {
		t.timer.Stop()
		t.timer = nil
	}
}
