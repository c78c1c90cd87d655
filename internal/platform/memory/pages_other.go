//go:build !linux

package memory

// EnableHugePages does nothing on this platform.
func EnableHugePages() {}

func populateHeap(int64) {}
