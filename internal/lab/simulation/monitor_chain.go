package simulation

import (
	"errors"
	"math"
	"math/bits"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/protocol"
)

// chainMonitor derives the finalized chain from the votes on the network, and
// checks the voting rules of the correct matchers.
type chainMonitor struct {
	simulation *simulation
	blocks     map[consensus.BlockID]*consensus.Block
	// finalizers holds a bit for each matcher that voted to finalize a block.
	finalizers map[consensus.BlockID]uint
	// votes holds the subjects of the correct matchers' votes.
	votes map[voteKey]consensus.BlockID
	// finalizeVotes holds those of the correct matchers.
	finalizeVotes map[finalizeVote]bool
	// chunkSignatures holds the signature of each chunk that a gateway sent, by digest.
	chunkSignatures map[protocol.Hash][]byte
	// finalized holds consecutive heights, from the genesis or the last disaster recovery.
	finalized []consensus.BlockID
	// finalizedClose also counts an escrow batch, which has no close marker.
	finalizedCut, finalizedClose uint64
	state                        sequencer.State
	// closingHeights holds the height of the block that closed each batch.
	closingHeights map[uint64]uint64
	// batchChunks holds the finalized chunks of each batch.
	batchChunks map[uint64][]sequencer.Reference
	// checksEverySignature replaces the sampling of the durability checks.
	checksEverySignature bool
	signatureCount       int
}

type voteKey struct {
	voter int
	view  uint64
	kind  consensus.VoteKind
}

type finalizeVote struct {
	voter int
	block protocol.Hash
}

func newChainMonitor(s *simulation) chainMonitor {
	return chainMonitor{
		simulation: s, blocks: map[consensus.BlockID]*consensus.Block{}, finalizers: map[consensus.BlockID]uint{}, finalizeVotes: map[finalizeVote]bool{},
		votes: map[voteKey]consensus.BlockID{}, chunkSignatures: map[protocol.Hash][]byte{}, finalized: []consensus.BlockID{{}},
		closingHeights: map[uint64]uint64{}, batchChunks: map[uint64][]sequencer.Reference{},
	}
}

func (c *chainMonitor) observeMessage(from *machine, payload []byte) {
	message, err := consensus.DecodeMessage(c.simulation.network.ID, payload)
	c.simulation.requireNoError(err)
	switch message := message.(type) {
	case *consensus.Block:
		c.blocks[message.BlockID] = message
	case *consensus.Vote:
		if !from.faulty {
			c.checkCorrectVote(from, message)
		}
		c.countVote(message.Kind, message.Subject, message.Voter)
	case *consensus.Certificate:
		for _, signed := range message.Signatures {
			c.countVote(message.Kind, message.Subject, signed.Voter)
		}
	}
}

func (c *chainMonitor) checkCorrectVote(from *machine, vote *consensus.Vote) {
	key := voteKey{vote.Voter, vote.Subject.View, vote.Kind}
	earlier, isRepeated := c.votes[key]
	c.votes[key] = vote.Subject
	if vote.Kind == consensus.Finalize {
		c.finalizeVotes[finalizeVote{vote.Voter, vote.Subject.Digest}] = true
	}
	_, nullified := c.votes[voteKey{key.voter, key.view, consensus.Nullify}]
	_, finalized := c.votes[voteKey{key.voter, key.view, consensus.Finalize}]
	if isRepeated && earlier != vote.Subject || nullified && finalized {
		c.simulation.reportViolation("%v sent conflicting votes in view %d", from.id, key.view)
	}
	// The records of a finalized view may have been pruned.
	if !isRepeated && c.sampleSignature() && key.view > c.finalized[len(c.finalized)-1].View {
		c.checkVoteDurability(from, vote)
	}
}

func (c *chainMonitor) observeChunk(payload []byte) {
	chunk, err := protocol.DecodeChunk(c.simulation.network, payload)
	c.simulation.requireNoError(err)
	c.chunkSignatures[chunk.Digest] = payload[len(payload)-len(signature.Signature{}):]
}

func (c *chainMonitor) decodeMarkers(id consensus.BlockID) []sequencer.Marker {
	_, encoded, err := sequencer.SplitPayload(c.blocks[id].Payload)
	c.simulation.requireNoError(err)
	markers, err := sequencer.DecodePayload(c.simulation.network, encoded)
	c.simulation.requireNoError(err)
	return markers
}

func (c *chainMonitor) countVote(kind consensus.VoteKind, subject consensus.BlockID, voter int) {
	if kind != consensus.Finalize {
		return
	}
	if voters := c.finalizers[subject]; voters&(1<<voter) == 0 {
		c.finalizers[subject] = voters | 1<<voter
		if bits.OnesCount(voters)+1 == matcherQuorum {
			c.finalizeBlock(subject)
		}
	}
}

// finalizeBlock extends the chain to id, which must not conflict with it.
func (c *chainMonitor) finalizeBlock(id consensus.BlockID) {
	s := c.simulation
	if id.Height < c.finalized[0].Height {
		s.reportViolation("block %v was finalized below block %v of a disaster recovery", id, c.finalized[0])
	}
	if index := id.Height - c.finalized[0].Height; index < uint64(len(c.finalized)) {
		if c.finalized[index] != id {
			s.reportViolation("the conflicting blocks %v and %v are both finalized", id, c.finalized[index])
		}
		return
	}
	c.finalizeBlock(c.blocks[id].Parent())
	c.finalized = append(c.finalized, id)
	firstBatch := c.finalizedClose + 1
	c.applyBlock(id)
	for batch := firstBatch; batch <= c.finalizedClose; batch++ {
		c.closingHeights[batch] = id.Height
	}
	s.monitor.releaseEncrypted(id)
}

// applyBlock makes the simulation's own Network adopt the block's amendment, and follows its markers.
func (c *chainMonitor) applyBlock(id consensus.BlockID) {
	s, markers := c.simulation, c.decodeMarkers(id)
	amended, _, err := c.state.ApplyAmendment(s.network, c.blocks[id].Payload)
	s.requireNoError(errors.Join(err, amended.AdoptAmendments(s.network, math.MaxUint64)))
	var decisions []sequencer.Decision
	c.state, decisions, err = amended.Apply(s.network, markers)
	s.requireNoError(err)
	for _, decision := range decisions {
		c.batchChunks[decision.Batch] = append(c.batchChunks[decision.Batch], decision.Chunks...)
	}
	for _, marker := range markers {
		s.logger.Info("finalized", "marker", marker.ID(), "view", id.View, "epoch", c.state.Epochs.GetCurrentAt(marker.ID().Batch))
		if marker.ID().Phase == sequencer.PhaseCut {
			c.finalizedCut = marker.ID().Batch
		} else {
			c.finalizedClose = marker.ID().Batch
		}
		for c.finalizedClose < c.finalizedCut && c.state.Epochs.GetCurrentAt(c.finalizedClose+1) != 0 {
			c.finalizedClose++
		}
	}
}
