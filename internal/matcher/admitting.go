package matcher

import (
	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/admission"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/protocol"
)

// decidedCut holds the verdicts that the next batch gets if block is finalized.
type decidedCut struct {
	block consensus.BlockID
	cut   *admission.Cut
}

// decideCut computes the verdicts of the batch, given the chunks of b.commits.
func (b *sequencedBatch) decideCut(network *protocol.Network, state *admission.State, chunks []*admission.CheckedChunk) *admission.Cut {
	gateways := make([]admission.GatewayChunks, network.GatewayCountAt(b.getNumber()))
	for gateway := range gateways {
		gateways[gateway].Head = b.position.state.GetHead(gateway).ChainHead
	}
	for _, chunk := range chunks {
		gateways[chunk.Gateway].Chunks = append(gateways[chunk.Gateway].Chunks, chunk)
	}
	return state.Decide(b.position.state.TimeMS, gateways)
}

// advanceAdmission takes the next step of admitting a batch, if its inputs are complete. Verdicts
// are computed while consensus votes on proposal, which may be nil, and take effect only once their
// block is finalized. Only a batch's first proposal gets this head start, so a faulty leader can
// waste at most one computation.
func (p *pipeline) advanceAdmission(proposal *evaluatedBlock) {
	if batch := p.findBatch(p.admittedBatch + 1); batch != nil && p.decided != nil && p.decided.block == batch.position.block {
		p.commitCut(batch)
	}
	if p.isDeciding || p.admittedBatch-p.clearedBatch >= p.network.Parameters.MaxUnsettledBatches {
		return
	}
	if batch := p.findBatch(p.admittedBatch + 1); batch != nil {
		p.startDecision(batch.sequencedBatch, batch.commitHandles)
		return
	}
	if proposal == nil || proposal.err != nil || p.decided != nil {
		return
	}
	for _, decision := range proposal.decisions {
		if decision.MarkerID == sequencer.CutOf(p.admittedBatch+1) {
			p.startDecision(sequencedBatch{position: proposal.chainPosition}, p.chunks.findHandles(decision.Chunks))
		}
	}
}

func (p *pipeline) startDecision(batch sequencedBatch, handles []*chunkHandle) {
	chunks, isComplete := collectChecked(handles)
	if !isComplete {
		return
	}
	p.isDeciding, p.decided = true, nil
	decided, startedAt := &decidedCut{block: batch.position.block}, p.Now()
	p.runStage(p.admissionQueue, func() { decided.cut = batch.decideCut(p.network, p.admission, chunks) }, func() {
		p.observeStage("admit", startedAt)
		p.isDeciding, p.decided = false, decided
	})
}

func (p *pipeline) commitCut(batch *pipelineBatch) {
	p.observeStage("wait_for_verdicts", batch.cutAt)
	batch.observerCount++
	p.runStage(p.admissionQueue, p.admission.Commit, func() { batch.observerCount-- })
	batch.cut, batch.commitHandles = p.decided.cut, nil
	p.admittedBatch, p.decided = batch.getNumber(), nil
	batch.speculation = newSpeculationSchedule(p.Now(), p.network.Parameters.RevealWindow())
	p.listener.handleAdmitted(batch.cut)
	p.observeReveals(batch.getNumber(), p.chunks.loadReveals(batch.getNumber())...)
}
