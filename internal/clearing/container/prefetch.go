package container

import "kiwara.example/kiwara/internal/platform/memory"

// The state is far larger than the cache, so a batch would spend most of its time waiting for one cache miss after
// another. Before a group of items is processed, a prefetch function makes one pass over it for each level of
// indirection, so that the misses of a level overlap. It modifies no state.

const (
	// PrefetchGroupSize is the number of items whose misses overlap.
	PrefetchGroupSize = 64
	// MaxElementsPerAccess is the density at which streaming a whole list costs about as much as one miss per access.
	MaxElementsPerAccess = 12
)

// PrefetchElement covers an element that spans several cache lines.
func PrefetchElement[T any](values []T, index uint32) { memory.PrefetchSlice(values[index : index+1]) }
