package shardstate

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/protocol"
)

// AccountProof shows an account's owner and balances under Header.Root. Of the other rows, it
// discloses only their number.
type AccountProof struct {
	Account              Account
	Salt                 [protocol.SaltBytes]byte
	LeafIndex, LeafCount int
	// Path leads to ShardRoot, and ShardPath from there to Header.Root.
	Path      []protocol.Hash
	ShardRoot protocol.Hash
	ShardPath []protocol.Hash
}

type prover struct {
	*hasher
	accountID protocol.AccountID
	tree      *shardTree
}

func (p prover) VisitAccount(account *Account) {
	if account.ID == p.accountID {
		p.tree.proof = &AccountProof{Account: Account{account.ID, account.Owner, slices.Clone(account.Holdings)}, LeafIndex: p.tree.leafCount}
	}
	p.hasher.VisitAccount(account)
}

// ProveAccount returns the proof of the account id. scan must pass every row of its shard.
func (c *Certificate) ProveAccount(id protocol.AccountID, scan func(Visitor) error) (*AccountProof, error) {
	hasher, shard := newHasher(c, len(c.ShardRoots)), protocol.ShardOf(id, len(c.ShardRoots))
	tree := &hasher.trees[shard]
	if err := scan(prover{hasher, id, tree}); err != nil {
		return nil, err
	}
	upper, proof := tree.finishTree(), tree.proof
	if proof == nil {
		return nil, fmt.Errorf("account %d does not exist at batch %d", id, c.Header.Batch)
	}
	proof.LeafCount, proof.Path = tree.leafCount, append(proof.Path, upper.Prove(proof.LeafIndex/subtreeLeafCount)...)
	proof.ShardRoot, proof.ShardPath = upper.Root(), merkle.NewTree(c.ShardRoots).Prove(shard)
	return proof, nil
}

// Verify checks p against a header that signatures certify.
func (p *AccountProof) Verify(network *protocol.Network, header *Header, signatures protocol.Signatures) error {
	shardCount := network.Parameters.ShardCount
	leaf := merkle.Leaf{Index: p.LeafIndex, Hash: sha256.Sum256(appendLeaf(nil, p.Salt, p.Account.appendRow(nil)))}
	shardLeaf := merkle.Leaf{Index: protocol.ShardOf(p.Account.ID, shardCount), Hash: p.ShardRoot}
	return cmp.Or(
		merkle.Verify(p.ShardRoot, p.LeafCount, []merkle.Leaf{leaf}, p.Path),
		merkle.Verify(header.Root, shardCount, []merkle.Leaf{shardLeaf}, p.ShardPath),
		network.VerifyQuorum(header.Batch, header.Digest(network), signatures),
	)
}
