// Package merkle implements SHA-256 Merkle trees with shared proofs.
//
// A parent is SHA-256(0x01, left, right). The last node of a level with an odd
// length moves up unchanged, which gives the tree shape of RFC 6962. The root
// of no leaves is 32 zero bytes. Callers hash leaves under their own domain, so
// that no leaf has the preimage of a parent.
//
// A proof covers any set of leaves. It lists the nodes that cannot be computed
// from those leaves, from the lowest level up and from left to right. The proof
// of one leaf is its ordinary Merkle path.
package merkle

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/crypto/batchhash"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Tree holds every level of a Merkle tree. It is immutable.
type Tree struct {
	levels [][]codec.Hash
}

// Leaf is a leaf hash with its index in the tree.
type Leaf struct {
	Index int
	Hash  codec.Hash
}

// NewTree builds the tree over leaves and retains that slice.
func NewTree(leaves []codec.Hash) *Tree {
	tree := &Tree{levels: [][]codec.Hash{leaves}}
	for level := leaves; len(level) > 1; {
		parents := make([]codec.Hash, (len(level)+1)/2)
		hashLevel(parents, level)
		tree.levels = append(tree.levels, parents)
		level = parents
	}
	return tree
}

// ReduceToRoot returns the root of the tree over leaves, which it overwrites.
func ReduceToRoot(leaves []codec.Hash) codec.Hash {
	if len(leaves) == 0 {
		return codec.Hash{}
	}
	for ; len(leaves) > 1; leaves = leaves[:(len(leaves)+1)/2] {
		hashLevel(leaves, leaves)
	}
	return leaves[0]
}

// hashLevel writes the level above children to parents, which may be children.
func hashLevel(parents, children []codec.Hash) {
	batchhash.Sum(parents[:len(children)/2], func(buffer []byte, i int) []byte { return appendChildren(buffer, &children[2*i], &children[2*i+1]) })
	if len(children)%2 == 1 {
		parents[len(children)/2] = children[len(children)-1]
	}
}

// Root returns the root hash.
func (t *Tree) Root() codec.Hash {
	if t.LeafCount() == 0 {
		return codec.Hash{}
	}
	return t.levels[len(t.levels)-1][0]
}

// LeafCount returns the number of leaves.
func (t *Tree) LeafCount() int { return len(t.levels[0]) }

// Prove returns the proof of the leaves at indexes, which must be strictly
// increasing and below LeafCount.
func (t *Tree) Prove(indexes ...int) []codec.Hash {
	return t.AppendProof(make([]codec.Hash, 0, len(t.levels)-1), indexes...)
}

// AppendProof appends the result of Prove to proof.
func (t *Tree) AppendProof(proof []codec.Hash, indexes ...int) []codec.Hash {
	known := append(make([]int, 0, 16), indexes...)
	for _, level := range t.levels[:len(t.levels)-1] {
		parents := known[:0]
		for i := 0; i < len(known); i++ {
			index, sibling := known[i], known[i]^1
			if i+1 < len(known) && known[i+1] == sibling {
				i++
			} else if sibling < len(level) {
				proof = append(proof, level[sibling])
			}
			parents = append(parents, index/2)
		}
		known = parents
	}
	return proof
}

// Verify checks that leaves, in increasing index order, belong to the tree of
// leafCount leaves under root.
func Verify(root codec.Hash, leafCount int, leaves []Leaf, proof []codec.Hash) error {
	computed, _, err := foldProof(leafCount, leaves, proof, -1)
	if err == nil && computed != root {
		return fmt.Errorf("proof leads to root %s, expected %s", computed, root)
	}
	return err
}

// ExtractPath reduces the proof of leaves to the proof of the one at leafIndex.
func ExtractPath(leafCount int, leaves []Leaf, proof []codec.Hash, leafIndex int) ([]codec.Hash, error) {
	if !slices.ContainsFunc(leaves, func(leaf Leaf) bool { return leaf.Index == leafIndex }) {
		return nil, fmt.Errorf("leaf index %d is not covered by the proof", leafIndex)
	}
	_, path, err := foldProof(leafCount, leaves, proof, leafIndex)
	return path, err
}

// foldProof hashes leaves up to the root and collects the siblings of the leaf
// at pathIndex. A pathIndex of -1 collects nothing.
func foldProof(leafCount int, leaves []Leaf, proof []codec.Hash, pathIndex int) (root codec.Hash, path []codec.Hash, err error) {
	if err := checkIndexes(leafCount, leaves); err != nil {
		return root, nil, err
	}
	known := append(make([]Leaf, 0, 16), leaves...)
	for width := leafCount; width > 1; width, pathIndex = width-width/2, pathIndex>>1 {
		parents := known[:0]
		for i := 0; i < len(known); i++ {
			index, sibling := known[i].Index, known[i].Index^1
			var pair [2]codec.Hash
			pair[index&1] = known[i].Hash
			switch {
			case sibling >= width:
				parents = append(parents, Leaf{index / 2, pair[0]})
				continue
			case i+1 < len(known) && known[i+1].Index == sibling:
				i++
				pair[1] = known[i].Hash
			case len(proof) == 0:
				return root, nil, errors.New("proof is too short")
			default:
				pair[sibling&1], proof = proof[0], proof[1:]
			}
			if pathIndex>>1 == index/2 {
				path = append(path, pair[^pathIndex&1])
			}
			parents = append(parents, Leaf{index / 2, hashParent(&pair[0], &pair[1])})
		}
		known = parents
	}
	if len(proof) > 0 {
		return root, nil, fmt.Errorf("proof has %d unused hashes", len(proof))
	}
	return known[0].Hash, path, nil
}

func checkIndexes(leafCount int, leaves []Leaf) error {
	if len(leaves) == 0 {
		return errors.New("proof covers no leaf")
	}
	minimum := 0
	for _, leaf := range leaves {
		if leaf.Index < minimum || leaf.Index >= leafCount {
			return fmt.Errorf("leaf index %d is outside [%d, %d)", leaf.Index, minimum, leafCount)
		}
		minimum = leaf.Index + 1
	}
	return nil
}

func hashParent(left, right *codec.Hash) codec.Hash {
	var buffer [1 + 2*codec.HashBytes]byte
	return sha256.Sum256(appendChildren(buffer[:0], left, right))
}

func appendChildren(buffer []byte, left, right *codec.Hash) []byte {
	return right.Append(left.Append(append(buffer, 1)))
}
