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
	partHeaderBytes = 64
)

// VectorPart is a part of one matcher's shares, or of the keys, of a batch.
type VectorPart struct {
	Batch uint64
	// Cut is the digest of the batch's cut header.
	Cut   protocol.Hash
	Index uint32
	Data  []byte
}

// Encode returns the canonical bytes of p.
func (p VectorPart) Encode() []byte {
	buffer := binary.BigEndian.AppendUint64(append(make([]byte, 0, partHeaderBytes+len(p.Data)), messageVersion), p.Batch)
	return codec.AppendBytes(binary.BigEndian.AppendUint32(append(buffer, p.Cut[:]...), p.Index), p.Data)
}

// DecodeVectorPart decodes and retains what VectorPart.Encode returned.
func DecodeVectorPart(data []byte) (VectorPart, error) {
	decoder := codec.NewDecoder(data)
	decoder.Version(messageVersion)
	part := VectorPart{decoder.Uint64(), decoder.Hash(), decoder.Uint32(), decoder.Bytes(partBytes)}
	return part, decoder.Finish()
}

// encodeVector returns the encoded parts of vector.
func encodeVector(batch uint64, cut protocol.Hash, vector crypto.Vector) (messages [][]byte) {
	for data := range slices.Chunk(vector, partBytes) {
		messages = append(messages, VectorPart{batch, cut, uint32(len(messages)), data}.Encode())
	}
	return messages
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
