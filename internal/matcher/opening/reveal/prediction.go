package reveal

import (
	"math/bits"
	"slices"

	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/protocol"
)

type gatewaySet [protocol.MaxGateways]bool

// excusePrediction holds the gateways whose misses speculation takes as excused. An unexpected excuse
// would repeat its trader's operations and the encoding after the close.
type excusePrediction struct {
	// predicted applies during the reveal window.
	predicted gatewaySet
	// unattested applies after it. It holds the gateways that carried envelopes and have attested no miss.
	unattested gatewaySet
	// isUnreliable postpones the result until the excuses are known. They vary when the gateways lack CPU
	// time, and a wasted result on the same machines would cause more of them.
	isUnreliable bool
}

// excusePredictor expects excuses of the gateways that had some in both of the last two batches.
type excusePredictor struct {
	latest, previous gatewaySet
	// changes has a bit for each recent batch, which is set if its gateways differ from those of the one before.
	changes uint16
}

// maxReliableChanges allows for one isolated batch with excuses.
const maxReliableChanges = 2

func (p *excusePredictor) recordExcuses(counts MissCounts) {
	p.previous, p.latest = p.latest, gatewaySet{}
	for gateway := range counts {
		p.latest[gateway.Index] = true
	}
	if p.changes <<= 1; p.latest != p.previous {
		p.changes |= 1
	}
}

func (p *excusePredictor) predictExcuses(cut *verdict.Cut) (prediction excusePrediction) {
	for _, chunk := range cut.Chunks {
		prediction.predicted[chunk.Gateway], prediction.unattested[chunk.Gateway] = p.latest[chunk.Gateway] && p.previous[chunk.Gateway], true
	}
	prediction.isUnreliable = bits.OnesCount16(p.changes) > maxReliableChanges
	return prediction
}

// excuseProvisionally follows buildProvisionalInput. It excuses the misses of exactly gateways, except those with evidence so far.
func (b *batchOpenings) excuseProvisionally(gateways gatewaySet) {
	for _, index := range b.provisionalExcuses {
		b.getEnvelope(index).Excused, b.getEnvelope(index).Gateway = false, 0
	}
	if b.provisionalExcuses = b.provisionalExcuses[:0]; gateways == (gatewaySet{}) {
		return
	}
	slices.Sort(b.provisionalEvidence)
	for index := range int32(len(b.commitments)) {
		envelope, gateway := b.getEnvelope(index), b.getGateway(index)
		if envelope.Revealed || !gateways[gateway] {
			continue
		}
		if _, hasEvidence := slices.BinarySearch(b.provisionalEvidence, index); !hasEvidence {
			envelope.Excused, envelope.Gateway, b.provisionalExcuses = true, gateway, append(b.provisionalExcuses, index)
		}
	}
}
