package clientcore

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// newStandbyHarness scripts the primary, at gateway 0. Connection 1 is the standby.
func newStandbyHarness(t *testing.T) *harness {
	h := startHarness(t, Config{BundleInterval: -1}, 0)
	require.False(t, h.core.IsSetupComplete())
	h.advanceTime(maxFirstStandbyDelay)
	h.acceptConnection()
	require.True(t, h.core.IsSetupComplete())
	require.Len(t, collectSent(h, (*kiwarav1.ClientMessage).GetAuthenticate), 1)
	require.False(t, h.hasSubscribed())
	return h.selectConnection(0)
}

func (h *harness) selectConnection(index int) *harness {
	h.testConnection = h.connections[index]
	return h
}

func (h *harness) hasSubscribed() bool {
	return len(collectSent(h, (*kiwarav1.ClientMessage).GetSubscribe)) > 0
}

// runGateways advances the time while each connection in cutBatches answers its probes with that batch.
func (h *harness) runGateways(duration time.Duration, cutBatches map[int]uint64) {
	for range duration / time.Millisecond {
		h.advanceTime(time.Millisecond)
		for index, connection := range h.connections {
			if cutBatch, isAlive := cutBatches[index]; isAlive && !connection.Receiver.(*link).probedAt.IsZero() {
				h.selectConnection(index).answerProgress(cutBatch)
			}
		}
	}
}

func TestOverdueEnvelopeIsResentWithoutAHandshake(t *testing.T) {
	h := newStandbyHarness(t)
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.runGateways(230*time.Millisecond, map[int]uint64{1: startBatch})
	require.Zero(t, h.selectConnection(1).countCopies(envelope))
	h.runGateways(70*time.Millisecond, map[int]uint64{1: startBatch})
	require.Equal(t, 1, h.countCopies(envelope))
	require.Equal(t, new(uint32(0)), collectSent(h, (*kiwarav1.ClientMessage).GetSubmit)[0].PreviousGateway)
	require.True(t, h.hasSubscribed())
	require.Equal(t, []int{0, 1}, h.dialed)

	// The first gateway resumes. Its acknowledgment counts, and its stream does not.
	h.selectConnection(0).deliverMessages(newVerdicts(101, protocol.VerdictAdmitted, envelope), newSettledBatch(101, envelope))
	require.True(t, h.hasSentPlaintext(envelope))
	require.Len(t, collectSent(h, (*kiwarav1.ClientMessage).GetUnsubscribe), 1)
	settled := newSettledBatch(101, envelope)
	settled.RequestId = h.core.settlements.id
	h.selectConnection(1).deliverMessages(settled)
	require.Equal(t, []uint64{101}, h.settlements)
	require.Equal(t, StatusApplied, envelope.Status)

	h.confirmSubscription()
	h.runGateways(time.Minute, map[int]uint64{0: 101, 1: 101})
	require.Zero(t, h.core.failover.primary.gateway, "the client returns to its first choice")
	require.Equal(t, []int{0, 1}, h.dialed)
}

func TestOverdueOutcomeMovesTheStream(t *testing.T) {
	h := newStandbyHarness(t)
	h.deliverMessages(newVerdicts(101, protocol.VerdictAdmitted, h.submitOperations(1, newPlaceOrder(1))))
	h.runGateways(450*time.Millisecond, map[int]uint64{1: 102})
	require.True(t, h.selectConnection(1).hasSubscribed())
}

func TestStalledNetworkCausesNoResend(t *testing.T) {
	h := newStandbyHarness(t)
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.runGateways(10*time.Second, map[int]uint64{0: startBatch, 1: startBatch})
	require.Zero(t, h.selectConnection(1).countCopies(envelope))
	require.False(t, h.hasSubscribed())
	require.Equal(t, []int{0, 1}, h.dialed)
}

func TestGatewayThatAnswersButDoesNotForwardIsLeftForLongerEachTime(t *testing.T) {
	h, cutBatch := newStandbyHarness(t), uint64(startBatch)
	for _, expectedPenalty := range []time.Duration{5 * time.Second, 20 * time.Second, 80 * time.Second} {
		h.core.failover.answerBackoff = timeoutBackoff{} // The scripted gateways send no empty batches, whose absence raises it.
		envelope := h.submitOperations(1, newPlaceOrder(1))
		h.runGateways(600*time.Millisecond, map[int]uint64{0: cutBatch, 1: cutBatch + 2})
		require.Equal(t, 1, h.selectConnection(1).countCopies(envelope), "penalty %s", expectedPenalty)
		h.confirmSubscription()
		cutBatch += 3
		h.deliverMessages(newVerdicts(cutBatch, protocol.VerdictOverQuota, envelope))
		h.runGateways(expectedPenalty-time.Second, map[int]uint64{0: cutBatch, 1: cutBatch})
		require.Equal(t, 1, h.core.failover.primary.gateway)
		h.runGateways(time.Minute, map[int]uint64{0: cutBatch, 1: cutBatch})
		require.Zero(t, h.core.failover.primary.gateway)
	}
}

