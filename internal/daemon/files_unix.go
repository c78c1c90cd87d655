//go:build unix

package daemon

import "syscall"

// getFileLimit returns the number of file descriptors that the process may open.
func getFileLimit() uint64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return uint64(limit.Cur)                             //nolint:unconvert // The type is signed on FreeBSD.
}
