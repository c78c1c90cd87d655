package sequencer

import (
	"cmp"
	"encoding/binary"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Bounds on the encoded length of a Reference.
const (
	minReferenceBytes = 1 + 1 + codec.HashBytes
	// maxShortReferenceBytes applies to a reveal chunk, and to a commit chunk
	// that follows its predecessor in a list.
	maxShortReferenceBytes = 2 + 3 + codec.HashBytes
	// maxPositionBytes is the extra length of any other commit chunk.
	maxPositionBytes = 2 + 2*binary.MaxVarintLen64 + codec.HashBytes
)

// commitUnitBytes makes every limit on a count of envelopes also a limit on their bytes.
const commitUnitBytes = protocol.MaxChunkBytes / protocol.MaxChunkEnvelopes

// Reference identifies a chunk and carries all that membership depends on.
// The Incarnation and Sequence of a reveal chunk's Reference are 0.
type Reference struct {
	protocol.ChunkHeader
	// Size is the encoded length in bytes of a reveal chunk. For a commit chunk it is
	// the envelope count, or the length in units of commitUnitBytes if that is more.
	Size   int
	Digest protocol.Hash
}

// ComputeCommitSize returns the Reference.Size of a commit chunk.
func ComputeCommitSize(envelopeCount, byteCount int) int {
	return max(envelopeCount, byteCount/commitUnitBytes)
}

// NormalizeHeader returns the header of the Reference of a chunk with header.
func NormalizeHeader(header protocol.ChunkHeader) protocol.ChunkHeader {
	if header.Kind == protocol.ChunkReveal {
		header.Incarnation, header.Sequence = 0, 0
	}
	return header
}

// NewReference returns the Reference of chunk.
func NewReference(chunk *protocol.Chunk) Reference {
	reference := Reference{ChunkHeader: NormalizeHeader(chunk.ChunkHeader), Size: ComputeCommitSize(len(chunk.Envelopes), len(chunk.Encoded)), Digest: chunk.Digest}
	if chunk.Kind == protocol.ChunkReveal {
		reference.Size = len(chunk.Encoded)
	}
	return reference
}

// GetMaxBytes bounds the encoded length of the chunk.
func (r *Reference) GetMaxBytes() int {
	if r.Kind == protocol.ChunkReveal {
		return r.Size
	}
	return min((r.Size+1)*commitUnitBytes, protocol.MaxChunkBytes)
}

// compareReferences orders references by gateway, chain position and digest.
func compareReferences(a, b Reference) int {
	return cmp.Or(
		cmp.Compare(a.Gateway, b.Gateway), cmp.Compare(a.Incarnation, b.Incarnation),
		cmp.Compare(a.Sequence, b.Sequence), a.Digest.Compare(b.Digest),
	)
}

// getSuccessorHeader returns the header of the commit chunk that follows r.
func (r *Reference) getSuccessorHeader() protocol.ChunkHeader {
	header := r.ChunkHeader
	header.Sequence, header.Previous = r.Sequence+1, r.Digest
	return header
}

// appendReferences omits the position of a commit chunk that follows its predecessor.
func appendReferences(buffer []byte, references []Reference) []byte {
	buffer = codec.AppendCount(buffer, len(references))
	for i := range references {
		reference := &references[i]
		switch {
		case reference.Kind == protocol.ChunkReveal:
			buffer = codec.AppendCount(buffer, int(reference.Gateway))
		case i > 0 && reference.ChunkHeader == references[i-1].getSuccessorHeader():
			buffer = codec.AppendBool(buffer, false)
		default:
			buffer = codec.AppendCount(codec.AppendBool(buffer, true), int(reference.Gateway))
			buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, reference.Incarnation), reference.Sequence)
			buffer = append(buffer, reference.Previous[:]...)
		}
		buffer = append(codec.AppendCount(buffer, reference.Size), reference.Digest[:]...)
	}
	return buffer
}

// readReferences reads the strictly increasing references of a report for id.
func readReferences(decoder *codec.Decoder, id MarkerID) []Reference {
	references := make([]Reference, decoder.Count(minReferenceBytes))
	var successor protocol.ChunkHeader
	for i := range references {
		reference := &references[i]
		if id.Phase == PhaseClose {
			reference.ChunkHeader = protocol.ChunkHeader{Kind: protocol.ChunkReveal, Gateway: readGateway(decoder), Batch: id.Batch}
		} else {
			reference.ChunkHeader = readCommitHeader(decoder, successor)
		}
		reference.Size, reference.Digest = decoder.Int(protocol.MaxChunkBytes), decoder.Hash()
		if i > 0 && compareReferences(references[i-1], *reference) >= 0 {
			decoder.Failf("chunk reference %d is not above its predecessor", i)
		}
		successor = reference.getSuccessorHeader()
	}
	return references
}

// readCommitHeader reads a position. successor is zero for the first reference.
func readCommitHeader(decoder *codec.Decoder, successor protocol.ChunkHeader) protocol.ChunkHeader {
	if hasPosition := decoder.Bool(); !hasPosition {
		if successor.Kind != protocol.ChunkCommit {
			decoder.Failf("the first chunk reference has no position")
		}
		return successor
	}
	header := protocol.ChunkHeader{
		Kind: protocol.ChunkCommit, Gateway: readGateway(decoder),
		Incarnation: decoder.Uvarint(), Sequence: decoder.Uvarint(), Previous: decoder.Hash(),
	}
	if header == successor {
		decoder.Failf("chunk reference at sequence %d has a redundant position", header.Sequence)
	}
	return header
}

func readGateway(decoder *codec.Decoder) uint16 { return uint16(decoder.Int(protocol.MaxGateways - 1)) }
