package fixsession

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testDeferralDuration = 33 * time.Second

func TestSessionRunsWhileARequestIsDeferred(t *testing.T) {
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		initiator, start := h.logOn(), time.Now()
		initiator.RunScript("> 35=D 11=A; > 35=D 11=deferred; > 35=D 11=B; < 35=9 11=A")
		require.Zero(t, time.Since(start), "an earlier request does not wait")
		initiator.RunScript("< 35=1")
		require.Less(t, time.Since(start), testDeferralDuration, "the timers run")
		initiator.RunScript("< 35=9 11=deferred; < 35=9 11=B")
		synctest.Wait()
		require.GreaterOrEqual(t, h.application.maxRequestDelay, testDeferralDuration, "HandleRequest gets the arrival time")
	})
}

func TestDisconnectEndsADeferral(t *testing.T) {
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		initiator := h.logOn()
		initiator.RunScript("> 35=D 11=deferred; > 35=D 11=B")
		h.closeInitiator(initiator)
		require.Equal(t, []string{"deferred", "B"}, h.application.queuedIDs)
		h.connectInitiator().RunScript("> 35=A 34=4 98=0 108=30 554=" + testPassword + "; < 35=A")
	})
}

func TestLogoutEndsADeferral(t *testing.T) {
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		start := time.Now()
		h.logOn().RunScript("> 35=D 11=deferred; > 35=D 11=B; > 35=5; < 35=9 11=deferred; < 35=9 11=B; < 35=1; < 35=5")
		require.Zero(t, time.Since(start))
	})
}

func TestHeartbeatTimeoutEndsADeferral(t *testing.T) {
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		initiator := h.connectInitiator()
		initiator.RunScript("> 35=A 98=0 108=2 554=" + testPassword + "; < 35=A; > 35=D 11=deferred; > 35=D 11=B; < 35=0; < 35=1; < 35=0")
		time.Sleep(testDeferralDuration / 2)
		h.closeInitiator(initiator)
		require.Equal(t, 4, h.application.nextTarget)
	})
}

func TestDisconnectOpensNoWaitingOrderIfItCancelsEveryOrder(t *testing.T) {
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		initiator := h.logOn()
		initiator.RunScript("> 35=D 11=deferred; > 35=D 11=B")
		h.closeInitiator(initiator)
		require.Empty(t, h.application.queuedIDs)
		require.Equal(t, 2, h.application.nextTarget, "the initiator resends both")
	}, func(config *Config) { config.CancelsOnDisconnect = true })
}

func TestLogoutOpensNoWaitingOrderIfItCancelsEveryOrder(t *testing.T) {
	for _, isShutdown := range []bool{false, true} {
		runWithAcceptor(t, func(t *testing.T, h *harness) {
			initiator := h.logOn()
			initiator.RunScript("> 35=D 11=deferred; > 35=D 11=B")
			if synctest.Wait(); isShutdown {
				h.shutDown()
			} else {
				initiator.RunScript("> 35=5")
			}
			initiator.RunScript("< 35=5; EOF")
			h.closeInitiator(initiator)
			require.Empty(t, h.application.queuedIDs)
			require.Equal(t, 2, h.application.nextTarget, "the initiator resends both")
		}, func(config *Config) { config.CancelsOnDisconnect = true })
	}
}

func TestSessionRequestsAreAnsweredOnceDuringADeferral(t *testing.T) {
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		initiator, start := h.logOn(), time.Now()
		initiator.RunScript("> 35=D 11=deferred; > 35=1 112=probe; < 35=0 112=probe; > 35=2 7=1 16=1; < 35=4 34=1 36=2")
		require.Zero(t, time.Since(start))
		initiator.RunScript("> 35=1; > 35=D 11=B; > 35=5; < 35=9 11=deferred; < 35=3 45=5; < 35=9 11=B; < 35=1; < 35=5")
	})
}

func TestLogoutAheadOfTheBacklogIsChecked(t *testing.T) {
	for name, script := range map[string]string{
		"CompID":             "> 35=5 49=other; < 35=3 373=9; < 35=5",
		"no OrigSendingTime": "> 35=5 34=1 43=Y; < 35=3 371=122",
		"duplicate":          "> 35=5 34=2 43=Y; > 35=1 34=3 112=probe; < 35=0 112=probe",
	} {
		t.Run(name, func(t *testing.T) {
			runWithAcceptor(t, func(t *testing.T, h *harness) {
				initiator := h.logOn()
				initiator.RunScript("> 35=D 11=deferred; " + script)
				h.closeInitiator(initiator)
				require.Empty(t, h.application.queuedIDs)
				require.Equal(t, 2, h.application.nextTarget)
			}, func(config *Config) { config.CancelsOnDisconnect = true })
		})
	}
}
