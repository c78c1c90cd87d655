package clientcore

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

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