func TestClosedPrimaryIsReplacedByTheStandby(t *testing.T) {
	h := newStandbyHarness(t)
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.HandleDisconnect(io.EOF)
	require.Equal(t, 1, h.selectConnection(1).countCopies(envelope))
	h.confirmSubscription()
	h.runGateways(minStandbyDelay, map[int]uint64{1: startBatch})
	require.Equal(t, []int{0, 1}, h.dialed)
	h.runGateways(maxReplacementStandbyDelay, map[int]uint64{1: startBatch})
	require.Equal(t, []int{0, 1, 0}, h.dialed[:3])
}

func TestFailedGatewaysAreTriedLast(t *testing.T) {
	order, now := gatewayOrder{configured: []int{2, 0, 1}, getSite: func(int) string { return "" }}, time.Unix(1000, 0)
	for _, expected := range []int{2, 0, 1, 2} {
		require.Equal(t, expected, order.selectGateway(nil, now))
		order.recordFailure(expected, now)
	}
	require.Equal(t, 1, order.selectGateway([]int{0}, now))
	require.Equal(t, 2, order.selectGateway([]int{0}, now.Add(2*failureMemory)))
}

// makeRoundTripSlow settles late reveals until the client measures its round trip, which takes 170 ms.
func (h *harness) makeRoundTripSlow() (held *Envelope) {
	h.runGateways(minRatedConnectionAge, map[int]uint64{0: startBatch})
	for offset := range uint64(busyLateBatches) {
		h.settleEnvelope(startBatch+1+offset, 1, protocol.OutcomeUnrevealed)
	}
	for sampleIndex := range slowSampleCount {
		h.advanceTime(170 * time.Millisecond)
		if h.answerProgress(startBatch + 2); sampleIndex == 0 {
			held = h.submitOperations(1, newPlaceOrder(1))
		}
	}
	h.advanceTime(0)
	return held
}

func TestRoundTripBeyondTheRevealWindowRefusesBeforeCommitting(t *testing.T) {
	h := newHarness(t, Config{BundleInterval: -1})
	held := h.makeRoundTripSlow()
	require.Equal(t, StatusRefused, held.Status)
	require.ErrorContains(t, held.Err, "the round trip to gateway 0 takes 170ms, so a reveal would miss the reveal window of 150ms")
	require.Len(t, collectSent(h, (*kiwarav1.ClientMessage).GetSubmit), busyLateBatches)

	h.runGateways(maxHeartbeatInterval, map[int]uint64{0: startBatch + 3})
	require.Equal(t, 1, h.countCopies(h.submitOperations(1, newPlaceOrder(2))))
}

func TestDistantGatewayIsReplacedByANearStandby(t *testing.T) {
	h := newStandbyHarness(t)
	h.makeRoundTripSlow()
	h.runGateways(maxHeartbeatInterval, map[int]uint64{1: startBatch + 3})
	require.EqualValues(t, startBatch+busyLateBatches, collectSent(h.selectConnection(1), (*kiwarav1.ClientMessage).GetSubscribe)[0].GetAfterBatch())
	require.Equal(t, 1, h.countCopies(h.submitOperations(1, newPlaceOrder(2))))
}

func TestBusyGatewayIsNotLeftForAFasterProbe(t *testing.T) {
	h := newStandbyHarness(t)
	envelope := h.submitOperations(1, newPlaceOrder(1))
	for _, delay := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond} {
		for h.core.failover.primary.probedAt.IsZero() {
			h.advanceTime(time.Millisecond)
		}
		h.runGateways(delay, map[int]uint64{1: startBatch})
		h.selectConnection(0).answerProgress(startBatch)
	}
	require.Zero(t, h.selectConnection(1).countCopies(envelope))
	h.runGateways(900*time.Millisecond, map[int]uint64{1: startBatch})
	require.Equal(t, 1, h.selectConnection(1).countCopies(envelope))
}

