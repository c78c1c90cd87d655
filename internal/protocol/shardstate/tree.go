package shardstate

import (
	"crypto/cipher"

	"kiwara.example/kiwara/internal/crypto/batchhash"
	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/protocol"
)

// subtreeLeafCount is a power of two, so the tree over the subtrees' roots is the tree over all leaves.
const subtreeLeafCount = 256

// maxLeafAccounts bounds the consecutive accounts of one owner that share a leaf.
const maxLeafAccounts = 16

// shardTree hashes one shard's rows, and keeps only the roots of their subtrees.
type shardTree struct {
	saltStream cipher.Stream
	// rows holds the rows of the incomplete subtree, which start at rowStarts.
	rows         []byte
	rowStarts    []int
	subtreeRoots []protocol.Hash
	leafCount    int
	salts        []byte
	leaves       []protocol.Hash
	// The last leaf has accountCount accounts of owner.
	accountCount int
	owner        protocol.TraderID
	// proof, if set, receives the salt and the path in its subtree of the leaf at proof.LeafIndex.
	proof *AccountProof
}

// startLeaf makes the next bytes of rows belong to a new leaf.
func (t *shardTree) startLeaf() {
	if len(t.rowStarts) == subtreeLeafCount {
		t.finishSubtree()
	}
	t.rowStarts, t.leafCount, t.accountCount = append(t.rowStarts, len(t.rows)), t.leafCount+1, 0
}

func (t *shardTree) addAccount(account *Account) {
	if t.accountCount%maxLeafAccounts == 0 || account.Owner != t.owner {
		t.startLeaf()
		t.rows, t.owner = account.appendRowPrefix(t.rows), account.Owner
	}
	t.rows, t.accountCount = account.AppendContent(t.rows), t.accountCount+1
}

func (t *shardTree) finishSubtree() {
	t.salts = append(t.salts[:0], make([]byte, len(t.rowStarts)*protocol.SaltBytes)...)
	t.leaves = append(t.leaves[:0], make([]protocol.Hash, len(t.rowStarts))...)
	t.saltStream.XORKeyStream(t.salts, t.salts)
	boundaries := append(t.rowStarts, len(t.rows))
	batchhash.Sum(t.leaves, func(buffer []byte, i int) []byte {
		return appendLeaf(buffer, t.getSalt(i), t.rows[boundaries[i]:boundaries[i+1]])
	})
	subtree := merkle.NewTree(t.leaves)
	if proof := t.proof; proof != nil && proof.LeafIndex/subtreeLeafCount == len(t.subtreeRoots) {
		proof.Salt, proof.Path = t.getSalt(proof.LeafIndex%subtreeLeafCount), subtree.Prove(proof.LeafIndex%subtreeLeafCount)
	}
	t.subtreeRoots, t.rows, t.rowStarts = append(t.subtreeRoots, subtree.Root()), t.rows[:0], t.rowStarts[:0]
}

func (t *shardTree) getSalt(index int) [protocol.SaltBytes]byte {
	return [protocol.SaltBytes]byte(t.salts[index*protocol.SaltBytes:])
}

// finishTree returns the tree over the subtrees' roots.
func (t *shardTree) finishTree() *merkle.Tree {
	if len(t.rowStarts) > 0 {
		t.finishSubtree()
	}
	return merkle.NewTree(t.subtreeRoots)
}

// appendLeaf appends the preimage of a leaf. That of a parent starts with 1.
func appendLeaf(buffer []byte, salt [protocol.SaltBytes]byte, row []byte) []byte {
	return append(append(append(buffer, 0), salt[:]...), row...)
}
