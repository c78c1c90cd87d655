package session

import "kiwara.example/kiwara/internal/platform/memory"

const maxPrefetchedBytes = 128

// Prefetcher is a Connection that can start to load what its Send uses.
type Prefetcher interface{ Prefetch() }

// VisitPrefetched calls visit for each index below count, in order. It loads the sessions of the following indexes and
// their connections meanwhile, whose cache misses would otherwise take longer than sending a frame. getSession may return nil.
func VisitPrefetched(count int, getSession func(index int) *Session, visit func(index int)) {
	const groupLength = 16
	var sessions [groupLength]*Session
	for start := 0; start < count; start += groupLength {
		end, group := min(start+groupLength, count), sessions[:0]
		for index := start; index < end; index++ {
			if next := getSession(index); next != nil {
				memory.PrefetchValue(next)
				group = append(group, next)
			}
		}
		for _, next := range group {
			next.connectionRange.Prefetch()
			memory.PrefetchValue(next.GetOwner())
		}
		for _, next := range group {
			if connection, canPrefetch := next.connection.(Prefetcher); canPrefetch {
				connection.Prefetch()
			}
		}
		for index := start; index < end; index++ {
			visit(index)
		}
	}
}
