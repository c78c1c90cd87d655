package clientcore

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func (h *harness) requireLastCopiesInOrder(envelopes ...*Envelope) {
	h.t.Helper()
	previousOffset := -1
	for _, envelope := range envelopes {
		offset := bytes.LastIndex(h.sent, envelope.Append(nil))
		require.Greater(h.t, offset, previousOffset)
		previousOffset = offset
	}
}

func TestRefusedOrderIsNotSentAfterItsCancel(t *testing.T) {
	for _, isAcknowledged := range []bool{false, true} {
		h := newEscrowHarness(t)
		order, unrelated := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(2, newPlaceOrder(1))
		h.deliverMessages(newRefusal(overloaded, order), newRefusal(overloaded, unrelated))
		cancel := h.submitOperations(1, newCancelOrder(1))
		require.Equal(t, 1, h.countCopies(cancel), "a cancel does not wait for a refused order")
		if isAcknowledged {
			h.deliverMessages(newVerdictsUnder(h.newHeader(101, 1), protocol.VerdictAdmitted, cancel))
		}
		h.advanceTime(time.Second)
		require.Equal(t, 1, h.countCopies(order))
		require.Equal(t, 2, h.countCopies(unrelated))

		h.HandleDisconnect(io.EOF)
		h.acceptConnection()
		h.deliverMessages(newSettledBatch(101, cancel))
		h.advanceTime(time.Second)
		require.Zero(t, h.countCopies(order))
		require.Equal(t, StatusPending, order.Status, "the first gateway may have forwarded it")
	}
}

func TestRejectedOrderIsRefusedOnceItsCancelIsAdmitted(t *testing.T) {
	h := newHarness(t, Config{BundleInterval: -1, StallTimeout: time.Hour})
	order, cancel := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(1, newCancelOrder(1))
	h.deliverMessages(newVerdicts(101, protocol.VerdictUnknownKey, order))
	h.advanceTime(maxHeartbeatInterval)
	h.deliverMessages(newVerdicts(102, protocol.VerdictAdmitted, cancel))
	h.advanceTime(maxHeartbeatInterval)
	require.Equal(t, 1, h.countCopies(order))
	require.Equal(t, StatusRefused, order.Status)
}

func TestNewEnvelopesWaitForAnUnknownKey(t *testing.T) {
	h := newHarness(t, Config{BundleInterval: -1, StallTimeout: time.Hour})
	first, second := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(1, newPlaceOrder(2))
	h.deliverMessages(newVerdicts(101, protocol.VerdictUnknownKey, first, second))
	cancel := h.submitOperations(1, newCancelOrder(1))
	unrelated := h.submitOperations(2, newPlaceOrder(1))
	h.advanceTime(maxHeartbeatInterval)
	require.True(t, unrelated.isSealed())
	require.Equal(t, 2, h.countCopies(first))
	require.False(t, cancel.isSealed())
	h.deliverMessages(newVerdicts(103, protocol.VerdictAdmitted, first, second))
	h.requireLastCopiesInOrder(first, second, cancel)
}

func TestNewModeWaitsForTheVerdictOfThePreviousOne(t *testing.T) {
	h := newEscrowHarness(t)
	order := h.submitOperations(1, newPlaceOrder(1))
	h.deliverCertificate(certifyHeader(h.newHeader(101, 0)))
	cancel := h.submitOperations(1, newCancelOrder(1))
	h.deliverMessages(newVerdicts(102, protocol.VerdictWrongEpoch, order))
	require.False(t, order.IsEscrowed())
	h.requireLastCopiesInOrder(order, cancel)
}

func TestEnvelopeOfAnOldEpochIsNotResealedAfterALaterOne(t *testing.T) {
	h := newEscrowHarness(t)
	order := h.submitOperations(1, newPlaceOrder(1))
	h.deliverCertificate(certifyHeader(h.newHeader(101, 2)))
	h.advanceTime(maxRenewalDelay + time.Second)
	h.grantAllSubkeys()
	requireOpens(t, 2, h.submitOperations(1, newCancelOrder(1)))
	h.deliverMessages(newVerdictsUnder(h.newHeader(102, 2), protocol.VerdictWrongEpoch, order))
	h.advanceTime(time.Second)
	require.EqualValues(t, 1, order.Epoch)
	require.Equal(t, 1, h.countCopies(order))
}

func TestUnavailableGatewayCostsNoEnvelope(t *testing.T) {
	h := newEscrowHarness(t)
	order, cancel := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(1, newCancelOrder(1))
	h.deliverMessages(newRefusal(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, order))
	h.acceptConnection()
	h.requireLastCopiesInOrder(order, cancel)
}

// The client cannot tell whether the first gateway has lost both envelopes, holds both, or has forwarded only the cancel.
// So it resends both, with the ClientID by which the matchers reject the order once they have admitted the cancel.
func TestResentEnvelopesNameTheirClient(t *testing.T) {
	h := newRules4Harness(t, startBatch)
	order, cancel := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(1, newCancelOrder(1))
	h.advanceTime(10 * time.Millisecond)
	h.changeGateway()
	h.requireLastCopiesInOrder(order, cancel)
	require.NotZero(t, order.ClientID)
	require.Equal(t, order.ClientID, cancel.ClientID)
	require.Less(t, order.Nonce, cancel.Nonce)

	h.deliverMessages(newVerdicts(101, protocol.VerdictExpired, order), newVerdicts(101, protocol.VerdictAdmitted, cancel))
	h.advanceTime(maxHeartbeatInterval)
	require.Equal(t, 1, h.countCopies(order))
}

// Before rules 4 the matchers cannot reject the order. The client cannot tell this from a gateway that lost both envelopes.
func TestOrderWhoseRefusalIsLostIsNotSentAfterItsCancel(t *testing.T) {
	h := newEscrowHarness(t)
	order := h.submitOperations(1, newPlaceOrder(1))
	h.submitOperations(1, newCancelOrder(1))
	h.HandleDisconnect(io.EOF) // The gateway has refused the order and forwarded the cancel.
	h.acceptConnection()
	knownissue.ExpectFailure(t, 304, func(t testing.TB) { require.Zero(t, h.countCopies(order)) })
}

// The first gateway holds both envelopes, and can forward the order after the second gateway has forwarded the cancel.
// Before rules 4 only withholding the cancel would prevent that, which TestEnvelopesAreSentAtOnceAfterAFailover rules out.
func TestCancelIsNotForwardedWithoutItsResentOrder(t *testing.T) {
	h := newEscrowHarness(t)
	order, cancel := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(1, newCancelOrder(1))
	h.HandleDisconnect(io.EOF)
	h.acceptConnection()
	h.deliverMessages(newRefusal(overloaded, order))
	knownissue.ExpectFailure(t, 304, func(t testing.TB) { require.Zero(t, h.countCopies(cancel)) })
}

// The previous gateway may have forwarded the envelopes, so their reveal windows do not allow a round trip for each.
func TestEnvelopesAreSentAtOnceAfterAFailover(t *testing.T) {
	for _, h := range []*harness{newEscrowHarness(t), newHarness(t, Config{BundleInterval: -1, StallTimeout: time.Hour})} {
		var envelopes []*Envelope
		for orderID := range uint64(10) {
			envelopes = append(envelopes, h.submitOperations(1, newPlaceOrder(orderID+1)), h.submitOperations(1, newCancelOrder(orderID+1)))
		}
		h.HandleDisconnect(io.EOF)
		h.acceptConnection()
		h.requireLastCopiesInOrder(append(envelopes, h.submitOperations(1, newCancelOrder(11)))...)
	}
}
