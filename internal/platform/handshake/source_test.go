package handshake

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSourceIsAnAddressOrAnIPv6Network(t *testing.T) {
	require.Equal(t, ParseSource("192.0.2.1:1"), ParseSource("[::ffff:192.0.2.1]:2"))
	require.NotEqual(t, ParseSource("192.0.2.1:1"), ParseSource("192.0.2.2:1"))
	require.Equal(t, ParseSource("[2001:db8::1]:1"), ParseSource("[2001:db8::2]:1"))
	require.NotEqual(t, ParseSource("[2001:db8::1]:1"), ParseSource("[2001:db8:0:1::1]:1"))
}
