package netfault

import (
	"time"

	"kiwara.example/kiwara/internal/node"
)

// DelayedEnvironment is a node.Environment that holds each outgoing message for Delay plus the distance of its
// destination. It keeps the order of the messages to one node when Delay changes. Only the event loop may use it.
type DelayedEnvironment struct {
	node.Environment
	Delay time.Duration
	// Distances holds the constant one-way delay to each node at another site.
	Distances map[node.ID]time.Duration

	// pending holds, by distance, the messages in send order. A timer is set for each entry.
	pending map[time.Duration][]delayedMessage
}

type delayedMessage struct {
	dueTime time.Duration
	to      node.ID
	message node.Message
}

// Send implements node.Environment.
func (e *DelayedEnvironment) Send(to node.ID, message node.Message) {
	distance := e.Distances[to]
	queue := e.pending[distance]
	if e.Delay+distance == 0 && len(queue) == 0 {
		e.Environment.Send(to, message)
		return
	}
	if e.Delay > 0 {
		e.Metrics().AddCounter("fault_delayed_messages", 1)
	}
	if e.pending == nil {
		e.pending = map[time.Duration][]delayedMessage{}
	}
	e.pending[distance] = append(queue, delayedMessage{e.Now() + e.Delay + distance, to, message})
	if len(queue) == 0 {
		e.After(e.Delay+distance, func() { e.sendDueMessages(distance) })
	}
}

func (e *DelayedEnvironment) sendDueMessages(distance time.Duration) {
	queue := e.pending[distance]
	for i, next := range queue {
		if remaining := next.dueTime - e.Now(); remaining > 0 {
			e.pending[distance] = queue[i:]
			e.After(remaining, func() { e.sendDueMessages(distance) })
			return
		}
		e.Environment.Send(next.to, next.message)
		queue[i] = delayedMessage{}
	}
	delete(e.pending, distance)
}
