package clientcore

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// pauseProcess advances the clock while no timer fires.
func (h *harness) pauseProcess(duration time.Duration) {
	h.now = h.now.Add(duration)
	for i := range h.timers {
		if h.timers[i].deadline.Before(h.now) {
			h.timers[i].deadline = h.now
		}
	}
}

func TestExpiryFollowsTheLastCutAfterAPause(t *testing.T) {
	for _, readsBacklogFirst := range []bool{false, true} {
		h := newHarness(t, Config{BundleInterval: -1})
		if h.pauseProcess(7 * time.Second); readsBacklogFirst {
			h.advanceTime(0)
			h.deliverMessages(newSettledBatch(startBatch + 1))
		}
		first, second := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(2, newPlaceOrder(2))
		h.answerProgress(startBatch + 35)
		for _, envelope := range []*Envelope{first, second, h.submitOperations(1, newPlaceOrder(3))} {
			require.Equal(t, startBatch+35+h.core.config.ExpiryBatches, envelope.ExpiryBatch)
			require.Equal(t, 1, h.countCopies(envelope))
		}
		require.Len(t, collectSent(h, (*kiwarav1.ClientMessage).GetGetProgress), 1)
	}
}

func TestExpiryFollowsTheLastCutAfterAnOutage(t *testing.T) {
	h := newHarness(t, Config{StallTimeout: time.Hour})
	h.HandleDisconnect(io.EOF)
	h.advanceTime(time.Minute)
	overdue := h.submitOperations(1, newPlaceOrder(1))
	h.advanceTime(deliveryTimeout + time.Second)
	require.Equal(t, StatusRefused, overdue.Status)

	envelope := h.submitOperations(1, newPlaceOrder(2))
	h.cutBatch += 330
	h.acceptConnection()
	require.Equal(t, startBatch+330+h.core.config.ExpiryBatches, envelope.ExpiryBatch)
	require.Equal(t, []int{0, 1}, []int{h.countCopies(overdue), h.countCopies(envelope)})
}

func TestIdleClientSealsWithoutARoundTrip(t *testing.T) {
	h := newHarness(t, Config{StallTimeout: time.Hour})
	h.advanceTime(time.Minute)
	require.Equal(t, 1, h.countCopies(h.submitOperations(1, newPlaceOrder(1))))
}
