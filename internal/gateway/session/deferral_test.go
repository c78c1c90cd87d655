package session_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
)

func TestDeferredFrameIsSentOnceAndBeforeLaterFrames(t *testing.T) {
	opened, connection := sessiontest.NewHarness(t, 1).OpenSession()
	deferText := func(text string) { opened.DeferFrame(func() []byte { return []byte(text) }) }
	deferText("a")
	require.Empty(t, connection.Frame)
	opened.SendFrame([]byte("b"))
	deferText("c")
	deferText("d")
	require.Equal(t, "abc", string(connection.Frame))
	opened.FlushDeferredFrame()
	opened.FlushDeferredFrame()
	deferText("e")
	opened.Close()
	deferText("f")
	opened.FlushDeferredFrame()
	require.Equal(t, "abcde", string(connection.Frame))
}
