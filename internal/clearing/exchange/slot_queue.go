package exchange

import "slices"

// bulkDivisor is the inverse of the share of a list from which one pass over all of it beats a logarithmic step for each element.
const bulkDivisor = 64

type queuedSlot struct {
	key  uint64
	slot uint32
}

// slotQueue is a binary heap with the lowest key first. container/heap would allocate for each element.
type slotQueue []queuedSlot

func (q *slotQueue) push(entry queuedSlot) {
	*q = append(*q, entry)
	heap := *q
	for i := len(heap) - 1; i > 0 && heap[(i-1)/2].key > entry.key; i = (i - 1) / 2 {
		heap[i], heap[(i-1)/2] = heap[(i-1)/2], entry
	}
}

func (q *slotQueue) pop() queuedSlot {
	heap := *q
	first := heap[0]
	heap[0], *q = heap[len(heap)-1], heap[:len(heap)-1]
	q.siftDown(0)
	return first
}

func (q *slotQueue) siftDown(i int) {
	for heap, child := *q, 2*i+1; child < len(heap); i, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].key < heap[child].key {
			child++
		}
		if heap[i].key <= heap[child].key {
			return
		}
		heap[i], heap[child] = heap[child], heap[i]
	}
}

func (q *slotQueue) heapify() {
	for i := len(*q)/2 - 1; i >= 0; i-- {
		q.siftDown(i)
	}
}

// appendSlotsUpTo appends the slots whose key is at most maxKey, from the subtree at index root.
func (q *slotQueue) appendSlotsUpTo(slots []uint32, maxKey uint64, root int) []uint32 {
	for ; root < len(*q) && (*q)[root].key <= maxKey; root = 2*root + 2 {
		slots = q.appendSlotsUpTo(append(slots, (*q)[root].slot), maxKey, 2*root+1)
	}
	return slots
}

// removeUpTo removes the entries whose key is at most maxKey.
func (q *slotQueue) removeUpTo(maxKey uint64) {
	for popCount := 0; len(*q) > 0 && (*q)[0].key <= maxKey; popCount++ {
		if q.pop(); popCount > len(*q)/bulkDivisor {
			*q = slices.DeleteFunc(*q, func(entry queuedSlot) bool { return entry.key <= maxKey })
			q.heapify()
		}
	}
}
