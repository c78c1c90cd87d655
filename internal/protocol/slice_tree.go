package protocol

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/crypto/batchhash"
	"kiwara.example/kiwara/internal/crypto/merkle"
)

// SaltBytes is the length of a slice's salt key and of each section's salt.
const SaltBytes = aes.BlockSize

// SliceLeaf returns the leaf hash, at index shard, of an encoded slice. That of a slice of ProvableSliceVersion
// covers each section separately, and is zero if the slice is malformed.
func SliceLeaf(network *Network, shard int, slice []byte) Hash {
	if len(slice) == 0 || slice[0] != ProvableSliceVersion {
		return network.Digest(DomainSlice, binary.BigEndian.AppendUint16(nil, uint16(shard)), slice)
	}
	tree, err := NewSectionTree(slice)
	if err != nil {
		return Hash{}
	}
	return digestSectionRoot(network, shard, tree.tree.LeafCount(), tree.tree.Root())
}

func digestSectionRoot(network *Network, shard, sectionCount int, root Hash) Hash {
	prefix := append(binary.BigEndian.AppendUint16(nil, uint16(shard)), ProvableSliceVersion)
	return network.Digest(DomainSlice, binary.BigEndian.AppendUint64(prefix, uint64(sectionCount)), root[:])
}

// SectionTree is the Merkle tree over the sections of one slice. Each leaf is salted, because a proof discloses a
// neighbor's leaf, and a short section could be guessed.
type SectionTree struct {
	tree  *merkle.Tree
	salts []byte
}

// NewSectionTree hashes a whole slice of ProvableSliceVersion.
func NewSectionTree(slice []byte) (*SectionTree, error) {
	const typicalSectionBytes = 64
	reader, encoded := NewSliceReader(slice), make([][]byte, 0, len(slice)/typicalSectionBytes)
	for reader.Next() {
		encoded = append(encoded, reader.Encoded)
	}
	if err := reader.Err(); err != nil {
		return nil, err
	}
	if slice[0] != ProvableSliceVersion {
		return nil, fmt.Errorf("slice version is %d, expected %d", slice[0], ProvableSliceVersion)
	}
	salts, leaves := make([]byte, SaltBytes*len(encoded)), make([]Hash, len(encoded))
	if len(encoded) > 0 {
		block, _ := aes.NewCipher(slice[len(slice)-SaltBytes:]) // The key length is valid.
		cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(salts, salts)
	}
	batchhash.Sum(leaves, func(buffer []byte, i int) []byte {
		return appendSectionLeaf(buffer, salts[i*SaltBytes:][:SaltBytes], encoded[i])
	})
	return &SectionTree{merkle.NewTree(leaves), salts}, nil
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
	return SectionProof{index, t.tree.LeafCount(), [SaltBytes]byte(t.salts[index*SaltBytes:]), slices.Clip(t.tree.Prove(index)), t.tree.Root()}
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
