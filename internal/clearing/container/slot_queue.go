package container

import "slices"

// BulkDivisor is the inverse of the share of a list from which one pass over all of it beats a logarithmic step for each element.
const BulkDivisor = 64

// QueuedSlot is an element of a SlotQueue.
type QueuedSlot struct {
	Key  uint64
	Slot uint32
}

// heapArity puts the children of a node in about one cache line.
const heapArity = 4

// SlotQueue is a heap with the lowest key first. container/heap would allocate for each element.
type SlotQueue []QueuedSlot

// Push adds entry.
func (q *SlotQueue) Push(entry QueuedSlot) {
	*AppendStale((*[]QueuedSlot)(q)) = entry
	heap := *q
	for i := len(heap) - 1; i > 0 && heap[(i-1)/heapArity].Key > entry.Key; i = (i - 1) / heapArity {
		heap[i], heap[(i-1)/heapArity] = heap[(i-1)/heapArity], entry
	}
}

// Pop removes and returns the entry with the lowest key.
func (q *SlotQueue) Pop() QueuedSlot {
	heap := *q
	first := heap[0]
	heap[0], *q = heap[len(heap)-1], heap[:len(heap)-1]
	q.siftDown(0)
	return first
}

// getChildren returns the range of the indexes of the children of i.
func (q *SlotQueue) getChildren(i int) (start, end int) {
	return min(heapArity*i+1, len(*q)), min(heapArity*(i+1)+1, len(*q))
}

func (q *SlotQueue) siftDown(i int) {
	for heap := *q; ; {
		lowest := i
		for child, end := q.getChildren(i); child < end; child++ {
			if heap[child].Key < heap[lowest].Key {
				lowest = child
			}
		}
		if lowest == i {
			return
		}
		heap[i], heap[lowest], i = heap[lowest], heap[i], lowest
	}
}

// Heapify restores the heap order after direct changes of q.
func (q *SlotQueue) Heapify() {
	for i := len(*q) / heapArity; i >= 0; i-- {
		q.siftDown(i)
	}
}

// AppendSlotsUpTo appends the slots whose key is at most maxKey, from the subtree at index root.
func (q *SlotQueue) AppendSlotsUpTo(slots []uint32, maxKey uint64, root int) []uint32 {
	if root >= len(*q) || (*q)[root].Key > maxKey {
		return slots
	}
	slots = append(slots, (*q)[root].Slot)
	for child, end := q.getChildren(root); child < end; child++ {
		slots = q.AppendSlotsUpTo(slots, maxKey, child)
	}
	return slots
}

// RemoveUpTo removes the entries whose key is at most maxKey.
func (q *SlotQueue) RemoveUpTo(maxKey uint64) {
	for popCount := 0; len(*q) > 0 && (*q)[0].Key <= maxKey; popCount++ {
		if q.Pop(); popCount > len(*q)/BulkDivisor {
			*q = slices.DeleteFunc(*q, func(entry QueuedSlot) bool { return entry.Key <= maxKey })
			q.Heapify()
		}
	}
}
