package escrow_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/escrow/escrowtest"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const testEpoch = 3

// sealBody returns a signed envelope of trader, and its key.
func sealBody(network *protocol.Network, epoch uint32, trader int, nonce uint64, sizeClass uint8, body []byte) (protocol.Envelope, escrow.Key) {
	key := protocoltest.DeriveKey("trader", trader)
	reveal := protocol.Reveal{Trader: protocol.TraderID(trader), Nonce: nonce, Salt: protocol.Salt{1, byte(nonce), 15: 9}, Body: body}
	envelope := protocol.Envelope{Trader: reveal.Trader, Nonce: nonce, ExpiryBatch: 50, SizeClass: sizeClass, Commitment: reveal.Commitment(network)}
	subkeys := escrowtest.NewSubkeys(network, epoch, reveal.Trader, key.PublicKey())
	subkeys.Seal(&envelope, reveal.Salt, body)
	envelope.Sign(network, key)
	return envelope, subkeys.DeriveEnvelopeKey(envelope.Commitment)
}

type sealedBatch struct {
	envelopes []protocol.Envelope
	pointers  []*protocol.Envelope
	bodies    [][]byte
	keys      escrow.Vector
}

func sealBatch(network *protocol.Network, count int, drawSizeClass func(*rand.Rand) int) *sealedBatch {
	source := rand.NewChaCha8([32]byte{})
	random, batch := rand.New(source), &sealedBatch{envelopes: make([]protocol.Envelope, count)}
	for i := range count {
		sizeClass := drawSizeClass(random)
		body := make([]byte, (10+random.IntN(14))<<sizeClass)
		_, _ = source.Read(body)
		envelope, key := sealBody(network, testEpoch, random.IntN(40_000), uint64(i), uint8(sizeClass), body)
		batch.envelopes[i], batch.pointers = envelope, append(batch.pointers, &batch.envelopes[i])
		batch.bodies, batch.keys = append(batch.bodies, body), append(batch.keys, key[:]...)
	}
	return batch
}

func computeVectors(network *protocol.Network, matchers []int, envelopes ...protocol.Envelope) (vectors []escrow.Vector) {
	for _, matcher := range matchers {
		vector := make(escrow.Vector, len(envelopes)*escrow.KeyBytes)
		escrowtest.NewKeyring(network, testEpoch, matcher).ComputeShares(network, envelopes, vector)
		vectors = append(vectors, vector)
	}
	return vectors
}

func openEnvelope(network *protocol.Network, envelope protocol.Envelope, key escrow.Key) []byte {
	return escrow.OpenEnvelopes(network, []*protocol.Envelope{&envelope}, key[:])[0]
}

func TestAnyQuorumOpensAndDetectsCorruptShares(t *testing.T) {
	for matcherCount := 4; matcherCount <= escrow.MaxMatchers; matcherCount++ {
		t.Run(fmt.Sprint(matcherCount), func(t *testing.T) {
			network, random := protocoltest.NewNetwork(escrowtest.NewGenesis(matcherCount)), rand.New(rand.NewPCG(1, 2))
			batch := sealBatch(network, 130+matcherCount, func(random *rand.Rand) int { return random.IntN(7) })
			for range 8 {
				matchers := random.Perm(matcherCount)[:2*network.MaxFaulty()+1]
				vectors, keys := computeVectors(network, matchers, batch.envelopes...), make(escrow.Vector, len(batch.keys))
				require.True(t, escrow.Combine(matchers, vectors, keys))
				require.Equal(t, batch.keys, keys)
				offset := random.IntN(len(keys))
				for _, corrupted := range random.Perm(len(matchers))[:network.MaxFaulty()] {
					vectors[corrupted][offset] ^= byte(1 + random.IntN(255))
					require.False(t, escrow.Combine(matchers, vectors, keys))
				}
			}
			require.Equal(t, batch.bodies, escrow.OpenEnvelopes(network, batch.pointers, batch.keys))
		})
	}
}

func TestComputeSharesSkipsOtherEpochs(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	current, _ := sealBody(network, testEpoch, 1, 1, 0, []byte{1})
	previous, _ := sealBody(network, testEpoch-1, 1, 2, 0, []byte{1})
	unchanged := bytes.Repeat([]byte{7}, escrow.KeyBytes)
	vector := bytes.Repeat(unchanged, 3)
	escrowtest.NewKeyring(network, testEpoch, 0).ComputeShares(network, []protocol.Envelope{previous, current, {}}, vector)
	require.Equal(t, slices.Concat(unchanged, computeVectors(network, []int{0}, current)[0], unchanged), vector)
}

