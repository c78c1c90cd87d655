package clientcore

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
)

func TestHandleOfOneCallerLetsTheOperationsOfOthersBeSealedAgain(t *testing.T) {
	h := newHarness(t, Config{})
	h.submitOperations(1, newPlaceOrder(3))
	envelope := h.submitOperations(1, newPlaceOrder(1))
	require.Same(t, envelope, h.submitOperations(1, newCancelOrder(2)))
	h.core.ExportHandle(envelope, OperationRange{0, 1}, context.DeadlineExceeded)
	require.True(t, envelope.isSealed())
	knownissue.ExpectFailure(t, 319, func(t testing.TB) { require.True(t, envelope.canReseal()) })
}

// The matchers apply a quota max_unsettled_batches after its change, and Authenticated does not say how old it is.
func TestQuotaThatWasJustRaisedIsNotUsedYet(t *testing.T) {
	const previousSlots = 1024
	h := newQuotaHarness(t, 8*previousSlots)
	for range 8 {
		h.submitOperations(1, slices.Repeat([]protocol.Operation{newPlaceOrder(1)}, protocol.MaxBodyOperations)...)
	}
	slots := h.cutBatchWith(startBatch+1, protocol.VerdictOverQuota)
	knownissue.ExpectFailure(t, 333, func(t testing.TB) { require.LessOrEqual(t, slots, previousSlots) })
}
