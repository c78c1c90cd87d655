package pipeline

import (
	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/chunks"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// decidedCut holds the verdicts that the next batch gets if block is finalized.
type decidedCut struct {
	block consensus.BlockID
	cut   *verdict.Cut
	// The opening stage gets the cut once both are set.
	isPrepared, isFinalized bool
}

// advanceVerdicts takes the next step of admitting a batch, if its inputs are complete. Verdicts
// are computed while consensus votes on proposal, which may be nil, and take effect only once their
// block is finalized. Only a batch's first proposal is decided early, so a faulty leader can
// waste at most one computation.
func (p *Pipeline) advanceVerdicts(proposal *ordering.Block) {
	if batch := p.findUnadmitted(); batch != nil && p.decided != nil && p.decided.block == batch.position.BlockID {
		p.commitVerdicts(batch)
	}
	if p.isDeciding || p.admittedBatch-p.clearedBatch >= p.config.Network.Parameters.MaxUnsettledBatches {
		return
	}
	if batch := p.findUnadmitted(); batch != nil {
		p.startDecision(batch.position, batch.decision.SaltSecret, batch.handles)
		return
	}
	if proposal == nil || p.decided != nil {
		return
	}
	for _, decision := range proposal.Decisions {
		if decision.MarkerID == sequencer.CutOf(p.admittedBatch+1) {
			p.startDecision(proposal.Position, decision.SaltSecret, p.config.Chunks.FindHandles(decision.Chunks))
		}
	}
}

// findUnadmitted returns the finalized cut after admittedBatch, or nil.
func (p *Pipeline) findUnadmitted() *finalizedCut {
	if index := p.admittedBatch - p.clearedBatch; index < uint64(len(p.batches)) {
		return p.batches[index]
	}
	return nil
}

func (p *Pipeline) startDecision(position ordering.Position, saltSecret protocol.Hash, handles []*chunks.Handle) {
	commits, isComplete := chunks.CollectChecked(handles)
	if !isComplete {
		return
	}
	p.isDeciding, p.decided = true, nil
	decided, startedAt := &decidedCut{block: position.BlockID}, p.environment.Now()
	p.runWork(p.verdictQueue, func() { decided.cut = p.decideCut(position.State, saltSecret, commits) }, func() {
		node.ObserveSince(p.environment, "admit", startedAt)
		p.isDeciding, p.decided = false, decided
		prepare := func() {
			p.config.Opening.PrepareBatch(decided.cut, position)
			decided.isPrepared = true
			p.openIfReady(decided)
		}
		// The input of an escrow batch is filled as it is decrypted, so that its shares do not wait for that.
		if decided.cut.Header.Epoch != 0 {
			prepare()
		} else {
			p.runWork(p.verdictQueue, decided.cut.BuildInput, prepare)
		}
	})
}

// decideCut computes the verdicts of the last cut of state, given its chunks.
func (p *Pipeline) decideCut(state sequencer.State, saltSecret protocol.Hash, commits []*verdict.CheckedChunk) *verdict.Cut {
	gateways := make([]verdict.GatewayChunks, p.config.Network.GatewayCountAt(state.CutBatch))
	for gateway := range gateways {
		gateways[gateway].Head = state.GetHead(gateway).ChainHead
	}
	for _, chunk := range commits {
		gateways[chunk.Gateway].Chunks = append(gateways[chunk.Gateway].Chunks, chunk)
	}
	terms := verdict.Terms{TimeMS: state.TimeMS, SaltSecret: saltSecret, Voters: state.Voters.GetStated(), Epoch: state.Epochs.GetCurrent(), AdmitsEpoch: state.Epochs.Admits}
	return p.verdicts.Decide(terms, gateways)
}

func (p *Pipeline) commitVerdicts(batch *finalizedCut) {
	node.ObserveSince(p.environment, "wait_for_verdicts", batch.finalizedAt)
	decided := p.decided
	p.admittedBatch, p.decided, batch.handles, decided.isFinalized = batch.getBatch(), nil, nil, true
	p.verdictQueue.Run(p.verdicts.Commit, nil)
	p.openIfReady(decided)
	p.config.OnAdmitted(decided.cut)
}

func (p *Pipeline) openIfReady(decided *decidedCut) {
	if decided.isPrepared && decided.isFinalized {
		p.config.Opening.OpenBatch(decided.cut)
	}
}
