package daemon

import "syscall"

// measureDiskUse returns the part of the file system at path that is not available, or 0 if that is unknown.
func measureDiskUse(path string) float64 {
	var usage syscall.Statfs_t
	if err := syscall.Statfs(path, &usage); err != nil || usage.Blocks == 0 {
		return 0
	}
	return 1 - float64(usage.Bavail)/float64(usage.Blocks)
}