func TestStandbyCannotSettleABatch(t *testing.T) {
	h := newStandbyHarness(t)
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.selectConnection(1).deliverMessages(newSettledBatch(envelope.ExpiryBatch))
	h.selectConnection(0).deliverMessages(newSettledBatch(startBatch+1, envelope))
	require.Equal(t, StatusApplied, envelope.Status)
}

func TestStandbyAdvancesTheExpiryOnlyWithACertificate(t *testing.T) {
	h := newStandbyHarness(t)
	expiryBatch := h.submitOperations(1, newPlaceOrder(1)).ExpiryBatch
	h.selectConnection(1).deliverMessages(newProgress(0, &kiwarav1.Progress{CutBatch: 1 << 40}), newProgress(probeIDFlag, &kiwarav1.Progress{CutBatch: 1 << 41}))
	require.Equal(t, expiryBatch, h.submitOperations(1, newPlaceOrder(2)).ExpiryBatch)
	h.deliverCertificate(certifyHeader(h.newHeader(startBatch+10, 0)))
	require.Equal(t, expiryBatch+10, h.submitOperations(1, newPlaceOrder(3)).ExpiryBatch)
}

func TestEveryGatewayThatAcknowledgesGetsTheReveal(t *testing.T) {
	h := newStandbyHarness(t)
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.runGateways(400*time.Millisecond, map[int]uint64{1: startBatch})
	for _, index := range []int{1, 0} {
		require.False(t, h.selectConnection(index).hasSentPlaintext(envelope))
		h.deliverMessages(newVerdicts(101, protocol.VerdictAdmitted, envelope))
		require.True(t, h.hasSentPlaintext(envelope), "connection %d", index)
	}
}

func TestFalseCutEndsWithItsGateway(t *testing.T) {
	for _, h := range []*harness{newStandbyHarness(t), newHarness(t, Config{BundleInterval: -1})} {
		pending := h.submitOperations(1, newPlaceOrder(1))
		h.deliverMessages(newProgress(0, &kiwarav1.Progress{CutBatch: 1 << 40}))
		h.HandleDisconnect(io.EOF)
		if h.selectConnection(1); h.core.config.DisableStandby {
			h.cutBatch = startBatch + 8
			h.acceptConnection()
		}
		envelope := h.submitOperations(1, newPlaceOrder(2))
		h.runGateways(time.Millisecond, map[int]uint64{1: startBatch + 8})
		require.Equal(t, startBatch+8+h.core.ExpiryBatches(), envelope.ExpiryBatch)
		require.Equal(t, 1, h.countCopies(pending))
	}
}

func TestFalseCutCannotHideAnOutcomeFromAHandle(t *testing.T) {
	h := newHarness(t, Config{BundleInterval: -1})
	h.deliverMessages(newProgress(0, &kiwarav1.Progress{CutBatch: startBatch + 3}))
	handle, err := ParseHandle(testNetwork, h.core.ExportHandle(h.submitOperations(1, newPlaceOrder(1)), OperationRange{EndIndex: 1}, io.EOF))
	require.NoError(t, err)
	require.EqualValues(t, startBatch+1, handle.FirstBatch)
}

func TestEnvelopeThatWasSealedForAFalseCutIsNeverRevealed(t *testing.T) {
	h := newHarness(t, Config{BundleInterval: -1})
	h.deliverMessages(newProgress(0, &kiwarav1.Progress{CutBatch: startBatch + 432_000}))
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.deliverMessages(newVerdicts(startBatch+1, protocol.VerdictExpiryTooFar, envelope))
	require.Equal(t, StatusRefused, envelope.Status)
	h.deliverMessages(newVerdicts(envelope.ExpiryBatch, protocol.VerdictAdmitted, envelope))
	require.False(t, h.hasSentPlaintext(envelope))
}

func (h *harness) countProbes() (count int) {
	for index := range h.connections {
		count += len(collectSent(h.selectConnection(index), (*kiwarav1.ClientMessage).GetGetProgress))
	}
	return count
}

func TestSlowGatewaysGetFewProbesAndKeepTheirClients(t *testing.T) {
	for _, delay := range []time.Duration{0, 60 * time.Millisecond, 400 * time.Millisecond, 3 * time.Second} {
		h := newStandbyHarness(t)
		envelope := h.submitOperations(1, newPlaceOrder(1))
		for range time.Minute / time.Millisecond {
			h.advanceTime(time.Millisecond)
			// The standby is the faster one.
			for index, answerDelay := range []time.Duration{delay, delay / 2} {
				if probedAt := h.connections[index].Receiver.(*link).probedAt; !probedAt.IsZero() && h.now.Sub(probedAt) >= answerDelay {
					h.selectConnection(index).answerProgress(startBatch)
				}
			}
		}
		require.LessOrEqual(t, h.countProbes(), 60, "delay %s", delay)
		require.Zero(t, h.selectConnection(1).countCopies(envelope), "delay %s", delay)
		require.Equal(t, []int{0, 1}, h.dialed, "delay %s", delay)
	}
}

