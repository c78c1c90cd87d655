package clientcore

import (
	"bytes"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/internode"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func newCatalogQuery() *kiwarav1.ClientMessage {
	return &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetCatalog{GetCatalog: &kiwarav1.GetCatalog{}}}
}

func TestFailoverRepeatsPendingWork(t *testing.T) {
	h := newHarness(t, Config{BundleInterval: -1})
	settled, revealed, unacknowledged := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(1, newPlaceOrder(2)), h.submitOperations(2, newPlaceOrder(3))
	h.deliverMessages(newVerdicts(101, protocol.VerdictAdmitted, settled), newSettledBatch(101, settled), newVerdicts(102, protocol.VerdictAdmitted, revealed))
	query := newCatalogQuery()
	_, err := h.core.Query(query, func(*kiwarav1.ServerMessage, error) {})
	require.NoError(t, err)

	h.HandleDisconnect(io.EOF)
	require.Equal(t, []int{0, 1}, h.dialed)
	h.acceptConnection()
	require.Equal(t, []int{0, 0, 1}, []int{h.countCopies(settled), h.countCopies(revealed), h.countCopies(unacknowledged)})
	require.Equal(t, []bool{false, true, false}, []bool{h.hasSentPlaintext(settled), h.hasSentPlaintext(revealed), h.hasSentPlaintext(unacknowledged)})
	require.EqualValues(t, 101, collectSent(h, (*kiwarav1.ClientMessage).GetSubscribe)[0].GetAfterBatch())
	require.Len(t, collectSent(h, (*kiwarav1.ClientMessage).GetGetCatalog), 1)
	require.EqualValues(t, 101, query.MinBatch)
}

// newAmendedNetwork replaces the key of matcher 0 from batch 102, and adds gateway 2.
func newAmendedNetwork(t *testing.T) *protocol.Network {
	network := testNetwork
	for i, id := range []internode.ID{internode.Matcher(0), internode.Gateway(2)} {
		member := protocol.Member{Name: "new", Key: protocoltest.DeriveKey("new", i).PublicKey(), Address: "new.example:1", ClientAddress: "new.example:2"}
		var err error
		network, err = network.Amend(protocoltest.SignAmendment(network, id, member, 102))
		require.NoError(t, err)
	}
	return network
}

func TestOnlySignedAmendmentsAreAdopted(t *testing.T) {
	h, amended := newHarness(t, Config{}), newAmendedNetwork(t)
	h.HandleDisconnect(io.EOF)
	h.acceptConnection(bytes.Replace(amended.EncodeAmendments()[0], []byte("new.example"), []byte("bad.example"), 1))
	require.Same(t, testNetwork, h.core.Network())

	h.advanceTime(time.Second)
	h.acceptConnection(amended.EncodeAmendments()...)
	require.Equal(t, amended.NetworkFile, h.core.Network().NetworkFile)
	require.Equal(t, amended.LiveAmendments(), h.core.Network().LiveAmendments())
	for _, batch := range []uint64{0, 101, 102, math.MaxUint64} {
		require.Equal(t, amended.PeriodAt(batch), h.core.Network().PeriodAt(batch), "batch %d", batch)
	}
}

func TestRepeatedBatchIsNotDelivered(t *testing.T) {
	h := newHarness(t, Config{})
	h.deliverMessages(newSettledBatch(102), newSettledBatch(102))
	require.Equal(t, []uint64{102}, h.settlements)
	require.Equal(t, []int{0, 1}, h.dialed)
}

func TestFragmentedBatchIsDeliveredWholeAfterAFailover(t *testing.T) {
	h := newHarness(t, Config{BundleInterval: -1})
	first, second, third := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(1, newPlaceOrder(2)), h.submitOperations(2, newPlaceOrder(3))
	fragment := newSettledBatch(101, first)
	fragment.GetSettledBatch().HasMore = true
	h.deliverMessages(fragment)
	h.HandleDisconnect(io.EOF)
	h.acceptConnection()
	require.Empty(t, h.finished)
	require.EqualValues(t, startBatch, collectSent(h, (*kiwarav1.ClientMessage).GetSubscribe)[0].GetAfterBatch())
	h.deliverMessages(fragment, newSettledBatch(101, second, third))
	require.Equal(t, []*Envelope{first, second, third}, h.finished)
	require.Equal(t, newSettledBatch(101, first, second).GetSettledBatch().Traders[0].CanonicalRecords, first.Settled.Encoded)
}

func TestSilentGatewayIsReplaced(t *testing.T) {
	h := newHarness(t, Config{})
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.advanceTime(defaultStallTimeout + maxHeartbeatInterval)
	require.Equal(t, []int{0, 1}, h.dialed)
	require.False(t, h.connections[0].isClosed)
	h.acceptConnection()
	require.True(t, h.connections[0].isClosed)
	require.Equal(t, 1, h.countCopies(envelope))
}

