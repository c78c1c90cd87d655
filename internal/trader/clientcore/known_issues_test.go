package clientcore

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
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
