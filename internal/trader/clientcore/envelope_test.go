package clientcore

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const overloaded = kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED

func TestRevealFollowsAcknowledgment(t *testing.T) {
	h := newHarness(t, Config{})
	envelope := h.submitOperations(1, newPlaceOrder(1))
	require.Equal(t, 1, h.countCopies(envelope), "an operation on an idle client is sent at once")
	require.False(t, h.hasSentPlaintext(envelope))

	h.deliverMessages(newVerdicts(101, protocol.VerdictAdmitted, envelope))
	require.True(t, h.hasSentPlaintext(envelope))
	require.NoError(t, envelope.BuildAcknowledgment(testNetwork).Verify(testNetwork))
	require.Empty(t, h.finished)

	h.deliverMessages(newSettledBatch(101, envelope), newSettledBatch(200))
	require.Equal(t, []*Envelope{envelope}, h.finished)
	require.Equal(t, StatusApplied, envelope.Status)
}

func TestForgedAcknowledgmentRevealsNothing(t *testing.T) {
	editProof := func(edit func(*protocol.GatewayProof)) func(*kiwarav1.Acknowledgments) {
		return func(message *kiwarav1.Acknowledgments) {
			proof, err := protocol.DecodeGatewayProof(message.GatewayProof)
			require.NoError(t, err)
			edit(&proof)
			message.GatewayProof = proof.Append(nil)
		}
	}
	for name, forge := range map[string]func(*kiwarav1.Acknowledgments){
		"four signatures":   editProof(func(proof *protocol.GatewayProof) { proof.Certificate.Signatures = proof.Certificate.Signatures[:4] }),
		"repeated signer":   editProof(func(proof *protocol.GatewayProof) { proof.Certificate.Signatures[1] = proof.Certificate.Signatures[0] }),
		"changed cut batch": editProof(func(proof *protocol.GatewayProof) { proof.Certificate.Header.Batch++ }),
		"changed gateway":   editProof(func(proof *protocol.GatewayProof) { proof.Cut.Gateway = 0 }),
		"changed batch":     func(message *kiwarav1.Acknowledgments) { message.VerdictBatches[0]++ },
		"changed index":     func(message *kiwarav1.Acknowledgments) { message.LeafIndexes[0]-- },
		"changed path":      func(message *kiwarav1.Acknowledgments) { message.Proof[0] ^= 1 },
		"missing verdict":   func(message *kiwarav1.Acknowledgments) { message.Verdicts = nil },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{})
			envelope := h.submitOperations(1, newPlaceOrder(1))
			message := newVerdicts(101, protocol.VerdictAdmitted, envelope)
			forge(message.GetAcknowledgments())
			h.deliverMessages(message)
			require.False(t, h.hasSentPlaintext(envelope))
			require.Equal(t, []int{0, 1}, h.dialed)
		})
	}
}

func TestRejectingVerdicts(t *testing.T) {
	for code, expected := range map[protocol.VerdictCode]Status{
		protocol.VerdictOverQuota: StatusOverQuota, protocol.VerdictNonceReused: StatusNonceReused,
		protocol.VerdictBadSignature: StatusPending, protocol.VerdictUnknownKey: StatusPending, protocol.VerdictExpired: StatusPending,
	} {
		h := newHarness(t, Config{})
		envelope := h.submitOperations(1, newPlaceOrder(1))
		h.deliverMessages(newVerdicts(101, code, envelope))
		require.Equal(t, expected, envelope.Status, code)
		require.False(t, h.hasSentPlaintext(envelope), code)
	}
}

func TestUnansweredEnvelopeExpires(t *testing.T) {
	h := newHarness(t, Config{})
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.deliverMessages(newSettledBatch(envelope.ExpiryBatch - 1))
	require.Equal(t, StatusPending, envelope.Status)
	h.deliverMessages(newSettledBatch(envelope.ExpiryBatch))
	require.Equal(t, StatusExpired, envelope.Status)
}

