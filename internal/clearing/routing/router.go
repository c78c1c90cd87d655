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
	o.Destinations, o.Messages = container.Reserve(o.Destinations, count), container.Reserve(o.Messages, count)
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

// routedPart is the consecutive outboxes that one worker counts and copies.
type routedPart[T any] struct {
	outboxes []Outbox[T]
	// cursors has each destination's number of messages, and then the index of its next one, or unselected.
	cursors []int32
}

const unselected = -1

// Route copies the messages of outboxes. Each destination's keep the order of outboxes, and their order within each.
// If isSelected is not nil, only the destinations at which it is set get any.
func (r *Router[T]) Route(destinationCount int, outboxes []Outbox[T], isSelected []bool) {
	// Counting a message takes a tenth of the time of copying it.
	const countedMessagesPerWorker = 1 << 15
	total := r.divideOutboxes(destinationCount, outboxes)
	parallel.Low.Run(len(r.parts), min(CountWorkersForWeight(total), total/countedMessagesPerWorker), func(i int) { r.parts[i].countMessages() })
	r.assignOffsets(destinationCount, isSelected)
	parallel.Low.Run(len(r.parts), CountWorkersForWeight(total), func(i int) { r.parts[i].copyMessages(r.messages) })
}

// divideOutboxes sets r.parts, and returns the number of messages.
func (r *Router[T]) divideOutboxes(destinationCount int, outboxes []Outbox[T]) (total int) {
	const minPartMessages = 4096
	for i := range outboxes {
		total += len(outboxes[i].Destinations)
	}
	partMessages := max(minPartMessages, 1+total/CountWorkersForWeight(total))
	r.parts, r.cursors = r.parts[:0], container.ResizeZeroed(r.cursors, destinationCount*((total+partMessages-1)/partMessages))
	for end, dividedMessages := 0, 0; dividedMessages < total; {
		start := end
		for ; end < len(outboxes) && dividedMessages < (len(r.parts)+1)*partMessages; end++ {
			dividedMessages += len(outboxes[end].Destinations)
		}
		r.parts = append(r.parts, routedPart[T]{outboxes[start:end], r.cursors[len(r.parts)*destinationCount:][:destinationCount]})
	}
	return total
}

func (p *routedPart[T]) countMessages() {
	for _, outbox := range p.outboxes {
		for _, destination := range outbox.Destinations {
			if destination != NoDestination {
				p.cursors[destination]++
			}
		}
	}
}

func (r *Router[T]) assignOffsets(destinationCount int, isSelected []bool) {
	r.Counts, r.offsets = container.ResizeZeroed(r.Counts, destinationCount), container.ResizeZeroed(r.offsets, destinationCount)
	var total int32
	for destination := range r.Counts {
		r.offsets[destination] = total
		for i := range r.parts {
			cursor := &r.parts[i].cursors[destination]
			if isSelected == nil || isSelected[destination] {
				*cursor, total = total, total+*cursor
			} else {
				*cursor = unselected
			}
		}
		r.Counts[destination] = total - r.offsets[destination]
	}
	r.messages = slices.Grow(r.messages[:0], int(total))[:total]
}

func (p *routedPart[T]) copyMessages(messages []T) {
	for _, outbox := range p.outboxes {
		for i, destination := range outbox.Destinations {
			if destination != NoDestination && p.cursors[destination] != unselected {
				messages[p.cursors[destination]] = outbox.Messages[i]
				p.cursors[destination]++
			}
		}
	}
}

// GetMessages returns what the last Route gave to destination.
func (r *Router[T]) GetMessages(destination int) []T {
	return r.messages[r.offsets[destination]:][:r.Counts[destination]]
}
