package rawsocket

import (
	"net"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxShortPathMicroseconds is the longest round trip that counts as being within one site.
const maxShortPathMicroseconds = 20_000

// minRetransmissionMicroseconds is two ticks of the slowest kernel timer, which is the least that TCP_RTO_MIN_US accepts.
const minRetransmissionMicroseconds = 20_000

// replaceBBR gives a new connection a loss-based congestion control if the host's default is BBR
// and the handshake took at most maxRoundTripMicroseconds. A failure leaves the default.
//
// Reveals and slices are bursts on connections that are otherwise nearly idle. BBR paces a burst at
// the rate that it has measured, and periodically limits the window to four segments for longer than
// the reveal window. A long path keeps BBR, which tolerates random loss (journal/separate-machines.md).
func replaceBBR(socket int, maxRoundTripMicroseconds uint32) {
	if roundTrip, usesBBR := inspectPath(socket); !usesBBR || roundTrip > maxRoundTripMicroseconds {
		return
	}
	if unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		// An unprivileged process may always select Reno.
		_ = unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
}

// inspectPath returns false if a call fails.
func inspectPath(socket int) (roundTripMicroseconds uint32, usesBBR bool) {
	algorithm, err := unix.GetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if err != nil || !strings.HasPrefix(algorithm, "bbr") {
		return 0, false
	}
	info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, false
	}
	return info.Rtt, true
}

// ShortenRetransmissionTimeout makes a lost last packet cost about one round trip and minRetransmissionMicroseconds,
// instead of 200 ms more. Both ends must call it, because it also bounds the delay of their acknowledgments.
//
// It needs Linux 6.15, and applies only to the long paths that keep BBR. Other congestion controls
// shrink their window whenever a connection has been idle for that timeout (journal/sites.md).
func ShortenRetransmissionTimeout(socket net.Conn) {
	source, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return
	}
	raw, err := source.SyscallConn()
	if err != nil {
		return
	}
	// A failure leaves the default.
	_ = raw.Control(func(descriptor uintptr) {
		if _, usesBBR := inspectPath(int(descriptor)); usesBBR {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, minRetransmissionMicroseconds)
		}
	})
}
