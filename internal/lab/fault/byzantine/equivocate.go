package byzantine

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const clockSkewMS = 3_600_000

func (m *Matcher) sendEquivocating(to node.ID, message node.Message) {
	switch decoded := m.decodeMessage(message).(type) {
	case *consensus.Block:
		if forged := m.forgeBlock(decoded, m.skewOwnReport); forged.BlockID != decoded.BlockID {
			m.hasEquivocated = true
			m.sendConflicting(to, decoded.View, "conflicting_proposals", message, encodeConsensus(forged))
			return
		}
	case *consensus.Vote:
		// Peers skip a leader whose votes have conflicted, so the first proposal must precede them.
		if m.hasEquivocated {
			m.sendConflicting(to, decoded.Subject.View, "conflicting_votes", message, m.signConflictingVote(decoded))
			return
		}
	case *consensus.RecoveryResponse:
		m.countLie("denied_votes")
		decoded.Votes = nil
		message = encodeConsensus(decoded)
	case *sequencer.Report:
		forged := m.signReport(decoded.MarkerID, decoded.ClockMS+clockSkewMS, []sequencer.Reference{inventChunk(decoded.MarkerID)})
		m.sendConflicting(to, decoded.Batch, "conflicting_reports", message, encodeReport(forged))
		m.sendEarlyReports(to, decoded)
		return
	case *certify.Attestation:
		if decoded.Subject == certify.SubjectCut {
			forged := node.Message{Kind: message.Kind, Payload: m.signAttestation(decoded.Subject, flipLastBit(decoded.Header))}
			m.sendConflicting(to, decoded.Batch(), "conflicting_cut_signatures", message, forged)
			return
		}
	}
	m.environment.Send(to, message)
}

// sendConflicting splits the peers into three groups, which rotate with round:
// one gets the original, one the forgery, and one both, and so has evidence.
func (m *Matcher) sendConflicting(to node.ID, round uint64, counterName string, original, forged node.Message) {
	group := (uint64(to.Index) + round) % 3
	if group != 0 {
		m.countLie(counterName)
		m.environment.Send(to, forged)
	}
	if group != 1 {
		m.environment.Send(to, original)
	}
}

// sendEarlyReports follows the report of a cut with those of its close and of the next cut.
func (m *Matcher) sendEarlyReports(to node.ID, report *sequencer.Report) {
	if report.Phase != sequencer.PhaseCut {
		return
	}
	for _, id := range []sequencer.MarkerID{sequencer.CloseOf(report.Batch), sequencer.CutOf(report.Batch + 1)} {
		m.countLie("early_reports")
		m.environment.Send(to, encodeReport(m.signReport(id, report.ClockMS-clockSkewMS, nil)))
	}
}

// skewOwnReport returns another valid marker, or nil if marker has no report of this matcher.
func (m *Matcher) skewOwnReport(marker sequencer.Marker) sequencer.Marker {
	for i, report := range marker {
		if int(report.Signer) == m.config.Index {
			marker[i] = m.signReport(report.MarkerID, report.ClockMS+clockSkewMS, nil)
			return marker
		}
	}
	return nil
}

func (m *Matcher) signConflictingVote(vote *consensus.Vote) node.Message {
	other := vote.Subject
	other.Digest[0] ^= 1
	switch {
	case vote.Kind == consensus.Finalize:
		return m.signVote(consensus.Nullify, consensus.BlockID{View: vote.Subject.View})
	case vote.Kind == consensus.Nullify:
		return m.signVote(consensus.Finalize, other)
	case vote.Subject == m.replacedBlock:
		return m.signVote(consensus.Notarize, m.forgedBlock.BlockID)
	}
	return m.signVote(consensus.Notarize, other)
}

// inventChunk returns a reference to a chunk that does not exist.
func inventChunk(id sequencer.MarkerID) sequencer.Reference {
	header := protocol.ChunkHeader{Kind: protocol.ChunkReveal, Batch: id.Batch}
	if id.Phase == sequencer.PhaseCut {
		header = protocol.ChunkHeader{Kind: protocol.ChunkCommit, Incarnation: math.MaxInt64, Sequence: id.Batch % 2}
	}
	return sequencer.Reference{ChunkHeader: header, Size: 1, Digest: protocol.Hash{1, byte(id.Batch)}}
}

func flipLastBit(data []byte) []byte {
	data = slices.Clone(data)
	data[len(data)-1] ^= 1
	return data
}
