package fairqueue

import (
	"container/heap"
	"container/list"
)

// WeightedSet holds items that use a shared limit, and selects those to evict so that the limit is divided
// max-min fairly between their sources. Its zero value is empty. It is not safe for concurrent use.
type WeightedSet[S comparable, T any] struct {
	groups      map[S]*group[S]
	byWeight    groupHeap[S]
	totalWeight int
}

// group holds the items of one source, oldest first.
type group[S comparable] struct {
	source            S
	items             list.List
	weight, heapIndex int
}

// WeightedItem is the position of a value in a WeightedSet.
type WeightedItem[S comparable, T any] struct {
	value  T
	weight int
	group  *group[S]
	// element is nil once the item has been removed.
	element *list.Element
}

// GetTotalWeight returns the sum of all items.
func (s *WeightedSet[S, T]) GetTotalWeight() int { return s.totalWeight }

// Add adds value to the items of source.
func (s *WeightedSet[S, T]) Add(source S, value T, weight int) *WeightedItem[S, T] {
	if s.groups == nil {
		s.groups = map[S]*group[S]{}
	}
	if s.groups[source] == nil {
		s.groups[source] = &group[S]{source: source}
		heap.Push(&s.byWeight, s.groups[source])
	}
	item := &WeightedItem[S, T]{value: value, weight: weight, group: s.groups[source]}
	item.element = item.group.items.PushBack(item)
	s.addWeight(item.group, weight)
	return item
}

// Remove does nothing if item is nil or has been removed.
func (s *WeightedSet[S, T]) Remove(item *WeightedItem[S, T]) {
	if item == nil || item.element == nil {
		return
	}
	item.group.items.Remove(item.element)
	item.element = nil
	s.addWeight(item.group, -item.weight)
	if item.group.items.Len() == 0 {
		heap.Remove(&s.byWeight, item.group.heapIndex)
		delete(s.groups, item.group.source)
	}
}

// EvictFor removes the newest item of the heaviest source, if that is heavier than source would be with addedWeight.
func (s *WeightedSet[S, T]) EvictFor(source S, addedWeight int) (value T, isEvicted bool) {
	weight := addedWeight
	if own := s.groups[source]; own != nil {
		weight += own.weight
	}
	if len(s.byWeight) == 0 || s.byWeight[0].weight <= weight {
		return value, false
	}
	item := s.byWeight[0].items.Back().Value.(*WeightedItem[S, T])
	s.Remove(item)
	return item.value, true
}

func (s *WeightedSet[S, T]) addWeight(changed *group[S], weight int) {
	changed.weight += weight
	s.totalWeight += weight
	heap.Fix(&s.byWeight, changed.heapIndex)
}

// groupHeap implements heap.Interface, with the heaviest group first.
type groupHeap[S comparable] []*group[S]

func (h groupHeap[S]) Len() int { return len(h) }

func (h groupHeap[S]) Less(i, j int) bool { return h[i].weight > h[j].weight }

func (h groupHeap[S]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *groupHeap[S]) Push(value any) {
	added := value.(*group[S])
	added.heapIndex, *h = len(*h), append(*h, added)
}

func (h *groupHeap[S]) Pop() any {
	lastIndex := len(*h) - 1
	removed := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return removed
}