func TestPauseOfBothGatewaysCausesNoSwap(t *testing.T) {
	for _, pause := range []time.Duration{500 * time.Millisecond, 3 * time.Second} {
		h := newStandbyHarness(t)
		envelope := h.submitOperations(1, newPlaceOrder(1))
		h.advanceTime(pause)
		h.runGateways(100*time.Millisecond, map[int]uint64{1: startBatch})
		h.runGateways(time.Second, map[int]uint64{0: startBatch, 1: startBatch})
		require.Zero(t, h.selectConnection(1).countCopies(envelope), "pause %s", pause)
		require.Equal(t, []int{0, 1}, h.dialed, "pause %s", pause)
	}
}

func TestEvictedStandbyWaitsForItsRetryDelay(t *testing.T) {
	h := newStandbyHarness(t)
	eviction := &kiwarav1.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, RetryAfterMs: 60_000}
	h.selectConnection(1).deliverMessages(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Error{Error: eviction}})
	require.True(t, h.core.IsSetupComplete())
	h.runGateways(time.Minute, map[int]uint64{0: startBatch})
	require.Len(t, h.dialed, 2)
	h.runGateways(time.Minute+maxReplacementStandbyDelay, map[int]uint64{0: startBatch})
	require.Greater(t, len(h.dialed), 2)
}

func TestFalseSettledBatchEndsWithItsGateway(t *testing.T) {
	const falseBatch = startBatch + 40
	falseReply := &kiwarav1.ServerMessage{RequestId: 2, Body: &kiwarav1.ServerMessage_Catalog{Catalog: &kiwarav1.Catalog{Batch: falseBatch}}}
	for _, message := range []*kiwarav1.ServerMessage{newUncertifiedBatch(falseBatch), falseReply} {
		h := newStandbyHarness(t)
		h.deliverCertificate(certifyHeader(h.newHeader(startBatch, 0)))
		envelope := h.submitOperations(1, newPlaceOrder(1))
		_, err := h.core.Query(newCatalogQuery(), func(*kiwarav1.ServerMessage, error) { t.Error("the false reply was delivered") })
		require.NoError(t, err)
		h.deliverMessages(message)
		require.True(t, h.isClosed)
		require.EqualValues(t, startBatch, h.core.SettledBatch())
		h.selectConnection(1).deliverMessages(newSettledBatch(startBatch+1, envelope))
		require.Equal(t, StatusApplied, envelope.Status)
		require.Len(t, collectSent(h, (*kiwarav1.ClientMessage).GetGetCatalog), 1)
	}
}

func TestEnvelopeThatAwaitsItsExpiryDoesNotDelayAFailover(t *testing.T) {
	h := newStandbyHarness(t)
	h.deliverMessages(newVerdicts(startBatch+1, protocol.VerdictBadSignature, h.submitOperations(1, newPlaceOrder(1))))
	h.runGateways(2500*time.Millisecond, map[int]uint64{0: startBatch + 1, 1: startBatch + 1})
	envelope := h.submitOperations(1, newPlaceOrder(2))
	h.runGateways(300*time.Millisecond, map[int]uint64{1: startBatch + 1})
	require.Equal(t, 1, h.selectConnection(1).countCopies(envelope))
}

func TestRevealRetryRepeatsOnlyTheAcknowledgedRevealsOfItsBatchOnce(t *testing.T) {
	h := newHarness(t, Config{BundleInterval: -1})
	requested, later, unacknowledged := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(1, newPlaceOrder(2)), h.submitOperations(1, newPlaceOrder(3))
	h.deliverMessages(newVerdicts(101, protocol.VerdictAdmitted, requested), newVerdicts(102, protocol.VerdictAdmitted, later))
	for _, batch := range []uint64{0, 101, 101} {
		h.deliverMessages(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_RevealRetry{RevealRetry: &kiwarav1.RevealRetry{Batch: batch}}})
	}
	reveals := collectSent(h, (*kiwarav1.ClientMessage).GetReveal)
	require.Len(t, reveals, 3)
	require.Equal(t, uint64(101), reveals[2].Batch)
	require.Equal(t, reveals[0].Reveals, reveals[2].Reveals)
	require.False(t, h.hasSentPlaintext(unacknowledged))
}
