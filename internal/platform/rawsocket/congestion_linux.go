package rawsocket

import (
	"strings"

	"golang.org/x/sys/unix"
)

// maxShortPathMicroseconds is the longest round trip that counts as being within one site.
const maxShortPathMicroseconds = 20_000

// replaceBBR gives a new connection a loss-based congestion control if the host's default is BBR
// and the handshake took at most maxRoundTripMicroseconds. A failure leaves the default.
//
// Reveals and slices are bursts on connections that are otherwise nearly idle. BBR paces a burst at
// the rate that it has measured, and periodically limits the window to four segments for longer than
// the reveal window. A long path keeps BBR, which tolerates random loss (journal/separate-machines.md).
func replaceBBR(socket int, maxRoundTripMicroseconds uint32) {
	algorithm, err := unix.GetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if err != nil || !strings.HasPrefix(algorithm, "bbr") {
		return
	}
	info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Rtt > maxRoundTripMicroseconds {
		return
	}
	if unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		// An unprivileged process may always select Reno.
		_ = unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
}
