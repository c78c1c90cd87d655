package clientcore

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/escrow/escrowtest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// newHeader returns a cut of the current time, unless the client has seen a later batch: batch times never decrease.
func (h *harness) newHeader(batch uint64, epoch uint32) protocol.CutHeader {
	header := protocol.CutHeader{Batch: batch, TimeMS: h.now.UnixMilli(), Epoch: epoch}
	if seen := h.core.GetSeenCut(); batch < seen.Batch {
		header.TimeMS = min(header.TimeMS, seen.TimeMS)
	}
	return header
}

func (h *harness) deliverCertificate(certificate protocol.CutCertificate) {
	h.deliverMessages(newProgress(0, &kiwarav1.Progress{CutBatch: certificate.Header.Batch, CutCertificate: certificate.Append(nil)}))
}

// grantSubkeys lets matchers answer every request so far. Matchers 0 and 1 send wrong subkeys.
func (h *harness) grantSubkeys(matchers ...int) {
	var encoded []byte
	for _, message := range collectSent(h, (*kiwarav1.ClientMessage).GetRequestSubkeys) {
		requests, err := escrow.DecodeSubkeyRequests(message.Requests)
		require.NoError(h.t, err)
		for _, request := range requests {
			for _, matcher := range matchers {
				keyring := escrowtest.NewKeyring(testNetwork, request.Epoch, matcher)
				if matcher < 2 {
					keyring = escrow.NewKeyring(testNetwork, request.Epoch, matcher, make([]escrow.Key, len(escrow.ListHeldSetIndexes(testNetwork, matcher))))
				}
				response := keyring.GrantSubkeys(testNetwork, protocoltest.DeriveKey("matcher", matcher), startBatch, request)[0]
				encoded = response.Append(encoded)
			}
		}
	}
	h.deliverMessages(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_SubkeyResponses{SubkeyResponses: &kiwarav1.SubkeyResponses{Responses: encoded}}})
}

func (h *harness) grantAllSubkeys() { h.grantSubkeys(0, 1, 2, 3, 4, 5, 6) }

// newEscrowHarness returns a harness whose traders have the subkeys of epoch 1.
func newEscrowHarness(t *testing.T) *harness {
	h := newHarnessInEpoch(t, Config{BundleInterval: -1, StallTimeout: time.Hour})
	h.advanceTime(maxHeartbeatInterval)
	h.grantAllSubkeys()
	require.True(t, h.core.IsSetupComplete())
	return h
}

func requireOpens(t *testing.T, epoch uint32, envelope *Envelope) {
	t.Helper()
	require.Equal(t, epoch, envelope.Epoch)
	key := escrowtest.NewSubkeys(testNetwork, epoch, envelope.Trader, envelope.Key).DeriveEnvelopeKey(envelope.GetKeyInput())
	require.Equal(t, [][]byte{envelope.Body}, escrow.OpenEnvelopes(testNetwork, []*protocol.Envelope{&envelope.Envelope}, key[:]))
}

func TestEscrowedEnvelopeWaitsForSubkeysAndIsNeverRevealed(t *testing.T) {
	h := newHarnessInEpoch(t, Config{BundleInterval: -1, MaxOperationsPerEnvelope: 1})
	order, cancel := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(1, newCancelOrder(1))
	h.grantSubkeys(0, 1, 2, 3, 4, 5)
	require.Empty(t, collectSent(h, (*kiwarav1.ClientMessage).GetSubmit))
	h.grantSubkeys(6)
	requireOpens(t, 1, order)
	require.Equal(t, 1, h.countCopies(order))
	require.Less(t, order.Nonce, cancel.Nonce)

	h.deliverMessages(newVerdictsUnder(h.newHeader(101, 1), protocol.VerdictAdmitted, order))
	require.NoError(t, order.BuildAcknowledgment(testNetwork).Verify(testNetwork))
	require.False(t, h.hasSentPlaintext(order))
	h.HandleDisconnect(io.EOF)
	h.acceptConnection()
	require.Empty(t, collectSent(h, (*kiwarav1.ClientMessage).GetReveal))
}

