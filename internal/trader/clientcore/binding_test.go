package clientcore

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// newRules4Harness returns a harness that is connected to gateway 1 of a network with rules 4 from firstBatch.
func newRules4Harness(t *testing.T, firstBatch uint64) *harness {
	network := protocoltest.NewFixtureNetwork()
	protocoltest.Amend(network, firstBatch, protocol.SetParameters("rules_version", "4"))
	return newHarness(t, Config{Network: network, Gateways: []int{1, 0}, MaxOperationsPerEnvelope: 1})
}

// requireBoundCopies checks that the connection has sent copyCount envelopes, each valid for gateway alone, and returns their IDs.
func (h *harness) requireBoundCopies(gateway uint16, copyCount int) (ids []protocol.Hash) {
	for _, submit := range collectSent(h, (*kiwarav1.ClientMessage).GetSubmit) {
		for decoder := codec.NewDecoder(submit.Envelopes); decoder.Remaining() > 0; {
			sent := protocol.ReadEnvelope(decoder)
			id := sent.ID(testNetwork)
			for carrier := range uint16(protocoltest.GatewayCount) {
				require.Equal(h.t, carrier == gateway, signature.Verify(sent.Key, sent.ComputeSignedDigest(testNetwork, id, carrier), sent.Signature))
			}
			ids = append(ids, id)
		}
	}
	require.Len(h.t, ids, copyCount)
	return ids
}

func (h *harness) changeGateway() {
	h.HandleDisconnect(errors.New("connection reset"))
	h.acceptConnection()
}

func TestEnvelopeIsSignedForEachGatewayUnderOneID(t *testing.T) {
	h := newRules4Harness(t, startBatch)
	envelope := h.submitOperations(1, newPlaceOrder(1))
	require.Equal(t, []protocol.Hash{envelope.ID}, h.requireBoundCopies(1, 1))
	h.changeGateway()
	require.Equal(t, []protocol.Hash{envelope.ID}, h.requireBoundCopies(0, 1))
}

func TestEnvelopeThatIsSignedDuringAFailoverIsBoundToTheNewGateway(t *testing.T) {
	h := newRules4Harness(t, startBatch)
	var complete func()
	h.core.signer.signLater = func(requests []signature.Request, done func([]signature.Signature)) bool {
		if len(requests) > 1 {
			complete = func() { done(signature.SignBatch(requests)) }
		}
		return len(requests) > 1
	}
	for range 1 + flushEnvelopeCount {
		h.submitOperations(1, newPlaceOrder(1))
	}
	h.changeGateway()
	complete()
	h.requireBoundCopies(0, 1+flushEnvelopeCount)
}

func TestEnvelopeIsNotBoundBeforeRules4(t *testing.T) {
	require.False(t, newRules4Harness(t, startBatch+1).submitOperations(1, newPlaceOrder(1)).IsGatewayBound)
}
