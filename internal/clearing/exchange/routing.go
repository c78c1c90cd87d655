package exchange

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/platform/parallel"
)

const (
	// minTaskWeight is about 1,000 operations or book changes. A smaller batch runs on the calling goroutine.
	minTaskWeight = 1000
	// maxTaskWeight keeps a trader that overstates its size classes from merging the other traders' tasks.
	maxTaskWeight  = 16_000
	tasksPerWorker = 4
	maxWorkers     = 8
)

func countWorkers() int { return min(parallel.CountWorkers(), maxWorkers) }

// idRange is the traders or instruments [start, end) of the task at index.
type idRange struct{ index, start, end, weight int }

func sumWeights(ranges []idRange) (total int) {
	for _, ids := range ranges {
		total += ids.weight
	}
	return total
}

func countWorkersFor(ranges []idRange) int {
	return min(countWorkers(), 1+sumWeights(ranges)/minTaskWeight)
}

// partitionIDs divides the IDs below len(weights) into ranges of similar weight. Their indexes follow the IDs, and
// the list has the heaviest range first, so that a hot trader or instrument starts first.
func partitionIDs(weights []int32) []idRange { return partitionIDsAround(weights, len(weights)) }

// partitionIDsAround is partitionIDs with a range that holds only isolatedID. That range is never the last.
func partitionIDsAround(weights []int32, isolatedID int) []idRange {
	total := 0
	for _, weight := range weights {
		total += int(weight)
	}
	targetWeight := min(maxTaskWeight, max(minTaskWeight, total/(tasksPerWorker*countWorkers())))
	var ranges []idRange
	var current idRange
	endRange := func(end int) {
		current.end = end
		ranges = append(ranges, current)
		current = idRange{index: len(ranges), start: end}
	}
	for id, weight := range weights {
		if id == isolatedID || (current.weight > 0 && current.weight+int(weight) > targetWeight) {
			endRange(id)
		}
		if current.weight += int(weight); id == isolatedID {
			endRange(id + 1)
		}
	}
	endRange(len(weights))
	slices.SortFunc(ranges, func(a, b idRange) int { return cmp.Compare(b.weight, a.weight) })
	return ranges
}

// span is the elements [start, end) of a buffer. Unlike a slice, it stays valid when the buffer is reallocated.
type span struct{ start, end uint32 }

func newSpan(start, end int) span { return span{uint32(start), uint32(end)} }

func getSpan[T any](buffer []T, s span) []T { return buffer[s.start:s.end] }

// noDestination marks a withdrawn message.
const noDestination = math.MaxUint32

// outbox collects one task's messages to traders or instruments.
type outbox[T any] struct {
	destinations []uint32
	messages     []T
}

func (o *outbox[T]) send(destination uint32, message T) {
	o.destinations, o.messages = append(o.destinations, destination), append(o.messages, message)
}

func (o *outbox[T]) reset() { *o = o.getSpan(span{}) }

// getSpan returns an outbox that aliases some of o's messages.
func (o *outbox[T]) getSpan(s span) outbox[T] {
	return outbox[T]{getSpan(o.destinations, s), getSpan(o.messages, s)}
}

// withdrawAll makes routers skip o's messages.
func (o *outbox[T]) withdrawAll() {
	for i := range o.destinations {
		o.destinations[i] = noDestination
	}
}

func (o *outbox[T]) reverse() {
	slices.Reverse(o.destinations)
	slices.Reverse(o.messages)
}

// router groups messages by destination with a counting sort.
type router[T any] struct {
	// counts and offsets are indexed by destination. offsets has one more element, the total.
	counts, offsets []int32
	messages        []T
}

// route copies the messages of outboxes. Each destination's keep the order of outboxes, and their order within each.
func (r *router[T]) route(destinationCount int, outboxes []outbox[T]) {
	r.countMessages(destinationCount, outboxes)
	r.copyMessages(outboxes)
}

// routeSelected is route for only the destinations at which isSelected is set.
func (r *router[T]) routeSelected(isSelected []bool, outboxes []outbox[T]) {
	r.countMessages(len(isSelected), outboxes)
	for destination := range isSelected {
		if !isSelected[destination] {
			r.counts[destination] = 0
		}
	}
	r.copyMessages(outboxes)
}

func (r *router[T]) countMessages(destinationCount int, outboxes []outbox[T]) {
	r.counts = resizeZeroed(r.counts, destinationCount)
	for i := range outboxes {
		for _, destination := range outboxes[i].destinations {
			if destination != noDestination {
				r.counts[destination]++
			}
		}
	}
}

func (r *router[T]) copyMessages(outboxes []outbox[T]) {
	r.offsets = resizeZeroed(r.offsets, len(r.counts)+1)
	// Each cursor moves from the start of its destination to the end, which is the next destination's offset.
	counts, cursors := r.counts, r.offsets[1:]
	var total int32
	for destination, count := range counts {
		cursors[destination] = total
		total += count
	}
	r.messages = slices.Grow(r.messages[:0], int(total))[:total]
	for _, outbox := range outboxes {
		for i, destination := range outbox.destinations {
			if destination != noDestination && counts[destination] > 0 {
				r.messages[cursors[destination]] = outbox.messages[i]
				cursors[destination]++
			}
		}
	}
}

func (r *router[T]) getMessages(destination int) []T { return r.getRange(destination, destination+1) }

// getRange returns the messages of the destinations in [start, end).
func (r *router[T]) getRange(start, end int) []T { return r.messages[r.offsets[start]:r.offsets[end]] }

// resizeZeroed returns length zero values, in the array of buffer if it is large enough.
func resizeZeroed[T any](buffer []T, length int) []T {
	return append(buffer[:0], make([]T, length)...)
}
