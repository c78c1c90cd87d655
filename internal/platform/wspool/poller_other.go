//go:build !linux

package wspool

import "net"

type poller struct{}

// openSocket takes ownership of conn, whose events go to connection.
func (*poller) openSocket(conn net.Conn, connection *Connection) (socket, error) {
	return newPortableSocket(conn, connection.postEvents), nil
}

// HasPeerClosed reports whether the peer is known to have closed a connection.
func HasPeerClosed(net.Conn) bool { return false }
