package exchange

import (
	"cmp"
	"runtime"
	"slices"
)

const (
	// minTaskWeight is about 1,000 operations or book changes. A smaller batch runs on the calling goroutine.
	minTaskWeight  = 1000
	tasksPerWorker = 4
	maxWorkers     = 8
)

func countWorkers() int { return min(runtime.GOMAXPROCS(0), maxWorkers) }

// idRange is the traders or instruments [start, end) of the task at index.
type idRange struct{ index, start, end, weight int }

// partitionIDs divides the IDs below len(weights) into ranges of similar weight. Their indexes follow the IDs, and
// the list has the heaviest range first, so that a hot trader or instrument starts first.
func partitionIDs(weights []int32) []idRange {
	total := 0
	for _, weight := range weights {
		total += int(weight)
	}
	targetWeight := max(minTaskWeight, total/(tasksPerWorker*countWorkers()))
	var ranges []idRange
	var current idRange
	for id, weight := range weights {
		if current.weight > 0 && current.weight+int(weight) > targetWeight {
			current.end = id
			ranges = append(ranges, current)
			current = idRange{index: len(ranges), start: id}
		}
		current.weight += int(weight)
	}
	current.end = len(weights)
	ranges = append(ranges, current)
	slices.SortFunc(ranges, func(a, b idRange) int { return cmp.Compare(b.weight, a.weight) })
	return ranges
}

// outbox collects one task's messages to traders or instruments.
type outbox[T any] struct {
	destinations []uint32
	messages     []T
}

func (o *outbox[T]) send(destination uint32, message T) {
	o.destinations, o.messages = append(o.destinations, destination), append(o.messages, message)
}

// reverseFrom reverses the messages from index on.
func (o *outbox[T]) reverseFrom(index int) {
	slices.Reverse(o.destinations[index:])
	slices.Reverse(o.messages[index:])
}

// router groups messages by destination with a counting sort.
type router[T any] struct {
	// counts and ends are indexed by destination.
	counts, ends []int32
	messages     []T
}

// route empties outboxes. Each destination's messages keep the order of outboxes, and their order within each.
func (r *router[T]) route(destinationCount int, outboxes []*outbox[T]) {
	r.counts, r.ends = resizeZeroed(r.counts, destinationCount), resizeZeroed(r.ends, destinationCount)
	for _, outbox := range outboxes {
		for _, destination := range outbox.destinations {
			r.counts[destination]++
		}
	}
	var total int32
	for destination, count := range r.counts {
		r.ends[destination] = total
		total += count
	}
	r.messages = slices.Grow(r.messages[:0], int(total))[:total]
	for _, outbox := range outboxes {
		for i, destination := range outbox.destinations {
			r.messages[r.ends[destination]] = outbox.messages[i]
			r.ends[destination]++
		}
		outbox.destinations, outbox.messages = outbox.destinations[:0], outbox.messages[:0]
	}
}

func (r *router[T]) getMessages(destination int) []T { return r.getRange(destination, destination+1) }

// getRange returns the messages of the destinations in [start, end), which must not be empty.
func (r *router[T]) getRange(start, end int) []T {
	return r.messages[r.ends[start]-r.counts[start] : r.ends[end-1]]
}

// resizeZeroed returns length zero values, in the array of buffer if it is large enough.
func resizeZeroed[T any](buffer []T, length int) []T {
	return append(buffer[:0], make([]T, length)...)
}
