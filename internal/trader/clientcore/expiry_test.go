package clientcore

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// answerHistory replies to the connection's latest history query, as of the last of batches.
func (h *harness) answerHistory(batches ...*kiwarav1.ServerMessage) {
	page := &kiwarav1.History{}
	for _, batch := range batches {
		page.Batch, page.Batches = batch.GetSettledBatch().Batch, append(page.Batches, batch.GetSettledBatch())
	}
	h.answerHistoryPage(page)
}

func (h *harness) answerHistoryPage(page *kiwarav1.History) {
	for _, message := range slices.Backward(h.listSent()) {
		if message.GetGetHistory() != nil {
			h.deliverMessages(&kiwarav1.ServerMessage{RequestId: message.RequestId, Body: &kiwarav1.ServerMessage_History{History: page}})
			return
		}
	}
	require.FailNow(h.t, "the connection has no history query")
}

func (h *harness) getResumedBatch() uint64 {
	return collectSent(h, (*kiwarav1.ClientMessage).GetSubscribe)[0].GetAfterBatch()
}

// passExpiry lets the gateway refuse an escrowed envelope, and send empty batches up to its expiry.
func (h *harness) passExpiry() *Envelope {
	h.grantAllSubkeys()
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.deliverMessages(newRefusal(overloaded, envelope), newSettledBatch(startBatch+10), newSettledBatch(envelope.ExpiryBatch))
	return envelope
}

func TestHiddenOutcomeArrivesThroughTheSecondGateway(t *testing.T) {
	h := newHarnessInEpoch(t, Config{})
	envelope := h.passExpiry()
	require.Equal(t, StatusPending, envelope.Status)
	h.acceptConnection()
	h.answerHistory(newSettledBatch(startBatch+2, envelope), newSettledBatch(envelope.ExpiryBatch))
	require.True(t, h.connections[0].isClosed)
	require.EqualValues(t, startBatch, h.getResumedBatch())
	h.deliverMessages(newSettledBatch(startBatch+2, envelope))
	require.Equal(t, StatusApplied, envelope.Status)
	require.Equal(t, []uint64{startBatch + 2}, h.settlements)
}

func TestExpiryNeedsASecondGatewayThatHasTheExpiryBatch(t *testing.T) {
	h := newHarnessInEpoch(t, Config{StallTimeout: time.Hour})
	envelope := h.passExpiry()
	h.acceptConnection()
	h.answerHistory(newSettledBatch(envelope.ExpiryBatch - 1))
	require.Equal(t, StatusPending, envelope.Status)
	h.advanceTime(maxHeartbeatInterval)
	h.answerHistory(newSettledBatch(envelope.ExpiryBatch))
	require.Equal(t, StatusExpired, envelope.Status)
	require.True(t, h.connections[1].isClosed, "the client keeps no standby")
}

func TestSilentStandbyIsReplacedForAnExpiryCheck(t *testing.T) {
	h := startHarness(t, Config{BundleInterval: -1}, 1)
	h.advanceTime(maxFirstStandbyDelay)
	h.acceptConnection()
	envelope := h.selectConnection(0).passExpiry()
	h.runGateways(7500*time.Millisecond, map[int]uint64{0: envelope.ExpiryBatch})
	require.True(t, h.connections[1].isClosed)
	h.selectConnection(2).acceptConnection()
	h.answerHistory(newSettledBatch(envelope.ExpiryBatch))
	require.Equal(t, StatusExpired, envelope.Status)
}

func TestBusyTradersChecksShareOneSlowQuery(t *testing.T) {
	const envelopeCount, lastBatch = 20, startBatch + 100
	h := newEscrowHarness(t)
	var envelopes []*Envelope
	for offset := range uint64(envelopeCount) {
		envelopes = append(envelopes, h.submitOperations(1, newPlaceOrder(1)))
		h.deliverMessages(newSettledBatch(startBatch + 1 + offset))
	}
	h.deliverMessages(newSettledBatch(envelopes[0].ExpiryBatch))
	h.acceptConnection()
	for _, envelope := range envelopes[1:] {
		h.selectConnection(0).deliverMessages(newSettledBatch(envelope.ExpiryBatch))
	}
	h.selectConnection(1).answerHistory(newSettledBatch(lastBatch))
	for _, nextBatch := range []uint64{startBatch + 10, startBatch + 30, 0} {
		h.runGateways(expiryConfirmationTimeout*3/4, map[int]uint64{0: lastBatch, 1: lastBatch})
		h.selectConnection(1).answerHistoryPage(&kiwarav1.History{Batch: lastBatch, NextBatch: nextBatch})
	}
	require.Len(t, collectSent(h, (*kiwarav1.ClientMessage).GetGetHistory), 4)
	for _, envelope := range envelopes {
		require.Equal(t, StatusExpired, envelope.Status)
	}
}

