package container

import "slices"

// PagedQueue is a FIFO queue that never overwrites an element, so a copy of it is an immutable view that may be read
// concurrently with the original's changes. It grows by pages, so no append copies much.
type PagedQueue[T any] struct {
	// Each of pages has LaterPageLength elements, and tail has fewer. The first skippedCount of pages[0] are removed.
	pages        [][]T
	tail         []T
	skippedCount int
}

// GetLength returns the number of elements.
func (q *PagedQueue[T]) GetLength() int {
	return len(q.pages)*LaterPageLength + len(q.tail) - q.skippedCount
}

// At returns the element at index, which is read-only. The oldest has index 0.
func (q *PagedQueue[T]) At(index int) *T {
	index += q.skippedCount
	if index/LaterPageLength < len(q.pages) {
		return &q.pages[index/LaterPageLength][index%LaterPageLength]
	}
	return &q.tail[index%LaterPageLength]
}

// Push appends element.
func (q *PagedQueue[T]) Push(element T) {
	q.tail = append(q.tail, element)
	if len(q.tail) == LaterPageLength {
		q.pages, q.tail = append(q.pages, q.tail), make([]T, 0, LaterPageLength)
	}
}

// RemoveOldest needs a non-empty queue.
func (q *PagedQueue[T]) RemoveOldest() {
	if len(q.pages) == 0 {
		q.tail = q.tail[1:]
		return
	}
	q.skippedCount++
	if q.skippedCount == LaterPageLength {
		q.pages, q.skippedCount = slices.Clone(q.pages[1:]), 0
	}
}
