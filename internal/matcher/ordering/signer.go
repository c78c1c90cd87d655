package ordering

import (
	"slices"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// keyGraceBatches is how long a replaced key still verifies votes. It covers the votes that the
// key's process casts before it clears the effective batch and stops.
const keyGraceBatches = 150

// NewConsensusSigner returns a signer of a matcher's votes that accepts every key that a matcher
// has had. key may be nil if the signer only verifies.
func NewConsensusSigner(network *protocol.Network, key *signature.PrivateKey) consensus.Signer {
	return consensusSigner{network, key, new(uint64)}
}

// consensusSigner signs votes. A vote names a view, not a batch, so around an amendment both keys
// of a matcher verify. They count as one voter.
type consensusSigner struct {
	network      *protocol.Network
	key          *signature.PrivateKey
	finalizedCut *uint64
}

func (s consensusSigner) Sign(digest [32]byte) [64]byte { return s.key.Sign(digest) }

func (s consensusSigner) Verify(voter int, digest [32]byte, signed [64]byte) bool {
	oldestBatch := *s.finalizedCut - min(*s.finalizedCut, keyGraceBatches)
	return slices.ContainsFunc(s.network.ListMembersSince(node.Matcher(voter), oldestBatch), func(candidate protocol.Member) bool {
		return signature.Verify(candidate.Key, digest, signed)
	})
}