func TestOnlyGatewayConfirmsAnExpiry(t *testing.T) {
	for _, gateways := range [][]int{{0}, {0, 0}} {
		h := newHarnessInEpoch(t, Config{Gateways: gateways})
		envelope := h.passExpiry()
		require.Equal(t, StatusExpired, envelope.Status)

		var results []ExpiryResult
		h.core.ConfirmExpiry(envelope.buildHandle(OperationRange{}), func(result ExpiryResult) { results = append(results, result) })
		h.answerHistory(newSettledBatch(envelope.ExpiryBatch - 1))
		require.Empty(t, results, "the gateway lacks the expiry batch")
		h.advanceTime(maxHeartbeatInterval)
		h.answerHistory(newSettledBatch(envelope.ExpiryBatch))
		require.Equal(t, []ExpiryResult{{}}, results)
		require.Len(t, h.dialed, 1)
	}
}

func TestVerifyingClientWithOneGatewayGetsADefiniteOutcome(t *testing.T) {
	for _, expected := range []Status{StatusExpired, StatusUnknown} {
		h := newHarnessInEpoch(t, Config{Gateways: []int{0}, VerifySettlements: true})
		envelope := h.passExpiry()
		h.answerOutcomeList("gateway", envelope.outcome.firstBatch, envelope.ExpiryBatch)
		require.Equal(t, StatusPending, envelope.Status, "the gateway's denial and a forged list confirm nothing")

		nonce := envelope.Nonce + 1
		if expected == StatusUnknown {
			nonce = envelope.Nonce
		}
		h.advanceTime(time.Second)
		h.answerOutcomeList("ledger", envelope.outcome.firstBatch, envelope.ExpiryBatch, nonce)
		require.Equal(t, expected, envelope.Status)
		require.Len(t, h.dialed, 1)
	}
}

func TestExpiryWithoutASecondGatewayIsUnknown(t *testing.T) {
	h := newHarnessInEpoch(t, Config{StallTimeout: time.Hour})
	envelope := h.passExpiry()
	h.advanceTime(expiryConfirmationTimeout)
	require.Equal(t, StatusUnknown, envelope.Status)
	require.ErrorContains(t, envelope.Err, "no second gateway")
}

// Gateway 0 hides the outcome among other records and closes. Its denial and a stream that skipped those batches are one witness.
func TestGatewayThatResumedTheStreamIsAskedForTheEarlierBatches(t *testing.T) {
	h := newEscrowHarness(t)
	hidden, other := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(1, newPlaceOrder(2))
	h.deliverMessages(newSettledBatch(startBatch+5, other))
	h.HandleDisconnect(io.EOF)
	h.acceptConnection()
	h.deliverMessages(newSettledBatch(hidden.ExpiryBatch))
	h.advanceTime(2 * idleDialBackoff.Initial)
	h.acceptConnection()
	require.Equal(t, []int{0, 1, 0}, h.dialed)
	h.selectConnection(1).answerHistory(newSettledBatch(startBatch+2, hidden), newSettledBatch(hidden.ExpiryBatch))
	require.Equal(t, StatusUnknown, hidden.Status)
}

func TestOmittedOutcomeOfAnAcknowledgedEnvelopeIsReplayedOnce(t *testing.T) {
	for _, isOmittedAgain := range []bool{false, true} {
		h := newHarness(t, Config{})
		envelope := h.submitOperations(1, newPlaceOrder(1))
		h.deliverMessages(newVerdicts(101, protocol.VerdictAdmitted, envelope), newSettledBatch(101))
		h.acceptConnection()
		require.EqualValues(t, startBatch, h.getResumedBatch())
		expectedStatus, replayed := StatusApplied, newSettledBatch(101, envelope)
		if isOmittedAgain {
			expectedStatus, replayed = StatusUnknown, newSettledBatch(101)
		}
		h.deliverMessages(replayed)
		require.Equal(t, expectedStatus, envelope.Status)
		require.Equal(t, []uint64{101}, h.settlements)
	}
}

func TestUncertifiedBatchNeverMovesTheStream(t *testing.T) {
	for lead := uint64(1); lead <= 25; lead++ {
		h := newHarness(t, Config{ExpiryBatches: 1})
		envelope := h.submitOperations(1, newPlaceOrder(1))
		h.advanceTime(time.Second)
		h.deliverMessages(newUncertifiedBatch(startBatch + lead))
		if first := h.connections[0]; !first.isClosed {
			h.answerProbe(h.newCertifiedProgress(startBatch))
			if !first.isClosed {
				h.answerProbe(h.newCertifiedProgress(startBatch))
			}
		}
		require.Equal(t, []int{0, 1}, h.dialed, "lead %d", lead)
		h.acceptConnection()
		require.EqualValues(t, startBatch, h.getResumedBatch())
		require.EqualValues(t, startBatch, h.core.SettledBatch())
		require.Empty(t, h.settlements)
		require.Equal(t, StatusPending, envelope.Status)
	}
}

