// Package proof defines the proofs of a trader's records and balances. Each leads to a header that a
// quorum of matchers signed, and discloses nothing of another trader. docs/formats.md specifies the bytes.
package proof

import (
	"cmp"
	"fmt"
	"math"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Section is a verified section of a trader. It aliases its input.
type Section struct {
	protocol.Section
	Shard int
	// Proven is the encoding of the section with its Merkle paths.
	Proven []byte
}

// ProveSections returns a slice with the selected sections of a stored one, each of which holds its
// Section.Proven in place of its records.
func ProveSections(slice *ledgerrpc.Slice, isSelected func(*protocol.Section) bool) ([]byte, error) {
	tree, err := protocol.NewSectionTree(slice.Data)
	if err != nil {
		return nil, err
	}
	selected, proven := protocol.AppendSliceHeader(nil), []byte(nil)
	for index, sections := 0, protocol.NewSliceReader(slice.Data); sections.Next(); index++ {
		if isSelected(&sections.Section) {
			path := tree.ProveSection(index)
			proven = codec.AppendHashes(codec.AppendCount(proven[:0], slice.Shard), slice.Path)
			proven = append(codec.AppendCount(codec.AppendCount(proven, index), path.SectionCount), path.Salt[:]...)
			proven = append(append(codec.AppendHashes(proven, path.Path), path.Root[:]...), sections.Encoded...)
			selected = protocol.AppendSection(selected, sections.Kind, sections.ID, proven)
		}
	}
	return selected, nil
}

// VerifySections checks the concatenated Section.Proven of one trader against header, which the caller
// must verify. The sections must be in the order of the trader's records, so none can be repeated.
func VerifySections(network *protocol.Network, header *protocol.ResultHeader, proven []byte) (sections []Section, err error) {
	for decoder, previousRank := codec.NewDecoder(proven), -1; decoder.Remaining() > 0; {
		section, err := verifySection(network, header, proven, decoder)
		if err != nil {
			return nil, fmt.Errorf("sections[%d] of batch %d: %w", len(sections), header.Batch, err)
		}
		sections = append(sections, section)
		rank := section.GetRank(section.Shard, network.Parameters.ShardCount)
		if !section.Kind.IsTraderHistory() || section.ID != sections[0].ID || rank <= previousRank {
			return nil, fmt.Errorf("%s %d on shard %d is not the next section of trader %d in batch %d", section.Kind, section.ID, section.Shard, sections[0].ID, header.Batch)
		}
		previousRank = rank
	}
	return sections, nil
}

// verifySection reads one section with decoder, whose input is proven.
func verifySection(network *protocol.Network, header *protocol.ResultHeader, proven []byte, decoder *codec.Decoder) (Section, error) {
	shardCount := network.Parameters.ShardCount
	section, shardPath, path := readSection(proven, decoder, shardCount-1)
	if err := decoder.Err(); err != nil {
		return Section{}, err
	}
	leaf, err := path.ComputeSliceLeaf(network, section.Shard, section.Encoded)
	return section, cmp.Or(err, merkle.Verify(header.SliceRoot, shardCount, []merkle.Leaf{{Index: section.Shard, Hash: leaf}}, shardPath))
}

// DecodeSection decodes one Section.Proven. It verifies nothing.
func DecodeSection(proven []byte) (protocol.Section, error) {
	decoder := codec.NewDecoder(proven)
	section, _, _ := readSection(proven, decoder, math.MaxInt32)
	return section.Section, decoder.Finish()
}

func readSection(proven []byte, decoder *codec.Decoder, lastShard int) (_ Section, shardPath []protocol.Hash, path protocol.SectionProof) {
	start := decoder.Offset()
	shard, shardPath := decoder.Int(lastShard), decoder.Hashes()
	path = protocol.SectionProof{Index: decoder.Int(math.MaxInt32), SectionCount: decoder.Int(math.MaxInt32)}
	decoder.Fill(path.Salt[:])
	path.Path, path.Root = decoder.Hashes(), decoder.Hash()
	sectionStart := decoder.Offset()
	section := protocol.Section{Kind: protocol.SectionKind(decoder.Uint8()), ID: decoder.Uvarint32(), Records: decoder.Bytes(math.MaxInt)}
	if decoder.Err() != nil {
		return Section{}, nil, path
	}
	section.Encoded = proven[sectionStart:decoder.Offset()]
	return Section{section, shard, proven[start:decoder.Offset()]}, shardPath, path
}
