// Package rawsocket wraps TCP connections so that their reads and writes bypass the Go scheduler.
//
// The runtime assumes that any system call may block: it wakes its monitor thread, which gives the
// processor to another thread if the call takes 20 us. A socket call never blocks but often takes
// that long, and each wake-up costs more than the call (journal/node-runtime.md). Deadlines and
// Close work as usual. Wrapping also selects a congestion control that suits bursts. Except on
// Linux, connections are left as they are.
package rawsocket

import (
	"context"
	"net"
)

// Dial is net.Dialer.DialContext for a wrapped connection.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return wrapConnection(new(net.Dialer).DialContext(ctx, network, address))
}

// WrapListener wraps the connections that listener accepts.
func WrapListener(listener net.Listener) net.Listener { return wrappedListener{listener} }

type wrappedListener struct{ net.Listener }

func (l wrappedListener) Accept() (net.Conn, error) { return wrapConnection(l.Listener.Accept()) }

// TryWrite writes as much of buffer as socket takes without waiting, and returns that count. It is 0
// if socket has failed, which its Write then reports, or if socket has no TryWrite method.
// It must not overlap another write.
func TryWrite(socket net.Conn, buffer []byte) int {
	if writer, ok := socket.(interface{ TryWrite([]byte) int }); ok {
		return writer.TryWrite(buffer)
	}
	return 0
}
