package protocol

import (
	"encoding/binary"
	"fmt"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// CutLeavesKey names one gateway's part of a cut. Its encoding is the request for CutLeaves.
type CutLeavesKey struct {
	Batch   uint64
	Gateway uint16
}

// Append appends the canonical bytes of k.
func (k CutLeavesKey) Append(buffer []byte) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(buffer, k.Batch), k.Gateway)
}

// ReadCutLeavesKey reads what CutLeavesKey.Append wrote, with which encoded CutLeaves also begin.
func ReadCutLeavesKey(decoder *codec.Decoder) CutLeavesKey {
	return CutLeavesKey{decoder.Uint64(), decoder.Uint16()}
}

// CutLeaves lets a gateway acknowledge the envelopes that another gateway carried.
type CutLeaves struct {
	Notice *CutNotice
	// EnvelopeIDs has one entry per verdict.
	EnvelopeIDs []Hash
}

// GetKey returns the key of l.Notice.
func (l *CutLeaves) GetKey() CutLeavesKey {
	return CutLeavesKey{l.Notice.Certificate.Header.Batch, l.Notice.Cut.Gateway}
}

// EncodeCutLeaves returns the encoding of the CutLeaves of an encoded notice.
func EncodeCutLeaves(key CutLeavesKey, envelopeIDs []Hash, notice []byte) []byte {
	return append(codec.AppendHashes(key.Append(nil), envelopeIDs), notice...)
}

// DecodeCutLeaves decodes what EncodeCutLeaves returned. It verifies no hash or signature.
func DecodeCutLeaves(data []byte) (leaves CutLeaves, err error) {
	decoder := codec.NewDecoder(data)
	key := ReadCutLeavesKey(decoder)
	if leaves.EnvelopeIDs = decoder.Hashes(); decoder.Err() != nil {
		return leaves, finishDecoding("cut leaves", decoder)
	}
	if leaves.Notice, err = DecodeCutNotice(data[decoder.Offset():]); err != nil {
		return leaves, err
	}
	if leaves.GetKey() != key || len(leaves.Notice.Verdicts) != len(leaves.EnvelopeIDs) {
		return leaves, fmt.Errorf("notice is of %+v with %d verdicts, expected %+v with %d", leaves.GetKey(), len(leaves.Notice.Verdicts), key, len(leaves.EnvelopeIDs))
	}
	return leaves, nil
}
