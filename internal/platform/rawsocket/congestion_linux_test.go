package rawsocket

import (
	"math"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyBBROnAShortPathIsReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		initial                  string
		maxRoundTripMicroseconds uint32
		expected                 []string
	}{
		"short path":        {"bbr", math.MaxUint32, []string{"cubic", "reno"}},
		"long path":         {"bbr", 0, []string{"bbr"}},
		"another algorithm": {"reno", math.MaxUint32, []string{"reno"}},
	} {
		t.Run(name, func(t *testing.T) {
			dialed, _ := connectPair(t)
			require.NoError(t, dialed.(*connection).raw.Control(func(descriptor uintptr) {
				socket := int(descriptor)
				if err := unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, test.initial); err != nil {
					t.Skipf("congestion control %s is unavailable: %v", test.initial, err)
				}
				replaceBBR(socket, test.maxRoundTripMicroseconds)
				actual, err := unix.GetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
				require.NoError(t, err)
				require.Contains(t, test.expected, actual)
			}))
		})
	}
}

func TestRetransmissionTimeoutIsShortenedOnlyUnderBBR(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for algorithm, isShortened := range map[string]bool{"bbr": true, "reno": false} {
		t.Run(algorithm, func(t *testing.T) {
			socket, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			defer socket.Close()
			raw, err := socket.(*net.TCPConn).SyscallConn()
			require.NoError(t, err)
			require.NoError(t, raw.Control(func(descriptor uintptr) {
				err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
			}))
			if err != nil {
				t.Skipf("congestion control %s is unavailable: %v", algorithm, err)
			}
			ShortenRetransmissionTimeout(socket)
			var timeoutMicroseconds int
			require.NoError(t, raw.Control(func(descriptor uintptr) {
				timeoutMicroseconds, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
			}))
			if err != nil {
				t.Skipf("TCP_RTO_MIN_US is unavailable: %v", err)
			}
			require.Equal(t, isShortened, timeoutMicroseconds == minRetransmissionMicroseconds)
		})
	}
}
