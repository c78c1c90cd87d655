package ledgerrpc

import (
	"fmt"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	maxBundleSlices = 1024
	// overheadBytes estimates the encoded size of a certificate or a Merkle path.
	overheadBytes = 512
)

// Slice is one shard's encoded slice with its Merkle path to the slice root.
type Slice struct {
	Shard int
	Path  []protocol.Hash
	Data  []byte
}

// Verify checks the Merkle path of s against header.
func (s *Slice) Verify(network *protocol.Network, header *protocol.ResultHeader) error {
	leaf := merkle.Leaf{Index: s.Shard, Hash: protocol.SliceLeaf(network, s.Shard, s.Data)}
	if err := merkle.Verify(header.SliceRoot, network.Parameters.ShardCount, []merkle.Leaf{leaf}, s.Path); err != nil {
		return fmt.Errorf("slice of shard %d in batch %d: %w", s.Shard, header.Batch, err)
	}
	return nil
}

// Bundle is any part of one batch's result. It is the unit in which results
// travel, and the record that a ledger node stores for a batch.
type Bundle struct {
	// Certificate has no signatures if the sender had not yet collected them.
	Certificate protocol.ResultCertificate
	Slices      []Slice
}

// NewSliceTree returns the Merkle tree over every shard's slice.
func NewSliceTree(network *protocol.Network, shardSlices [][]byte) *merkle.Tree {
	leaves := make([]protocol.Hash, len(shardSlices))
	for shard, data := range shardSlices {
		leaves[shard] = protocol.SliceLeaf(network, shard, data)
	}
	return merkle.NewTree(leaves)
}

// NewBundle returns the unsigned Bundle of every shard's encoded slice. tree
// holds their protocol.SliceLeaf hashes, and its root becomes header.SliceRoot.
func NewBundle(header protocol.ResultHeader, shardSlices [][]byte, tree *merkle.Tree) *Bundle {
	header.SliceRoot = tree.Root()
	bundle := &Bundle{protocol.ResultCertificate{Header: header}, make([]Slice, len(shardSlices))}
	for shard, data := range shardSlices {
		bundle.Slices[shard] = Slice{shard, tree.Prove(shard), data}
	}
	return bundle
}

// Batch returns the number of b's batch.
func (b *Bundle) Batch() uint64 { return b.Certificate.Header.Batch }

// HasSignatures reports whether b claims to carry a complete certificate.
func (b *Bundle) HasSignatures() bool { return len(b.Certificate.Signatures) > 0 }

// DataBytes returns the total length of b's slices.
func (b *Bundle) DataBytes() (total int) {
	for _, slice := range b.Slices {
		total += len(slice.Data)
	}
	return total
}

// SelectShards returns b with only the slices of shards.
func (b *Bundle) SelectShards(shards []int) *Bundle {
	selected := &Bundle{Certificate: b.Certificate}
	for _, slice := range b.Slices {
		if slices.Contains(shards, slice.Shard) {
			selected.Slices = append(selected.Slices, slice)
		}
	}
	return selected
}

// EncodeParts returns the canonical bytes of b as parts that alias its slices.
func (b *Bundle) EncodeParts() [][]byte {
	header := b.Certificate.Append(append(make([]byte, 0, overheadBytes), FormatVersion))
	parts := append(make([][]byte, 0, 1+2*len(b.Slices)), codec.AppendCount(header, len(b.Slices)))
	for _, slice := range b.Slices {
		prefix := codec.AppendHashes(codec.AppendCount(nil, slice.Shard), slice.Path)
		parts = append(parts, codec.AppendCount(prefix, len(slice.Data)), slice.Data)
	}
	return parts
}

// Append appends the canonical bytes of b.
func (b *Bundle) Append(buffer []byte) []byte {
	buffer = slices.Grow(buffer, b.DataBytes()+overheadBytes*(1+len(b.Slices)))
	for _, part := range b.EncodeParts() {
		buffer = append(buffer, part...)
	}
	return buffer
}

// Message returns b as one message.
func (b *Bundle) Message() node.Message {
	return node.Message{Kind: KindBundle, Payload: b.Append(nil)}
}

// DecodeBundle decodes what Bundle.Append wrote.
func DecodeBundle(payload []byte) (*Bundle, error) {
	decoder := codec.NewDecoder(payload)
	bundle := readBundle(decoder)
	return &bundle, decoder.Finish()
}

func readBundle(decoder *codec.Decoder) Bundle {
	decoder.Version(FormatVersion)
	bundle := Bundle{Certificate: protocol.ReadResultCertificate(decoder)}
	for range decoder.Int(maxBundleSlices) {
		slice := Slice{decoder.Int(math.MaxUint16), decoder.Hashes(), decoder.Bytes(math.MaxInt)}
		bundle.Slices = append(bundle.Slices, slice)
	}
	return bundle
}
