package escrow_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/escrow/escrowtest"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

type object = map[string]any

func encodeKeys(keys []escrow.Key) (encoded []string) {
	for _, key := range keys {
		encoded = append(encoded, hex.EncodeToString(key[:]))
	}
	return encoded
}

// loadResponses returns the recorded responses to request. HPKE is randomized, so
// they are generated only if the file is absent.
func loadResponses(t *testing.T, network *protocol.Network, request *escrow.SubkeyRequest) []string {
	var recorded struct{ Responses []string }
	if data, err := os.ReadFile("testdata/vectors.json"); err == nil {
		require.NoError(t, json.Unmarshal(data, &recorded))
	}
	for matcher := len(recorded.Responses); matcher < len(network.Matchers); matcher++ {
		recorded.Responses = append(recorded.Responses, hex.EncodeToString(grantSubkeys(network, matcher, testEpoch, request).Append(nil)))
	}
	return recorded.Responses
}

func TestVectors(t *testing.T) {
	network, seed := protocoltest.NewFixtureNetwork(), protocoltest.DeriveKey("trader", 1).Seed()
	collector := newCollector(network, 1)
	requests, err := escrow.DecodeSubkeyRequests(collector.Request.Append(nil))
	require.NoError(t, err)
	require.Equal(t, []escrow.SubkeyRequest{collector.Request}, requests)
	responses := loadResponses(t, network, &collector.Request)
	var matcherKeys []protocol.PublicKey
	for matcher, text := range responses {
		data, err := hex.DecodeString(text)
		require.NoError(t, err)
		decoded, err := escrow.DecodeSubkeyResponses(data)
		require.NoError(t, err)
		require.Equal(t, data, decoded[0].Append(nil))
		require.NoError(t, collector.Add(network, 1, &decoded[0]))
		matcherKeys = append(matcherKeys, network.Matchers[matcher].Key)
	}
	require.Equal(t, escrowtest.NewSubkeys(network, testEpoch, 1, collector.Request.Key), collector.GetSubkeys())

	var envelopes []object
	for nonce, length := range []int{3, 33, 34, 97} {
		body := bytes.Repeat([]byte{1, 0x80, 0}, length)[:length]
		envelope, key := sealBody(network, testEpoch, 1, uint64(nonce), 0, body)
		var shares []string
		for _, vector := range computeVectors(network, []int{0, 1, 2, 3, 4, 5, 6}, envelope) {
			shares = append(shares, hex.EncodeToString(vector))
		}
		envelopes = append(envelopes, object{
			"nonce": nonce, "expiry_batch": envelope.ExpiryBatch, "salt": hex.EncodeToString([]byte{1, byte(nonce), 15: 9}),
			"body": hex.EncodeToString(body), "size_class": envelope.SizeClass, "slot_bytes": envelope.SlotBytes, "commitment": envelope.Commitment,
			"key": hex.EncodeToString(key[:]), "shares": shares, "id": envelope.ID(network), "envelope": hex.EncodeToString(envelope.Append(nil)),
		})
	}
	header := protocol.CutHeader{Batch: 9, TimeMS: 1_700_000_000_000, Root: protocol.Hash{1, 2, 3}, Epoch: testEpoch}
	require.Equal(t, header, protocol.ReadCutHeader(codec.NewDecoder(header.Append(nil))))
	refusal := escrow.SubkeyResponse{Trader: 1, RequestDigest: collector.RequestDigest, Matcher: 2, Status: escrow.SubkeysUnknownKey}
	text, err := json.MarshalIndent(object{
		"network_id": network.ID, "matcher_keys": matcherKeys, "epoch": testEpoch, "sets": escrow.ListSets(network),
		"master_keys": encodeKeys(escrowtest.ListMasterKeys(network, testEpoch)), "trader": 1, "trader_seed": hex.EncodeToString(seed[:]),
		"recipient_secret": protocol.Hash{5: 1}, "request": hex.EncodeToString(collector.Request.Append(nil)),
		"request_digest": collector.RequestDigest, "responses": responses, "refusal": hex.EncodeToString(refusal.Append(nil)),
		"subkeys": encodeKeys(collector.GetSubkeys().Keys), "envelopes": envelopes,
		"cut_header": object{"fields": header, "bytes": hex.EncodeToString(header.Append(nil)), "digest": header.Digest(network)},
	}, "", "  ")
	require.NoError(t, err)
	fixture.CheckText(t, "vectors.json", string(text)+"\n")
}

func TestEscrowedChunkDigestCoversEveryUnsignedByte(t *testing.T) {
	network, envelopes := protocoltest.NewFixtureNetwork(), make([]protocol.Envelope, 45)
	envelopes[0], _ = sealBody(network, testEpoch, 1, 1, 0, []byte{1, 2, 3})
	signChunk := func(count int) *protocol.Chunk {
		return protocol.NewCommitChunk(network, protocoltest.DeriveKey("gateway", 0), protocol.ChunkHeader{Sequence: 1}, envelopes[:count])
	}
	fixture.CheckBytes(t, "chunk", signChunk(2).Encoded)
	original := signChunk(len(envelopes))
	for offset := range original.Encoded {
		encoded := bytes.Clone(original.Encoded)
		encoded[offset] ^= 1
		if changed, err := protocol.DecodeChunk(network, encoded); err == nil {
			require.Equal(t, offset >= len(encoded)-len(envelopes[0].Signature), changed.Digest == original.Digest, "offset %d", offset)
		}
	}
}