func TestAcknowledgmentMayFollowTheOutcome(t *testing.T) {
	h := newEscrowHarness(t)
	var reported []*Envelope
	h.core.finisher.onAcknowledged = func(envelope *Envelope) { reported = append(reported, envelope) }
	late, lost := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(1, newPlaceOrder(2))
	h.deliverMessages(newSettledBatch(101, late, lost))
	require.Equal(t, StatusApplied, late.Status)
	require.Empty(t, reported)

	h.deliverMessages(newVerdictsUnder(h.newHeader(101, 1), protocol.VerdictAdmitted, late))
	require.Equal(t, []*Envelope{late}, reported)
	require.NoError(t, late.BuildAcknowledgment(testNetwork).Verify(testNetwork))

	stopped := h.submitOperations(1, newPlaceOrder(3))
	h.advanceTime(lateAcknowledgmentTimeout + maxHeartbeatInterval)
	h.deliverMessages(newSettledBatch(102, stopped))
	require.Equal(t, []*Envelope{late, lost}, reported)
	require.Nil(t, lost.BuildAcknowledgment(testNetwork))

	h.core.Stop(io.EOF)
	require.Equal(t, []*Envelope{late, lost, stopped}, reported)
}

func TestMissingSubkeysRefuse(t *testing.T) {
	h := newHarnessInEpoch(t, Config{StallTimeout: time.Hour})
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.advanceTime(deliveryTimeout + time.Second)
	require.Equal(t, StatusRefused, envelope.Status)
	require.ErrorContains(t, envelope.Err, "escrow subkeys")
	require.Greater(t, len(collectSent(h, (*kiwarav1.ClientMessage).GetRequestSubkeys)), 2)
}

func TestOldOrForgedHeaderSealsNothing(t *testing.T) {
	h := newEscrowHarness(t)
	replayed := certifyHeader(h.newHeader(101, 1))
	h.advanceTime(maxHeaderAge)
	h.deliverCertificate(replayed)
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.advanceTime(deliveryTimeout + time.Second)
	require.Equal(t, StatusRefused, envelope.Status)
	require.ErrorContains(t, envelope.Err, "the clock is wrong or the network is stalled")

	replayed.Header = h.newHeader(500, 1)
	h.deliverCertificate(replayed)
	require.Equal(t, []int{0, 1}, h.dialed)
}

func TestRefusedEscrowedEnvelopeMayStillExecute(t *testing.T) {
	h := newEscrowHarness(t)
	applied, expired := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(1, newPlaceOrder(2))
	h.deliverMessages(newRefusal(overloaded, applied), newRefusal(overloaded, expired))
	h.advanceTime(time.Second)
	require.Empty(t, h.finished)
	require.Equal(t, 2, h.countCopies(applied))

	h.deliverCertificate(certifyHeader(h.newHeader(expired.ExpiryBatch, 1)))
	h.deliverMessages(newSettledBatch(startBatch+20, applied), newSettledBatch(expired.ExpiryBatch))
	h.acceptConnection()
	h.answerHistory(newSettledBatch(expired.ExpiryBatch))
	h.selectConnection(0)
	abandoned := h.submitOperations(1, newPlaceOrder(3))
	h.deliverMessages(newRefusal(overloaded, abandoned))
	h.core.Stop(io.EOF)
	require.Equal(t, []Status{StatusApplied, StatusExpired, StatusUnknown}, []Status{applied.Status, expired.Status, abandoned.Status})
	require.ErrorContains(t, expired.Err, "overloaded")
}

