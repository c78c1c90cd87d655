//go:build !amd64 && !arm64

package memory

func prefetch(uintptr) {}

func prefetchRange(_, _ uintptr) {}
