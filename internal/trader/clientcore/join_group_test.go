package clientcore

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

const offlineStep = 100 * time.Millisecond

func newOfflineHarness(t *testing.T) *harness {
	h := newHarness(t, Config{StallTimeout: time.Hour})
	h.HandleDisconnect(io.EOF)
	h.advanceTime(time.Minute)
	return h
}

// Bug 1841.
func TestOfflineBacklogSharesEnvelopesAndKeepsEachDeliveryTimeout(t *testing.T) {
	for duration, expectedEnvelopeCount := range map[time.Duration]int{4 * time.Second: 1, 7 * time.Second: 2, 13 * time.Second: 2} {
		h := newOfflineHarness(t)
		var envelopes []*Envelope
		var ranges []OperationRange
		var operations, waiting []protocol.Operation
		for index := range int(duration / offlineStep) {
			operation := []protocol.Operation{newPlaceOrder(uint64(index + 1)), newCancelOrder(uint64(index + 1))}[index%2]
			envelope, submitted := h.submitTagged(int64(index), operation)
			envelopes, ranges, operations = append(envelopes, envelope), append(ranges, submitted), append(operations, operation)
			h.advanceTime(offlineStep)
			waiting = nil
			for earlierIndex, earlier := range envelopes {
				_, refusal := earlier.LocateOperations(ranges[earlierIndex])
				age, isRefused := time.Duration(index+1-earlierIndex)*offlineStep, refusal != nil || earlier.Status == StatusRefused
				if age < deliveryTimeout || age > deliveryTimeout+maxJoinAge {
					require.Equal(t, age >= deliveryTimeout, isRefused, "submission %d after %s", earlierIndex, age)
				}
				if !isRefused {
					waiting = append(waiting, operations[earlierIndex])
				}
			}
		}
		var refused []protocol.Operation
		for _, finished := range h.finished {
			require.Equal(t, StatusRefused, finished.Status)
			refused = finished.AppendOperations(refused)
		}
		require.Equal(t, operations, append(refused, waiting...))
		require.Equal(t, len(waiting), h.core.CountPendingOperations())

		h.acceptConnection()
		var sent []protocol.Operation
		for _, entry := range h.core.outbox.pending {
			require.Equal(t, 1, h.countCopies(entry.envelope))
			sent = entry.envelope.AppendOperations(sent)
		}
		require.Equal(t, waiting, sent)
		require.Len(t, h.core.outbox.pending, expectedEnvelopeCount, "outage of %s", duration)
		require.Zero(t, envelopes[0].sender.credit.queuedUnits)
	}
}

func TestWithdrawnJoinGroupCausesNoEmptyEnvelope(t *testing.T) {
	for withdrawnIndex := range 2 {
		h := newOfflineHarness(t)
		envelope, first := h.submitTagged(0, newPlaceOrder(1))
		h.advanceTime(time.Second)
		_, second := h.submitTagged(1, newCancelOrder(2))
		require.Empty(t, h.core.ExportHandle(envelope, []OperationRange{first, second}[withdrawnIndex], context.Canceled))
		h.advanceTime(deliveryTimeout - offlineStep)
		require.Equal(t, withdrawnIndex == 1, envelope.isFinal())
		h.advanceTime(2 * offlineStep)
		require.Equal(t, []*Envelope{envelope}, h.finished)
		require.Equal(t, []int64{int64(1 - withdrawnIndex)}, envelope.Tags)
		require.Zero(t, h.core.CountPendingOperations())
	}
}

func TestOverdueCancelDoesNotSpareItsEnvelope(t *testing.T) {
	h := newOfflineHarness(t)
	envelope, _ := h.submitTagged(0, newPlaceOrder(1))
	h.submitTagged(1, newCancelOrder(2))
	h.submitTagged(2, newPlaceOrder(3))
	h.advanceTime(time.Second)
	h.submitTagged(3, newPlaceOrder(4))
	require.True(t, envelope.hasCancelSubmission())
	h.advanceTime(deliveryTimeout - offlineStep)
	require.Equal(t, []int64{3}, envelope.Tags)
	require.False(t, envelope.hasCancelSubmission())
}
