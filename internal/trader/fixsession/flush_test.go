package fixsession

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/trader/fix/fixtest"
)

func TestQueuedReportsShareFlushes(t *testing.T) {
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		const reportCount = 5000
		for index := range reportCount {
			h.application.queuedIDs = append(h.application.queuedIDs, fmt.Sprint(index))
		}
		initiator := h.logOn()
		for index := range reportCount {
			initiator.RunScript(fmt.Sprint("< 35=9 11=", index))
		}
		synctest.Wait()
		require.Less(t, h.application.flushCount, reportCount/20)
	})
}

func TestNoMessageIsWrittenAfterAFailedFlush(t *testing.T) {
	runWithAcceptor(t, func(_ *testing.T, h *harness) {
		h.application.flushErr, h.application.queuedIDs = syscall.EIO, strings.Fields("A B")
		h.connectInitiator().RunScript("> " + fixtest.Logon + "; EOF")
	})
}
