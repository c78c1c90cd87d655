package escrow_test

import (
	"encoding/hex"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow/escrowtest"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// sealEveryVersion returns an unescrowed, a padded and a compact envelope of trader 1 with one cancel. None is bound.
func sealEveryVersion(t *testing.T, network *protocol.Network) []protocol.Envelope {
	compact, _ := sealCompact(t, network, 1, protocol.Operation{Kind: protocol.OperationCancelOrder, TargetOrderID: 7})
	reveal := protocol.Reveal{Trader: 1, Nonce: 1, Salt: protocol.Salt{1, 7: 9}, Body: protocol.AppendBody(nil, protocol.Operation{Kind: protocol.OperationCancelOrder, TargetOrderID: 7})}
	unescrowed := protocol.Envelope{Trader: 1, Key: compact.Key, Nonce: 1, ExpiryBatch: compact.ExpiryBatch, CancelOnly: true, Commitment: reveal.Commitment(network)}
	padded := unescrowed
	escrowtest.NewSubkeys(network, testEpoch, 1, compact.Key).Seal(&padded, reveal.Salt, reveal.Body)
	return []protocol.Envelope{unescrowed, padded, compact}
}

func TestBoundVectors(t *testing.T) {
	network, key := protocoltest.NewFixtureNetwork(), protocoltest.DeriveKey("trader", 1)
	var vectors []object
	for _, envelope := range sealEveryVersion(t, network) {
		unboundID := envelope.ID(network)
		envelope.IsGatewayBound, envelope.ClientID = true, 0xA1B2C3
		var copies []string
		for gateway := range uint16(2) {
			require.NotEqual(t, unboundID, envelope.SignForGateway(network, key, gateway))
			copies = append(copies, hex.EncodeToString(envelope.Append(nil)))
		}
		decoded, err := protocol.DecodeEnvelope(envelope.Append(nil))
		require.NoError(t, err)
		require.Equal(t, envelope, decoded)
		vectors = append(vectors, object{"id": envelope.ID(network), "envelopes_by_gateway": copies})
	}
	text, err := json.MarshalIndent(vectors, "", "  ")
	require.NoError(t, err)
	fixture.CheckText(t, "bound_vectors.json", string(text)+"\n")
}

func TestChunkDigestCoversTheBinding(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	for _, unbound := range sealEveryVersion(t, network) {
		bound := unbound
		bound.IsGatewayBound = true
		ordered := bound
		ordered.ClientID = 7
		envelopes := []protocol.Envelope{bound, unbound, bound, ordered, ordered, unbound}
		original := protocol.NewCommitChunk(network, protocoltest.DeriveKey("gateway", 0), protocol.ChunkHeader{}, envelopes)
		chunk, err := protocol.DecodeChunk(network, original.Encoded)
		require.NoError(t, err)
		require.Equal(t, envelopes, chunk.Envelopes)
		require.Equal(t, bound.ID(network), chunk.HashEntries(network)[0])
		requireDigestCoversEveryBit(t, network, original)
	}
}
