package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestHeldEnvelopeLearnsThatItsEpochHasEnded(t *testing.T) {
	h := newHarnessInEpoch(t, Config{StallTimeout: time.Hour})
	envelope := h.submitOperations(1, newPlaceOrder(1))
	probeCount := len(collectSent(h, (*kiwarav1.ClientMessage).GetGetProgress))
	h.advanceTime(maxHeartbeatInterval)
	require.Greater(t, len(collectSent(h, (*kiwarav1.ClientMessage).GetGetProgress)), probeCount)
	certificate := certifyHeader(h.newHeader(startBatch+5, 0))
	h.answerProbe(&kiwarav1.Progress{CutBatch: startBatch + 5, CutCertificate: certificate.Append(nil)})
	require.Equal(t, 1, h.countCopies(envelope))
}

func TestLargeEnvelopeIsNotHeld(t *testing.T) {
	h := newHarness(t, Config{})
	h.submitOperations(1, newPlaceOrder(1))
	envelope := h.submitOperations(1, newPlaceOrder(1))
	for range flushOperationCount - 1 {
		require.Zero(t, envelope.delivery.copyCount)
		require.Same(t, envelope, h.submitOperations(1, newPlaceOrder(1)))
	}
	require.Equal(t, 1, h.countCopies(envelope))
}

func TestOverloadedEscrowedEnvelopeIsRetriedOnce(t *testing.T) {
	h := newEscrowHarness(t)
	envelope := h.submitOperations(1, newPlaceOrder(1))
	for range 5 {
		h.deliverMessages(newRefusal(overloaded, envelope))
		h.advanceTime(time.Second)
	}
	require.Equal(t, 2, h.countCopies(envelope))
	require.Empty(t, h.finished)
}
