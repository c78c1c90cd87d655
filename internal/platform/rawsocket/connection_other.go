//go:build !linux

package rawsocket

import "net"

func wrapConnection(socket net.Conn, err error) (net.Conn, error) { return socket, err }

// ShortenRetransmissionTimeout does nothing on this platform.
func ShortenRetransmissionTimeout(net.Conn) {}
