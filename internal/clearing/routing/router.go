package routing

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/platform/parallel"
)

// NoDestination marks a discarded message.
const NoDestination = math.MaxUint32

// Outbox collects one task's messages to traders or instruments.
type Outbox[T any] struct {
	Destinations []uint32
	Messages     []T
}

// Send appends message.
func (o *Outbox[T]) Send(destination uint32, message T) {
	o.Destinations, o.Messages = append(o.Destinations, destination), append(o.Messages, message)
}

// Allocate sends a message, and returns it for the caller to overwrite.
func (o *Outbox[T]) Allocate(destination uint32) *T {
	o.Destinations = append(o.Destinations, destination)
	return container.AppendStale(&o.Messages)
}

// ReserveCapacity makes room for count more messages.
func (o *Outbox[T]) ReserveCapacity(count int) {
	o.Destinations, o.Messages = slices.Grow(o.Destinations, count), slices.Grow(o.Messages, count)
}

// Reset empties o for the next batch.
func (o *Outbox[T]) Reset() {
	o.Destinations, o.Messages = container.Recycle(o.Destinations), container.Recycle(o.Messages)
}

// GetSpan returns an outbox that aliases some of o's messages.
func (o *Outbox[T]) GetSpan(s container.Span) Outbox[T] {
	return Outbox[T]{container.GetSpan(o.Destinations, s), container.GetSpan(o.Messages, s)}
}

// DiscardAll makes routers skip o's messages.
func (o *Outbox[T]) DiscardAll() {
	for i := range o.Destinations {
		o.Destinations[i] = NoDestination
	}
}

// Router groups messages by destination with a counting sort.
type Router[T any] struct {
	// Counts and offsets are indexed by destination.
	Counts, offsets []int32
	messages        []T
	parts           []routedPart[T]
	// cursors backs those of parts.
	cursors []int32
}

// routedPart is the consecutive outboxes that one worker copies.
type routedPart[T any] struct {
	outboxes []Outbox[T]
	// cursors starts with each destination's number of messages in earlier parts.
	cursors []int32
}

// Route copies the messages of outboxes. Each destination's keep the order of outboxes, and their order within each.
// If isSelected is not nil, only the destinations at which it is set get any.
func (r *Router[T]) Route(destinationCount int, outboxes []Outbox[T], isSelected []bool) {
	r.countMessages(destinationCount, outboxes)
	r.offsets = container.ResizeZeroed(r.offsets, destinationCount)
	var total int32
	for destination := range r.Counts {
		if isSelected != nil && !isSelected[destination] {
			r.Counts[destination] = 0
		}
		r.offsets[destination] = total
		total += r.Counts[destination]
	}
	r.messages = slices.Grow(r.messages[:0], int(total))[:total]
	parallel.Run(len(r.parts), CountWorkers(), func(i int) { r.copyMessages(r.parts[i]) })
}

func (r *Router[T]) countMessages(destinationCount int, outboxes []Outbox[T]) {
	const minPartMessages = 4096
	total := 0
	for i := range outboxes {
		total += len(outboxes[i].Destinations)
	}
	partMessages, counts := max(minPartMessages, total/CountWorkers()), container.ResizeZeroed(r.Counts, destinationCount)
	r.Counts, r.parts, r.cursors = counts, r.parts[:0], r.cursors[:0]
	for end, countedMessages := 0, 0; countedMessages < total; {
		start := end
		r.cursors = append(r.cursors, counts...)
		for ; end < len(outboxes) && countedMessages < (len(r.parts)+1)*partMessages; end++ {
			countedMessages += len(outboxes[end].Destinations)
			for _, destination := range outboxes[end].Destinations {
				if destination != NoDestination {
					counts[destination]++
				}
			}
		}
		r.parts = append(r.parts, routedPart[T]{outboxes[start:end], r.cursors[len(r.cursors)-destinationCount:]})
	}
}

func (r *Router[T]) copyMessages(part routedPart[T]) {
	counts, offsets, messages := r.Counts, r.offsets, r.messages
	for _, outbox := range part.outboxes {
		for i, destination := range outbox.Destinations {
			if destination != NoDestination && counts[destination] > 0 {
				messages[offsets[destination]+part.cursors[destination]] = outbox.Messages[i]
				part.cursors[destination]++
			}
		}
	}
}

// GetMessages returns what the last Route gave to destination.
func (r *Router[T]) GetMessages(destination int) []T {
	return r.messages[r.offsets[destination]:][:r.Counts[destination]]
}
