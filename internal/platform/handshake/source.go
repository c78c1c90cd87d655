// Package handshake bounds the time and memory that unauthenticated connections take, and divides both by source.
package handshake

import (
	"net"
	"net/netip"
)

// ipv6SourceBits is the prefix that one subscriber gets.
const ipv6SourceBits = 64

// Source is the unit between which a node divides the work for clients that it does not know
// yet: an IPv4 address or an IPv6 /64.
type Source netip.Addr

// ParseSource returns the source of a remote HOST:PORT, or the zero Source if that is not an IP address.
func ParseSource(address string) Source {
	parsed, _ := netip.ParseAddrPort(address)
	host := parsed.Addr().Unmap()
	if host.Is6() {
		host = netip.PrefixFrom(host, ipv6SourceBits).Masked().Addr()
	}
	return Source(host)
}

func getSource(connection net.Conn) Source { return ParseSource(connection.RemoteAddr().String()) }
