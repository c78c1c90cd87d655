//go:build !linux

package daemon

func measureDisk(string) (freeBytes, totalBytes int64) { return 0, 0 }
