package ordering

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// Orderer runs consensus on markers. It is the consensus.Application.
type Orderer struct {
	environment node.Environment
	network     *protocol.Network
	peers       *peers.Group
	store       *store.Store
	pool        *sequencer.Pool
	reports     *sequencer.ReportSet
	callbacks   Callbacks
	key         protocol.PublicKey

	machine   *consensus.Machine
	timer     node.DeadlineTimer
	finalized sequencer.State
	inputs    inputSyncer
	// cutHeight is at most the height of the block with the last finalized cut, and 0 before a first one is applied.
	cutHeight uint64
	// signedCuts holds the last cut whose header each matcher has signed.
	signedCuts []uint64
	// proposedCut is the highest cut seen with a verified quorum of reports.
	proposedCut uint64
	// evaluated caches proposal and the unfinalized ancestors.
	evaluated map[consensus.BlockID]*Block
	// proposal is the last block that consensus asked about, until it is superseded.
	proposal   *Block
	voteTimer  voteTimer
	amendments amendmentPool
	distances  *distanceMeter
}

func newConsensusConfig(network *protocol.Network, signer consensus.Signer) consensus.Config {
	timing := consensus.DefaultTiming()
	timing.MinTimeout = network.Parameters.ViewTimeout()
	timing.MaxTimeout = max(timing.MaxTimeout, 4*timing.MinTimeout)
	return consensus.Config{NetworkID: network.ID, VoterCount: len(network.Matchers), Quorum: network.Quorum(), Signer: signer, Timing: timing}
}

// Callbacks receives the outputs of an Orderer, during Step.
type Callbacks struct {
	// OnFinalized receives each finalized block, in order.
	OnFinalized func(block *Block)
	// OnFinalizeVote receives an unfinalized block once this matcher has sent its finalize vote, unless it has not evaluated the block.
	OnFinalizeVote func(block *Block)
	OnEvidence     func(votes *consensus.Evidence)
	// CoversLedger reports whether a chain whose last close is closedBatch holds every certified batch.
	CoversLedger func(closedBatch uint64) bool
}

// NewOrderer returns an Orderer that must be started.
func NewOrderer(environment node.Environment, network *protocol.Network, group *peers.Group, logs *store.Store, pool *sequencer.Pool, reports *sequencer.ReportSet, callbacks Callbacks) *Orderer {
	return &Orderer{
		environment: environment, network: network, peers: group, store: logs, pool: pool, reports: reports, callbacks: callbacks,
		voteTimer: voteTimer{environment: environment}, inputs: inputSyncer{store: logs},
		distances: newDistanceMeter(environment, network, group), signedCuts: make([]uint64, len(network.Matchers)),
	}
}

// Start restores consensus from the vote log, as of base.
func (o *Orderer) Start(key *signature.PrivateKey, base Position, trustLog, isLogCopied bool) (err error) {
	var nonce [8]byte
	o.environment.FillRandom(nonce[:])
	config := newConsensusConfig(o.network, consensusSigner{o.network, key, &o.finalized.CutBatch})
	config.Self, config.RecoveryNonce = o.peers.Index(), binary.BigEndian.Uint64(nonce[:])
	config.NeedsAbstainingVoters = o.hasOverlappingHandovers
	config.HasFinalized = o.hasFinalized
	config.IsKeyPending = func() bool { return o.network.IsKeyPending(node.Matcher(config.Self), o.key, o.finalized.CutBatch+1) }
	config.IsLogUnreadable, config.IsLogCopied = o.store.Votes.HasReadErrors(), isLogCopied
	if config.TrustLog = trustLog; trustLog {
		o.environment.Logger().Warn("trust_vote_log is set; remove it once the network has resumed")
	}
	o.key, o.evaluated = key.PublicKey(), map[consensus.BlockID]*Block{}
	o.setFinalized(base)
	o.machine, err = consensus.New(config, o, base.BlockID, o.environment.Now(), o.store.Votes.TakeRecovered()...)
	return err
}

// HandleMessage takes a message of package consensus.
func (o *Orderer) HandleMessage(from int, payload []byte) error {
	return o.machine.HandleMessage(from, payload)
}

// HandleAmendmentProposal takes a signed live amendment for the next block that this matcher leads.
func (o *Orderer) HandleAmendmentProposal(payload []byte) error {
	return o.amendments.addProposal(o.network, o.finalized, payload)
}

// SendDueProbes must follow a report. The links are idle then, unlike after a finalization.
func (o *Orderer) SendDueProbes() { o.distances.sendDueProbes(o.finalized.CutBatch) }

// HandleProbe takes an encoded Probe.
func (o *Orderer) HandleProbe(from int, payload []byte) error {
	return o.distances.handleProbe(from, payload)
}

// ListStandbyLeaders returns the matchers whose views this matcher skips.
func (o *Orderer) ListStandbyLeaders() (matchers []int) {
	for matcher := range o.network.Matchers {
		if o.distances.standbyLeaders&(1<<matcher) != 0 {
			matchers = append(matchers, matcher)
		}
	}
	return matchers
}

