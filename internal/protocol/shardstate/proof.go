package shardstate

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// AccountProof shows the balances of some accounts of one owner under Header.Root. Of other traders, it
// discloses only their number of leaves.
type AccountProof struct {
	// Accounts holds consecutive accounts of one shard.
	Accounts             []Account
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
	// leaf holds the accounts of the last leaf of tree.
	leaf *AccountProof
}

func (p *prover) VisitAccount(account *Account) {
	if p.hasher.VisitAccount(account); &p.trees[protocol.ShardOf(account.ID, len(p.trees))] != p.tree {
		return
	}
	if p.tree.accountCount == 1 {
		p.leaf = &AccountProof{LeafIndex: p.tree.leafCount - 1}
	}
	if p.leaf.Accounts = append(p.leaf.Accounts, Account{account.ID, account.Owner, slices.Clone(account.Holdings)}); account.ID == p.accountID {
		p.tree.proof = p.leaf
	}
}

// ProveAccount returns the proof that includes the account id. scan must pass every row of its shard.
func (c *Certificate) ProveAccount(id protocol.AccountID, scan func(Visitor) error) (*AccountProof, error) {
	hasher, shard := newHasher(c, len(c.ShardRoots)), protocol.ShardOf(id, len(c.ShardRoots))
	tree := &hasher.trees[shard]
	if err := scan(&prover{hasher: hasher, accountID: id, tree: tree}); err != nil {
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

// AppendRow appends the row of p.Accounts, which must not be empty.
func (p *AccountProof) AppendRow(buffer []byte) []byte {
	buffer = p.Accounts[0].appendRowPrefix(buffer)
	for _, account := range p.Accounts {
		buffer = account.AppendContent(buffer)
	}
	return buffer
}

// ReadRow sets p.Accounts from what AppendRow wrote at the end of the decoder's input.
func (p *AccountProof) ReadRow(decoder *codec.Decoder, shardCount int) {
	decoder.Version(rowAccount)
	for id := protocol.AccountID(decoder.Uvarint()); decoder.Remaining() > 0 && len(p.Accounts) < maxLeafAccounts; id += protocol.AccountID(shardCount) {
		p.Accounts = append(p.Accounts, Account{id, protocol.TraderID(decoder.Uvarint32()), codec.ReadList(decoder, func(decoder *codec.Decoder) Holding {
			return Holding{protocol.AssetID(decoder.Uvarint32()), decoder.Varint()}
		})})
	}
}

// Verify checks p against a header that signatures certify.
func (p *AccountProof) Verify(network *protocol.Network, header *Header, signatures protocol.Signatures) error {
	shardCount := network.Parameters.ShardCount
	if len(p.Accounts) == 0 {
		return errors.New("the proof has no account")
	}
	for i, account := range p.Accounts {
		if expectedID := p.Accounts[0].ID + protocol.AccountID(i*shardCount); account.ID != expectedID {
			return fmt.Errorf("accounts[%d] is %d, expected %d", i, account.ID, expectedID)
		}
	}
	leaf := merkle.Leaf{Index: p.LeafIndex, Hash: sha256.Sum256(appendLeaf(nil, p.Salt, p.AppendRow(nil)))}
	shardLeaf := merkle.Leaf{Index: protocol.ShardOf(p.Accounts[0].ID, shardCount), Hash: p.ShardRoot}
	return cmp.Or(
		merkle.Verify(p.ShardRoot, p.LeafCount, []merkle.Leaf{leaf}, p.Path),
		merkle.Verify(header.Root, shardCount, []merkle.Leaf{shardLeaf}, p.ShardPath),
		network.VerifyQuorum(header.Batch, header.Digest(network), signatures),
	)
}