func TestModeSwitchResealsUnderOneNonce(t *testing.T) {
	for _, isFirstVersionAdmitted := range []bool{false, true} {
		h := newHarness(t, Config{BundleInterval: -1})
		order, cancel := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(1, newCancelOrder(1))
		first := *order
		h.deliverMessages(newVerdictsUnder(h.newHeader(101, 1), protocol.VerdictWrongEpoch, order))
		h.grantAllSubkeys()
		requireOpens(t, 1, order)
		requireOpens(t, 1, cancel)
		require.Equal(t, []uint64{first.Nonce, first.ExpiryBatch}, []uint64{order.Nonce, order.ExpiryBatch})
		require.NotEqual(t, first.salt, order.salt)
		require.Equal(t, 1, h.countCopies(order))

		admitted, rejected := new(*order), &first
		if isFirstVersionAdmitted {
			admitted, rejected = rejected, admitted
		}
		h.deliverMessages(newVerdicts(102, protocol.VerdictNonceReused, rejected), newOutcomes(102, protocol.OutcomeNonceReused, rejected))
		require.Empty(t, h.finished)
		h.deliverMessages(newVerdicts(103, protocol.VerdictAdmitted, admitted), newSettledBatch(103, admitted))
		require.Equal(t, StatusApplied, order.Status)
		require.Equal(t, admitted.ID, order.ID)
		require.Equal(t, isFirstVersionAdmitted, h.hasSentPlaintext(order))
	}
}

func TestSwitchToTraderRevealsReseals(t *testing.T) {
	h := newEscrowHarness(t)
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.deliverMessages(newVerdicts(101, protocol.VerdictWrongEpoch, envelope))
	require.False(t, envelope.IsEscrowed())
	require.Equal(t, 1, h.countCopies(envelope))
	h.deliverMessages(newRefusal(overloaded, envelope), newRefusal(overloaded, envelope))
	require.Empty(t, h.finished, "the escrowed version can take effect if escrow returns")
	h.deliverMessages(newVerdicts(102, protocol.VerdictAdmitted, envelope))
	require.True(t, h.hasSentPlaintext(envelope))
}

func TestNewEpochDelaysNoEnvelope(t *testing.T) {
	h := newEscrowHarness(t)
	h.deliverCertificate(certifyHeader(h.newHeader(101, 2)))
	requireOpens(t, 1, h.submitOperations(1, newPlaceOrder(1)))
	h.advanceTime(maxRenewalDelay + time.Second)
	h.grantAllSubkeys()
	requireOpens(t, 2, h.submitOperations(1, newPlaceOrder(2)))
}

func TestHandleNamesEveryVersion(t *testing.T) {
	h := newEscrowHarness(t)
	resealed, exported := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(1, newPlaceOrder(2))
	firstID, text := resealed.ID, h.core.ExportHandle(exported, OperationRange{0, 1}, context.Canceled)
	h.deliverMessages(newVerdicts(101, protocol.VerdictWrongEpoch, resealed, exported))
	require.Equal(t, text, exported.FormatHandle(testNetwork, OperationRange{0, 1}), "an exported handle stays complete")

	handle, err := ParseHandle(testNetwork, resealed.FormatHandle(testNetwork, OperationRange{0, 1}))
	require.NoError(t, err)
	require.Equal(t, &Handle{1, resealed.Nonce, 101, resealed.ExpiryBatch, OperationRange{0, 1}, []protocol.EnvelopeIDPrefix{[16]byte(resealed.ID[:]), [16]byte(firstID[:])}, nil}, handle)
	for _, invalid := range []string{"", "!", text[:20], text[:10] + "-" + text[11:]} {
		_, err := ParseHandle(testNetwork, invalid)
		require.ErrorContains(t, err, "handle")
	}
}

func TestHandleOfAnUnsealedEnvelope(t *testing.T) {
	h := newHarness(t, Config{})
	h.submitOperations(1, newPlaceOrder(1))
	open := h.submitOperations(1, newPlaceOrder(2))
	require.NotEmpty(t, h.core.ExportHandle(open, OperationRange{0, 1}, context.Canceled))
	require.Equal(t, 1, h.countCopies(open))

	h.pauseProcess(time.Minute)
	held := h.submitOperations(1, newPlaceOrder(3))
	require.Empty(t, h.core.ExportHandle(held, OperationRange{0, 1}, context.Canceled))
	h.answerProgress(400)
	require.Equal(t, StatusRefused, held.Status)
	require.Len(t, collectSent(h, (*kiwarav1.ClientMessage).GetSubmit), 2)
}

// The batch time never decreases, so it stays ahead long after three matchers' clocks were.
func TestHeaderFromTheFutureStopsNoOrder(t *testing.T) {
	h := newEscrowHarness(t)
	h.advanceTime(maxHeaderAge)
	header := h.newHeader(101, 1)
	header.TimeMS += time.Hour.Milliseconds()
	h.deliverCertificate(certifyHeader(header))
	requireOpens(t, 1, h.submitOperations(1, newPlaceOrder(1)))
}

