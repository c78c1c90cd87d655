package wspool

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"kiwara.example/kiwara/internal/platform/rawsocket"
)

// keepAliveIdleSeconds exceeds the SDKs' longest probe interval. With Go's 15 s, idle connections cause 4% of all packets.
const keepAliveIdleSeconds = 60

// polledSocket is a non-blocking file descriptor that a poller watches.
type polledSocket struct {
	poller     *poller
	descriptor int
}

// openSocket takes ownership of conn, whose events go to connection. It moves the socket to a new
// descriptor, because the runtime's poller would wake a thread for each packet on the old one.
func (p *poller) openSocket(conn net.Conn, connection *Connection) (socket, error) {
	source, hasDescriptor := conn.(syscall.Conn)
	if !hasDescriptor {
		return newPortableSocket(conn, connection.postEvents), nil
	}
	defer conn.Close()
	descriptor, err := duplicateDescriptor(source)
	if err != nil {
		return nil, err
	}
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, keepAliveIdleSeconds) // A failure leaves the default.
	if err := p.addSocket(descriptor, connection); err != nil {
		unix.Close(descriptor)
		return nil, err
	}
	return &polledSocket{p, descriptor}, nil
}

// HasPeerClosed reports whether the peer is known to have closed conn, which is from WrapListener.
func HasPeerClosed(conn net.Conn) (hasClosed bool) {
	if wrapper, isStream := conn.(*stream); isStream {
		conn = wrapper.Conn
	}
	source, hasDescriptor := conn.(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	raw, err := source.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0) // An error gives -1.
			hasClosed = count > 0
		})
	}
	return hasClosed || errors.Is(err, net.ErrClosed)
}

func duplicateDescriptor(source syscall.Conn) (duplicate int, err error) {
	raw, err := source.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, cmp.Or(controlErr, os.NewSyscallError("fcntl", err))
}

func (s *polledSocket) readBytes(buffer []byte) (int, error) {
	count, err := s.transferBytes("read", unix.SYS_RECVFROM, buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// writeBytes does not use SYS_SENDTO, which the metric of sent bytes would miss.
func (s *polledSocket) writeBytes(data []byte) (int, error) {
	if variant.Load() == 3 {
		var zero int32
		_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(s.descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&zero)), 4, 0)
	}
	return s.transferBytes("write", unix.SYS_WRITE, data)
}

func (s *polledSocket) transferBytes(name string, trap uintptr, buffer []byte) (int, error) {
	switch count, errno := rawsocket.TransferOnce(trap, uintptr(s.descriptor), buffer); errno {
	case 0:
		return count, nil
	case unix.EAGAIN:
		return 0, errWouldBlock
	default:
		return 0, os.NewSyscallError(name, errno)
	}
}

func (s *polledSocket) closeSocket() {
	s.poller.removeSocket(s.descriptor)
	unix.Close(s.descriptor)
}
