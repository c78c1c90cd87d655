// Package memory reduces the cost of a large heap, with huge pages, prefetching and a reserved minimum size. None changes
// a result, and the first two do nothing on platforms that lack them. journal/memory-latency.md has the measurements.
package memory

import "unsafe"

// Prefetch starts loading the cache line at pointer and returns without waiting. Cache misses that are started
// together overlap, so a loop that prefetches a few dozen addresses before it uses them waits about once.
func Prefetch[T any](pointer *T) { prefetch(uintptr(unsafe.Pointer(pointer))) }

// PrefetchValue prefetches every cache line of the value at pointer.
func PrefetchValue[T any](pointer *T) { PrefetchSlice(unsafe.Slice(pointer, 1)) }

// PrefetchSlice prefetches every cache line of values.
func PrefetchSlice[T any](values []T) {
	if len(values) > 0 {
		start := uintptr(unsafe.Pointer(&values[0]))
		prefetchRange(start, start+uintptr(len(values))*unsafe.Sizeof(values[0]))
	}
}
