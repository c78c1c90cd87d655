package clientcore

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const fullEnvelopeUnits = flushOperationCount + protocol.EnvelopeCreditUnits

// newLimitedHarness has queued more orders of trader 1 than its credit covers.
func newLimitedHarness(t *testing.T) *harness {
	h := newHarness(t, Config{StallTimeout: time.Hour, MaxOperationsPerEnvelope: flushOperationCount})
	h.announceCut(&kiwarav1.Credit{OrderUnits: fullEnvelopeUnits, CancelUnits: 200, ValidMs: 1600})
	for range 20 {
		h.submitOperations(1, slices.Repeat([]protocol.Operation{newPlaceOrder(1)}, flushOperationCount)...)
	}
	return h
}

// submitTagged returns the indexes that Submit assigned.
func (h *harness) submitTagged(tag int64, operations ...protocol.Operation) (*Envelope, OperationRange) {
	envelope, firstIndex, err := h.core.Submit(1, tag, operations...)
	require.NoError(h.t, err)
	return envelope, OperationRange{firstIndex, firstIndex + len(operations)}
}

func TestRefusalSparesACancelThatSharesAnEnvelopeWithOrders(t *testing.T) {
	for message, credit := range map[string]*kiwarav1.Credit{
		noCreditMessage: nil,
		stallMessage:    {CancelUnits: 400, ValidMs: 1600},
	} {
		t.Run(message, func(t *testing.T) {
			h := newLimitedHarness(t)
			envelope, order := h.submitTagged(1, newPlaceOrder(2))
			_, withdrawnOrder := h.submitTagged(2, newPlaceOrder(3))
			_, firstCancel := h.submitTagged(3, newCancelOrder(8))
			_, requote := h.submitTagged(4, newCancelOrder(7), newPlaceOrder(4))
			_, laterOrder := h.submitTagged(5, newPlaceOrder(5))
			_, secondCancel := h.submitTagged(6, newCancelOrder(9), newCancelOrder(5))
			require.Empty(t, h.core.ExportHandle(envelope, withdrawnOrder, context.Canceled))
			if credit != nil {
				h.core.observeCredit(h.core.failover.primary, credit)
			}
			h.advanceTime(1700 * time.Millisecond)

			require.NoError(t, envelope.Err)
			require.Equal(t, 1, h.countCopies(envelope))
			require.True(t, envelope.CancelOnly)
			require.Equal(t, []protocol.Operation{newCancelOrder(8), newCancelOrder(9), newCancelOrder(5)}, envelope.AppendOperations(nil))
			require.Equal(t, []int64{3, 6, 6}, envelope.Tags)
			for submitted, expected := range map[OperationRange]OperationRange{firstCancel: {0, 1}, secondCancel: {1, 3}} {
				located, refusal := envelope.LocateOperations(submitted)
				require.NoError(t, refusal)
				require.Equal(t, expected, located)
			}
			for _, submitted := range []OperationRange{order, requote, laterOrder} {
				_, refusal := envelope.LocateOperations(submitted)
				require.ErrorContains(t, refusal, message)
			}

			refused := h.finished[len(h.finished)-1]
			require.Same(t, envelope, refused.SplitFrom)
			require.Equal(t, StatusRefused, refused.Status)
			require.ErrorContains(t, refused.Err, message)
			require.Equal(t, []protocol.Operation{newPlaceOrder(2), newCancelOrder(7), newPlaceOrder(4), newPlaceOrder(5)}, refused.AppendOperations(nil))
			require.Equal(t, []int64{1, 4, 4, 5}, refused.Tags)
			require.Zero(t, envelope.sender.credit.queuedUnits)
			h.core.Stop(context.Canceled)
			require.Zero(t, h.core.CountPendingOperations())
		})
	}
}

func TestLackOfCreditRefusesTheOrdersBehindACancelThatWaits(t *testing.T) {
	h := newLimitedHarness(t)
	var envelopes []*Envelope
	for range 30 {
		envelopes = append(envelopes, h.submitOperations(1, newPlaceOrder(2)))
		h.submitOperations(1, slices.Repeat([]protocol.Operation{newCancelOrder(9)}, flushOperationCount-1)...)
	}
	lastOrder := h.submitOperations(1, newPlaceOrder(3))
	h.advanceTime(1700 * time.Millisecond)
	require.False(t, envelopes[len(envelopes)-1].isSealed(), "the reserve for cancels is used")
	for _, envelope := range envelopes {
		require.NoError(t, envelope.Err)
		require.True(t, envelope.CancelOnly)
	}
	require.ErrorContains(t, lastOrder.Err, noCreditMessage)
}

func TestSubmitReturnsTheIndexOfACancelWhoseOwnFlushSplitsItsEnvelope(t *testing.T) {
	h := newLimitedHarness(t)
	h.submitOperations(1, newPlaceOrder(2))
	h.core.observeCredit(h.core.failover.primary, &kiwarav1.Credit{CancelUnits: 10_000, ValidMs: 1600})
	envelope, cancels := h.submitTagged(1, slices.Repeat([]protocol.Operation{newCancelOrder(9)}, flushOperationCount-1)...)
	require.True(t, envelope.submissions.isSplit)
	located, refusal := envelope.LocateOperations(cancels)
	require.NoError(t, refusal)
	require.Equal(t, OperationRange{0, flushOperationCount - 1}, located)
}

func TestEachSubmissionWaitsForItsOwnDeliveryTimeout(t *testing.T) {
	const step = 100 * time.Millisecond
	h := newHarnessInEpoch(t, Config{StallTimeout: time.Hour}) // No subkeys arrive.
	var envelopes []*Envelope
	for index := range 2 * deliveryTimeout / step {
		envelope, _ := h.submitTagged(1, []protocol.Operation{newPlaceOrder(1), newCancelOrder(9)}[index%2])
		envelopes = append(envelopes, envelope)
		for earlierIndex, earlier := range envelopes {
			switch age := (index - time.Duration(earlierIndex)) * step; {
			case age < deliveryTimeout:
				require.NoError(t, earlier.Err, "submission %d after %s", earlierIndex, age)
			case age > deliveryTimeout+maxJoinAge+step:
				require.Equal(t, StatusRefused, earlier.Status, "submission %d after %s", earlierIndex, age)
			}
		}
		h.advanceTime(step)
	}
}
