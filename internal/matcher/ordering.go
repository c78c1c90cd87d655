package matcher

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/protocol"
)

// chainPosition is a block and the state after its markers.
type chainPosition struct {
	block consensus.BlockID
	state sequencer.State
}

// evaluatedBlock is the outcome of applying a block's markers to its parent's state.
type evaluatedBlock struct {
	chainPosition
	markers   []sequencer.Marker
	decisions []sequencer.Decision
	// err is not nil if the block is invalid.
	err error
}

func evaluateBlock(network *protocol.Network, parent sequencer.State, block *consensus.Block) *evaluatedBlock {
	evaluated := &evaluatedBlock{chainPosition: chainPosition{block: block.BlockID}}
	if evaluated.markers, evaluated.err = sequencer.DecodePayload(network, block.Payload); evaluated.err == nil {
		evaluated.state, evaluated.decisions, evaluated.err = parent.Apply(network, evaluated.markers)
	}
	return evaluated
}

// orderer runs consensus on markers. It is the consensus.Application.
type orderer struct {
	*host
	store    *store.Store
	pool     *sequencer.Pool
	reports  *sequencer.ReportSet
	evidence *evidenceLog
	// onFinalized receives each finalized block, in order, during step.
	onFinalized func(block *evaluatedBlock)

	machine   *consensus.Machine
	timer     deadlineTimer
	finalized sequencer.State
	// proposedCut is the highest cut seen with a verified quorum of reports.
	proposedCut uint64
	// evaluated caches proposal and the unfinalized ancestors.
	evaluated map[consensus.BlockID]*evaluatedBlock
	// proposal is the last block that consensus asked about, until it is superseded.
	proposal *evaluatedBlock
}

func newConsensusConfig(network *protocol.Network, signer consensus.Signer) consensus.Config {
	timing := consensus.DefaultTiming()
	timing.MinTimeout = network.Parameters.ViewTimeout()
	timing.MaxTimeout = max(timing.MaxTimeout, 4*timing.MinTimeout)
	return consensus.Config{NetworkID: network.ID, MemberCount: len(network.Matchers), Quorum: network.Quorum(), Signer: signer, Timing: timing}
}

// start restores consensus from the vote log, as of base.
func (o *orderer) start(base chainPosition, trustLog bool) (err error) {
	var nonce [8]byte
	o.FillRandom(nonce[:])
	config := newConsensusConfig(o.network, consensusSigner{o.network, o.key, &o.finalized.CutBatch})
	config.Self, config.RecoveryNonce = o.index, binary.BigEndian.Uint64(nonce[:])
	if config.TrustLog = trustLog; trustLog {
		o.Logger().Warn("trust_vote_log is set; remove it once the network has resumed")
	}
	o.evaluated = map[consensus.BlockID]*evaluatedBlock{}
	o.setFinalized(base)
	o.machine, err = consensus.New(config, o, base.block, o.store.Votes.TakeRecovered(), o.Now())
	return err
}

// install skips to base, the position of a certified snapshot, unless it is already past it.
func (o *orderer) install(base chainPosition) {
	if base.block.Height > o.machine.Status().Tip.Height {
		o.machine.Install(base.block)
		o.setFinalized(base)
	}
}

// prune discards the blocks and votes that a restart from base does not need.
func (o *orderer) prune(base chainPosition) {
	o.store.Votes.Replace(o.machine.Checkpoint(base.block.Height))
	o.machine.Prune(base.block.Height)
}

func (o *orderer) setFinalized(position chainPosition) {
	o.finalized, o.proposedCut = position.state, max(o.proposedCut, position.state.CutBatch)
	o.pool.Advance(position.state)
	o.reports.Advance(position.state)
	maps.DeleteFunc(o.evaluated, func(id consensus.BlockID, _ *evaluatedBlock) bool { return id.Height <= position.block.Height })
	if o.proposal != nil && o.proposal.block.Height <= position.block.Height {
		o.proposal = nil
	}
}

