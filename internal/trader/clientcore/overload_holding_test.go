package clientcore

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// newStalledHarness holds during an overload, and has credit for cancelUnits of cancels only.
func newStalledHarness(t *testing.T, cancelUnits uint32) *harness {
	h := newHarness(t, Config{StallTimeout: time.Hour, HoldsDuringOverload: true})
	h.announceCut(&kiwarav1.Credit{CancelUnits: cancelUnits, ValidMs: 60_000})
	return h
}

// advanceWithCuts keeps the client's cut recent.
func (h *harness) advanceWithCuts(duration time.Duration, credit *kiwarav1.Credit) {
	for range duration / h.core.view.getBatchInterval() {
		h.announceCut(credit)
		h.advanceTime(h.core.view.getBatchInterval())
	}
}

func TestHeldOrdersLeaveInOrderWhenCreditReturns(t *testing.T) {
	h, stall := newStalledHarness(t, 100), &kiwarav1.Credit{CancelUnits: 100, ValidMs: 60_000}
	var envelopes []*Envelope
	for id := range uint64(4) {
		envelopes = append(envelopes, h.submitOperations(1, newPlaceOrder(id)))
		h.advanceWithCuts(time.Second, stall)
	}
	require.False(t, slices.ContainsFunc(envelopes, (*Envelope).isSealed))
	require.Empty(t, h.finished)

	h.advanceWithCuts(400*time.Millisecond, &kiwarav1.Credit{OrderUnits: 100, CancelUnits: 100, ValidMs: 60_000})
	for index, envelope := range envelopes {
		require.Equal(t, 1, h.countCopies(envelope))
		require.True(t, index == 0 || envelopes[index-1].Nonce < envelope.Nonce)
	}
}

func TestHeldOrderIsRefusedAtTheDeliveryTimeout(t *testing.T) {
	h := newStalledHarness(t, 100)
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.advanceWithCuts(deliveryTimeout+time.Second, &kiwarav1.Credit{CancelUnits: 100, ValidMs: 60_000})
	require.Equal(t, StatusRefused, envelope.Status)
	require.ErrorContains(t, envelope.Err, stallMessage)
}

func TestCancelRefusesOnlyTheHeldOrdersBeforeIt(t *testing.T) {
	h, stall := newStalledHarness(t, 100), &kiwarav1.Credit{CancelUnits: 100, ValidMs: 60_000}
	earlier := h.submitOperations(1, newPlaceOrder(1))
	h.advanceWithCuts(time.Second, stall)
	cancel := h.submitOperations(1, newCancelOrder(1))
	h.advanceWithCuts(400*time.Millisecond, stall)
	later := h.submitOperations(1, newPlaceOrder(2))
	h.advanceWithCuts(time.Second, stall)
	require.Equal(t, StatusRefused, earlier.Status)
	require.Equal(t, 1, h.countCopies(cancel))
	require.NoError(t, later.Err)
	require.False(t, later.isSealed())
}

func TestCancelsBeyondTheirReserveAreHeld(t *testing.T) {
	h := newStalledHarness(t, 1)
	var envelopes []*Envelope
	for range 3 {
		envelopes = append(envelopes, h.submitOperations(1, slices.Repeat([]protocol.Operation{newCancelOrder(9)}, protocol.MaxBodyOperations)...))
	}
	h.advanceWithCuts(time.Second, &kiwarav1.Credit{CancelUnits: 1, ValidMs: 60_000})
	require.False(t, envelopes[2].isSealed())
	require.NoError(t, envelopes[2].Err)
}
