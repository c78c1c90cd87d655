package ledgerrpc

import (
	"fmt"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/internode"
)

const (
	maxEntrySlices = 1024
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

// Entry is any part of one batch's result. It is the unit in which results
// travel, and the record that a ledger node stores for a batch.
type Entry struct {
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

// NewEntry returns the unsigned Entry of every shard's encoded slice. tree
// holds their protocol.SliceLeaf hashes, and its root becomes header.SliceRoot.
func NewEntry(header protocol.ResultHeader, shardSlices [][]byte, tree *merkle.Tree) *Entry {
	header.SliceRoot = tree.Root()
	entry := &Entry{protocol.ResultCertificate{Header: header}, make([]Slice, len(shardSlices))}
	for shard, data := range shardSlices {
		entry.Slices[shard] = Slice{shard, tree.Prove(shard), data}
	}
	return entry
}

// Batch returns the number of b's batch.
func (b *Entry) Batch() uint64 { return b.Certificate.Header.Batch }

// HasSignatures reports whether b claims to carry a complete certificate.
func (b *Entry) HasSignatures() bool { return len(b.Certificate.Signatures) > 0 }

// DataBytes returns the total length of b's slices.
func (b *Entry) DataBytes() (total int) {
	for _, slice := range b.Slices {
		total += len(slice.Data)
	}
	return total
}

// threadBytes of slices take about 0.3 ms to hash and twice that to decode, which is worth waking a thread.
const threadBytes = 128 << 10

// CountUsefulThreads returns the number of threads among which to divide the work on b's slices.
func (b *Entry) CountUsefulThreads() int {
	return max(1, min(b.DataBytes()/threadBytes, len(b.Slices)))
}

// SelectShards returns b with only the slices of shards.
func (b *Entry) SelectShards(shards []int) *Entry {
	selected := &Entry{Certificate: b.Certificate}
	for _, slice := range b.Slices {
		if slices.Contains(shards, slice.Shard) {
			selected.Slices = append(selected.Slices, slice)
		}
	}
	return selected
}

// EncodeParts returns the canonical bytes of b as parts that alias its slices.
func (b *Entry) EncodeParts() [][]byte {
	header := b.Certificate.Append(append(make([]byte, 0, overheadBytes), FormatVersion))
	parts := append(make([][]byte, 0, 1+2*len(b.Slices)), codec.AppendCount(header, len(b.Slices)))
	for _, slice := range b.Slices {
		prefix := codec.AppendHashes(codec.AppendCount(nil, slice.Shard), slice.Path)
		parts = append(parts, codec.AppendCount(prefix, len(slice.Data)), slice.Data)
	}
	return parts
}

// Append appends the canonical bytes of b.
func (b *Entry) Append(buffer []byte) []byte {
	buffer = slices.Grow(buffer, b.DataBytes()+overheadBytes*(1+len(b.Slices)))
	for _, part := range b.EncodeParts() {
		buffer = append(buffer, part...)
	}
	return buffer
}

// Message returns b as one message.
func (b *Entry) Message() internode.Message {
	return internode.Message{Kind: KindEntry, Payload: b.Append(nil)}
}

// DecodeEntry decodes what Entry.Append wrote.
func DecodeEntry(payload []byte) (*Entry, error) {
	decoder := codec.NewDecoder(payload)
	entry := readEntry(decoder)
	return &entry, decoder.Finish()
}

func readEntry(decoder *codec.Decoder) Entry {
	decoder.Version(FormatVersion)
	entry := Entry{Certificate: protocol.ReadResultCertificate(decoder)}
	for range decoder.Int(maxEntrySlices) {
		slice := Slice{decoder.Int(math.MaxUint16), decoder.Hashes(), decoder.Bytes(math.MaxInt)}
		entry.Slices = append(entry.Slices, slice)
	}
	return entry
}

// FindPlaceholder returns the entry of a batch that a protocol.Recovery skips, and nil for any other.
func FindPlaceholder(network *protocol.Network, batch uint64) *Entry {
	recovery := network.FindRecovery(batch)
	if recovery == nil {
		return nil
	}
	certificate, shardSlices, tree := recovery.BuildPlaceholder(network, batch)
	return &Entry{certificate, NewEntry(certificate.Header, shardSlices, tree).Slices}
}
