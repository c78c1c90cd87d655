package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
	"kiwara.example/kiwara/internal/platform/handshake"
)

func TestAnonymousSourcesDivideOneShare(t *testing.T) {
	h := sessiontest.NewHarness(t, 2)
	heavy, _ := h.OpenSession()
	light, _ := h.OpenSession()
	light.Source = handshake.ParseSource("192.0.2.1:1")
	firstDelay := heavy.ChargeInput(0, time.Second)
	require.Greater(t, firstDelay, time.Second)
	require.Negative(t, light.ChargeInput(0, time.Millisecond))
	require.Greater(t, heavy.ChargeInput(0, time.Second), 3*firstDelay, "two active sources each pay twice")
}
