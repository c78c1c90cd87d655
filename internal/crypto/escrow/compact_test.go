package escrow_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/escrow/escrowtest"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var testOrder = protocol.Order{ClientOrderID: 7, Account: 2, Instrument: 1, Side: protocol.SideSell, Price: 10_150, Quantity: 40}

// sealCompact returns a signed compact envelope of trader 1, and its key.
func sealCompact(t testing.TB, network *protocol.Network, nonce uint64, operations ...protocol.Operation) (protocol.Envelope, escrow.Key) {
	return sealPadded(t, network, nonce, escrow.WidePadding, operations...)
}

func sealPadded(t testing.TB, network *protocol.Network, nonce uint64, padding escrow.Padding, operations ...protocol.Operation) (protocol.Envelope, escrow.Key) {
	key := protocoltest.DeriveKey("trader", 1)
	envelope := protocol.Envelope{Trader: 1, Nonce: nonce, ExpiryBatch: 300, SizeClass: protocol.SizeClassFor(len(operations)), CancelOnly: operations[0].Kind.IsCancel()}
	subkeys := escrowtest.NewSubkeys(network, testEpoch, 1, key.PublicKey())
	require.True(t, subkeys.SealCompact(&envelope, protocol.KeySalt{1, 7: 9}, protocol.AppendBody(nil, operations...), padding))
	envelope.Sign(network, key)
	return envelope, subkeys.DeriveEnvelopeKey(envelope.GetKeyInput())
}

func TestCompactVectors(t *testing.T) {
	network, matchers := protocoltest.NewFixtureNetwork(), []int{0, 2, 3, 5, 6}
	largest := protocol.Order{
		ClientOrderID: math.MaxUint64, Account: 1<<30 - 1, Instrument: 1<<24 - 1, TimeInForce: protocol.GoodTillTime,
		Price: 1 << 30, Quantity: 1 << 32, ExpiryMS: 2_000_000_000_000,
	}
	invalid := testOrder
	invalid.Quantity = 0
	var vectors []object
	for nonce, operations := range [][]protocol.Operation{
		{{Kind: protocol.OperationPlaceOrder, Order: testOrder}},
		{{Kind: protocol.OperationCancelOrder, TargetOrderID: 7}, {Kind: protocol.OperationCancelAll}},
		{{Kind: protocol.OperationReplaceOrder, TargetOrderID: 7, TargetQuantity: 1 << 32, Order: largest}},
		{
			{Kind: protocol.OperationPlaceOrder, Order: invalid},
			{Kind: protocol.OperationTransfer, Account: 2, Destination: 4, Amount: 5},
			{Kind: protocol.OperationTransfer, Account: 2, Destination: 4, Amount: 5, Reference: "invoice 7"},
		},
		{{Kind: protocol.OperationPlaceOrder, Order: testOrder}, {Kind: protocol.OperationPlaceOrder, Order: largest}},
	} {
		sealed, key := sealCompact(t, network, uint64(nonce), operations...)
		envelope, err := protocol.DecodeEnvelope(sealed.Append(nil))
		require.NoError(t, err)
		require.Equal(t, sealed, envelope)
		require.Len(t, sealed.Append(nil), sealed.EncodedBytes())
		var combined escrow.Key
		require.True(t, escrow.Combine(matchers, computeVectors(network, matchers, envelope), combined[:]))
		require.Equal(t, key, combined)
		body := protocol.AppendBody(nil, operations...)
		require.Equal(t, body, openEnvelope(network, envelope, key))
		packed, _ := protocol.PackBody(nil, body)
		narrow, _ := sealPadded(t, network, uint64(nonce), escrow.NarrowPadding, operations...)
		require.Equal(t, body, openEnvelope(network, narrow, key))
		vectors = append(vectors, object{
			"narrow_envelope": hex.EncodeToString(narrow.Append(nil)), "narrow_credit_units": narrow.CreditUnits(),
			"nonce": nonce, "expiry_batch": envelope.ExpiryBatch, "key_salt": hex.EncodeToString(envelope.KeySalt[:]),
			"body": hex.EncodeToString(body), "packed_body": hex.EncodeToString(packed), "credit_units": envelope.CreditUnits(),
			"key": hex.EncodeToString(key[:]), "id": envelope.ID(network), "envelope": hex.EncodeToString(envelope.Append(nil)),
		})
	}
	text, err := json.MarshalIndent(vectors, "", "  ")
	require.NoError(t, err)
	fixture.CheckText(t, "compact_vectors.json", string(text)+"\n")
}

