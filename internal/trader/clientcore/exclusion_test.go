package clientcore

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
)

func (h *harness) submitExclusiveOrder(id uint64, isCancelled *atomic.Bool) *Envelope {
	exclusion := &Exclusion{Nonce: id, ExpiryBatch: startBatch + 5, IsCancelled: isCancelled}
	envelope, _, err := h.core.SubmitExclusive(1, 0, exclusion, []protocol.Operation{newPlaceOrder(id)})
	require.NoError(h.t, err)
	h.advanceTime(10 * time.Millisecond)
	return envelope
}

func TestCancelWaitsForTheVerdictOfAnExclusiveOrder(t *testing.T) {
	for _, operation := range []protocol.Operation{newCancelOrder(1), {Kind: protocol.OperationCancelAll}} {
		h := newEscrowHarness(t)
		order := h.submitExclusiveOrder(1, nil)
		otherMarket := protocol.Operation{Kind: protocol.OperationCancelAll, FilterByInstrument: true, Instrument: newPlaceOrder(1).Order.Instrument + 1}
		require.True(t, h.submitOperations(1, newCancelOrder(2), otherMarket).isSealed(), "cancels of other orders")
		cancel := h.submitOperations(1, operation)
		h.HandleDisconnect(io.EOF)
		h.acceptConnection()
		h.deliverMessages(newRefusal(overloaded, order))
		h.advanceTime(100 * time.Millisecond)
		require.False(t, cancel.isSealed(), "the first gateway may hold the order")
		h.deliverMessages(newVerdictsUnder(h.newHeader(startBatch+1, 1), protocol.VerdictAdmitted, order))
		h.advanceTime(100 * time.Millisecond)
		require.Equal(t, 1, h.countCopies(cancel))
	}
}

func TestCancelWaitsForAnExclusiveOrderOnlyUntilItsExpiry(t *testing.T) {
	h := newEscrowHarness(t)
	h.submitExclusiveOrder(1, nil)
	cancel := h.submitOperations(1, newCancelOrder(1))
	require.False(t, cancel.isSealed())
	h.deliverMessages(newProgress(0, h.newCertifiedProgress(startBatch+5)))
	h.advanceTime(100 * time.Millisecond)
	require.Equal(t, 1, h.countCopies(cancel))
}

func TestCancelEndsTheRetriesOfARefusedExclusiveOrder(t *testing.T) {
	h := newEscrowHarness(t)
	order := h.submitExclusiveOrder(1, nil)
	h.deliverMessages(newRefusal(overloaded, order))
	cancel := h.submitOperations(1, newCancelOrder(1))
	require.Equal(t, 1, h.countCopies(cancel), "a cancel passes an overload")
	h.deliverMessages(newRefusal(overloaded, cancel))
	h.advanceTime(time.Second)
	require.Equal(t, 2, h.countCopies(cancel))
	require.Equal(t, 1, h.countCopies(order))
}

// A faulty gateway can forward the order after its refusal, and the matchers cannot tell that it precedes the cancel.
func TestCancelIsNotSentWhileARefusedExclusiveOrderCanBeAdmitted(t *testing.T) {
	h := newEscrowHarness(t)
	order := h.submitExclusiveOrder(1, nil)
	h.deliverMessages(newRefusal(overloaded, order))
	cancel := h.submitOperations(1, newCancelOrder(1))
	require.True(t, order.mayExecuteUnacknowledged())
	knownissue.ExpectFailure(t, 304, func(t testing.TB) { require.Zero(t, h.countCopies(cancel)) })
}

func TestCancelledExclusionIsNotSealed(t *testing.T) {
	h, isCancelled := newEscrowHarness(t), &atomic.Bool{}
	isCancelled.Store(true)
	order := h.submitExclusiveOrder(1, isCancelled)
	require.Equal(t, StatusRefused, order.Status)
	require.ErrorIs(t, order.Err, ErrExclusionCancelled)
}
