package clientcore

import (
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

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
	knownissue.ExpectFailure(t, 316, func(t testing.TB) {
		require.EqualValues(t, startBatch+3, collectSent(h.selectConnection(1), (*kiwarav1.ClientMessage).GetSubscribe)[1].GetAfterBatch())
	})
}

func TestEveryReplyAdvancesTheSettledBatch(t *testing.T) {
	for _, reply := range []*kiwarav1.ServerMessage{
		{Body: &kiwarav1.ServerMessage_TraderList{TraderList: &kiwarav1.TraderList{Batch: startBatch + 3}}},
		{Body: &kiwarav1.ServerMessage_NetworkStatus{NetworkStatus: &kiwarav1.NetworkStatus{Progress: &kiwarav1.Progress{SettledBatch: startBatch + 3}}}},
	} {
		h := newHarness(t, Config{})
		reply.RequestId, _ = h.startQuery()
		h.deliverMessages(reply)
		knownissue.ExpectFailure(t, 606, func(t testing.TB) { require.EqualValues(t, startBatch+3, h.core.SettledBatch()) })
	}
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
	knownissue.ExpectFailure(t, 602, func(t testing.TB) { require.Equal(t, recovered.ListRecoveries(), h.core.Network().ListRecoveries()) })
}

func TestTimeoutOfOneCallerKeepsTheOperationsOfOthers(t *testing.T) {
	h := newHarnessInEpoch(t, Config{})
	envelope := h.submitOperations(1, newPlaceOrder(1))
	require.Same(t, envelope, h.submitOperations(1, newCancelOrder(2)))
	h.core.ExportHandle(envelope, OperationRange{0, 1}, context.DeadlineExceeded)
	knownissue.ExpectFailure(t, 319, func(t testing.TB) { require.False(t, envelope.isFinal()) })
}

func TestHandleOfOneCallerLetsTheOperationsOfOthersBeSealedAgain(t *testing.T) {
	h := newHarness(t, Config{})
	h.submitOperations(1, newPlaceOrder(3))
	envelope := h.submitOperations(1, newPlaceOrder(1))
	require.Same(t, envelope, h.submitOperations(1, newCancelOrder(2)))
	h.core.ExportHandle(envelope, OperationRange{0, 1}, context.DeadlineExceeded)
	require.True(t, envelope.isSealed())
	knownissue.ExpectFailure(t, 319, func(t testing.TB) { require.True(t, envelope.canReseal()) })
}

func TestConnectionLimitOfOneTraderKeepsTheLinkOfOthers(t *testing.T) {
	h := newHarness(t, Config{})
	for range 20 {
		connection := h.testConnection
		failures := []*kiwarav1.CredentialFailure{{Trader: 2, Error: newError(overloaded, "trader 2 has 256 connections with this kind of key")}}
		h.deliverMessages(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Authenticated{Authenticated: &kiwarav1.Authenticated{Failures: failures}}})
		if !connection.isClosed {
			break
		}
		for h.testConnection == connection {
			h.advanceTime(time.Millisecond)
		}
		h.acceptConnection()
	}
	knownissue.ExpectFailure(t, 319, func(t testing.TB) { require.LessOrEqual(t, len(h.dialed), 20) })
}

func TestQueryThatTheStandbyAnsweredKeepsItsSlotAtThePrimary(t *testing.T) {
	h := newStandbyHarness(t)
	var requestIDs []uint64
	for range kiwarav1.MaxConnectionQueries {
		requestID, _ := h.startQuery()
		requestIDs = append(requestIDs, requestID)
	}
	h.runGateways(300*time.Millisecond, map[int]uint64{0: startBatch, 1: startBatch})
	h.selectConnection(1).deliverMessages(newCatalogReply(requestIDs[0]))
	h.startQuery()
	countQueries := func() int { return len(collectSent(h.selectConnection(0), (*kiwarav1.ClientMessage).GetGetCatalog)) }
	knownissue.ExpectFailure(t, 326, func(t testing.TB) { require.Equal(t, kiwarav1.MaxConnectionQueries, countQueries()) })
	h.selectConnection(0).deliverMessages(newCatalogReply(requestIDs[0]))
	require.Equal(t, kiwarav1.MaxConnectionQueries+1, countQueries())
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
	knownissue.ExpectFailure(t, 333, func(t testing.TB) { require.ErrorContains(t, failure, "needs a release after") })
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