func TestSilentGatewayIsKeptIfItResumesBeforeAnotherAnswers(t *testing.T) {
	var reports []error
	h := newHarness(t, Config{OnConnection: func(_ int, err error) { reports = append(reports, err) }})
	sent := h.submitOperations(1, newPlaceOrder(1))
	h.advanceTime(3 * time.Second)
	unsent := h.submitOperations(1, newPlaceOrder(2))
	h.advanceTime(time.Minute)
	require.Equal(t, []Status{StatusPending, StatusRefused}, []Status{sent.Status, unsent.Status})
	require.LessOrEqual(t, len(h.dialed), 12)

	h.runGateways(time.Second, map[int]uint64{0: startBatch})
	for index, connection := range h.connections {
		require.Equal(t, index > 0, connection.isClosed)
	}
	require.Equal(t, 1, h.selectConnection(0).countCopies(sent))
	require.Len(t, reports, 3)
	require.ErrorContains(t, reports[1], "gateway sent nothing for 1.6s")
	require.NoError(t, reports[2])
}

func TestWorkAfterSilenceIsProbedOnlyIfUnanswered(t *testing.T) {
	for isAnswered, expectedProbeCount := range map[bool]int{true: 0, false: 1} {
		h := newHarness(t, Config{})
		h.advanceTime(4*maxHeartbeatInterval - time.Millisecond)
		envelope := h.submitOperations(1, newPlaceOrder(1))
		if h.advanceTime(300 * time.Millisecond); isAnswered {
			h.deliverMessages(newVerdicts(startBatch+1, protocol.VerdictAdmitted, envelope))
		}
		h.advanceTime(200 * time.Millisecond)
		require.Len(t, collectSent(h, (*kiwarav1.ClientMessage).GetGetProgress), expectedProbeCount)
	}
}

func (h *harness) settleEnvelope(batch uint64, operationCount int, status protocol.OutcomeStatus) {
	envelope := h.submitOperations(1, slices.Repeat([]protocol.Operation{newPlaceOrder(batch)}, operationCount)...)
	h.deliverMessages(newVerdicts(batch, protocol.VerdictAdmitted, envelope), newOutcomes(batch, status, envelope))
	h.advanceTime(0)
	require.Equal(h.t, Status(status), envelope.Status)
}

func TestLightClientLeavesOnlyAGatewayThatStaysSlow(t *testing.T) {
	h := newHarness(t, Config{BundleInterval: -1, StallTimeout: time.Hour})
	h.advanceTime(minRatedConnectionAge)
	for offset := range uint64(minLightLateSpanBatches + 1) {
		require.Equal(t, []int{0}, h.dialed)
		h.settleEnvelope(startBatch+1+offset, 1, protocol.OutcomeUnrevealed)
	}
	require.Equal(t, []int{0, 1}, h.dialed)

	h.acceptConnection()
	h.advanceTime(minRatedConnectionAge)
	for count := range uint64(lightLateBatches) {
		require.Len(t, h.dialed, 2)
		h.settleEnvelope(startBatch+20+count*8, 1, protocol.OutcomeUnrevealed)
	}
	require.Len(t, h.dialed, 3)
}

// Bug 2140.
func TestLightClientWaitsAsLongWithShortBatches(t *testing.T) {
	const intervalMS, expectedSpanBatches = 50, 60
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.BatchIntervalMS = intervalMS
	view := &chainView{network: protocoltest.NewNetwork(genesis)}
	health := revealHealth{lateBatchCount: lightLateBatches, firstLateBatch: startBatch, ratedBatch: startBatch + expectedSpanBatches - 1}
	require.False(t, health.isGatewaySlow(view))
	health.ratedBatch++
	require.True(t, health.isGatewaySlow(view))
}

func TestGatewayThatMakesRevealsLateIsReplaced(t *testing.T) {
	h, batch := newHarness(t, Config{BundleInterval: -1}), uint64(startBatch)
	settleOrders := func(statuses ...protocol.OutcomeStatus) {
		for _, status := range statuses {
			batch++
			h.settleEnvelope(batch, minBusyLateOperations/busyLateBatches, status)
		}
	}
	settleOrders(protocol.OutcomeUnrevealed, protocol.OutcomeUnrevealed)
	h.advanceTime(minRatedConnectionAge / 2)
	settleOrders(protocol.OutcomeUnrevealed)
	h.advanceTime(minRatedConnectionAge / 2)
	settleOrders(protocol.OutcomeUnrevealed, protocol.OutcomeApplied, protocol.OutcomeUnrevealed)
	require.Equal(t, []int{0}, h.dialed)
	settleOrders(protocol.OutcomeUnrevealed)
	require.Equal(t, []int{0, 1}, h.dialed)
	h.acceptConnection()
	require.Equal(t, batch, collectSent(h, (*kiwarav1.ClientMessage).GetSubscribe)[0].GetAfterBatch())
}

