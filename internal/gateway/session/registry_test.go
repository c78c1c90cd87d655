package session_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
	"kiwara.example/kiwara/internal/platform/handshake"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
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

func TestFullGatewayClosesAnAnonymousSessionOfTheSourceWithTheMost(t *testing.T) {
	h := sessiontest.NewHarness(t, 3)
	light, lightConnection := h.OpenSession()
	light.SetSource(handshake.ParseSource("192.0.2.1:1"))
	for range 10 {
		heavy, _ := h.OpenSession()
		heavy.SetSource(handshake.ParseSource("192.0.2.2:1"))
	}
	require.False(t, lightConnection.IsClosed)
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

func TestFullGatewayClosesItsOldestStandby(t *testing.T) {
	h := sessiontest.NewHarness(t, 3)
	sessions, connections := make([]*session.Session, 3), make([]*sessiontest.Connection, 3)
	for i := range sessions {
		sessions[i], connections[i] = h.OpenSession(session.NewTrader(1))
		sessions[i].SetStandby(true)
	}
	sessions[0].SetStandby(false)
	_, added := h.OpenSession(session.NewTrader(2))
	require.Equal(t, []bool{false, true, false, false}, []bool{connections[0].IsClosed, connections[1].IsClosed, connections[2].IsClosed, added.IsClosed})
	var frame kiwarav1.ServerFrame
	require.NoError(t, frame.UnmarshalVT(connections[1].Frame))
	require.EqualValues(t, 300_000, frame.Messages[0].GetError().RetryAfterMs)
	require.Equal(t, 3, h.Registry.CountSessions())
}