// step lets consensus act on every input so far, and carries out its output.
func (o *orderer) step() {
	output := o.machine.Step(o.Now())
	if output.Err != nil {
		o.Fail(output.Err)
		return
	}
	for _, message := range output.Messages {
		if message.To == consensus.Broadcast {
			o.broadcast(KindConsensus, message.Data)
		} else {
			o.sendToMatcher(message.To, KindConsensus, message.Data)
		}
	}
	o.store.Votes.Append(output.Records)
	if syncID := output.SyncID; syncID != 0 {
		o.store.Votes.Sync(func() { o.machine.ConfirmSync(syncID) })
	}
	for i := range output.Evidence {
		o.evidence.addVotes(&output.Evidence[i])
	}
	o.timer.schedule(o.host, output.Deadline)
}

// evaluateCertified evaluates a notarized or finalized block. Correct matchers
// have validated it, so it is invalid only if more than f matchers are faulty.
func (o *orderer) evaluateCertified(parent sequencer.State, block *consensus.Block) *evaluatedBlock {
	evaluated := o.evaluated[block.BlockID]
	if evaluated == nil {
		evaluated = evaluateBlock(o.network, parent, block)
		o.evaluated[block.BlockID] = evaluated
	}
	if evaluated.err != nil {
		o.Fail(fmt.Errorf("a quorum voted for the invalid block %s: %w", block.BlockID, evaluated.err))
	}
	return evaluated
}

// computeParentState returns the state after ancestors.
func (o *orderer) computeParentState(ancestors []*consensus.Block) sequencer.State {
	state := o.finalized
	for _, ancestor := range ancestors {
		state = o.evaluateCertified(state, ancestor).state
	}
	o.proposedCut = max(o.proposedCut, state.CutBatch)
	return state
}

// IsChainCurrent implements consensus.Application.
func (o *orderer) IsChainCurrent(ancestors []*consensus.Block) bool {
	return o.guard.coversLedger(o.computeParentState(ancestors).ClosedBatch)
}

// IsPayloadDue implements consensus.Application.
func (o *orderer) IsPayloadDue(ancestors []*consensus.Block) bool {
	return o.reports.IsMarkerDue(o.computeParentState(ancestors))
}

// BuildPayload implements consensus.Application.
func (o *orderer) BuildPayload(ancestors []*consensus.Block) []byte {
	markers := o.reports.BuildMarkers(o.computeParentState(ancestors), o.pool)
	if len(markers) == 0 {
		return nil
	}
	return sequencer.EncodePayload(markers)
}

// ValidatePayload implements consensus.Application. A well-formed block is
// pending until every chunk that it selects is durable.
func (o *orderer) ValidatePayload(ancestors []*consensus.Block, block *consensus.Block) consensus.Validity {
	if o.proposal == nil || o.proposal.block != block.BlockID {
		o.evaluateProposal(ancestors, block)
	}
	if o.proposal.err != nil {
		return consensus.Invalid
	}
	for _, decision := range o.proposal.decisions {
		for _, chunk := range decision.Chunks {
			if !o.store.Chunks.IsDurable(chunk) {
				o.store.Chunks.Flush()
				return consensus.Pending
			}
		}
	}
	return consensus.Valid
}

func (o *orderer) evaluateProposal(ancestors []*consensus.Block, block *consensus.Block) {
	maps.DeleteFunc(o.evaluated, func(id consensus.BlockID, _ *evaluatedBlock) bool {
		return !slices.ContainsFunc(ancestors, func(ancestor *consensus.Block) bool { return ancestor.BlockID == id })
	})
	o.proposal = evaluateBlock(o.network, o.computeParentState(ancestors), block)
	if o.proposal.err == nil {
		o.proposal.err = o.reports.VerifyMarkers(o.proposal.markers)
	}
	if o.proposal.err != nil {
		o.Logger().Warn("rejected a proposal", "block", block.BlockID, "error", o.proposal.err)
		return
	}
	o.evaluated[block.BlockID], o.proposedCut = o.proposal, max(o.proposedCut, o.proposal.state.CutBatch)
}

// ApplyFinalized implements consensus.Application.
func (o *orderer) ApplyFinalized(block *consensus.Block) {
	if evaluated := o.evaluateCertified(o.finalized, block); evaluated.err == nil {
		o.setFinalized(evaluated.chainPosition)
		o.onFinalized(evaluated)
	}
}

// listProposedChunks returns the chunks that a vote for the current proposal needs.
func (o *orderer) listProposedChunks() (chunks []sequencer.Reference) {
	if o.proposal != nil && o.proposal.err == nil {
		for _, decision := range o.proposal.decisions {
			chunks = append(chunks, decision.Chunks...)
		}
	}
	return chunks
}
