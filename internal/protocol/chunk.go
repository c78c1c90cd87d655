package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Limits on one chunk.
const (
	MaxChunkEnvelopes = 2048
	MaxChunkBytes     = 1 << 20
	// ChunkOverheadBytes bounds the encoded length of a chunk minus its entries.
	ChunkOverheadBytes = 128
)

// ChunkKind says what a chunk carries.
type ChunkKind uint8

// The chunk kinds.
const (
	ChunkCommit ChunkKind = iota + 1
	ChunkReveal
)

// ChunkHeader locates a chunk.
type ChunkHeader struct {
	Kind    ChunkKind
	Gateway uint16
	// Incarnation identifies one chain of the gateway's commit chunks. Including
	// the first chunk of a higher incarnation discards the older chain.
	Incarnation uint64
	// Sequence is a commit chunk's index in its chain, from 0. Reveal chunks form
	// no chain; their Sequence only makes them distinct.
	Sequence uint64
	// Previous is the digest of the preceding commit chunk, and zero at
	// Sequence 0. A reveal chunk has none.
	Previous Hash
	// Batch is the batch that a reveal chunk opens. A commit chunk has none.
	Batch uint64
}

// Chunk is a gateway's signed list of envelopes or of reveals. It is immutable.
type Chunk struct {
	ChunkHeader
	Envelopes []Envelope
	Reveals   []Reveal
	// Digest covers every encoded byte but the trailing signature. If the first envelope is escrowed, its
	// preimage has the ID and the signature of each envelope instead, so that a ciphertext is hashed once.
	Digest Hash
	// Encoded is the canonical form, signature included.
	Encoded []byte
	// envelopeIDs may be nil.
	envelopeIDs []Hash
}

// NewCommitChunk signs a chunk of at most MaxChunkEnvelopes that must encode to at most
// MaxChunkBytes, and retains envelopes.
func NewCommitChunk(network *Network, key *signature.PrivateKey, header ChunkHeader, envelopes []Envelope) *Chunk {
	return NewCommitChunkWithIDs(network, key, header, envelopes, nil)
}

// NewCommitChunkWithIDs is NewCommitChunk for a caller that has the IDs of envelopes. It retains them.
func NewCommitChunkWithIDs(network *Network, key *signature.PrivateKey, header ChunkHeader, envelopes []Envelope, ids []Hash) *Chunk {
	header.Kind, header.Batch = ChunkCommit, 0
	chunk := &Chunk{ChunkHeader: header, Envelopes: envelopes, envelopeIDs: ids}
	capacity := ChunkOverheadBytes
	for i := range envelopes {
		capacity += envelopes[i].EncodedBytes()
	}
	buffer := codec.AppendCount(header.append(make([]byte, 0, capacity), compactChunkVersion), len(envelopes))
	// Distant nonces can make the compact form the longer one.
	if compact, isCompact := appendCompactEntries(buffer, envelopes); isCompact && len(compact)-len(buffer) <= capacity-ChunkOverheadBytes {
		return chunk.sign(network, key, compact)
	}
	buffer[0] = ChunkVersion
	for i := range envelopes {
		buffer = envelopes[i].Append(buffer)
	}
	return chunk.sign(network, key, buffer)
}

// NewRevealChunk signs a chunk that must encode to at most MaxChunkBytes, and
// retains reveals.
func NewRevealChunk(network *Network, key *signature.PrivateKey, header ChunkHeader, reveals []Reveal) *Chunk {
	header.Kind, header.Previous = ChunkReveal, Hash{}
	chunk := &Chunk{ChunkHeader: header, Reveals: reveals}
	capacity := ChunkOverheadBytes
	for i := range reveals {
		capacity += RevealOverheadBytes + len(reveals[i].Body)
	}
	buffer := codec.AppendCount(header.append(make([]byte, 0, capacity), ChunkVersion), len(reveals))
	for i := range reveals {
		buffer = reveals[i].Append(buffer)
	}
	return chunk.sign(network, key, buffer)
}

func (h *ChunkHeader) append(buffer []byte, version uint8) []byte {
	buffer = binary.BigEndian.AppendUint16(append(buffer, version, byte(h.Kind)), h.Gateway)
	buffer = binary.BigEndian.AppendUint64(buffer, h.Incarnation)
	buffer = binary.BigEndian.AppendUint64(buffer, h.Sequence)
	if h.Kind == ChunkCommit {
		return append(buffer, h.Previous[:]...)
	}
	return binary.BigEndian.AppendUint64(buffer, h.Batch)
}

func (c *Chunk) sign(network *Network, key *signature.PrivateKey, unsigned []byte) *Chunk {
	c.setDigest(network, unsigned)
	signed := key.Sign(c.Digest)
	c.Encoded = unsigned
	c.Encoded = append(c.Encoded, signed[:]...)
	return c
}

