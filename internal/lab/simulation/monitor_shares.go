package simulation

import (
	"maps"
	"slices"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/opening/escrow"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// releasedVector describes the shares and keys that correct matchers sent for one batch.
type releasedVector struct {
	cut protocol.Hash
	// partBytes holds the greatest length of each part.
	partBytes map[uint32]int
}

// observeRelease requires that a correct matcher sends a share, their digest or a key only once its cut and
// every earlier close are finalized, unless it is encrypted.
func (m *monitor) observeRelease(from *machine, message node.Message) {
	s := m.simulation
	part, err := escrow.DecodeVectorPart(message.Payload)
	s.requireNoError(err)
	if part.Key != nil {
		m.observeEncrypted(from, message.Kind, part)
		return
	}
	m.recordRelease(from, message.Kind, part)
}

func (m *monitor) recordRelease(from *machine, kind node.Kind, part escrow.VectorPart) {
	s := m.simulation
	if part.Batch > m.chain.finalizedCut {
		s.reportViolation("%v released shares of batch %d before %d matchers had voted to finalize its cut", from.id, part.Batch, matcherQuorum)
	}
	if part.Batch > m.chain.finalizedClose {
		s.reportViolation("%v released shares of batch %d before close %d was finalized", from.id, part.Batch, m.chain.finalizedClose+1)
	}
	if kind == peers.KindShareDigest {
		s.counters["share_digests"]++
		return
	}
	if _, found := m.released[part.Batch]; !found {
		m.released[part.Batch] = releasedVector{part.Cut, map[uint32]int{}}
	}
	released := m.released[part.Batch]
	if released.cut != part.Cut {
		s.reportViolation("correct matchers released shares of different cuts of batch %d", part.Batch)
	}
	released.partBytes[part.Index] = max(released.partBytes[part.Index], len(part.Data))
}

// checkReleasedCounts requires that each batch has one share per envelope that it admitted first.
func (m *monitor) checkReleasedCounts(lastBatch uint64) {
	s, admittedCounts := m.simulation, map[uint64]int{}
	for source, record := range s.iterateRecords(protocol.RecordOutcome) {
		if status := record.Outcome.Status; status != protocol.OutcomeOverQuota && status != protocol.OutcomeNonceReused {
			admittedCounts[source.batch]++
		}
	}
	for _, batch := range slices.Sorted(maps.Keys(m.released)) {
		shareCount := 0
		for _, length := range m.released[batch].partBytes {
			shareCount += length / crypto.KeyBytes
		}
		s.counters["checked_shares"] += uint64(shareCount)
		if batch <= lastBatch && shareCount != admittedCounts[batch] {
			s.reportViolation("a correct matcher released %d shares of batch %d, which admitted %d envelopes", shareCount, batch, admittedCounts[batch])
		}
	}
}