// SetConnected records the state of the link to matcher.
func (o *Orderer) SetConnected(matcher int, isConnected bool) {
	o.machine.SetConnected(matcher, isConnected)
}

// ObserveActivity keeps matcher a leader although its votes are late.
func (o *Orderer) ObserveActivity(matcher int) {
	o.machine.ObserveActivity(matcher, o.environment.Now())
}

// Status returns the state of consensus.
func (o *Orderer) Status() consensus.Status { return o.machine.Status() }

// RecordSignedCut takes the batch of a cut header from matcher. It need not be verified, because a lie only costs its sender a certificate.
func (o *Orderer) RecordSignedCut(matcher int, batch uint64) { o.signedCuts[matcher] = batch }

func (o *Orderer) hasFinalized(matcher int, height uint64) bool {
	return height <= o.cutHeight && o.signedCuts[matcher] >= o.finalized.CutBatch
}

func (o *Orderer) hasOverlappingHandovers() bool {
	return o.network.HasOverlappingHandovers(o.finalized.CutBatch)
}

// MayReport is false during a recovery, and while IsAwaitingFirstBlock. While handovers overlap, each cut ends the
// process of a replaced key, so it is also false until this matcher can vote in that one's place.
func (o *Orderer) MayReport() bool {
	status := o.Status()
	return !status.Recovering && !o.IsAwaitingFirstBlock() && (!status.Abstaining || !o.hasOverlappingHandovers())
}

// IsAwaitingFirstBlock reports whether this matcher abstains and knows no finalized block, as after the loss of every disk.
func (o *Orderer) IsAwaitingFirstBlock() bool {
	status := o.Status()
	return status.Abstaining && status.Tip.Height == 0
}

// Finalized returns the state after the last finalized block.
func (o *Orderer) Finalized() sequencer.State { return o.finalized }

// ProposedCut returns the highest cut seen with a verified quorum of reports.
func (o *Orderer) ProposedCut() uint64 { return o.proposedCut }

// Install skips to base, the position of a certified snapshot, unless it is already past it.
func (o *Orderer) Install(base Position) {
	if base.BlockID.Height > o.machine.Status().Tip.Height {
		o.machine.Install(base.BlockID)
		o.setFinalized(base)
	}
}

// Prune discards the blocks and votes that a restart from base does not need.
func (o *Orderer) Prune(base Position) {
	o.store.Votes.Prune(base.BlockID.Height, o.machine.CompactRecords(o.machine.Status().Tip.Height))
	o.machine.Prune(base.BlockID.Height)
}

func (o *Orderer) setFinalized(position Position) {
	o.finalized, o.proposedCut = position.State, max(o.proposedCut, position.State.CutBatch)
	if err := o.finalized.AdoptAmendments(o.network, math.MaxUint64); err != nil {
		o.environment.Fail(err)
	}
	o.amendments.removeObsolete(position.State)
	o.pool.Advance(position.State)
	o.reports.Advance(position.State)
	maps.DeleteFunc(o.evaluated, func(id consensus.BlockID, _ *Block) bool { return id.Height <= position.BlockID.Height })
	if o.proposal != nil && o.proposal.BlockID.Height <= position.BlockID.Height {
		o.proposal = nil
	}
}

// Step lets consensus act on every input so far, and carries out its output.
func (o *Orderer) Step() {
	o.machine.SetStandbyLeaders(o.distances.standbyLeaders)
	output := o.machine.Step(o.environment.Now())
	if output.Err != nil {
		o.environment.Fail(output.Err)
		return
	}
	for _, message := range output.Messages {
		if message.To == consensus.Broadcast {
			o.peers.Broadcast(peers.KindConsensus, message.Data)
		} else {
			o.peers.Send(message.To, peers.KindConsensus, message.Data)
		}
	}
	for _, id := range output.FinalizeVotes {
		if block := o.evaluated[id]; block != nil {
			o.callbacks.OnFinalizeVote(block)
		}
	}
	o.peers.SetViewTimeout(o.machine.Status().Timeout)
	o.store.Votes.Append(output.Records)
	if syncID := output.SyncID; syncID != 0 {
		o.store.Votes.Sync(func() { o.machine.ConfirmSync(syncID) })
	}
	o.inputs.syncFinalization(o.finalized.ClosedBatch)
	for i := range output.Evidence {
		o.callbacks.OnEvidence(&output.Evidence[i])
	}
	o.timer.Schedule(o.environment, output.Deadline)
}

// evaluateCertified evaluates a notarized or finalized block. Correct matchers
// have validated it, so it is invalid only if more than f matchers are faulty.
func (o *Orderer) evaluateCertified(parent sequencer.State, block *consensus.Block) *Block {
	evaluated := o.evaluated[block.BlockID]
	if evaluated == nil {
		evaluated = evaluateBlock(o.network, parent, block)
		o.evaluated[block.BlockID] = evaluated
	}
	if evaluated.err != nil {
		o.environment.Fail(fmt.Errorf("a quorum voted for block %s, which this matcher cannot apply: %w", block.BlockID, evaluated.err))
	}
	return evaluated
}

