package simulation

import (
	"bytes"
	"io"
	"math"
	"math/bits"
	"slices"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/sequencer"
)

// durabilitySampleInterval is the number of votes per durability check, which copies a disk.
const durabilitySampleInterval = 64

// chainMonitor derives the finalized chain from the votes on the network, and
// checks the voting rules of the correct matchers.
type chainMonitor struct {
	simulation *simulation
	blocks     map[consensus.BlockID]*consensus.Block
	// finalizers holds a bit for each matcher that voted to finalize a block.
	finalizers map[consensus.BlockID]uint
	// votes holds the subjects of the correct matchers' votes.
	votes map[voteKey]consensus.BlockID
	// finalized is indexed by height.
	finalized                    []consensus.BlockID
	finalizedCut, finalizedClose uint64
}

type voteKey struct {
	member int
	view   uint64
	kind   consensus.VoteKind
}

func newChainMonitor(s *simulation) chainMonitor {
	return chainMonitor{
		simulation: s, blocks: map[consensus.BlockID]*consensus.Block{}, finalizers: map[consensus.BlockID]uint{},
		votes: map[voteKey]consensus.BlockID{}, finalized: []consensus.BlockID{{}},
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
		c.countVote(message.Kind, message.Subject, message.Member)
	case *consensus.Certificate:
		for _, signed := range message.Signatures {
			c.countVote(message.Kind, message.Subject, signed.Member)
		}
	}
}

func (c *chainMonitor) checkCorrectVote(from *machine, vote *consensus.Vote) {
	key := voteKey{vote.Member, vote.Subject.View, vote.Kind}
	earlier, isRepeated := c.votes[key]
	c.votes[key] = vote.Subject
	_, nullified := c.votes[voteKey{key.member, key.view, consensus.Nullify}]
	_, finalized := c.votes[voteKey{key.member, key.view, consensus.Finalize}]
	if isRepeated && earlier != vote.Subject || nullified && finalized {
		c.simulation.reportViolation("%v sent conflicting votes in view %d", from.id, key.view)
	}
	if !isRepeated && len(c.votes)%durabilitySampleInterval == 0 && !c.isVoteDurable(from, vote) {
		c.simulation.reportViolation("%v sent its %v vote in view %d before the vote was synced", from.id, vote.Kind, key.view)
	}
}

// isVoteDurable reports whether the vote would survive a power loss, or is obsolete.
func (c *chainMonitor) isVoteDurable(from *machine, vote *consensus.Vote) bool {
	s := c.simulation
	directory, err := from.disk.Crash(nil).Root().Sub("votes")
	s.requireNoError(err)
	names, err := directory.List()
	s.requireNoError(err)
	return vote.Subject.View <= c.finalized[len(c.finalized)-1].View || slices.ContainsFunc(names, func(name string) bool {
		file, err := directory.Open(name)
		s.requireNoError(err)
		content, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
		s.requireNoError(err)
		return bytes.Contains(content, vote.Signature[:])
	})
}

func (c *chainMonitor) countVote(kind consensus.VoteKind, subject consensus.BlockID, member int) {
	if kind != consensus.Finalize {
		return
	}
	if voters := c.finalizers[subject]; voters&(1<<member) == 0 {
		c.finalizers[subject] = voters | 1<<member
		if bits.OnesCount(voters)+1 == matcherQuorum {
			c.finalizeBlock(subject)
		}
	}
}

// finalizeBlock extends the chain to id, which must not conflict with it.
func (c *chainMonitor) finalizeBlock(id consensus.BlockID) {
	s := c.simulation
	if id.Height < uint64(len(c.finalized)) {
		if c.finalized[id.Height] != id {
			s.reportViolation("the conflicting blocks %v and %v are both finalized", id, c.finalized[id.Height])
		}
		return
	}
	block := c.blocks[id]
	c.finalizeBlock(block.Parent())
	c.finalized = append(c.finalized, id)
	markers, err := sequencer.DecodePayload(s.network, block.Payload)
	s.requireNoError(err)
	for _, marker := range markers {
		s.logger.Info("finalized", "marker", marker.ID(), "view", id.View)
		if marker.ID().Phase == sequencer.PhaseCut {
			c.finalizedCut = marker.ID().Batch
		} else {
			c.finalizedClose = marker.ID().Batch
		}
	}
}