func TestSharesDoNotDependOnTheRunsOfOneKey(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	var envelopes []protocol.Envelope
	var expected escrow.Vector
	for run, length := range slices.Concat([]int{1, 8, 7, 64, 65, 200}, slices.Repeat([]int{7}, 20), []int{9}) {
		for range length {
			envelope, _ := sealBody(network, testEpoch, 1, uint64(len(envelopes)), 0, []byte{1})
			// Neighbouring runs differ in the trader or in the key alone.
			envelope.Trader, envelope.Key[0] = protocol.TraderID(run/2), byte((run+1)/2)
			envelopes, expected = append(envelopes, envelope), append(expected, computeVectors(network, []int{3}, envelope)[0]...)
		}
	}
	require.Equal(t, expected, computeVectors(network, []int{3}, envelopes...)[0])
}

func TestCiphertextLengthDependsOnlyOnDisclosedFields(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	for length := range 2*protocol.MaxBodyBytesPerSlot + 2 {
		body := bytes.Repeat([]byte{0x80, 0}, length)[:length]
		envelope, key := sealBody(network, testEpoch, 1, 1, 1, body)
		expected := 18 + 4*96
		if length <= 1+2*32 {
			expected = 18 + 2*32
		} else if length <= 2*96 {
			expected = 18 + 2*96
		}
		require.Len(t, envelope.Ciphertext, expected, "body of %d bytes", length)
		decoded, err := protocol.DecodeEnvelope(envelope.Append(nil))
		require.NoError(t, err)
		require.Equal(t, body, openEnvelope(network, decoded, key))
	}
	largest, key := sealBody(network, testEpoch, 1, 1, 0, make([]byte, protocol.MaxBodyBytes))
	largest.IsGatewayBound = true
	require.Len(t, largest.Append(nil), protocol.MaxEnvelopeBytes)
	require.Equal(t, protocol.MaxEnvelopeBytes, largest.EncodedBytes())
	require.Len(t, openEnvelope(network, largest, key), protocol.MaxBodyBytes)
}

func TestChangedPlaintextIsMalformed(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	envelope, key := sealBody(network, testEpoch, 1, 1, 0, []byte{1, 2, 3})
	for bit := range 8 * len(envelope.Ciphertext) {
		changed := envelope
		changed.Ciphertext = bytes.Clone(envelope.Ciphertext)
		changed.Ciphertext[bit/8] ^= 1 << (bit % 8)
		require.Nil(t, openEnvelope(network, changed, key), "bit %d", bit)
	}
}

func TestSignatureCoversEveryByte(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	envelope, _ := sealBody(network, testEpoch, 1, 1, 0, []byte{1, 2, 3})
	copies := []protocol.Envelope{envelope, envelope, envelope}
	copies[1].SlotBytes, copies[1].Ciphertext = 96, slices.Concat(envelope.Ciphertext, make([]byte, 64))
	copies[2].Epoch, copies[2].SlotBytes, copies[2].Ciphertext = 0, 0, nil
	for offset := range envelope.EncodedBytes() {
		encoded := envelope.Append(nil)
		encoded[offset] ^= 1
		if changed, err := protocol.DecodeEnvelope(encoded); err == nil {
			copies = append(copies, changed)
		}
	}
	chunk, err := protocol.DecodeChunk(network, protocol.NewCommitChunk(network, protocoltest.DeriveKey("gateway", 0), protocol.ChunkHeader{}, copies).Encoded)
	require.NoError(t, err)
	require.Equal(t, copies, chunk.Envelopes)
	for i, id := range chunk.HashEntries(network) {
		require.Equal(t, copies[i].ID(network), id)
		require.Equal(t, i == 0, signature.Verify(copies[i].Key, id, copies[i].Signature), "copy %d", i)
	}
}

func TestCopiedCiphertextGetsAnotherKey(t *testing.T) {
	network, matchers := protocoltest.NewFixtureNetwork(), []int{0, 1, 2, 3, 4}
	original, originalKey := sealBody(network, testEpoch, 1, 1, 0, []byte{1, 2, 3})
	otherTrader, otherKey := original, original
	otherTrader.Trader, otherKey.Key = 2, protocoltest.DeriveKey("trader", 2).PublicKey()
	for _, copied := range []protocol.Envelope{otherTrader, otherKey} {
		var key escrow.Key
		require.True(t, escrow.Combine(matchers, computeVectors(network, matchers, copied), key[:]))
		require.NotEqual(t, originalKey, key)
		require.Nil(t, openEnvelope(network, copied, key))
	}
}
