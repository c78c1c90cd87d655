package rawsocket

import (
	"math"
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
