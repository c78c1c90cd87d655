package rawsocket

import (
	"io"
	"net"
	"syscall"
	"unsafe"
)

// maxCallBytes bounds the duration of one call, for which a garbage collection has to wait.
const maxCallBytes = 128 << 10

type connection struct {
	*net.TCPConn
	raw syscall.RawConn
}

func wrapConnection(socket net.Conn, err error) (net.Conn, error) {
	stream, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket, err
	}
	raw, err := stream.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) { replaceBBR(int(descriptor), maxShortPathMicroseconds) })
	}
	return &connection{stream, raw}, err
}

func (c *connection) Read(buffer []byte) (int, error) {
	count, err := transferBytes(c.raw.Read, syscall.SYS_READ, buffer, true)
	if count == 0 && err == nil && len(buffer) > 0 {
		err = io.EOF
	}
	return count, err
}

func (c *connection) Write(buffer []byte) (totalCount int, err error) {
	for totalCount < len(buffer) && err == nil {
		var count int
		count, err = transferBytes(c.raw.Write, syscall.SYS_WRITE, buffer[totalCount:], true)
		totalCount += count
	}
	return totalCount, err
}

func (c *connection) TryWrite(buffer []byte) int {
	count, _ := transferBytes(c.raw.Write, syscall.SYS_WRITE, buffer, false)
	return count
}

// transferBytes makes one successful read or write under poll, a method of syscall.RawConn.
func transferBytes(poll func(func(uintptr) bool) error, trap uintptr, buffer []byte, shouldWait bool) (int, error) {
	var result struct {
		count int
		errno syscall.Errno
	}
	err := poll(func(descriptor uintptr) (isDone bool) {
		result.count, result.errno = TransferOnce(trap, descriptor, buffer)
		return result.errno != syscall.EAGAIN || !shouldWait
	})
	switch {
	case err != nil:
		return 0, err
	case result.errno != 0:
		return 0, result.errno
	}
	return result.count, nil
}

// TransferOnce makes the system call trap, on a non-blocking descriptor. That is SYS_READ or SYS_WRITE, or else
// SYS_RECVFROM, which skips the file layer.
func TransferOnce(trap, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(min(len(buffer), maxCallBytes)), 0, 0, 0)
		if errno != syscall.EINTR {
			return int(count), errno
		}
	}
}
