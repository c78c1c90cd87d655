package server

import (
	"sync"

	"kiwara.example/kiwara/internal/gateway"
)

// inputEvent is a frame of source, or the end of source if done is nil.
type inputEvent struct {
	source *input
	frame  gateway.Frame
	done   func()
}

// inbox passes the input of all connections to the event loop in batches. It is safe for
// concurrent use, and maxUnhandledFrames bounds it.
type inbox struct {
	post func(func())
	// spare belongs to the event loop.
	spare []inputEvent

	mutex  sync.Mutex
	events []inputEvent
	// isPosted is set while the event loop has a call of handleEvents that has not taken events.
	isPosted bool
}

// addEvent queues event, at the longest until the next postEvents.
func (b *inbox) addEvent(event inputEvent) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.events = append(b.events, event)
}

func (b *inbox) postEvents() {
	b.mutex.Lock()
	shouldPost := len(b.events) > 0 && !b.isPosted
	b.isPosted = b.isPosted || shouldPost
	b.mutex.Unlock()
	if shouldPost {
		b.post(b.handleEvents)
	}
}

func (b *inbox) handleEvents() {
	b.mutex.Lock()
	events := b.events
	b.events, b.isPosted = b.spare, false
	b.mutex.Unlock()
	for _, event := range events {
		if event.done == nil {
			event.source.session.Close()
		} else {
			event.source.session.HandleFrame(event.frame, event.done)
		}
	}
	clear(events)
	b.spare = events[:0]
}
