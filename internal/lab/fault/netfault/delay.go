package netfault

import (
	"time"

	"kiwara.example/kiwara/internal/node"
)

// DelayedEnvironment is a node.Environment that holds each outgoing message for Delay, and keeps
// the order of messages when Delay changes. Only the event loop may use it.
type DelayedEnvironment struct {
	node.Environment
	Delay time.Duration

	// pending is in send order. A timer is set whenever it is not empty.
	pending []delayedMessage
}

type delayedMessage struct {
	dueTime time.Duration
	to      node.ID
	message node.Message
}

// Send implements node.Environment.
func (e *DelayedEnvironment) Send(to node.ID, message node.Message) {
	if e.Delay == 0 && len(e.pending) == 0 {
		e.Environment.Send(to, message)
		return
	}
	e.Metrics().AddCounter("fault_delayed_messages", 1)
	e.pending = append(e.pending, delayedMessage{e.Now() + e.Delay, to, message})
	if len(e.pending) == 1 {
		e.After(e.Delay, e.sendDueMessages)
	}
}

func (e *DelayedEnvironment) sendDueMessages() {
	for len(e.pending) > 0 {
		next := e.pending[0]
		if remaining := next.dueTime - e.Now(); remaining > 0 {
			e.After(remaining, e.sendDueMessages)
			return
		}
		e.Environment.Send(next.to, next.message)
		e.pending = e.pending[1:]
	}
	e.pending = nil
}