// computeParentState returns the state after ancestors.
func (o *Orderer) computeParentState(ancestors []*consensus.Block) sequencer.State {
	state := o.finalized
	for _, ancestor := range ancestors {
		state = o.evaluateCertified(state, ancestor).State
	}
	o.proposedCut = max(o.proposedCut, state.CutBatch)
	return state
}

// IsChainCurrent implements consensus.Application. It is false until the matcher's key is in force, because
// the process with the previous key casts this matcher's votes until then.
func (o *Orderer) IsChainCurrent(ancestors []*consensus.Block) bool {
	state := o.computeParentState(ancestors)
	return o.callbacks.CoversLedger(state.ClosedBatch) && !o.network.IsKeyPending(node.Matcher(o.peers.Index()), o.key, state.CutBatch+1)
}

// IsPayloadDue implements consensus.Application.
func (o *Orderer) IsPayloadDue(ancestors []*consensus.Block) bool {
	return o.reports.IsMarkerDue(o.computeParentState(ancestors))
}

// BuildPayload implements consensus.Application.
func (o *Orderer) BuildPayload(ancestors []*consensus.Block) []byte {
	parent := o.computeParentState(ancestors)
	markers := o.reports.BuildMarkers(parent, o.pool)
	if len(markers) == 0 {
		return nil
	}
	return o.amendments.attachPending(o.network, parent, sequencer.EncodePayload(markers))
}

// ValidatePayload implements consensus.Application. A well-formed block is
// pending until every chunk that it selects is stored, and unsynced until each is durable.
func (o *Orderer) ValidatePayload(ancestors []*consensus.Block, block *consensus.Block) consensus.Validity {
	if o.proposal == nil || o.proposal.BlockID != block.BlockID {
		o.voteTimer.start()
		o.evaluateProposal(ancestors, block)
	}
	if o.proposal.err != nil {
		return consensus.Invalid
	}
	validity := o.syncProposedChunks()
	o.voteTimer.recordValidity(validity)
	return validity
}

func (o *Orderer) syncProposedChunks() consensus.Validity {
	validity := consensus.Valid
	for _, decision := range o.proposal.Decisions {
		for _, chunk := range decision.Chunks {
			if !o.store.Chunks.Contains(chunk) {
				return consensus.Pending
			}
			if !o.store.Chunks.IsDurable(chunk) {
				o.store.Chunks.FlushChunk(chunk)
				validity = consensus.Unsynced
			}
		}
	}
	return validity
}

func (o *Orderer) evaluateProposal(ancestors []*consensus.Block, block *consensus.Block) {
	maps.DeleteFunc(o.evaluated, func(id consensus.BlockID, _ *Block) bool {
		return !slices.ContainsFunc(ancestors, func(ancestor *consensus.Block) bool { return ancestor.BlockID == id })
	})
	o.proposal = evaluateBlock(o.network, o.computeParentState(ancestors), block)
	if o.proposal.err == nil {
		o.proposal.err = o.reports.VerifyMarkers(o.proposal.markers)
	}
	if o.proposal.err != nil {
		o.environment.Logger().Warn("rejected a proposal", "block", block.BlockID, "error", o.proposal.err)
		return
	}
	o.evaluated[block.BlockID], o.proposedCut = o.proposal, max(o.proposedCut, o.proposal.State.CutBatch)
}

// ApplyFinalized implements consensus.Application.
func (o *Orderer) ApplyFinalized(block *consensus.Block) {
	if evaluated := o.evaluateCertified(o.finalized, block); evaluated.err == nil {
		if evaluated.State.CutBatch > o.finalized.CutBatch {
			o.cutHeight = block.Height
		}
		if evaluated == o.proposal {
			o.voteTimer.recordFinalization()
		}
		o.setFinalized(evaluated.Position)
		evaluated.finalization = o.machine.FindFinalization(block.BlockID)
		o.inputs.addDecisions(evaluated.Decisions)
		o.callbacks.OnFinalized(evaluated)
	}
}

// SyncInput reports whether the finalization and the chunks of a cleared batch are durable, and starts any sync that they lack.
func (o *Orderer) SyncInput(batch uint64) bool { return o.inputs.syncInput(batch) }

// Proposal returns the valid block that consensus is voting on, or nil.
func (o *Orderer) Proposal() *Block {
	if o.proposal == nil || o.proposal.err != nil {
		return nil
	}
	return o.proposal
}

// ListProposedChunks returns the chunks that a vote for the current proposal needs.
func (o *Orderer) ListProposedChunks() (chunks []sequencer.Reference) {
	if o.Proposal() != nil {
		for _, decision := range o.proposal.Decisions {
			chunks = append(chunks, decision.Chunks...)
		}
	}
	return chunks
}

// ListReports returns the reports whose chunks a future marker may select, oldest marker first.
func (o *Orderer) ListReports() []*sequencer.Report { return o.reports.List() }
