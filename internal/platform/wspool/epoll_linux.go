package wspool

import (
	"cmp"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxPolledEvents = 256

// epoll is an epoll instance that a goroutine can wait for without occupying a thread.
//
// The runtime's poller watches a second instance, the relay, whose only member is the first. That
// membership can be disabled, and then a packet's arrival wakes no thread.
type epoll struct {
	descriptor, relayDescriptor int
	relayFile                   *os.File
	relay                       syscall.RawConn

	// The remaining fields belong to the polling goroutine.
	isRelayEnabled bool
	events         [maxPolledEvents]unix.EpollEvent
}

func openEpoll() (*epoll, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	e := &epoll{descriptor: descriptor}
	if e.relayDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		unix.Close(descriptor)
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// NewFile adds a non-blocking descriptor to the runtime's poller; SetDeadline fails if it did not.
	setupErr := cmp.Or(unix.SetNonblock(e.relayDescriptor, true), controlEpoll(e.relayDescriptor, unix.EPOLL_CTL_ADD, descriptor, 0))
	e.relayFile = os.NewFile(uintptr(e.relayDescriptor), "epoll")
	e.relay, err = e.relayFile.SyscallConn()
	if err = cmp.Or(setupErr, err, e.relayFile.SetDeadline(time.Time{})); err != nil {
		e.closeDescriptors()
		return nil, err
	}
	return e, nil
}

func controlEpoll(instance, operation, member int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(instance, operation, member, &unix.EpollEvent{Events: events, Fd: int32(member)}))
}

// takeEvents does not block. The result is valid until the next call.
func (e *epoll) takeEvents() []unix.EpollEvent {
	for {
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(e.descriptor), uintptr(unsafe.Pointer(&e.events)), maxPolledEvents, 0, 0, 0)
		if errno == 0 {
			return e.events[:count]
		}
		if errno != unix.EINTR {
			panic(os.NewSyscallError("epoll_pwait", errno)) // Only invalid arguments cause other errors.
		}
	}
}

// waitForEvents is takeEvents that blocks. It returns no events only after interruptWait.
func (e *epoll) waitForEvents() (events []unix.EpollEvent) {
	e.setRelayEnabled(true)
	_ = e.relay.Read(func(uintptr) bool { // The only error is the deadline of interruptWait.
		events = e.takeEvents()
		return len(events) > 0
	})
	return events
}

func (e *epoll) setRelayEnabled(isEnabled bool) {
	if e.isRelayEnabled == isEnabled {
		return
	}
	var events uint32
	if e.isRelayEnabled = isEnabled; isEnabled {
		events = unix.EPOLLIN
	}
	if err := controlEpoll(e.relayDescriptor, unix.EPOLL_CTL_MOD, e.descriptor, events); err != nil {
		panic(err) // A modification allocates nothing, so only invalid arguments make it fail.
	}
}

// interruptWait ends the current and every later waitForEvents. Any goroutine may call it.
func (e *epoll) interruptWait() {
	_ = e.relayFile.SetDeadline(time.Unix(1, 0)) // openEpoll has checked that deadlines work.
}

func (e *epoll) closeDescriptors() {
	e.relayFile.Close()
	unix.Close(e.descriptor)
}
