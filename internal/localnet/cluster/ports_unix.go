//go:build unix

package cluster

import "syscall"

// probePort returns an error unless a listener could use the loopback port.
//
// A child process holds a copy of every socket from its fork to its exec. A copy of the probe would keep the port in
// use after the return, and that of a listener would accept connections. So the probe excludes forks and only binds.
func probePort(port int) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(descriptor)
	// As with net.Listen, a connection in TIME_WAIT is no conflict.
	if err := syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
}
