package simulation

import (
	"slices"

	"kiwara.example/kiwara/internal/consensus"
	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/opening/escrow"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// encryptedBlock holds the encrypted parts and the masks that correct matchers have sent for one block.
type encryptedBlock struct {
	parts []encryptedPart
	// masks is indexed by the owner of the key, and then by the sender of the mask.
	masks [protocoltest.MatcherCount][protocoltest.MatcherCount]*crypto.Key
}

type encryptedPart struct {
	escrow.VectorPart
	from *machine
	kind node.Kind
}

func (m *monitor) ensureEncryptedBlock(digest protocol.Hash) *encryptedBlock {
	if m.encrypted[digest] == nil {
		m.encrypted[digest] = &encryptedBlock{}
	}
	return m.encrypted[digest]
}

func (c *chainMonitor) isFinalized(digest protocol.Hash) bool {
	for _, block := range slices.Backward(c.finalized) {
		if block.Digest == digest {
			return true
		}
	}
	return false
}

// observeEncrypted treats part as released from the moment at which its block is finalized.
func (m *monitor) observeEncrypted(from *machine, kind node.Kind, part escrow.VectorPart) {
	m.simulation.counters["encrypted_shares"]++
	block := m.ensureEncryptedBlock(part.Block)
	block.parts = append(block.parts, encryptedPart{part, from, kind})
	if m.chain.isFinalized(part.Block) {
		m.recordRelease(from, kind, part)
	}
}

// releaseEncrypted must be called once the chain has applied the finalized block, and before any later one.
func (m *monitor) releaseEncrypted(block consensus.BlockID) {
	for _, part := range m.ensureEncryptedBlock(block.Digest).parts {
		m.recordRelease(part.from, part.kind, part.VectorPart)
	}
}

// observeMasks requires that a correct matcher sends masks only after its finalize vote or the finalization, and that fewer than a
// quorum of masks never give a key. The faulty matchers can then read a vector only if they could complete a finalization.
func (m *monitor) observeMasks(from *machine, payload []byte) {
	s, sender := m.simulation, from.id.Index
	masks, err := escrow.DecodeMasks(payload)
	s.requireNoError(err)
	if !m.chain.finalizeVotes[finalizeVote{sender, masks.Block}] && !m.chain.isFinalized(masks.Block) {
		s.reportViolation("%v sent the masks of batch %d before its finalize vote", from.id, masks.Batch)
	}
	block := m.ensureEncryptedBlock(masks.Block)
	if block.masks[0][sender] != nil {
		return
	}
	for owner := range block.masks {
		block.masks[owner][sender] = &masks.ByMatcher[owner]
	}
	if len(block.parts) == 0 {
		return
	}
	part := block.parts[0]
	known := block.masks[part.from.id.Index][:]
	key, isUnwrapped := part.Key.Unwrap(known, matcherQuorum)
	if guessed, _ := part.Key.Unwrap(known, matcherQuorum-1); isUnwrapped && guessed == key {
		s.reportViolation("%d masks decrypt the shares of %v for batch %d", matcherQuorum-1, part.from.id, part.Batch)
	}
}
