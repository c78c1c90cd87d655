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

func TestRefusalsInAStallUseNoRetryOfACancel(t *testing.T) {
	const stallRefusalCount = 5
	h := newEscrowHarness(t)
	order, cancel := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(1, newCancelOrder(1))
	for range stallRefusalCount {
		for _, envelope := range []*Envelope{order, cancel} {
			message := newRefusal(overloaded, envelope)
			message.GetRefusal().Credit = &kiwarav1.Credit{ValidMs: 200}
			h.deliverMessages(message)
		}
		h.advanceTime(maxHeartbeatInterval)
	}
	require.Equal(t, maxOverloadedCopies, h.countCopies(order))
	require.Equal(t, stallRefusalCount+1, h.countCopies(cancel))

	for range 2 * maxOverloadedCopies {
		h.deliverMessages(newRefusal(overloaded, cancel))
		h.advanceTime(maxHeartbeatInterval)
	}
	require.Equal(t, stallRefusalCount+maxOverloadedCopies, h.countCopies(cancel), "an overload still bounds the copies")
}
