// Package fairqueue divides a queue between its sources, so that one source's items delay another's
// by at most one item per turn.
package fairqueue

import "container/list"

// Queue holds one first-in, first-out list per source. Its zero value is empty. Every method takes
// constant time. It is not safe for concurrent use.
type Queue[S comparable, T any] struct {
	flows map[S]*flow[S, T]
	// rotation holds the flows in the order of their turns.
	rotation list.List
	// byLength holds the flows with i + 1 items at index i. Its last list is not empty.
	byLength []*list.List
	length   int
}

type flow[S comparable, T any] struct {
	source           S
	items            list.List
	turn, lengthRank *list.Element
}

// Item is the position of a value in a Queue.
type Item[S comparable, T any] struct {
	Value T
	flow  *flow[S, T]
	// element is nil once the item has been removed.
	element *list.Element
}

// Len returns the number of items.
func (q *Queue[S, T]) Len() int { return q.length }

// Push appends value to the items of source.
func (q *Queue[S, T]) Push(source S, value T) *Item[S, T] {
	if q.flows == nil {
		q.flows = map[S]*flow[S, T]{}
	}
	owner := q.flows[source]
	if owner == nil {
		owner = &flow[S, T]{source: source}
		owner.turn, q.flows[source] = q.rotation.PushBack(owner), owner
	}
	item := &Item[S, T]{Value: value, flow: owner}
	item.element = owner.items.PushBack(item)
	q.length++
	q.updateRank(owner, owner.items.Len()-1)
	return item
}

// Pop removes the oldest item of the source whose turn it is. q must not be empty.
func (q *Queue[S, T]) Pop() T {
	next := q.rotation.Front()
	q.rotation.MoveToBack(next)
	return q.removeOldest(next)
}

// Evict removes the oldest item of a source that has the most. q must not be empty.
func (q *Queue[S, T]) Evict() T { return q.removeOldest(q.byLength[len(q.byLength)-1].Front()) }

func (q *Queue[S, T]) removeOldest(flowElement *list.Element) T {
	item := flowElement.Value.(*flow[S, T]).items.Front().Value.(*Item[S, T])
	q.Remove(item)
	return item.Value
}

// Remove removes item, and reports whether it was still in q.
func (q *Queue[S, T]) Remove(item *Item[S, T]) bool {
	if item.element == nil {
		return false
	}
	owner := item.flow
	owner.items.Remove(item.element)
	item.element = nil
	q.length--
	q.updateRank(owner, owner.items.Len()+1)
	if owner.items.Len() == 0 {
		q.rotation.Remove(owner.turn)
		delete(q.flows, owner.source)
	}
	return true
}

func (q *Queue[S, T]) updateRank(changed *flow[S, T], previousLength int) {
	if previousLength > 0 {
		q.byLength[previousLength-1].Remove(changed.lengthRank)
	}
	length := changed.items.Len()
	if length > len(q.byLength) {
		q.byLength = append(q.byLength, list.New())
	}
	if length > 0 {
		changed.lengthRank = q.byLength[length-1].PushBack(changed)
	}
	if last := len(q.byLength) - 1; q.byLength[last].Len() == 0 {
		q.byLength = q.byLength[:last]
	}
}
