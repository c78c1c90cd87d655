//go:build !linux

package bench

func isInMemory(string) bool { return false }

var createMemoryFile = createUnlinkedFile