func TestCompactEnvelopeIsMalformedUnderAnotherKey(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	envelope, key := sealCompact(t, network, 1, protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: testOrder})
	otherSalt, otherNonce := envelope, envelope
	otherSalt.KeySalt[0]++
	otherNonce.Nonce++
	for _, other := range []protocol.Envelope{otherSalt, otherNonce} {
		otherKey := escrowtest.NewSubkeys(network, testEpoch, 1, envelope.Key).DeriveEnvelopeKey(other.GetKeyInput())
		require.NotEqual(t, key, otherKey)
		require.Nil(t, openEnvelope(network, envelope, otherKey))
	}
	for index := range protocol.KeyCheckBytes {
		changed := envelope
		changed.Ciphertext = bytes.Clone(envelope.Ciphertext)
		changed.Ciphertext[index] ^= 1
		require.Nil(t, openEnvelope(network, changed, key))
	}
}

func TestOneChunkHoldsEveryEnvelopeVersion(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	operation := protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: testOrder}
	compact, compactKey := sealCompact(t, network, 1, operation)
	padded, paddedKey := sealBody(network, testEpoch, 1, 2, 0, []byte{1, 2, 3})
	envelopes := []protocol.Envelope{compact, padded, {}, compact}
	original := protocol.NewCommitChunk(network, protocoltest.DeriveKey("gateway", 0), protocol.ChunkHeader{}, envelopes)
	chunk, err := protocol.DecodeChunk(network, original.Encoded)
	require.NoError(t, err)
	require.Equal(t, envelopes, chunk.Envelopes)
	for i, id := range chunk.HashEntries(network) {
		require.Equal(t, envelopes[i].ID(network), id)
	}
	bodies := escrow.OpenEnvelopes(network, []*protocol.Envelope{&padded, &compact}, append(paddedKey[:], compactKey[:]...))
	require.Equal(t, [][]byte{{1, 2, 3}, protocol.AppendBody(nil, operation)}, bodies)
	requireDigestCoversEveryBit(t, network, original)
}

func requireDigestCoversEveryBit(t *testing.T, network *protocol.Network, original *protocol.Chunk) {
	for bit := range 8 * (len(original.Encoded) - len(signature.Signature{})) {
		encoded := bytes.Clone(original.Encoded)
		encoded[bit/8] ^= 1 << (bit % 8)
		if changed, err := protocol.DecodeChunk(network, encoded); err == nil {
			require.NotEqual(t, original.Digest, changed.Digest, "bit %d", bit)
		}
	}
}

func TestCompactChunkOmitsRepeatedFields(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	envelopes := make([]protocol.Envelope, 5)
	for i, nonce := range []uint64{1 << 60, 1<<60 + 5, 1<<60 - 1<<20, 3, math.MaxUint64} {
		cancel := protocol.Operation{Kind: protocol.OperationCancelOrder, TargetOrderID: 7}
		padded, _ := sealCompact(t, network, nonce, cancel)
		envelopes[i] = removePadding(network, padded, cancel)
	}
	envelopes[2].Trader, envelopes[3].ExpiryBatch, envelopes[4].Epoch = 2, 301, testEpoch+1
	original := protocol.NewCommitChunk(network, protocoltest.DeriveKey("gateway", 0), protocol.ChunkHeader{}, envelopes)
	fixture.CheckBytes(t, "compact_chunk", original.Encoded)
	chunk, err := protocol.DecodeChunk(network, original.Encoded)
	require.NoError(t, err)
	require.Equal(t, original, chunk)
	require.NoError(t, chunk.Verify(network))
	require.Less(t, len(original.Encoded), 5*envelopes[0].EncodedBytes()+protocol.ChunkOverheadBytes-2*len(envelopes[0].Key))
	requireDigestCoversEveryBit(t, network, original)
}

func TestChunkIsNeverLongerThanItsEnvelopesAndOverhead(t *testing.T) {
	network, envelopes := protocoltest.NewFixtureNetwork(), make([]protocol.Envelope, 200)
	for i := range envelopes {
		envelopes[i] = protocol.Envelope{Trader: protocol.TraderID(i % 2), Key: protocol.PublicKey{1}, Nonce: uint64(i) << 63, ExpiryBatch: uint64(i % 2), Epoch: 1}
		envelopes[i].SetCompactCiphertext(make([]byte, protocol.KeyCheckBytes))
	}
	encoded := protocol.NewCommitChunk(network, protocoltest.DeriveKey("gateway", 0), protocol.ChunkHeader{}, envelopes).Encoded
	require.LessOrEqual(t, len(encoded), len(envelopes)*envelopes[0].EncodedBytes()+protocol.ChunkOverheadBytes)
	chunk, err := protocol.DecodeChunk(network, encoded)
	require.NoError(t, err)
	require.Equal(t, envelopes, chunk.Envelopes)
}

func TestCompactEnvelopeMustFitItsSizeClass(t *testing.T) {
	envelope := protocol.Envelope{Epoch: testEpoch}
	envelope.SetCompactCiphertext(make([]byte, protocol.KeyCheckBytes+protocol.MaxBodyBytesPerSlot+1))
	_, err := protocol.DecodeEnvelope(envelope.Append(nil))
	require.ErrorContains(t, err, "packed_length is 97, expected at most 96 for size_class 0")
}
