package ordering

import (
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// amendmentPool holds the latest valid live amendment that no finalized block carries.
type amendmentPool struct {
	pending *protocol.LiveAmendment
}

func (p *amendmentPool) addProposal(network *protocol.Network, finalized sequencer.State, payload []byte) error {
	decoder := codec.NewDecoder(payload)
	amendment := protocol.ReadLiveAmendment(decoder)
	if err := decoder.Finish(); err != nil || int(amendment.Sequence) <= len(finalized.Amendments) {
		return err
	}
	if err := finalized.CheckAmendment(network, &amendment); err != nil {
		return err
	}
	if err := amendment.CheckKeyReplacementGap(network, finalized.Amendments); err != nil {
		return err
	}
	if err := amendment.CheckDue(network, finalized.Amendments, finalized.CutBatch); err != nil {
		return err
	}
	p.pending = &amendment
	return nil
}

// attachPending adds the pending amendment to the payload of a block that follows parent, if it is valid there.
func (p *amendmentPool) attachPending(network *protocol.Network, parent sequencer.State, payload []byte) []byte {
	if p.pending == nil || parent.CheckAmendment(network, p.pending) != nil {
		return payload
	}
	return sequencer.AttachAmendment(payload, p.pending)
}

// removeObsolete drops the pending amendment once its sequence or its effective batch is finalized.
func (p *amendmentPool) removeObsolete(finalized sequencer.State) {
	if p.pending != nil && (int(p.pending.Sequence) <= len(finalized.Amendments) || p.pending.EffectiveBatch <= finalized.CutBatch) {
		p.pending = nil
	}
}
