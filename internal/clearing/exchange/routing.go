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
	tasksPerWorker = 8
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

// partitioner divides IDs into ranges of similar weight.
type partitioner struct {
	targetWeight int
	ranges       []idRange
	current      idRange
}

func newPartitioner(totalWeight int) partitioner {
	return partitioner{targetWeight: min(maxTaskWeight, max(minTaskWeight, totalWeight/(tasksPerWorker*countWorkers())))}
}

// addID must be called in ascending order. An ID that is skipped has no weight.
func (p *partitioner) addID(id, weight int) {
	if p.current.weight > 0 && p.current.weight+weight > p.targetWeight {
		p.endRange(id)
	}
	p.current.weight += weight
}

func (p *partitioner) endRange(end int) {
	p.current.end = end
	p.ranges = append(p.ranges, p.current)
	p.current = idRange{index: len(p.ranges), start: end}
}

// finish returns ranges that cover the IDs below end. Their indexes follow the IDs, and the list has the heaviest
// range first, so that a hot trader or instrument starts first.
func (p *partitioner) finish(end int) []idRange {
	p.endRange(end)
	slices.SortFunc(p.ranges, func(a, b idRange) int { return cmp.Compare(b.weight, a.weight) })
	return p.ranges
}

// partitionIDs divides the IDs below len(weights).
func partitionIDs(weights []int32) []idRange {
	total := 0
	for _, weight := range weights {
		total += int(weight)
	}
	p := newPartitioner(total)
	for id, weight := range weights {
		p.addID(id, int(weight))
	}
	return p.finish(len(weights))
}

// span is the elements [start, end) of a buffer. Unlike a slice, it stays valid when the buffer is reallocated.
type span struct{ start, end uint32 }

func newSpan(start, end int) span { return span{uint32(start), uint32(end)} }

func getSpan[T any](buffer []T, s span) []T { return buffer[s.start:s.end] }

// noDestination marks a discarded message.
const noDestination = math.MaxUint32

// outbox collects one task's messages to traders or instruments.
type outbox[T any] struct {
	destinations []uint32
	messages     []T
}

func (o *outbox[T]) send(destination uint32, message T) {
	o.destinations, o.messages = append(o.destinations, destination), append(o.messages, message)
}

// allocate sends a message, and returns it for the caller to overwrite.
func (o *outbox[T]) allocate(destination uint32) *T {
	o.destinations = append(o.destinations, destination)
	return appendStale(&o.messages)
}

func (o *outbox[T]) reserveCapacity(count int) {
	o.destinations, o.messages = slices.Grow(o.destinations, count), slices.Grow(o.messages, count)
}

func (o *outbox[T]) reset() { *o = o.getSpan(span{}) }

// getSpan returns an outbox that aliases some of o's messages.
func (o *outbox[T]) getSpan(s span) outbox[T] {
	return outbox[T]{getSpan(o.destinations, s), getSpan(o.messages, s)}
}

// discardAll makes routers skip o's messages.
func (o *outbox[T]) discardAll() {
	for i := range o.destinations {
		o.destinations[i] = noDestination
	}
}

// router groups messages by destination with a counting sort.
type router[T any] struct {
	// counts and offsets are indexed by destination.
	counts, offsets []int32
	messages        []T
	parts           []routedPart[T]
	// cursors backs those of parts.
	cursors []int32
}

// routedPart is the consecutive outboxes that one worker copies.
type routedPart[T any] struct {
	outboxes []outbox[T]
	// cursors starts with each destination's number of messages in earlier parts.
	cursors []int32
}

// route copies the messages of outboxes. Each destination's keep the order of outboxes, and their order within each.
// If isSelected is not nil, only the destinations at which it is set get any.
func (r *router[T]) route(destinationCount int, outboxes []outbox[T], isSelected []bool) {
	r.countMessages(destinationCount, outboxes)
	r.offsets = resizeZeroed(r.offsets, destinationCount)
	var total int32
	for destination := range r.counts {
		if isSelected != nil && !isSelected[destination] {
			r.counts[destination] = 0
		}
		r.offsets[destination] = total
		total += r.counts[destination]
	}
	r.messages = slices.Grow(r.messages[:0], int(total))[:total]
	parallel.Run(len(r.parts), countWorkers(), func(i int) { r.copyMessages(r.parts[i]) })
}

func (r *router[T]) countMessages(destinationCount int, outboxes []outbox[T]) {
	const minPartMessages = 4096
	total := 0
	for i := range outboxes {
		total += len(outboxes[i].destinations)
	}
	partMessages, counts := max(minPartMessages, total/countWorkers()), resizeZeroed(r.counts, destinationCount)
	r.counts, r.parts, r.cursors = counts, r.parts[:0], r.cursors[:0]
	for end, countedMessages := 0, 0; countedMessages < total; {
		start := end
		r.cursors = append(r.cursors, counts...)
		for ; end < len(outboxes) && countedMessages < (len(r.parts)+1)*partMessages; end++ {
			countedMessages += len(outboxes[end].destinations)
			for _, destination := range outboxes[end].destinations {
				if destination != noDestination {
					counts[destination]++
				}
			}
		}
		r.parts = append(r.parts, routedPart[T]{outboxes[start:end], r.cursors[len(r.cursors)-destinationCount:]})
	}
}

func (r *router[T]) copyMessages(part routedPart[T]) {
	counts, offsets, messages := r.counts, r.offsets, r.messages
	for _, outbox := range part.outboxes {
		for i, destination := range outbox.destinations {
			if destination != noDestination && counts[destination] > 0 {
				messages[offsets[destination]+part.cursors[destination]] = outbox.messages[i]
				part.cursors[destination]++
			}
		}
	}
}

func (r *router[T]) getMessages(destination int) []T {
	return r.messages[r.offsets[destination]:][:r.counts[destination]]
}

// resizeZeroed returns length zero values, in the array of buffer if it is large enough.
func resizeZeroed[T any](buffer []T, length int) []T {
	return append(buffer[:0], make([]T, length)...)
}

// appendStale appends an element of any value and returns it. The caller must overwrite it, because generic code zeroes
// through a temporary, whose overlapping stores stall the processor. appendStale doubles a full list: append would grow a
// large one by a quarter, and so touch five times its size in new memory. It avoids the powers of two, at which the hash tables grow.
func appendStale[T any](list *[]T) *T {
	length := len(*list)
	if length == cap(*list) {
		*list = append(make([]T, 0, max(1, 2*length+length/64)), *list...)
	}
	*list = (*list)[:length+1]
	return &(*list)[length]
}
