package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
)

func TestSourceIsAnAddressOrAnIPv6Network(t *testing.T) {
	require.Equal(t, session.ParseSource("192.0.2.1:1"), session.ParseSource("[::ffff:192.0.2.1]:2"))
	require.NotEqual(t, session.ParseSource("192.0.2.1:1"), session.ParseSource("192.0.2.2:1"))
	require.Equal(t, session.ParseSource("[2001:db8::1]:1"), session.ParseSource("[2001:db8::2]:1"))
	require.NotEqual(t, session.ParseSource("[2001:db8::1]:1"), session.ParseSource("[2001:db8:0:1::1]:1"))
}

func TestAnonymousSourcesDivideOneShare(t *testing.T) {
	h := sessiontest.NewHarness(t, 2)
	heavy, _ := h.OpenSession()
	light, _ := h.OpenSession()
	light.Source = session.ParseSource("192.0.2.1:1")
	firstDelay := heavy.ChargeInput(0, time.Second)
	require.Greater(t, firstDelay, time.Second)
	require.Negative(t, light.ChargeInput(0, time.Millisecond))
	require.Greater(t, heavy.ChargeInput(0, time.Second), 3*firstDelay, "two active sources each pay twice")
}
