package server

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"kiwara.example/kiwara/internal/gateway"
)

const (
	// smallFrameBytes is the frame size up to which reading needs no budget.
	smallFrameBytes = 16 << 10
	// maxUnhandledFrames bounds one connection's frames on the event loop.
	maxUnhandledFrames = 8
)

var (
	errInputBudget = errors.New("the budget for large frames is used up")
	smallBuffers   = sync.Pool{New: func() any { return new([smallFrameBytes]byte) }}
)

// input is the reading half of a connection.
type input struct {
	handler *Handler
	socket  *websocket.Conn
	// session belongs to the event loop.
	session *gateway.Session
	// unhandled has one element for each frame that the session has not finished.
	unhandled     chan struct{}
	authenticated atomic.Bool
}

// reservation is one frame's part of an input budget.
type reservation struct {
	budget *atomic.Int64
	bytes  int64
}

func (r reservation) release() {
	if r.bytes > 0 {
		r.budget.Add(-r.bytes)
	}
}

func newInput(handler *Handler, socket *websocket.Conn) *input {
	return &input{handler: handler, socket: socket, unhandled: make(chan struct{}, maxUnhandledFrames)}
}

// readFrames runs until the socket fails, and then closes the session.
func (i *input) readFrames() {
	for {
		i.unhandled <- struct{}{}
		frame, reserved, err := i.readFrame()
		if err != nil {
			reserved.release()
			i.handler.post(func() { i.session.Close() })
			return
		}
		i.handler.post(func() {
			i.session.HandleFrame(frame, func() {
				i.authenticated.Store(i.session.IsAuthenticated())
				reserved.release()
				<-i.unhandled
			})
		})
	}
}

// readFrame waits for a frame. The caller releases the reservation, also on error.
func (i *input) readFrame() (gateway.Frame, reservation, error) {
	_, message, err := i.socket.Reader(context.Background())
	if err != nil {
		return gateway.Frame{}, reservation{}, err
	}
	buffer := smallBuffers.Get().(*[smallFrameBytes]byte)
	defer smallBuffers.Put(buffer)
	var reserved reservation
	data, err := fillBuffer(buffer[:0], message)
	if err == nil {
		data, reserved, err = i.readLargeFrame(data, message)
	}
	// Only the bare io.EOF ends a message; a wrapped one is a lost connection.
	if err != io.EOF { //nolint:errorlint // See above.
		return gateway.Frame{}, reserved, err
	}
	return gateway.DecodeFrame(i.handler.network, data), reserved, nil
}

// readLargeFrame appends the rest of message to data, and returns io.EOF at its end.
func (i *input) readLargeFrame(data []byte, message io.Reader) (_ []byte, reserved reservation, err error) {
	limits := &i.handler.limits
	timeout := time.AfterFunc(limits.frameTimeout, func() { abortSocket(i.socket) })
	defer timeout.Stop()
	if reserved.budget = &i.handler.anonymousInputBytes; i.authenticated.Load() {
		reserved.budget = &i.handler.authenticatedInputBytes
	}
	for err == nil {
		reserved.bytes += int64(len(data))
		if reserved.budget.Add(int64(len(data))) > limits.inputBytes {
			return nil, reserved, errInputBudget
		}
		data, err = fillBuffer(slices.Grow(data, len(data)), message)
	}
	return data, reserved, err
}

// fillBuffer appends to buffer until it is at its capacity or source returns an error.
func fillBuffer(buffer []byte, source io.Reader) ([]byte, error) {
	for len(buffer) < cap(buffer) {
		count, err := source.Read(buffer[len(buffer):cap(buffer)])
		if buffer = buffer[:len(buffer)+count]; err != nil {
			return buffer, err
		}
	}
	return buffer, nil
}