func TestBatchWithoutACertificateWaitsForThatOfAProbe(t *testing.T) {
	h := newHarness(t, Config{})
	h.deliverMessages(newUncertifiedBatch(startBatch + 1))
	require.Empty(t, h.settlements)
	h.answerProbe(h.newCertifiedProgress(startBatch + 1))
	require.Equal(t, []uint64{startBatch + 1}, h.settlements)
}

func TestCertificateOfAnotherBatchIsRejected(t *testing.T) {
	h := newHarness(t, Config{})
	message := newSettledBatch(startBatch + 1)
	message.GetSettledBatch().Batch += 5
	h.deliverMessages(message)
	require.Empty(t, h.settlements)
	require.Equal(t, []int{0, 1}, h.dialed)
}

func TestFalseReplyCannotHideAnOutcomeFromAHandle(t *testing.T) {
	h := newHarness(t, Config{BundleInterval: -1})
	_, err := h.core.Query(newCatalogQuery(), func(*kiwarav1.ServerMessage, error) {})
	require.NoError(t, err)
	h.deliverMessages(&kiwarav1.ServerMessage{RequestId: 2, Body: &kiwarav1.ServerMessage_Catalog{Catalog: &kiwarav1.Catalog{Batch: startBatch + 8}}})
	require.EqualValues(t, startBatch+1, h.submitOperations(1, newPlaceOrder(1)).buildHandle(OperationRange{}).FirstBatch)
}

func TestRefusedEnvelopeThatWasRevealedIsNotReportedAsRefused(t *testing.T) {
	h := newStandbyHarness(t)
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.deliverMessages(newProgress(0, &kiwarav1.Progress{CutBatch: envelope.ExpiryBatch}))
	h.selectConnection(1).deliverCertificate(certifyHeader(h.newHeader(envelope.ExpiryBatch, 0)))
	h.selectConnection(0).deliverMessages(newRefusal(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, envelope))
	h.selectConnection(1).deliverMessages(newVerdicts(envelope.ExpiryBatch, protocol.VerdictAdmitted, envelope))
	require.True(t, h.hasSentPlaintext(envelope))
	h.core.Stop(io.EOF)
	require.Equal(t, StatusUnknown, envelope.Status)
}

func TestFailingExpiryQueriesBackOff(t *testing.T) {
	const failingSeconds = 20
	h := newHarnessInEpoch(t, Config{StallTimeout: time.Hour})
	envelope := h.passExpiry()
	h.acceptConnection()
	queryCount := 0
	for end := h.now.Add(failingSeconds * time.Second); h.now.Before(end); h.advanceTime(10 * time.Millisecond) {
		if len(collectSent(h, (*kiwarav1.ClientMessage).GetGetHistory)) > queryCount {
			h.answerHistoryPage(&kiwarav1.History{})
			queryCount++
		}
	}
	require.LessOrEqual(t, queryCount, failingSeconds)
	h.advanceTime(4 * time.Second)
	h.answerHistory(newSettledBatch(envelope.ExpiryBatch))
	require.Equal(t, StatusExpired, envelope.Status)
}

// answerOutcomeList answers the latest history query with one list for every shard.
func (h *harness) answerOutcomeList(signerRole string, firstBatch, lastBatch uint64, nonces ...uint64) {
	list := protocol.OutcomeList{Trader: 1, FirstBatch: firstBatch, LastBatch: lastBatch, Nonces: nonces}
	for shard := range uint16(testNetwork.Parameters.ShardCount) {
		list.Shards = append(list.Shards, shard)
	}
	list.Sign(testNetwork, protocoltest.DeriveKey(signerRole, 0))
	h.answerHistoryPage(&kiwarav1.History{Batch: lastBatch, OutcomeLists: [][]byte{list.Encode()}})
}

func TestLedgerNodesReplaceADeadSecondGatewayAsWitness(t *testing.T) {
	for _, isHidden := range []bool{false, true} {
		h := newHarnessInEpoch(t, Config{StallTimeout: time.Hour})
		envelope := h.passExpiry()
		middleBatch := envelope.outcome.firstBatch + 5
		h.advanceTime(ledgerWitnessDelay + maxHeartbeatInterval)
		h.selectConnection(0).answerOutcomeList("gateway", envelope.outcome.firstBatch, envelope.ExpiryBatch)
		h.advanceTime(time.Second)
		h.selectConnection(0).answerOutcomeList("ledger", middleBatch, envelope.ExpiryBatch)
		require.Equal(t, StatusPending, envelope.Status, "a forged list, or one that omits the first batches")

		h.advanceTime(time.Second)
		nonces, expected := []uint64{envelope.Nonce + 1}, StatusExpired
		if isHidden {
			nonces, expected = []uint64{envelope.Nonce}, StatusPending
		}
		h.selectConnection(0).answerOutcomeList("ledger", envelope.outcome.firstBatch, middleBatch, nonces...)
		require.Equal(t, StatusPending, envelope.Status)
		h.answerOutcomeList("ledger", middleBatch+1, envelope.ExpiryBatch)
		require.Equal(t, expected, envelope.Status)
	}
}
