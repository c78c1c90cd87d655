package shardstate

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sort"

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

// Prover holds the account rows of one state, so that a proof hashes only one subtree. It is safe for concurrent use.
type Prover struct {
	shardTree *merkle.Tree
	// shards and upperTrees are indexed by shard.
	shards     []shardTree
	upperTrees []*merkle.Tree
}

// NewProver returns the Prover of the shards whose rows scan passes.
func (c *Certificate) NewProver(network *protocol.Network, scan func(Visitor) error) (*Prover, error) {
	hasher := newHasher(network, c, len(c.ShardRoots))
	for shard := range hasher.trees {
		hasher.trees[shard].keepsAccounts = true
	}
	if err := scan(hasher); err != nil {
		return nil, err
	}
	prover := &Prover{shardTree: merkle.NewTree(c.ShardRoots), shards: hasher.trees}
	for shard := range hasher.trees {
		prover.upperTrees = append(prover.upperTrees, hasher.trees[shard].finishTree())
	}
	return prover, nil
}

// startsAfter reports whether row is not that of accounts up to id.
func startsAfter(row []byte, id protocol.AccountID) bool {
	return row[0] != rowAccount || protocol.AccountID(codec.NewDecoder(row[1:]).Uvarint()) > id
}

// ProveAccount returns the proof that includes the account id.
func (p *Prover) ProveAccount(id protocol.AccountID) (*AccountProof, error) {
	shard := protocol.ShardOf(id, len(p.shards))
	subtrees, upper := p.shards[shard].accountSubtrees, p.upperTrees[shard]
	proof := &AccountProof{LeafCount: p.shards[shard].leafCount, ShardRoot: upper.Root(), ShardPath: p.shardTree.Prove(shard)}
	if index := sort.Search(len(subtrees), func(i int) bool { return startsAfter(subtrees[i].rows, id) }) - 1; index >= 0 {
		found := &subtrees[index]
		offset := sort.Search(len(found.rowStarts), func(i int) bool { return startsAfter(found.getRow(i), id) }) - 1
		proof.ReadRow(codec.NewDecoder(found.getRow(offset)), len(p.shards))
		proof.Salt, proof.LeafIndex = found.getSalt(offset), index*subtreeLeafCount+offset
		proof.Path = append(merkle.NewTree(found.hashLeaves(nil)).Prove(offset), upper.Prove(index)...)
	}
	if !slices.ContainsFunc(proof.Accounts, func(account Account) bool { return account.ID == id }) {
		return nil, fmt.Errorf("account %d does not exist in the certified state", id)
	}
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