func TestOutageRefusesUnsentEnvelopes(t *testing.T) {
	h := newHarness(t, Config{BundleInterval: -1})
	sent := h.submitOperations(1, newPlaceOrder(1))
	h.HandleDisconnect(io.EOF)
	unsent := h.submitOperations(1, newPlaceOrder(2))
	h.advanceTime(time.Minute)
	require.Equal(t, []Status{StatusPending, StatusRefused}, []Status{sent.Status, unsent.Status})
}

func TestRejectedKeyStopsOnlyItsTrader(t *testing.T) {
	rejectTrader := func(trader uint32) *kiwarav1.ServerMessage {
		failures := []*kiwarav1.CredentialFailure{{Trader: trader, Error: newError(kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "revoked")}}
		return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Authenticated{Authenticated: &kiwarav1.Authenticated{Failures: failures}}}
	}
	h := newHarness(t, Config{})
	abandoned := h.submitOperations(1, newPlaceOrder(1))
	other := h.submitOperations(2, newPlaceOrder(1))
	h.advanceTime(100 * time.Millisecond)
	require.Equal(t, 1, h.countCopies(other))
	connection, streamID, failure := h.testConnection, h.core.settlements.id, newError(kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "trader 1")
	h.sent = nil
	h.deliverMessages(rejectTrader(1),
		&kiwarav1.ServerMessage{RequestId: streamID, Body: &kiwarav1.ServerMessage_Error{Error: failure}},
		&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Refusal{Refusal: &kiwarav1.Refusal{EnvelopeIds: abandoned.ID[:], Error: failure}}})
	require.False(t, connection.isClosed, "the gateway would attest a miss of trader 2")
	h.deliverMessages(newVerdicts(startBatch+1, protocol.VerdictAdmitted, other))
	require.True(t, h.hasSentPlaintext(other))
	require.Equal(t, StatusUnknown, abandoned.Status)
	require.Equal(t, []uint32{2}, collectSent(h, (*kiwarav1.ClientMessage).GetSubscribe)[0].Traders)
	h.sent = nil
	h.HandleDisconnect(io.EOF)
	h.acceptConnection()
	require.Equal(t, []uint32{2}, collectSent(h, (*kiwarav1.ClientMessage).GetSubscribe)[0].Traders)
	_, _, err := h.core.Submit(1, 0, newPlaceOrder(2))
	require.ErrorContains(t, err, "authenticate trader 1")
	require.NoError(t, h.core.Err())

	h.deliverMessages(rejectTrader(2))
	require.ErrorContains(t, h.core.Err(), "authenticate trader 2")
}

func TestStopEndsEveryRequest(t *testing.T) {
	h := newHarness(t, Config{})
	sent, unsealed := h.submitOperations(1, newPlaceOrder(1)), h.submitOperations(1, newPlaceOrder(2))
	var queryErr error
	_, err := h.core.Query(newCatalogQuery(), func(_ *kiwarav1.ServerMessage, err error) { queryErr = err })
	require.NoError(t, err)

	h.core.Stop(io.EOF)
	h.sent = nil
	h.advanceTime(time.Minute)
	require.Equal(t, []Status{StatusUnknown, StatusRefused}, []Status{sent.Status, unsealed.Status})
	require.Equal(t, io.EOF, queryErr)
	require.Empty(t, h.sent)
	require.Empty(t, h.timers)
}

func TestCredentialIgnoresTheGatewayThatHelloNames(t *testing.T) {
	signHello := func(namedGateway uint32) []byte {
		h := newHarness(t, Config{})
		h.HandleDisconnect(io.EOF)
		h.sent = nil
		hello := &kiwarav1.Hello{NetworkId: testNetwork.ID[:], Gateway: namedGateway, Challenge: make([]byte, 32), Progress: h.newCertifiedProgress(startBatch)}
		h.deliverMessages(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Hello{Hello: hello}})
		return collectSent(h, (*kiwarav1.ClientMessage).GetAuthenticate)[0].Credentials[0].Signature
	}
	require.Equal(t, signHello(1), signHello(0))
}

func TestStreamResumesAfterAnEarlierRead(t *testing.T) {
	h := newStandbyHarness(t)
	requestID, _ := h.startQuery()
	reply := newCatalogReply(requestID)
	reply.GetCatalog().Batch = startBatch + 3
	h.deliverMessages(reply)
	_, err := h.core.Subscribe(&kiwarav1.Subscribe{}, func(*kiwarav1.SettledBatch) {}, func(error) {})
	require.NoError(t, err)
	subscribed := &kiwarav1.ServerMessage_Subscribed{Subscribed: &kiwarav1.Subscribed{AfterBatch: startBatch + 3}}
	h.deliverMessages(&kiwarav1.ServerMessage{RequestId: h.core.requests.lastRequestID, Body: subscribed})
	h.HandleDisconnect(io.EOF)
	require.EqualValues(t, startBatch+3, collectSent(h.selectConnection(1), (*kiwarav1.ClientMessage).GetSubscribe)[1].GetAfterBatch())
}

