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
	unhandled chan struct{}
	// owner is the key under which the inputBudget counts the connection's frames.
	owner atomic.Int64
}

func newInput(handler *Handler, socket *websocket.Conn) *input {
	created := &input{handler: handler, socket: socket, unhandled: make(chan struct{}, maxUnhandledFrames)}
	created.owner.Store(anonymousOwner)
	return created
}

// readFrames runs until the socket fails, and then closes the session.
func (i *input) readFrames() {
	for {
		i.unhandled <- struct{}{}
		frame, reserved, err := i.readFrame()
		if err != nil {
			i.handler.inputBudget.releaseReservation(reserved)
			i.handler.post(func() { i.session.Close() })
			return
		}
		i.handler.post(func() {
			i.session.HandleFrame(frame, func() {
				if trader, found := i.session.FirstTrader(); found {
					i.owner.Store(int64(trader))
				}
				i.handler.inputBudget.releaseReservation(reserved)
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
	reserved.owner = i.owner.Load()
	for err == nil {
		if !i.handler.inputBudget.tryExtend(&reserved, len(data), limits.inputBytes) {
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
