package shardstate

import (
	"crypto/cipher"

	"kiwara.example/kiwara/internal/crypto/batchhash"
	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/protocol"
)

// subtreeLeafCount is a power of two, so the tree over the subtrees' roots is the tree over all leaves.
const subtreeLeafCount = 256

// shardTree hashes one shard's rows, and keeps only the roots of their subtrees.
type shardTree struct {
	saltStream cipher.Stream
	// rows holds the rows of the incomplete subtree, which end at rowEnds.
	rows         []byte
	rowEnds      []int
	subtreeRoots []protocol.Hash
	leafCount    int
	salts        []byte
	leaves       []protocol.Hash
	// proof, if set, receives the salt and the path in its subtree of the leaf at proof.LeafIndex.
	proof *AccountProof
}

func (t *shardTree) addRow(row []byte) {
	t.rows = append(t.rows, row...)
	if t.rowEnds, t.leafCount = append(t.rowEnds, len(t.rows)), t.leafCount+1; len(t.rowEnds) == subtreeLeafCount {
		t.finishSubtree()
	}
}

func (t *shardTree) finishSubtree() {
	t.salts = append(t.salts[:0], make([]byte, len(t.rowEnds)*protocol.SaltBytes)...)
	t.leaves = append(t.leaves[:0], make([]protocol.Hash, len(t.rowEnds))...)
	t.saltStream.XORKeyStream(t.salts, t.salts)
	start := 0
	batchhash.Sum(t.leaves, func(buffer []byte, i int) []byte {
		buffer, start = appendLeaf(buffer, t.getSalt(i), t.rows[start:t.rowEnds[i]]), t.rowEnds[i]
		return buffer
	})
	subtree := merkle.NewTree(t.leaves)
	if proof := t.proof; proof != nil && proof.LeafIndex/subtreeLeafCount == len(t.subtreeRoots) {
		proof.Salt, proof.Path = t.getSalt(proof.LeafIndex%subtreeLeafCount), subtree.Prove(proof.LeafIndex%subtreeLeafCount)
	}
	t.subtreeRoots, t.rows, t.rowEnds = append(t.subtreeRoots, subtree.Root()), t.rows[:0], t.rowEnds[:0]
}

func (t *shardTree) getSalt(index int) [protocol.SaltBytes]byte {
	return [protocol.SaltBytes]byte(t.salts[index*protocol.SaltBytes:])
}

// finishTree returns the tree over the subtrees' roots.
func (t *shardTree) finishTree() *merkle.Tree {
	if len(t.rowEnds) > 0 {
		t.finishSubtree()
	}
	return merkle.NewTree(t.subtreeRoots)
}

// appendLeaf appends the preimage of a leaf. That of a parent starts with 1.
func appendLeaf(buffer []byte, salt [protocol.SaltBytes]byte, row []byte) []byte {
	return append(append(append(buffer, 0), salt[:]...), row...)
}
