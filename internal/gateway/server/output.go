package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"
)

// maxCoalescedBytes bounds a message that is made of several frames.
const maxCoalescedBytes = 256 << 10

// output is the writing half of a connection. It implements gateway.Connection.
type output struct {
	handler *Handler
	socket  *websocket.Conn
	// wakeup has an element if frames or closed changed since the writer last looked.
	wakeup chan struct{}

	mutex  sync.Mutex
	frames [][]byte
	// queuedBytes covers frames and what the writer has taken and not yet written.
	queuedBytes int
	// waitingSince is when a write last ended or queuedBytes last became positive.
	waitingSince time.Time
	closed       bool
}

func newOutput(handler *Handler, socket *websocket.Conn) *output {
	return &output{handler: handler, socket: socket, wakeup: make(chan struct{}, 1)}
}

// Send implements gateway.Connection.
func (o *output) Send(frame []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.closed {
		return
	}
	limits := &o.handler.limits
	isCongested := o.handler.outputBytes.Load() > limits.outputBytes && o.queuedBytes > 0 && time.Since(o.waitingSince) > limits.congestedWriteTimeout
	if isCongested || o.queuedBytes > limits.connectionOutputBytes {
		o.closed = true
		go abortSocket(o.socket)
	} else {
		o.frames = append(o.frames, frame)
		o.addQueuedBytes(len(frame))
	}
	o.wakeWriter()
}

// QueuedBytes implements gateway.Connection.
func (o *output) QueuedBytes() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.queuedBytes
}

// Close implements gateway.Connection.
func (o *output) Close() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.closed = true
	o.wakeWriter()
}

func (o *output) wakeWriter() {
	select {
	case o.wakeup <- struct{}{}:
	default:
	}
}

// addQueuedBytes needs the mutex.
func (o *output) addQueuedBytes(delta int) {
	if delta < 0 || o.queuedBytes == 0 {
		o.waitingSince = time.Now()
	}
	o.queuedBytes += delta
	o.handler.outputBytes.Add(int64(delta))
}

// writeFrames runs until o is closed and drained or the socket fails, and closes the socket.
func (o *output) writeFrames() {
	defer o.discardFrames()
	defer abortSocket(o.socket)
	timeout := time.AfterFunc(o.handler.limits.frameTimeout, func() { abortSocket(o.socket) })
	defer timeout.Stop()
	var taken [][]byte
	for closed := false; !closed; {
		timeout.Stop()
		<-o.wakeup
		o.mutex.Lock()
		taken, o.frames, closed = o.frames, taken[:0], o.closed
		o.mutex.Unlock()
		for remaining := taken; len(remaining) > 0; {
			var message []byte
			message, remaining = coalesceFrames(remaining)
			timeout.Reset(o.handler.limits.frameTimeout)
			if o.socket.Write(context.Background(), websocket.MessageBinary, message) != nil {
				return
			}
			o.mutex.Lock()
			o.addQueuedBytes(-len(message))
			o.mutex.Unlock()
		}
		clear(taken)
	}
}

// coalesceFrames joins a prefix of frames, which must not be empty, into one message.
func coalesceFrames(frames [][]byte) (message []byte, remaining [][]byte) {
	count, length := 1, len(frames[0])
	for ; count < len(frames) && length+len(frames[count]) <= maxCoalescedBytes; count++ {
		length += len(frames[count])
	}
	if count == 1 {
		return frames[0], frames[1:]
	}
	return slices.Concat(frames[:count]...), frames[count:]
}

func (o *output) discardFrames() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.closed, o.frames = true, nil
	o.addQueuedBytes(-o.queuedBytes)
}

// abortSocket closes socket without a handshake, which fails its blocked reads and writes.
func abortSocket(socket *websocket.Conn) {
	_ = socket.CloseNow() // It fails only if the socket is already closed or broken.
}