func (c *Chunk) setDigest(network *Network, unsigned []byte) {
	if len(c.Envelopes) == 0 || !c.Envelopes[0].IsEscrowed() {
		c.Digest = network.Digest(DomainChunk, unsigned)
		return
	}
	const bufferBytes = 4096
	hasher, buffer := sha256.New(), network.Tag(DomainChunk).Append(make([]byte, 0, bufferBytes))
	c.envelopeIDs, buffer = c.HashEntries(network), codec.AppendCount(c.append(buffer, unsigned[0]), len(c.Envelopes))
	for i, id := range c.envelopeIDs {
		if len(buffer)+len(id)+len(signature.Signature{}) > bufferBytes {
			hasher.Write(buffer)
			buffer = buffer[:0]
		}
		buffer = append(id.Append(buffer), c.Envelopes[i].Signature[:]...)
	}
	hasher.Write(buffer)
	hasher.Sum(c.Digest[:0])
}

func readChunkHeader(decoder *codec.Decoder) (header ChunkHeader, isCompact bool) {
	isCompact = decoder.VersionUpTo(compactChunkVersion) == compactChunkVersion
	header = ChunkHeader{Kind: ChunkKind(decoder.Uint8()), Gateway: decoder.Uint16(), Incarnation: decoder.Uint64(), Sequence: decoder.Uint64()}
	switch {
	case header.Kind == ChunkCommit:
		header.Previous = decoder.Hash()
	case isCompact:
		decoder.Failf("chunk kind is %d, expected %d in a compact chunk", header.Kind, ChunkCommit)
	case header.Kind == ChunkReveal:
		header.Batch = decoder.Uint64()
	default:
		decoder.Failf("chunk kind is %d, expected %d or %d", header.Kind, ChunkCommit, ChunkReveal)
	}
	return header, isCompact
}

// ReadChunkPrefix returns the header and the envelope count that DecodeChunk would, in constant time.
func ReadChunkPrefix(data []byte) (header ChunkHeader, envelopeCount int, err error) {
	decoder := codec.NewDecoder(data)
	header, _ = readChunkHeader(decoder)
	if header.Kind == ChunkCommit {
		envelopeCount = decoder.Int(MaxChunkEnvelopes)
	}
	return header, envelopeCount, decoder.Err()
}

// DecodeChunk decodes and hashes data, and retains it. It verifies no signature.
func DecodeChunk(network *Network, data []byte) (*Chunk, error) {
	if err := CheckRange("chunk length", len(data), 0, MaxChunkBytes); err != nil {
		return nil, err
	}
	decoder := codec.NewDecoder(data)
	header, isCompact := readChunkHeader(decoder)
	chunk := &Chunk{Encoded: data, ChunkHeader: header}
	switch {
	case isCompact:
		chunk.Envelopes = readCompactEntries(decoder)
	case chunk.Kind == ChunkCommit:
		chunk.Envelopes = make([]Envelope, decoder.Int(min(MaxChunkEnvelopes, len(data)/minEnvelopeBytes)))
		for i := range chunk.Envelopes {
			chunk.Envelopes[i].read(decoder)
		}
	default:
		chunk.Reveals = make([]Reveal, decoder.Count(revealPrefixBytes))
		for i := range chunk.Reveals {
			chunk.Reveals[i] = ReadReveal(decoder)
		}
	}
	unsigned := data[:decoder.Offset()]
	decoder.Raw(len(signature.Signature{}))
	if err := finishDecoding("chunk", decoder); err != nil {
		return nil, err
	}
	chunk.setDigest(network, unsigned)
	return chunk, nil
}

// HashEntries returns the ID of each envelope, or the commitment of each reveal. The result is read-only.
func (c *Chunk) HashEntries(network *Network) []Hash {
	if c.envelopeIDs != nil {
		return c.envelopeIDs
	}
	digests := make([]Hash, len(c.Envelopes)+len(c.Reveals))
	if len(c.Reveals) == 0 {
		ComputeEnvelopeIDs(network, digests, func(i int) *Envelope { return &c.Envelopes[i] })
	} else {
		network.DigestEach(DomainCommitment, digests, func(buffer []byte, i int) []byte {
			return c.Reveals[i].AppendPreimage(buffer)
		})
	}
	return digests
}

// Verify checks that a registered gateway signed c.
func (c *Chunk) Verify(network *Network) error {
	if err := CheckRange("chunk gateway", int(c.Gateway), 0, network.CountGateways()-1); err != nil {
		return err
	}
	signed := signature.Signature(c.Encoded[len(c.Encoded)-len(signature.Signature{}):])
	if !signature.Verify(network.GetGateway(int(c.Gateway)).Key, c.Digest, signed) {
		return fmt.Errorf("signature of gateway %d is invalid for chunk %s", c.Gateway, c.Digest)
	}
	return nil
}

// ComputeMaxIncarnation returns the highest incarnation that a matcher lists for the cut of batch. A gateway adds 1 to
// the upper half at each start. The limit grows with batch, so whatever its key has signed, a higher incarnation remains.
// It is no condition of a block's validity, because release 0.4.0 has no such limit.
func ComputeMaxIncarnation(batch uint64) uint64 {
	const initialStartCount, batchesPerStart, suffixBits = 1 << 31, 16, 32
	return min(initialStartCount+batch/batchesPerStart, math.MaxUint32)<<suffixBits | math.MaxUint32
}
