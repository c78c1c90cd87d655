package session_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
)

func TestAnonymousSessionsCannotKeepATraderOut(t *testing.T) {
	h := sessiontest.NewHarness(t, 3)
	_, firstTrader := h.OpenSession(session.NewTrader(1))
	_, older := h.OpenSession()
	_, newer := h.OpenSession()
	_, secondTrader := h.OpenSession(session.NewTrader(2))
	require.Equal(t, []bool{false, true, false, false}, []bool{firstTrader.IsClosed, older.IsClosed, newer.IsClosed, secondTrader.IsClosed})

	h.OpenSession(session.NewTrader(3))
	_, excess := h.OpenSession()
	require.True(t, excess.IsClosed)
	require.Equal(t, 3, h.Registry.CountSessions())
}

func TestOnlyIdleAnonymousSessionsExpire(t *testing.T) {
	h := sessiontest.NewHarness(t, 3)
	_, trader := h.OpenSession(session.NewTrader(1))
	_, idle := h.OpenSession()
	subscriber, active := h.OpenSession()
	h.Registry.CloseIdleSessions()
	require.False(t, idle.IsClosed)
	subscriber.SendFrame(nil)
	h.Registry.CloseIdleSessions()
	require.Equal(t, []bool{false, true, false}, []bool{trader.IsClosed, idle.IsClosed, active.IsClosed})
}
