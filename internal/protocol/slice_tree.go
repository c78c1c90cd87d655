package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/crypto/batchaes"
	"kiwara.example/kiwara/internal/crypto/batchhash"
	"kiwara.example/kiwara/internal/crypto/merkle"
)

// SaltBytes is the length of a slice's salt key and of each section's salt.
const SaltBytes = len(batchaes.Block{})

// SliceLeaf returns the leaf hash, at index shard, of an encoded slice. That of a slice of ProvableSliceVersion
// covers each section separately, and is zero if the slice is malformed.
func SliceLeaf(network *Network, shard int, slice []byte) Hash {
	if len(slice) == 0 || slice[0] != ProvableSliceVersion {
		return network.Digest(DomainSlice, binary.BigEndian.AppendUint16(nil, uint16(shard)), slice)
	}
	sections := sectionHashers.Get().(*sectionHasher)
	defer sectionHashers.Put(sections)
	if sections.hashLeaves(slice) != nil {
		return Hash{}
	}
	return digestSectionRoot(network, shard, len(sections.leaves), merkle.ReduceToRoot(sections.leaves))
}

func digestSectionRoot(network *Network, shard, sectionCount int, root Hash) Hash {
	prefix := append(binary.BigEndian.AppendUint16(nil, uint16(shard)), ProvableSliceVersion)
	return network.Digest(DomainSlice, binary.BigEndian.AppendUint64(prefix, uint64(sectionCount)), root[:])
}

// SectionTree is the Merkle tree over the sections of one slice. Each leaf is salted, because a proof discloses a
// neighbor's leaf, and a short section could be guessed.
type SectionTree struct {
	tree  *merkle.Tree
	salts []batchaes.Block
}

// NewSectionTree hashes a whole slice of ProvableSliceVersion.
func NewSectionTree(slice []byte) (*SectionTree, error) {
	var sections sectionHasher
	if err := sections.hashLeaves(slice); err != nil {
		return nil, err
	}
	return &SectionTree{merkle.NewTree(sections.leaves), sections.salts}, nil
}

// sectionHasher holds one entry per section of the last slice that it hashed.
type sectionHasher struct {
	lengths []int
	salts   []batchaes.Block
	leaves  []Hash
}

var sectionHashers = sync.Pool{New: func() any { return new(sectionHasher) }}

func (h *sectionHasher) hashLeaves(slice []byte) error {
	reader := NewSliceReader(slice)
	for h.lengths, h.salts = h.lengths[:0], h.salts[:0]; reader.Next(); h.lengths = append(h.lengths, len(reader.Encoded)) {
		h.salts = append(h.salts, batchaes.Block{})
		binary.BigEndian.PutUint64(h.salts[len(h.lengths)][SaltBytes-8:], uint64(len(h.lengths)))
	}
	if err := reader.Err(); err != nil {
		return err
	}
	if slice[0] != ProvableSliceVersion {
		return fmt.Errorf("slice version is %d, expected %d", slice[0], ProvableSliceVersion)
	}
	if h.leaves = slices.Grow(h.leaves[:0], len(h.lengths))[:len(h.lengths)]; len(h.leaves) > 0 {
		batchaes.EncryptBlocks(h.salts, (*batchaes.Block)(slice[len(slice)-SaltBytes:]), h.salts)
	}
	h.hashSections(slice[1:])
	return nil
}

// maxCopiedSectionBytes is the length above which a section is hashed in place.
const maxCopiedSectionBytes = 64 << 10

func (h *sectionHasher) hashSections(sections []byte) {
	remaining := sections
	batchhash.Sum(h.leaves, func(buffer []byte, i int) []byte {
		section := remaining[:h.lengths[i]]
		remaining = remaining[len(section):]
		if len(section) > maxCopiedSectionBytes {
			return buffer
		}
		return appendSectionLeaf(buffer, h.salts[i][:], section)
	})
	for i, length := range h.lengths {
		if length > maxCopiedSectionBytes {
			hasher := sha256.New()
			hasher.Write(appendSectionLeaf(nil, h.salts[i][:], nil))
			hasher.Write(sections[:length])
			hasher.Sum(h.leaves[i][:0])
		}
		sections = sections[length:]
	}
}

// appendSectionLeaf appends the preimage of a leaf. That of a parent starts with 1.
func appendSectionLeaf(buffer, salt, encodedSection []byte) []byte {
	return append(append(append(buffer, 0), salt...), encodedSection...)
}

// SectionProof shows that a section is in a slice, and discloses only the number of the others.
type SectionProof struct {
	Index, SectionCount int
	Salt                [SaltBytes]byte
	Path                []Hash
	Root                Hash
}

// ProveSection returns the proof of the section at index, in the order of a SliceReader.
func (t *SectionTree) ProveSection(index int) SectionProof {
	return SectionProof{index, t.tree.LeafCount(), t.salts[index], slices.Clip(t.tree.Prove(index)), t.tree.Root()}
}

// ComputeSliceLeaf checks p for a Section.Encoded, and returns the SliceLeaf that the caller must find under
// ResultHeader.SliceRoot.
func (p *SectionProof) ComputeSliceLeaf(network *Network, shard int, encodedSection []byte) (Hash, error) {
	leaf := merkle.Leaf{Index: p.Index, Hash: sha256.Sum256(appendSectionLeaf(nil, p.Salt[:], encodedSection))}
	if err := merkle.Verify(p.Root, p.SectionCount, []merkle.Leaf{leaf}, p.Path); err != nil {
		return Hash{}, fmt.Errorf("section %d of %d: %w", p.Index, p.SectionCount, err)
	}
	return digestSectionRoot(network, shard, p.SectionCount, p.Root), nil
}
