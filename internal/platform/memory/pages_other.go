//go:build !linux

package memory

// EnableHugePages does nothing on this platform.
func EnableHugePages() {}

func preparePopulation(int64) (populate func(workerCount int)) { return func(int) {} }
