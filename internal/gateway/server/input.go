package server

import (
	"errors"
	"sync/atomic"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/platform/wspool"
)

// maxUnhandledFrames bounds one connection's frames on the event loop.
const maxUnhandledFrames = 8

var errInputBudget = errors.New("the budget for large frames is used up")

// input decodes a socket's frames for its session. It implements wspool.Receiver.
type input struct {
	handler *Handler
	socket  *wspool.Connection
	// session belongs to the event loop.
	session *gateway.Session
	// reserved is for the frame that is being read. It belongs to the socket's worker.
	reserved reservation
	// unhandledCount counts the frames that the session has not finished.
	unhandledCount atomic.Int32
	// owner is the key under which the inputBudget counts the connection's frames.
	owner atomic.Int64
	// finishSmallFrame is finishFrame without a reservation, allocated once.
	finishSmallFrame func()
}

func newInput(handler *Handler, socket *wspool.Connection) *input {
	created := &input{handler: handler, socket: socket}
	created.owner.Store(anonymousOwner)
	created.finishSmallFrame = func() { created.finishFrame(reservation{}) }
	return created
}

// ReserveBytes implements wspool.Receiver.
func (i *input) ReserveBytes(count int) error {
	if i.reserved.bytes == 0 {
		i.reserved.owner = i.owner.Load()
	}
	if !i.handler.inputBudget.tryExtend(&i.reserved, count, i.handler.limits.inputBytes) {
		return errInputBudget
	}
	return nil
}

// HandleMessage implements wspool.Receiver.
func (i *input) HandleMessage(message []byte) (shouldPause bool) {
	done := i.finishSmallFrame
	if reserved := i.reserved; reserved.bytes > 0 {
		i.reserved, done = reservation{}, func() { i.finishFrame(reserved) }
	}
	shouldPause = i.unhandledCount.Add(1) == maxUnhandledFrames
	i.handler.inbox.addEvent(inputEvent{source: i, frame: gateway.DecodeFrame(i.handler.network, message), done: done})
	return shouldPause
}

// HandleClose implements wspool.Receiver.
func (i *input) HandleClose(error) {
	i.handler.inputBudget.releaseReservation(i.reserved)
	i.handler.inbox.addEvent(inputEvent{source: i})
}

// finishFrame runs on the event loop.
func (i *input) finishFrame(reserved reservation) {
	if i.owner.Load() == anonymousOwner {
		if trader, found := i.session.FirstTrader(); found {
			i.owner.Store(int64(trader))
		}
	}
	i.handler.inputBudget.releaseReservation(reserved)
	if i.unhandledCount.Add(-1) == maxUnhandledFrames-1 {
		i.socket.ResumeInput()
	}
}
