package exchange

import "slices"

// bulkDivisor is the inverse of the share of a list from which one pass over all of it beats a logarithmic step for each element.
const bulkDivisor = 64

type queuedSlot struct {
	key  uint64
	slot uint32
}

// heapArity puts the children of a node in about one cache line.
const heapArity = 4

// slotQueue is a heap with the lowest key first. container/heap would allocate for each element.
type slotQueue []queuedSlot

func (q *slotQueue) push(entry queuedSlot) {
	*q = append(*q, entry)
	heap := *q
	for i := len(heap) - 1; i > 0 && heap[(i-1)/heapArity].key > entry.key; i = (i - 1) / heapArity {
		heap[i], heap[(i-1)/heapArity] = heap[(i-1)/heapArity], entry
	}
}

func (q *slotQueue) pop() queuedSlot {
	heap := *q
	first := heap[0]
	heap[0], *q = heap[len(heap)-1], heap[:len(heap)-1]
	q.siftDown(0)
	return first
}

// getChildren returns the range of the indexes of the children of i.
func (q *slotQueue) getChildren(i int) (start, end int) {
	return min(heapArity*i+1, len(*q)), min(heapArity*(i+1)+1, len(*q))
}

func (q *slotQueue) siftDown(i int) {
	for heap := *q; ; {
		lowest := i
		for child, end := q.getChildren(i); child < end; child++ {
			if heap[child].key < heap[lowest].key {
				lowest = child
			}
		}
		if lowest == i {
			return
		}
		heap[i], heap[lowest], i = heap[lowest], heap[i], lowest
	}
}

func (q *slotQueue) heapify() {
	for i := len(*q) / heapArity; i >= 0; i-- {
		q.siftDown(i)
	}
}

// appendSlotsUpTo appends the slots whose key is at most maxKey, from the subtree at index root.
func (q *slotQueue) appendSlotsUpTo(slots []uint32, maxKey uint64, root int) []uint32 {
	if root >= len(*q) || (*q)[root].key > maxKey {
		return slots
	}
	slots = append(slots, (*q)[root].slot)
	for child, end := q.getChildren(root); child < end; child++ {
		slots = q.appendSlotsUpTo(slots, maxKey, child)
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