func TestEveryReplyAdvancesTheSettledBatch(t *testing.T) {
	for _, reply := range []*kiwarav1.ServerMessage{
		{Body: &kiwarav1.ServerMessage_TraderList{TraderList: &kiwarav1.TraderList{Batch: startBatch + 3}}},
		{Body: &kiwarav1.ServerMessage_NetworkStatus{NetworkStatus: &kiwarav1.NetworkStatus{Progress: &kiwarav1.Progress{SettledBatch: startBatch + 3}}}},
	} {
		h := newHarness(t, Config{})
		reply.RequestId, _ = h.startQuery()
		h.deliverMessages(reply)
		require.EqualValues(t, startBatch+3, h.core.SettledBatch())
	}
}

func TestStreamAtALaggingGatewayOmitsTheBatchesBeforeAnEarlierRead(t *testing.T) {
	h := newHarness(t, Config{})
	var delivered []uint64
	_, err := h.core.Subscribe(&kiwarav1.Subscribe{}, func(batch *kiwarav1.SettledBatch) { delivered = append(delivered, batch.Batch) }, func(error) {})
	require.NoError(t, err)
	subscribed := &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Subscribed{Subscribed: &kiwarav1.Subscribed{AfterBatch: startBatch - 5}}}
	for _, message := range []*kiwarav1.ServerMessage{subscribed, newSettledBatch(startBatch - 1), newSettledBatch(startBatch + 1)} {
		message.RequestId = h.core.requests.lastRequestID
		h.deliverMessages(message)
	}
	require.Equal(t, []uint64{startBatch + 1}, delivered)
}

func (h *harness) deliverHello(network *protocol.Network, progress *kiwarav1.Progress) {
	hello := &kiwarav1.Hello{NetworkId: network.ID[:], Challenge: make([]byte, 32), Progress: progress, LiveAmendments: network.EncodeLiveAmendments()}
	h.deliverMessages(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Hello{Hello: hello}})
}

func TestRecoveryReplacesALostAmendment(t *testing.T) {
	stale, recovered := testNetwork.Clone(), testNetwork.Clone()
	protocoltest.Amend(stale, 9000, protocol.SetParameters("reveal_window_ms", "150"))
	protocoltest.Amend(recovered, 451, protocol.Recovery{LastBatch: 20}.Change())
	h := dialHarness(t, Config{Network: stale, Gateways: []int{0, 1}}, 0)
	h.deliverHello(recovered, h.newCertifiedProgress(460))
	require.Equal(t, recovered.ListRecoveries(), h.core.Network().ListRecoveries())
	require.False(t, h.isClosed)

	protocoltest.Amend(recovered, 600, protocol.SetParameters("reveal_window_ms", "160"))
	require.NoError(t, h.core.adoptLiveAmendments(recovered.EncodeLiveAmendments(), nil))
	require.Error(t, h.core.adoptLiveAmendments(stale.EncodeLiveAmendments(), nil))
	require.Len(t, h.core.Network().LiveAmendments(), 2)
	beyondPlan := chainView{network: stale, certifiedBatch: 451}
	require.ErrorContains(t, beyondPlan.adoptLiveAmendments(recovered.EncodeLiveAmendments(), nil), "certified without it")
}

func TestClientThatIsTooOldForAnAmendmentSaysSo(t *testing.T) {
	amended := testNetwork.Clone()
	amendment := protocoltest.SignLiveAmendment(amended, 50, protocol.Change{Kind: "later-key-change"})
	amendment.Confirmations = protocoltest.SignQuorum(amended, 0, amendment.ConfirmationDigest(amended))
	require.NoError(t, amended.Adopt(amendment))
	var failure error
	h := dialHarness(t, Config{Network: testNetwork.Clone(), Gateways: []int{0, 1}, OnConnection: func(_ int, err error) { failure = err }}, 0)
	certificate := certifyHeader(h.newHeader(startBatch, 0))
	certificate.Signatures[0] = amended.SignAsMatcher(protocoltest.DeriveKey("matcher", 100), 0, startBatch, certificate.Header.Digest(amended))
	h.deliverHello(amended, &kiwarav1.Progress{CutBatch: startBatch, CutCertificate: certificate.Append(nil)})
	require.Error(t, failure)
	require.ErrorContains(t, failure, "needs a release after")
}
