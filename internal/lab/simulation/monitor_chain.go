package simulation

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/bits"
	"slices"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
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
	// chunkSignatures holds the signature of each chunk that a gateway sent, by digest.
	chunkSignatures map[protocol.Hash][]byte
	// finalized holds consecutive heights, from the genesis or the last disaster recovery.
	finalized []consensus.BlockID
	// finalizedClose also counts an escrow batch, which has no close marker.
	finalizedCut, finalizedClose uint64
	state                        sequencer.State
}

type voteKey struct {
	voter int
	view  uint64
	kind  consensus.VoteKind
}

func newChainMonitor(s *simulation) chainMonitor {
	return chainMonitor{
		simulation: s, blocks: map[consensus.BlockID]*consensus.Block{}, finalizers: map[consensus.BlockID]uint{},
		votes: map[voteKey]consensus.BlockID{}, chunkSignatures: map[protocol.Hash][]byte{}, finalized: []consensus.BlockID{{}},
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
	_, nullified := c.votes[voteKey{key.voter, key.view, consensus.Nullify}]
	_, finalized := c.votes[voteKey{key.voter, key.view, consensus.Finalize}]
	if isRepeated && earlier != vote.Subject || nullified && finalized {
		c.simulation.reportViolation("%v sent conflicting votes in view %d", from.id, key.view)
	}
	// The records of a finalized view may have been pruned.
	if !isRepeated && len(c.votes)%durabilitySampleInterval == 0 && key.view > c.finalized[len(c.finalized)-1].View {
		c.checkDurability(from, vote)
	}
}

// checkDurability requires that the vote, and the reveal chunks that it selects,
// would survive a power loss. It finds each by its signature.
func (c *chainMonitor) checkDurability(from *machine, vote *consensus.Vote) {
	s, synced := c.simulation, from.disk.Crash(nil).Root()
	if !from.bitFlip.containsSignature(c.readDirectory(synced, "votes"), vote.Signature[:]) {
		s.reportViolation("%v sent its %v vote in view %d before the vote was synced", from.id, vote.Kind, vote.Subject.View)
	}
	if vote.Kind != consensus.Notarize || c.blocks[vote.Subject] == nil {
		return
	}
	chunkLog := c.readDirectory(synced, "chunks")
	for _, report := range slices.Concat(c.decodeMarkers(vote.Subject)...) {
		for _, chunk := range report.Chunks {
			if report.Phase == sequencer.PhaseClose && !from.bitFlip.containsSignature(chunkLog, c.chunkSignatures[chunk.Digest]) {
				s.reportViolation("%v voted for %v before chunk %v was synced", from.id, report.MarkerID, chunk.Digest)
			}
		}
	}
}

// bitFlip holds a matcher's vote and chunk logs before and after an injected bit flip.
type bitFlip struct{ before, after []byte }

// containsSignature reports whether log contains signature, either intact or with exactly the
// injected flip. A matcher corrects that bit on each read, and does not rewrite the file.
func (f bitFlip) containsSignature(log, signature []byte) bool {
	if bytes.Contains(log, signature) {
		return true
	}
	offset := bytes.Index(f.before, signature)
	return offset >= 0 && bytes.Contains(log, f.after[offset:offset+len(signature)])
}

// readLogs returns the concatenated vote and chunk logs of m, including unsynced writes.
func (c *chainMonitor) readLogs(m *machine) []byte {
	root := m.disk.Clone().Root() // readDirectory creates a missing directory.
	return append(c.readDirectory(root, "votes"), c.readDirectory(root, "chunks")...)
}

// readDirectory returns the concatenated files of a subdirectory of root.
func (c *chainMonitor) readDirectory(root storage.FS, name string) []byte {
	directory, err := root.Sub(name)
	c.simulation.requireNoError(err)
	fileNames, err := directory.List()
	c.simulation.requireNoError(err)
	var content bytes.Buffer
	for _, fileName := range fileNames {
		file, err := directory.Open(fileName)
		c.simulation.requireNoError(err)
		_, err = content.ReadFrom(io.NewSectionReader(file, 0, math.MaxInt64))
		c.simulation.requireNoError(err)
	}
	return content.Bytes()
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
	c.applyBlock(id)
}

// applyBlock makes the simulation's own Network adopt the block's amendment, and follows its markers.
func (c *chainMonitor) applyBlock(id consensus.BlockID) {
	s, markers := c.simulation, c.decodeMarkers(id)
	amended, _, err := c.state.ApplyAmendment(s.network, c.blocks[id].Payload)
	s.requireNoError(errors.Join(err, amended.AdoptAmendments(s.network, math.MaxUint64)))
	c.state, _, err = amended.Apply(s.network, markers)
	s.requireNoError(err)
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
