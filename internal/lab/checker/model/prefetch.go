package model

import (
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/platform/parallel"
)

// The model's time goes to cache misses. Nothing in this file affects its results.

// prefetchDistance is the number of iterations by which a prefetch precedes the use.
const prefetchDistance = 8

// listUpcoming returns the values to prefetch in the iteration at index, so that each is listed once.
func listUpcoming[T any](values []T, index int) []T {
	end := min(index+prefetchDistance+1, len(values))
	if index == 0 {
		return values[:end]
	}
	return values[min(index+prefetchDistance, end):end]
}

func prefetchUpcoming[T any](pointers []*T, index int) {
	for _, pointer := range listUpcoming(pointers, index) {
		memory.PrefetchValue(pointer)
	}
}

// prefetchFills follows the pointers from a fill to its balances, one step per stage.
func prefetchFills(fills []fill, index int) {
	for _, upcoming := range listUpcoming(fills, index) {
		memory.PrefetchValue(upcoming.order)
	}
	if index+prefetchDistance/2 < len(fills) {
		memory.PrefetchValue(fills[index+prefetchDistance/2].order.position)
		next := fills[index+prefetchDistance/4].order
		memory.Prefetch(next.position.funding[0])
		memory.Prefetch(next.position.funding[1])
	}
}

// forEachTrader calls visit with each of traders, in parallel.
func forEachTrader(traders []*trader, visit func(*trader)) {
	parallel.ForEach(len(traders), func(index int) {
		if index+2 < len(traders) {
			memory.PrefetchValue(traders[index+2])
		}
		visit(traders[index])
	})
}
