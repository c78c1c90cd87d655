package daemon

import "syscall"

// measureDisk returns the available and the total size of the file system at path, or zeros if they are unknown.
func measureDisk(path string) (freeBytes, totalBytes int64) {
	var usage syscall.Statfs_t
	if err := syscall.Statfs(path, &usage); err != nil {
		return 0, 0
	}
	return int64(usage.Bavail * uint64(usage.Frsize)), int64(usage.Blocks * uint64(usage.Frsize))
}
