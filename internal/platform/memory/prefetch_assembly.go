//go:build amd64 || arm64

package memory

func prefetch(address uintptr)

// prefetchRange covers the 64-byte cache lines of [start, end), which must not be empty.
func prefetchRange(start, end uintptr)
