// Package shardstate defines the canonical state of a ledger shard, its Merkle root, and the
// certificate with which the matchers sign the roots of all shards at a snapshot batch.
//
// A shard's rows are its runs of accounts with one owner, then the assets, under rules 3 the terms, then its listings, then each of
// its traders followed by that trader's open orders, all in ID order. A leaf is SHA-256(0, salt, row), and from rules 5 on
// holds several orders' rows. A row names its own kind and ID. The salts come from a key that only nodes know, so the hashes in a
// proof let no trader test a guess about another's row.
package shardstate

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/internode"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const headerVersion = 1

// Header commits to the state of every shard after one batch.
type Header struct {
	Batch uint64
	// ResultDigest is the digest of the protocol.ResultHeader of Batch.
	ResultDigest protocol.Hash
	// FirstDetailedBatch is the first batch under rules 2, or Batch + 1. The roots omit the market
	// data and the original order quantities of earlier batches, which matchers did not keep.
	FirstDetailedBatch uint64
	SaltKeyDigest      protocol.Hash
	// Root is the Merkle root over the roots of the shards.
	Root protocol.Hash
}

// Append appends the canonical bytes of h.
func (h *Header) Append(buffer []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint64(append(buffer, headerVersion), h.Batch), h.ResultDigest[:]...)
	return append(append(binary.BigEndian.AppendUint64(buffer, h.FirstDetailedBatch), h.SaltKeyDigest[:]...), h.Root[:]...)
}

// ReadHeader reads what Header.Append wrote.
func ReadHeader(decoder *codec.Decoder) Header {
	decoder.Version(headerVersion)
	return Header{decoder.Uint64(), decoder.Hash(), decoder.Uint64(), decoder.Hash(), decoder.Hash()}
}

// Digest returns the digest that matchers sign.
func (h *Header) Digest(network *protocol.Network) protocol.Hash {
	return network.Digest(protocol.DomainShardState, h.Append(nil))
}

// Certificate is a quorum's signatures of a Header, with what a ledger node needs to check a shard against it.
type Certificate struct {
	Header     Header
	Signatures protocol.Signatures
	// SaltKey must reach no trader.
	SaltKey    protocol.Hash
	ShardRoots []protocol.Hash
}

// NewCertificate returns the unsigned Certificate of the state after result. scan must pass every
// row of every shard. saltKey must be the same on every matcher, and unpredictable for traders.
func NewCertificate(network *protocol.Network, result protocol.ResultHeader, saltKey protocol.Hash, scan func(Visitor)) *Certificate {
	firstDetailedBatch := network.FindFirstRulesBatch(protocol.Rules2, result.Batch)
	certificate := &Certificate{SaltKey: saltKey, Header: Header{
		Batch: result.Batch, ResultDigest: result.Digest(network), FirstDetailedBatch: firstDetailedBatch, SaltKeyDigest: sha256.Sum256(saltKey[:]),
	}}
	hasher := newHasher(network, certificate, network.Parameters.ShardCount)
	scan(hasher)
	for shard := range hasher.trees {
		certificate.ShardRoots = append(certificate.ShardRoots, hasher.trees[shard].finishTree().Root())
	}
	certificate.Header.Root = merkle.NewTree(certificate.ShardRoots).Root()
	return certificate
}

// findFirstFlaggedBatch returns the first batch for whose orders the roots after batch cover IsWithdrawn. Until a transition has ended, earlier
// orders may have been withdrawn under rules 2, which no ledger node learns, or in a batch that a recovery rebuilt, which no matcher does.
func findFirstFlaggedBatch(network *protocol.Network, batch uint64) uint64 {
	switch {
	case network.RulesAt(batch) < protocol.Rules4:
		return math.MaxUint64
	case network.IsWithdrawalTransition(batch):
		return max(network.FindFirstRulesBatch(protocol.Rules3, batch), network.FindLastResumeBatch(batch))
	}
	return 0
}

// Verify checks that a quorum signed c.Header, and that it commits to the other fields.
func (c *Certificate) Verify(network *protocol.Network) error {
	if len(c.ShardRoots) != network.Parameters.ShardCount || merkle.NewTree(c.ShardRoots).Root() != c.Header.Root || sha256.Sum256(c.SaltKey[:]) != c.Header.SaltKeyDigest {
		return fmt.Errorf("the shard roots or the salt key of batch %d do not match their header", c.Header.Batch)
	}
	return network.VerifyQuorum(c.Header.Batch, c.Header.Digest(network), c.Signatures)
}

// ErrMismatch is wrapped by the error about a shard whose rows do not have the certified root.
var ErrMismatch = errors.New("the state differs from the certified one")

// CheckShards returns an error unless the rows that scan passes give the certified root of each of shards.
func (c *Certificate) CheckShards(network *protocol.Network, shards []int, scan func(Visitor) error) error {
	hasher := newHasher(network, c, len(c.ShardRoots))
	if err := scan(hasher); err != nil {
		return err
	}
	for _, shard := range shards {
		if root := hasher.trees[shard].finishTree().Root(); root != c.ShardRoots[shard] {
			return fmt.Errorf("root of shard %d at batch %d is %s, expected %s: %w", shard, c.Header.Batch, root, c.ShardRoots[shard], ErrMismatch)
		}
	}
	return nil
}

// Append appends the canonical bytes of c.
func (c *Certificate) Append(buffer []byte) []byte {
	return codec.AppendHashes(append(c.Signatures.Append(c.Header.Append(buffer)), c.SaltKey[:]...), c.ShardRoots)
}

// Message returns c as a message.
func (c *Certificate) Message() internode.Message {
	return internode.Message{Kind: ledgerrpc.KindStateCertificate, Payload: c.Append(nil)}
}

// DecodeCertificate decodes what Certificate.Append wrote.
func DecodeCertificate(data []byte) (*Certificate, error) {
	decoder := codec.NewDecoder(data)
	return &Certificate{ReadHeader(decoder), protocol.ReadSignatures(decoder), decoder.Hash(), decoder.Hashes()}, decoder.Finish()
}