// An over-quota envelope uses its nonce, so no other version can take effect.
func TestResealedEnvelopeEndsOverQuota(t *testing.T) {
	h := newEscrowHarness(t)
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.deliverMessages(newVerdicts(101, protocol.VerdictWrongEpoch, envelope))
	h.deliverMessages(newVerdicts(102, protocol.VerdictOverQuota, envelope), newOutcomes(102, protocol.OutcomeOverQuota, envelope))
	require.Equal(t, StatusOverQuota, envelope.Status)
}

// The gateway could otherwise store the envelope, and have it executed a day later.
func TestUncertifiedDistantCutSealsNothing(t *testing.T) {
	for _, cutBatch := range []uint64{startBatch + 432_000, 1 << 63} {
		h := newEscrowHarness(t)
		h.deliverMessages(newProgress(0, &kiwarav1.Progress{CutBatch: cutBatch}))
		envelope := h.submitOperations(1, newPlaceOrder(1))
		h.advanceTime(deliveryTimeout + time.Second)
		require.Equal(t, StatusRefused, envelope.Status)
		require.Empty(t, collectSent(h, (*kiwarav1.ClientMessage).GetSubmit))
	}
}

func TestTimeoutOfOneCallerKeepsTheOperationsOfOthers(t *testing.T) {
	h := newHarnessInEpoch(t, Config{})
	envelope := h.submitOperations(1, newPlaceOrder(1))
	require.Same(t, envelope, h.submitOperations(1, newCancelOrder(2)))
	h.core.ExportHandle(envelope, OperationRange{0, 1}, context.DeadlineExceeded)
	require.False(t, envelope.isFinal())
	_, firstIndex, err := h.core.Submit(1, 0, newCancelOrder(3))
	require.NoError(t, err)
	require.Equal(t, 2, h.core.CountPendingOperations())

	h.grantAllSubkeys()
	require.True(t, envelope.isSealed() && envelope.CancelOnly)
	require.Equal(t, []protocol.Operation{newCancelOrder(2), newCancelOrder(3)}, envelope.AppendOperations(nil))
	require.Zero(t, envelope.sender.credit.queuedUnits)
	require.Empty(t, h.core.ExportHandle(envelope, OperationRange{0, 1}, context.Canceled))
	_, refusal := envelope.LocateOperations(OperationRange{0, 1})
	require.ErrorIs(t, refusal, context.DeadlineExceeded)
	handle, err := ParseHandle(testNetwork, h.core.ExportHandle(envelope, OperationRange{firstIndex, firstIndex + 1}, context.Canceled))
	require.NoError(t, err)
	require.Equal(t, OperationRange{1, 2}, handle.Operations)
}

func TestActiveTraderRenewsBeforeAnIdleOne(t *testing.T) {
	h := newEscrowHarness(t)
	listRenewingTraders := func() (traders []protocol.TraderID) {
		h.advanceTime(maxHeartbeatInterval)
		for _, message := range collectSent(h, (*kiwarav1.ClientMessage).GetRequestSubkeys) {
			requests, err := escrow.DecodeSubkeyRequests(message.Requests)
			require.NoError(t, err)
			for _, request := range requests {
				if request.Epoch == 2 {
					traders = append(traders, request.Trader)
				}
			}
		}
		return traders
	}
	h.deliverCertificate(certifyHeader(h.newHeader(101, 2)))
	for range maxPreviousEpochUses - 1 {
		requireOpens(t, 1, h.submitOperations(2, newPlaceOrder(1)))
	}
	require.Empty(t, listRenewingTraders())
	requireOpens(t, 1, h.submitOperations(2, newPlaceOrder(1)))
	require.Equal(t, []protocol.TraderID{2}, listRenewingTraders())
	h.grantAllSubkeys()
	requireOpens(t, 2, h.submitOperations(2, newPlaceOrder(1)))
	requireOpens(t, 1, h.submitOperations(1, newPlaceOrder(1)))
}
