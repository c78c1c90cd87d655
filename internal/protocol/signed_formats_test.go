package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

type signedFormat struct {
	name     string
	sample   []byte
	reencode func(data []byte) ([]byte, error)
}

func newSampleEnvelope(network *protocol.Network) (protocol.Envelope, protocol.Reveal) {
	reveal := protocol.Reveal{Trader: 3, Nonce: 9, Salt: protocol.Salt{1, 2}, Body: []byte("body")}
	envelope := protocol.Envelope{Trader: 3, Nonce: 9, ExpiryBatch: 20, SizeClass: 2, CancelOnly: true, Commitment: reveal.Commitment(network)}
	envelope.Sign(network, protocoltest.DeriveKey("trader", 3))
	return envelope, reveal
}

// signChunk returns the bytes of chunk's header and entries as gateway 1 signs them.
func signChunk(network *protocol.Network, chunk *protocol.Chunk) []byte {
	key := protocoltest.DeriveKey("gateway", 1)
	if chunk.Reveals != nil {
		return protocol.NewRevealChunk(network, key, chunk.ChunkHeader, chunk.Reveals).Encoded
	}
	return protocol.NewCommitChunk(network, key, chunk.ChunkHeader, chunk.Envelopes).Encoded
}

func listSignedFormats() []signedFormat {
	network := protocoltest.NewFixtureNetwork()
	envelope, reveal := newSampleEnvelope(network)
	header := protocol.ChunkHeader{Gateway: 1, Incarnation: 2, Sequence: 3, Previous: protocol.Hash{4}, Batch: 5}
	notice := protocol.CutNotice{Verdicts: []protocol.Verdict{{Code: protocol.VerdictAdmitted, Batch: 4}}}
	notice.Certificate.Header = protocol.CutHeader{Batch: 5, TimeMS: 6, Root: protocol.Hash{7}}
	notice.Certificate.Signatures = protocoltest.SignQuorum(network, 5, notice.Certificate.Header.Digest(network))
	notice.Cut = protocol.GatewayCut{
		Gateway: 1, Head: protocol.ChainHead{Incarnation: 2, NextSequence: 4}, ChunkCount: 1, EnvelopeCount: 1,
		Root: protocol.CutLeaf(network, envelope.ID(network), notice.Verdicts[0]),
	}
	notice.GatewayCount, notice.Path = 2, []protocol.Hash{notice.Cut.GatewayLeaf(network)}
	result := protocol.ResultCertificate{Header: protocol.ResultHeader{
		Batch: 5, TimeMS: 6, Previous: protocol.Hash{1}, InputDigest: protocol.Hash{2}, StateDigest: protocol.Hash{3},
		SliceRoot: protocol.SliceLeaf(network, 1, []byte("slice")),
	}}
	result.Signatures = protocoltest.SignQuorum(network, 5, result.Header.Digest(network))

	reencodeChunk := func(data []byte) ([]byte, error) {
		chunk, err := protocol.DecodeChunk(network, data)
		if err != nil {
			return nil, err
		}
		encoded, signatureBytes := signChunk(network, chunk), len(envelope.Signature)
		return append(encoded[:len(encoded)-signatureBytes], data[len(data)-signatureBytes:]...), nil
	}
	return []signedFormat{
		{"commit_chunk", signChunk(network, &protocol.Chunk{ChunkHeader: header, Envelopes: []protocol.Envelope{envelope}}), reencodeChunk},
		{"reveal_chunk", signChunk(network, &protocol.Chunk{ChunkHeader: header, Reveals: []protocol.Reveal{reveal}}), reencodeChunk},
		{"envelope", envelope.Append(nil), func(data []byte) ([]byte, error) {
			decoded, err := protocol.DecodeEnvelope(data)
			return decoded.Append(nil), err
		}},
		{"cut_notice", notice.Append(nil), func(data []byte) ([]byte, error) {
			decoded, err := protocol.DecodeCutNotice(data)
			return decoded.Append(nil), err
		}},
		{"result_certificate", result.Append(nil), func(data []byte) ([]byte, error) {
			decoder := codec.NewDecoder(data)
			decoded := protocol.ReadResultCertificate(decoder)
			return decoded.Append(nil), decoder.Finish()
		}},
	}
}

func TestSignedFormatsMatchFixtures(t *testing.T) {
	for _, format := range listSignedFormats() {
		fixture.CheckBytes(t, format.name, format.sample)
		for length := range len(format.sample) + 2 {
			_, err := format.reencode(append(slices.Clone(format.sample), 0)[:length])
			require.Equal(t, length == len(format.sample), err == nil, "%s of length %d: %v", format.name, length, err)
		}
	}
}

func FuzzSignedFormatsAreCanonical(f *testing.F) {
	formats := listSignedFormats()
	for i, format := range formats {
		f.Add(uint8(i), format.sample)
	}
	f.Fuzz(func(t *testing.T, formatIndex uint8, data []byte) {
		if encoded, err := formats[int(formatIndex)%len(formats)].reencode(data); err == nil {
			require.Equal(t, data, encoded)
		}
	})
}

func TestChunkSignatureCoversEveryByte(t *testing.T) {
	network, sample := protocoltest.NewFixtureNetwork(), listSignedFormats()[0].sample
	verify := func() error {
		chunk, err := protocol.DecodeChunk(network, sample)
		if err != nil {
			return err
		}
		return chunk.Verify(network)
	}
	require.NoError(t, verify())
	for offset := range sample {
		sample[offset] ^= 1
		require.Error(t, verify(), "offset %d", offset)
		sample[offset] ^= 1
	}
}

func TestPerEnvelopeHashesDoNotAllocate(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	envelope, reveal := newSampleEnvelope(network)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		reveal.Commitment(network)
		protocol.CutLeaf(network, envelope.ID(network), protocol.Verdict{})
	}))
}
