package clientcore

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

var exportedRange, remainingRange = OperationRange{0, 1}, OperationRange{1, 2}

// resealAfterHandle returns an envelope that was sealed again under escrow, after a handle for the first of its two submissions.
func resealAfterHandle(t *testing.T) (h *harness, envelope, firstVersion *Envelope, handle string) {
	h = newHarnessInEpoch(t, Config{})
	envelope = h.submitOperations(1, newPlaceOrder(1))
	require.Same(t, envelope, h.submitOperations(1, newCancelOrder(2)))
	h.advanceTime(maxHeartbeatInterval)
	h.grantAllSubkeys()
	handle, firstVersion = h.core.ExportHandle(envelope, exportedRange, context.DeadlineExceeded), new(*envelope)
	h.deliverMessages(newVerdicts(101, protocol.VerdictWrongEpoch, envelope))
	require.NotEqual(t, firstVersion.ID, envelope.ID)
	require.Equal(t, 1, h.countCopies(envelope))
	require.Equal(t, []protocol.Operation{newCancelOrder(2)}, envelope.AppendOperations(nil))
	require.Equal(t, handle, h.core.ExportHandle(envelope, exportedRange, context.Canceled), "the first version may still take effect")
	return h, envelope, firstVersion, handle
}

func TestHandleOfOneCallerLetsTheOperationsOfOthersBeSealedAgain(t *testing.T) {
	h, envelope, _, _ := resealAfterHandle(t)
	h.deliverMessages(newVerdicts(102, protocol.VerdictAdmitted, envelope))
	require.Empty(t, h.core.ExportHandle(envelope, exportedRange, context.Canceled))
	h.deliverMessages(newSettledBatch(102, envelope))
	require.Equal(t, StatusApplied, envelope.Status)
	_, refusal := envelope.LocateOperations(exportedRange)
	require.ErrorIs(t, refusal, errResealedWithoutOperations)
	located, refusal := envelope.LocateOperations(remainingRange)
	require.NoError(t, refusal)
	require.Equal(t, OperationRange{0, 1}, located)
	require.Zero(t, h.core.CountPendingOperations())
}

func TestOperationsWithAHandleShareTheStatusOfTheFirstVersion(t *testing.T) {
	for status, finishEnvelope := range map[Status]func(*harness, *Envelope){
		StatusApplied: func(h *harness, firstVersion *Envelope) { h.deliverMessages(newSettledBatch(101, firstVersion)) },
		StatusUnknown: func(h *harness, _ *Envelope) { h.core.Stop(io.EOF) },
	} {
		h, envelope, firstVersion, handle := resealAfterHandle(t)
		finishEnvelope(h, firstVersion)
		require.Equal(t, status, envelope.Status)
		require.Equal(t, []protocol.Operation{newPlaceOrder(1), newCancelOrder(2)}, envelope.AppendOperations(nil))
		for _, submitted := range []OperationRange{exportedRange, remainingRange} {
			located, refusal := envelope.LocateOperations(submitted)
			require.NoError(t, refusal)
			require.Equal(t, submitted, located)
		}
		require.Equal(t, handle, envelope.FormatHandle(testNetwork, exportedRange))
		require.Zero(t, h.core.CountPendingOperations())
	}
}

func TestLaterHandleLocatesItsOperationsInEachVersion(t *testing.T) {
	h, envelope, firstVersion, _ := resealAfterHandle(t)
	for submitted, expected := range map[OperationRange][]OperationRange{
		remainingRange: {{1, 2}, {0, 1}}, envelope.GetSubmittedRange(): {{0, 2}, {0, 1}},
	} {
		handle, err := ParseHandle(testNetwork, envelope.FormatHandle(testNetwork, submitted))
		require.NoError(t, err)
		for index, version := range []*Envelope{firstVersion, envelope} {
			outcome := &protocol.Outcome{Nonce: version.Nonce, IDPrefix: protocol.EnvelopeIDPrefix(version.ID[:]), Status: protocol.OutcomeApplied}
			require.True(t, handle.MatchesOutcome(outcome))
			require.Equal(t, expected[index], handle.GetOperations(outcome))
		}
	}
	require.True(t, envelope.canReseal())
	require.NotEmpty(t, h.core.ExportHandle(envelope, remainingRange, context.Canceled))
	require.False(t, envelope.canReseal())
}
