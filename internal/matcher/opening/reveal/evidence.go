package reveal

import (
	"maps"

	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
)

// MissCounts holds the number of excused envelopes of each gateway that has any.
type MissCounts map[node.ID]uint64

// excuseMisses follows buildInput with the same chunks. It excuses each unrevealed envelope unless
// an entry from its own gateway names it: a miss attestation, or a wrong opening by its trader.
func (b *batchOpenings) excuseMisses(chunks []*verdict.CheckedChunk) MissCounts {
	b.indexCommitments()
	for _, chunk := range chunks {
		b.collectEvidence(chunk)
	}
	counts := MissCounts{}
	for _, missed := range b.commitments {
		if missed.openingCount == 0 && !missed.hasEvidence {
			envelope := &b.cut.Input.Envelopes[missed.envelopeIndex]
			envelope.Excused, envelope.Gateway = true, uint16(b.cut.Sources[missed.envelopeIndex].Gateway)
			counts[node.Gateway(int(envelope.Gateway))]++
		}
	}
	return counts
}

func (b *batchOpenings) collectEvidence(chunk *verdict.CheckedChunk) {
	for i, openedIndex := range b.openings[chunk] {
		if openedIndex != noCommitment {
			continue
		}
		if index := b.findCommitment(&chunk.Reveals[i], noCommitment); index != noCommitment {
			named := &b.commitments[index]
			named.hasEvidence = named.hasEvidence || b.getGateway(index) == chunk.Gateway
		}
	}
}

func (s *Stage) recordExcused(counts MissCounts) {
	s.predictor.recordExcuses(counts)
	var total uint64
	for gateway, count := range counts {
		s.excusedCounts[gateway] += count
		total += count
	}
	s.environment.Metrics().AddCounter("excused_misses", total)
}

// CountExcused returns the totals of the batches that s has seen cleared.
func (s *Stage) CountExcused() MissCounts { return maps.Clone(s.excusedCounts) }
