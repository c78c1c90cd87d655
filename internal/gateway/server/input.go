package server

import (
	"errors"
	"sync/atomic"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/platform/mailbox"
	"kiwara.example/kiwara/internal/platform/memory"
)

// maxUnhandledFrames bounds one connection's frames on its session loop.
const maxUnhandledFrames = 8

var errInputBudget = errors.New("the budget for large frames is used up")

// inputEvent is a decoded frame of source, or the end of source if done is nil.
type inputEvent struct {
	source *input
	frame  gateway.Frame
	done   func()
}

// shard passes the input of some connections to their session loop in batches.
type shard struct {
	dispatch func(func())
	events   mailbox.Mailbox[inputEvent]
	// isDue is set while events needs a call of dispatchEvents.
	isDue atomic.Bool
}

// addEvent queues event, at the longest until the next dispatchEvents.
func (s *shard) addEvent(event inputEvent) {
	if s.events.AddItem(event) {
		s.isDue.Store(true)
	}
}

func (s *shard) dispatchEvents() {
	if s.isDue.Load() && s.isDue.Swap(false) {
		s.dispatch(func() { s.events.HandleItems(handleEvent) })
	}
}

func handleEvent(event inputEvent) {
	if event.done == nil {
		event.source.session.HandleClose()
		event.source.releasePriority()
	} else {
		event.source.session.HandleFrame(event.frame, event.done)
	}
}

// input decodes a socket's frames for its session. It implements wspool.Receiver and, with output, session.Connection.
type input struct {
	output
	shard   *shard
	session *gateway.Session
	// sharedSession is session.Session, so that both can be prefetched together.
	sharedSession *session.Session
	// reserved is for the frame that is being read. It belongs to the socket's worker.
	reserved reservation
	// unhandledCount counts the frames that the session has not finished.
	unhandledCount atomic.Int32
	// finishSmallFrame is finishFrame without a reservation, allocated once.
	finishSmallFrame func()
}

// ReserveBytes implements wspool.Receiver.
func (i *input) ReserveBytes(count int) error {
	if i.reserved.bytes == 0 {
		i.reserved.party = i.session.GetParty()
	}
	budget, capacity := &i.handler.inputBudget, i.handler.limits.inputBytes
	switch {
	case budget.tryExtend(&i.reserved, i.socket, count, capacity):
		return nil
	case budget.exceedsOwnPart(&i.reserved, count, capacity):
		return errOwnInputBudget
	}
	return errInputBudget
}

// HandleMessage implements wspool.Receiver.
func (i *input) HandleMessage(message []byte) (shouldPause bool) {
	memory.PrefetchValue(i.session)
	memory.PrefetchValue(i.sharedSession)
	done := i.finishSmallFrame
	if reserved := i.reserved; reserved.bytes > 0 {
		i.reserved, done = reservation{}, func() { i.finishFrame(reserved) }
	}
	shouldPause = i.unhandledCount.Add(1) == maxUnhandledFrames
	frame := gateway.DecodeFrame(i.handler.network, message)
	if trader := i.sharedSession.GetFirstTrader(); trader != nil {
		memory.PrefetchValue(trader)
	}
	i.shard.addEvent(inputEvent{i, frame, done})
	return shouldPause
}

// PollInput implements session.Connection.
func (i *input) PollInput(done func()) {
	i.socket.PollInput(func() {
		i.shard.dispatch(func() {
			i.shard.events.HandleItems(handleEvent)
			done()
		})
	})
}

// HandleClose implements wspool.Receiver.
func (i *input) HandleClose(cause error) {
	if errors.Is(cause, errInputBudget) || errors.Is(cause, errInputEvicted) {
		// Other clients decide how much of the budget is left.
		i.sharedSession.RecordForcedClose(nil)
	}
	i.handler.inputBudget.releaseReservation(i.reserved)
	i.releaseSource()
	i.shard.addEvent(inputEvent{source: i})
}

// finishFrame runs on the session loop.
func (i *input) finishFrame(reserved reservation) {
	party := i.session.GetParty()
	i.setParty(party)
	if !party.IsAnonymous || !i.session.MayBeLoggingIn() {
		i.updatePriority(party)
	}
	i.handler.inputBudget.releaseReservation(reserved)
	if i.unhandledCount.Add(-1) == maxUnhandledFrames-1 {
		i.socket.ResumeInput()
	}
}