func TestRefusalIsFinalOnlyWithoutOtherCopies(t *testing.T) {
	h := newHarness(t, Config{BundleInterval: -1})
	resent := h.submitOperations(1, newPlaceOrder(1))
	h.HandleDisconnect(io.EOF)
	h.acceptConnection()
	single := h.submitOperations(1, newPlaceOrder(2))
	h.deliverMessages(newRefusal(overloaded, resent), newRefusal(overloaded, single))
	require.Equal(t, StatusRefused, single.Status)
	require.Equal(t, StatusPending, resent.Status, "the first gateway may have forwarded its copy")

	h.advanceTime(time.Second)
	require.Equal(t, 2, h.countCopies(resent))
	require.Equal(t, 1, h.countCopies(single))
}

func TestBundlingKeepsTradersApart(t *testing.T) {
	h := newHarness(t, Config{MaxOperationsPerEnvelope: 3})
	h.submitOperations(1, newPlaceOrder(1))
	bundle := h.submitOperations(1, newPlaceOrder(2))
	otherTrader := h.submitOperations(2, newCancelOrder(3))
	require.Same(t, bundle, h.submitOperations(1, newCancelOrder(1)))
	overflow := h.submitOperations(1, newPlaceOrder(4), newPlaceOrder(5))
	require.Len(t, collectSent(h, (*kiwarav1.ClientMessage).GetSubmit), 1)

	h.advanceTime(defaultBundleInterval)
	require.Equal(t, otherTrader.Append(overflow.Append(bundle.Append(nil))), collectSent(h, (*kiwarav1.ClientMessage).GetSubmit)[1].Envelopes)
	require.Equal(t, []protocol.Operation{newPlaceOrder(2), newCancelOrder(1)}, bundle.AppendOperations(nil))
	require.Less(t, bundle.Nonce, overflow.Nonce)
	require.False(t, bundle.CancelOnly)
	require.True(t, otherTrader.CancelOnly)
}

func TestSubmitRejectsInvalidInput(t *testing.T) {
	h := newHarness(t, Config{MaxPendingOperations: 2})
	for expected, operations := range map[string][]protocol.Operation{
		"the number of operations is 0":  nil,
		"operation kind 0 is undefined":  {{}},
		"side 2 is undefined":            {{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{Side: 2}}},
		"operations[1]: NewAsset is nil": {newPlaceOrder(1), {Kind: protocol.OperationRegisterAsset}},
		"MaxPendingOperations is 2":      {newPlaceOrder(1), newPlaceOrder(2), newPlaceOrder(3)},
	} {
		_, _, err := h.core.Submit(1, 0, operations...)
		require.ErrorContains(t, err, expected)
	}
	_, _, err := h.core.Submit(3, 0, newPlaceOrder(1))
	require.ErrorContains(t, err, "trader 3")
	require.Empty(t, collectSent(h, (*kiwarav1.ClientMessage).GetSubmit))
}

func FuzzHandleFrame(f *testing.F) {
	seed := newHarness(f, Config{}).submitOperations(1, newPlaceOrder(1))
	f.Add(encodeFrame(f, newVerdicts(101, protocol.VerdictAdmitted, seed), newSettledBatch(101, seed)))
	f.Add(encodeFrame(f, newVerdicts(101, protocol.VerdictUnknownKey, seed), newRefusal(overloaded, seed)))
	f.Fuzz(func(t *testing.T, frame []byte) {
		h := newHarness(t, Config{})
		envelope := h.submitOperations(1, newPlaceOrder(1))
		h.HandleFrame(frame)
		if h.hasSentPlaintext(envelope) {
			require.NoError(t, envelope.BuildAcknowledgment(testNetwork).Verify(testNetwork))
		}
		h.core.Stop(io.EOF)
		require.Equal(t, []*Envelope{envelope}, h.finished)
	})
}
