package escrow

import (
	"encoding/binary"
	"slices"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	messageVersion = 1
	// partEnvelopes is the number of shares or keys in each part of a vector but the last.
	partEnvelopes = 1 << 14
	partBytes     = partEnvelopes * crypto.KeyBytes
	// partHeaderBytes bounds an encoded VectorPart without its Data.
	partHeaderBytes = 96 + 2*crypto.KeyBytes*crypto.MaxMatchers
)

// VectorPart is a part of one matcher's shares, or of the keys, of a batch.
type VectorPart struct {
	Batch uint64
	// Cut is the digest of the batch's cut header.
	Cut   protocol.Hash
	Index uint32
	// Key is nil unless Data is encrypted under it. The masks of the block with the digest Block then unwrap it.
	Key   crypto.WrappedKey
	Block protocol.Hash
	Data  []byte
}

func appendKey(key *crypto.Key, buffer []byte) []byte { return append(buffer, key[:]...) }

func readKey(decoder *codec.Decoder) (key crypto.Key) {
	decoder.Fill(key[:])
	return key
}

func appendFragment(fragment *crypto.MaskedFragment, buffer []byte) []byte {
	return appendKey(&fragment.MaskHash, appendKey(&fragment.Masked, buffer))
}

func readFragment(decoder *codec.Decoder) crypto.MaskedFragment {
	return crypto.MaskedFragment{Masked: readKey(decoder), MaskHash: readKey(decoder)}
}

// ApplyKey returns Data encrypted or decrypted under key. kind is that of p's message.
func (p VectorPart) ApplyKey(key crypto.Key, kind node.Kind) []byte {
	const indexBits = 32
	return crypto.EncryptStream(key, uint64(kind)<<indexBits|uint64(p.Index), p.Data)
}

// Encode returns the canonical bytes of p.
func (p VectorPart) Encode() []byte {
	buffer := binary.BigEndian.AppendUint64(append(make([]byte, 0, partHeaderBytes+len(p.Data)), messageVersion), p.Batch)
	buffer = codec.AppendList(binary.BigEndian.AppendUint32(p.Cut.Append(buffer), p.Index), p.Key, appendFragment)
	if len(p.Key) > 0 {
		buffer = p.Block.Append(buffer)
	}
	return codec.AppendBytes(buffer, p.Data)
}

// DecodeVectorPart decodes and retains what VectorPart.Encode returned.
func DecodeVectorPart(data []byte) (VectorPart, error) {
	decoder := codec.NewDecoder(data)
	decoder.Version(messageVersion)
	part := VectorPart{Batch: decoder.Uint64(), Cut: decoder.Hash(), Index: decoder.Uint32()}
	if fragments := codec.ReadBoundedList(decoder, crypto.MaxMatchers, readFragment); len(fragments) > 0 {
		part.Key, part.Block = fragments, decoder.Hash()
	}
	part.Data = decoder.Bytes(partBytes)
	return part, decoder.Finish()
}

// splitVector returns the parts of vector, which alias it.
func splitVector(batch uint64, cut protocol.Hash, vector crypto.Vector) (parts []VectorPart) {
	for data := range slices.Chunk(vector, partBytes) {
		parts = append(parts, VectorPart{Batch: batch, Cut: cut, Index: uint32(len(parts)), Data: data})
	}
	return parts
}

// expectVector raises matcher's limit of kind by one vector of envelopeCount elements.
func expectVector(environment node.Environment, matcher int, kind node.Kind, envelopeCount int) {
	if partCount := (envelopeCount + partEnvelopes - 1) / partEnvelopes; partCount > 0 {
		environment.PeerLimits().ExpectMessages(node.Matcher(matcher), kind, partCount, partCount*partHeaderBytes+envelopeCount*crypto.KeyBytes)
	}
}

// vectorRequest names the vectors of a batch that the sender lacks from the receiver.
type vectorRequest struct {
	batch                  uint64
	needsShares, needsKeys bool
}

func (r vectorRequest) encode() []byte {
	return codec.AppendBool(codec.AppendBool(binary.BigEndian.AppendUint64([]byte{messageVersion}, r.batch), r.needsShares), r.needsKeys)
}

func decodeVectorRequest(data []byte) (vectorRequest, error) {
	decoder := codec.NewDecoder(data)
	decoder.Version(messageVersion)
	request := vectorRequest{decoder.Uint64(), decoder.Bool(), decoder.Bool()}
	return request, decoder.Finish()
}
