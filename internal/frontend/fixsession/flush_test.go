package fixsession

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/frontend/fix/fixtest"
)

func TestQueuedReportsShareFlushes(t *testing.T) {
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		const reportCount = 4000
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

// slowDiskApplication needs syncTime for a flush, unless the previous sync has included its changes.
type slowDiskApplication struct {
	Application
	syncTime      time.Duration
	lastSyncStart time.Time
}

func (a *slowDiskApplication) PrepareFlush() func() error {
	preparedAt := time.Now()
	return func() error {
		if preparedAt.After(a.lastSyncStart) {
			a.lastSyncStart = time.Now()
			time.Sleep(a.syncTime)
		}
		return nil
	}
}

func TestRequestsWaitForAtMostTwoSyncs(t *testing.T) {
	const requestCount, requestInterval, syncTime = 5000, 40 * time.Microsecond, 50 * time.Millisecond
	useSlowDisk := func(config *Config) {
		config.Application = &slowDiskApplication{Application: config.Application, syncTime: syncTime}
	}
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		initiator := h.logOn()
		start := time.Now()
		go func() {
			for index := range requestCount {
				initiator.SendMessage(fmt.Sprint("35=D 11=", index))
				time.Sleep(time.Until(start.Add(time.Duration(index+1) * requestInterval)))
			}
		}()
		for index := 0; index < requestCount; {
			if initiator.ReceiveMessage()[35] == "9" {
				require.LessOrEqual(t, time.Since(start)-time.Duration(index)*requestInterval, 2*syncTime, "request %d", index)
				index++
			}
		}
	}, useSlowDisk)
}

func TestManyReportsAreConfirmedWithoutADelay(t *testing.T) {
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		h.application.queuedIDs = slices.Repeat([]string{"A"}, maxUnconfirmedReports)
		initiator, start := h.logOn(), time.Now()
		initiator.RunScript(strings.Repeat("< 35=9;", maxUnconfirmedReports) + "< 35=1")
		require.Zero(t, time.Since(start))
	})
}

// slowReadApplication needs readTime for each stored message, and signals a disconnect.
type slowReadApplication struct {
	Application
	readTime     time.Duration
	disconnected chan struct{}
}

func (a *slowReadApplication) ReadMessage(sequence int) ([]byte, error) {
	time.Sleep(a.readTime)
	return a.Application.ReadMessage(sequence)
}

func (a *slowReadApplication) HandleDisconnect() { close(a.disconnected) }

// Bug 3640.
func TestResendEndsWithItsConnection(t *testing.T) {
	const reportCount, readTime = 1000, 50 * time.Millisecond
	application := &slowReadApplication{readTime: readTime}
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		h.application.queuedIDs = slices.Repeat([]string{"A"}, reportCount)
		initiator := h.logOn()
		initiator.RunScript(strings.Repeat("< 35=9;", reportCount) + "> 35=2 7=1 16=0")
		time.Sleep(time.Second)
		closedAt := time.Now()
		initiator.Close()
		<-application.disconnected
		require.LessOrEqual(t, time.Since(closedAt), 2*readTime)
	}, func(config *Config) {
		application.Application, application.disconnected = config.Application, make(chan struct{})
		config.Application = application
	})
}
