package storage

import (
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

var syncMode = os.Getenv("SYNC_MODE")

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:nosplit
func runBlockingCall(trap, a1, a2, a3, a4, a5, a6 uintptr) (uintptr, syscall.Errno) {
	entersyscallblock()
	result, _, errno := syscall.RawSyscall6(trap, a1, a2, a3, a4, a5, a6)
	exitsyscall()
	return result, errno
}

var vectors = make(chan *unix.Iovec)

func (f osFile) writeDurably(data []byte, offset int64) error {
	vector := &unix.Iovec{Base: &data[0], Len: uint64(len(data))}
	select {
	case vectors <- vector:
	default:
	}
	var count uintptr
	var errno syscall.Errno
	if syncMode == "block" {
		count, errno = runBlockingCall(unix.SYS_PWRITEV2, f.Fd(), uintptr(unsafe.Pointer(vector)), 1, uintptr(offset), 0, unix.RWF_DSYNC)
	} else {
		count, _, errno = syscall.Syscall6(unix.SYS_PWRITEV2, f.Fd(), uintptr(unsafe.Pointer(vector)), 1, uintptr(offset), 0, unix.RWF_DSYNC)
	}
	runtime.KeepAlive(vector)
	if errno != 0 || int(count) != len(data) {
		return syscall.EIO
	}
	return nil
}
