package fixsession

import (
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
)

const (
	slowResendReportCount = 200
	slowResendReadTime    = 100 * time.Millisecond
	slowResendDuration    = slowResendReportCount * slowResendReadTime
)

// slowResend is a session whose initiator has just requested every message again, and discards its input.
type slowResend struct {
	*harness
	sendMessage  func(text string)
	disconnected <-chan struct{}
}

func runSlowResend(t *testing.T, heartbeatSeconds string, test func(*testing.T, slowResend)) {
	application := &slowReadApplication{readTime: slowResendReadTime}
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		h.application.queuedIDs = slices.Repeat([]string{"A"}, slowResendReportCount)
		initiator := h.connectInitiator()
		initiator.RunScript("> 35=A 98=0 108=" + heartbeatSeconds + " 554=" + testPassword + "; < 35=A")
		initiator.RunScript(strings.Repeat("< 35=9;", slowResendReportCount) + "> 35=2 7=1 16=0")
		go func() { _, _ = io.Copy(io.Discard, initiator) }() // It ends with the connection.
		test(t, slowResend{h, initiator.SendMessage, application.disconnected})
	}, func(config *Config) {
		application.Application, application.disconnected = config.Application, make(chan struct{})
		config.Application = application
		config.RequestTypes = append(config.RequestTypes, enum.MsgType_ORDER_CANCEL_REQUEST)
		config.UrgentTypes = []enum.MsgType{enum.MsgType_ORDER_CANCEL_REQUEST}
	})
}

// A cancel is expected to wait for a few reads, and not for the rest of the resend.
func TestCancelDoesNotWaitForASlowResend(t *testing.T) {
	runSlowResend(t, "30", func(t *testing.T, resend slowResend) {
		time.Sleep(time.Second)
		resend.sendMessage("35=F 11=B 41=A")
		time.Sleep(slowResendDuration)
		synctest.Wait()
		require.Equal(t, 4, resend.application.nextTarget, "the cancel has MsgSeqNum 3")
		require.Empty(t, resend.application.invalidIDs)
		knownissue.ExpectFailure(t, 3640, func(t testing.TB) {
			require.LessOrEqual(t, resend.application.maxRequestDelay, slowResendDuration/10)
		})
	})
}

// With HeartBtInt 1, a silent initiator is expected to be disconnected after about 2.4 s, also during a resend.
func TestHeartbeatTimeoutDoesNotWaitForASlowResend(t *testing.T) {
	runSlowResend(t, "1", func(t *testing.T, resend slowResend) {
		lastInputTime := time.Now()
		<-resend.disconnected
		idleDuration := time.Since(lastInputTime)
		knownissue.ExpectFailure(t, 3640, func(t testing.TB) { require.LessOrEqual(t, idleDuration, 5*time.Second) })
	})
}
