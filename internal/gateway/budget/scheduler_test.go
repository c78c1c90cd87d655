package budget

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
	"kiwara.example/kiwara/internal/platform/handshake"
)

type harness struct {
	*sessiontest.Harness
	scheduler *Scheduler
}

func newHarness(t *testing.T) *harness {
	h := sessiontest.NewHarness(t, 1000)
	return &harness{h, NewScheduler(h.Environment)}
}

// startFlood keeps a job of cost outstanding for client, and adds each one's cost to total.
func (h *harness) startFlood(client *session.Session, cost time.Duration, total *time.Duration) {
	h.scheduler.SubmitJob(client, cost, func(finish func(time.Duration)) {
		h.Environment.After(cost, func() {
			*total += cost
			finish(cost)
			h.startFlood(client, cost, total)
		})
	})
}

// measureWait returns the time until a cheap job of client starts.
func (h *harness) measureWait(client *session.Session) time.Duration {
	submittedAt, isStarted := h.Now(), false
	h.scheduler.SubmitJob(client, time.Microsecond, func(finish func(time.Duration)) {
		isStarted = true
		finish(time.Microsecond)
	})
	h.RunUntil(time.Minute, func() bool { return isStarted })
	return h.Now() - submittedAt
}

func TestFloodGetsOnlyItsShareAndDelaysNoOtherTrader(t *testing.T) {
	h, flooder := newHarness(t), session.NewTrader(1)
	var total time.Duration
	for range 256 {
		client, _ := h.OpenSession(flooder)
		h.startFlood(client, 20*time.Millisecond, &total)
	}
	h.RunFor(10 * time.Second)
	require.InEpsilon(t, timeShare*10, total.Seconds(), 0.1)
	other, _ := h.OpenSession(session.NewTrader(2))
	require.Zero(t, h.measureWait(other))
}

func TestCheapAnonymousJobOvertakesExpensiveOnes(t *testing.T) {
	const cost = 20 * time.Millisecond
	h := newHarness(t)
	for range 64 {
		client, _ := h.OpenSession()
		h.startFlood(client, cost, new(time.Duration))
	}
	other, _ := h.OpenSession()
	for range 20 {
		h.RunFor(time.Second)
		require.LessOrEqual(t, h.measureWait(other), 2*time.Duration(float64(cost)/timeShare))
	}
}

func TestUrgentJobOvertakesItsOwnersOtherSessions(t *testing.T) {
	const cost = 20 * time.Millisecond
	h, trader := newHarness(t), session.NewTrader(1)
	for range 255 {
		client, _ := h.OpenSession(trader)
		h.startFlood(client, cost, new(time.Duration))
	}
	h.RunFor(time.Second)
	trading, _ := h.OpenSession(trader)
	isStarted := false
	h.scheduler.SubmitUrgentJob(trading, cost, func(func(time.Duration)) { isStarted = true })
	h.RunFor(2 * time.Duration(float64(cost)/timeShare))
	require.True(t, isStarted)
}

func TestJobWaitsWhileItsClientDoesNotRead(t *testing.T) {
	h, trader := newHarness(t), session.NewTrader(1)
	blocked, connection := h.OpenSession(trader)
	connection.IsBlocked = true
	var total time.Duration
	h.startFlood(blocked, time.Millisecond, &total)
	reading, _ := h.OpenSession(trader)
	require.Zero(t, h.measureWait(reading))
	h.RunFor(time.Second)
	require.Zero(t, total)
	connection.IsBlocked = false
	h.RunFor(time.Second)
	require.Positive(t, total)
}

func TestUnderestimatedJobsOfOneSourceTakeOnlyItsShare(t *testing.T) {
	const estimate, heavyCost, lightCost = 500 * time.Microsecond, 15 * time.Millisecond, time.Millisecond
	h := newHarness(t)
	var heavyTotal, lightTotal, maxWait time.Duration
	var repeatJob func(client *session.Session, cost time.Duration, total *time.Duration)
	repeatJob = func(client *session.Session, cost time.Duration, total *time.Duration) {
		h.scheduler.SubmitJob(client, estimate, func(finish func(time.Duration)) {
			h.Environment.After(time.Millisecond, func() {
				*total += cost
				finish(cost)
				repeatJob(client, cost, total)
			})
		})
	}
	for range 40 {
		heavy, _ := h.OpenSession()
		light, _ := h.OpenSession()
		light.Source = handshake.ParseSource("192.0.2.1:1")
		repeatJob(heavy, heavyCost, &heavyTotal)
		repeatJob(light, lightCost, &lightTotal)
	}
	occasional, _ := h.OpenSession()
	occasional.Source = handshake.ParseSource("192.0.2.2:1")
	for range 30 {
		h.RunFor(2 * time.Second)
		maxWait = max(maxWait, h.measureWait(occasional))
	}
	require.InEpsilon(t, heavyTotal, lightTotal, 0.1)
	require.InEpsilon(t, timeShare*h.Now().Seconds(), (heavyTotal + lightTotal).Seconds(), 0.1)
	require.Less(t, maxWait, 250*time.Millisecond)
}

func TestWaitingJobOfOneSourceDelaysNoOtherSource(t *testing.T) {
	h := newHarness(t)
	for range 4 {
		client, _ := h.OpenSession()
		h.scheduler.SubmitJob(client, 5*maxPartyRunningCost, func(func(time.Duration)) {})
	}
	other, _ := h.OpenSession()
	other.Source = handshake.ParseSource("192.0.2.1:1")
	require.Zero(t, h.measureWait(other))
}

func TestIdleSourcesAreForgotten(t *testing.T) {
	h := newHarness(t)
	client, _ := h.OpenSession()
	for index := range 1000 {
		client.Source = handshake.ParseSource(fmt.Sprintf("10.0.%d.%d:1", index/256, index%256))
		h.measureWait(client)
	}
	require.LessOrEqual(t, len(h.scheduler.owners[client.GetOwner()].parties), minPrunedPartyCount)
}

func TestAnonymousSourceWithManySessionsGetsNoMoreThanAnother(t *testing.T) {
	const cost = 20 * time.Millisecond
	h := newHarness(t)
	var heavyTotal, lightTotal time.Duration
	for range 64 {
		client, _ := h.OpenSession()
		h.startFlood(client, cost, &heavyTotal)
	}
	other, _ := h.OpenSession()
	other.Source = handshake.ParseSource("192.0.2.1:1")
	h.startFlood(other, cost, &lightTotal)
	h.RunFor(time.Minute)
	require.InEpsilon(t, heavyTotal, lightTotal, 0.25)
}
