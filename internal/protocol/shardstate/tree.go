package shardstate

import (
	"crypto/cipher"
	"slices"

	"kiwara.example/kiwara/internal/crypto/batchhash"
	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/protocol"
)

// subtreeLeafCount is a power of two, so the tree over the subtrees' roots is the tree over all leaves.
const subtreeLeafCount = 256

// maxLeafAccounts bounds the consecutive accounts of one owner that share a leaf.
const maxLeafAccounts = 16

// maxLeafOrders bounds the consecutive orders of one trader that share a leaf from rules 5 on.
const maxLeafOrders = 64

// shardTree hashes one shard's rows, and keeps only the roots of their subtrees.
type shardTree struct {
	saltStream cipher.Stream
	// subtree is the incomplete one.
	subtree
	subtreeRoots []protocol.Hash
	leafCount    int
	leaves       []protocol.Hash
	// The last leaf has accountCount accounts of owner, or orderCount orders.
	accountCount, orderCount int
	owner                    protocol.TraderID
	// If keepsAccounts is set, accountSubtrees receives the subtrees that have an account, which are the first ones.
	keepsAccounts   bool
	accountSubtrees []subtree
}

// subtree holds the rows of consecutive leaves, which start at rowStarts.
type subtree struct {
	rows, salts []byte
	rowStarts   []int
}

func (s *subtree) getRow(index int) []byte {
	if index+1 == len(s.rowStarts) {
		return s.rows[s.rowStarts[index]:]
	}
	return s.rows[s.rowStarts[index]:s.rowStarts[index+1]]
}

func (s *subtree) getSalt(index int) [protocol.SaltBytes]byte {
	return [protocol.SaltBytes]byte(s.salts[index*protocol.SaltBytes:])
}

// hashLeaves reuses the capacity of leaves.
func (s *subtree) hashLeaves(leaves []protocol.Hash) []protocol.Hash {
	leaves = slices.Grow(leaves[:0], len(s.rowStarts))[:len(s.rowStarts)]
	batchhash.Sum(leaves, func(buffer []byte, i int) []byte { return appendLeaf(buffer, s.getSalt(i), s.getRow(i)) })
	return leaves
}

// startLeaf makes the next bytes of rows belong to a new leaf.
func (t *shardTree) startLeaf() {
	if len(t.rowStarts) == subtreeLeafCount {
		t.finishSubtree()
	}
	t.rowStarts, t.leafCount, t.accountCount, t.orderCount = append(t.rowStarts, len(t.rows)), t.leafCount+1, 0, 0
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
	t.saltStream.XORKeyStream(t.salts, t.salts)
	t.leaves = t.hashLeaves(t.leaves)
	t.subtreeRoots = append(t.subtreeRoots, merkle.ReduceToRoot(t.leaves))
	if t.keepsAccounts && t.rows[0] == rowAccount {
		t.accountSubtrees = append(t.accountSubtrees, subtree{slices.Clone(t.rows), slices.Clone(t.salts), slices.Clone(t.rowStarts)})
	}
	t.rows, t.rowStarts = t.rows[:0], t.rowStarts[:0]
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
