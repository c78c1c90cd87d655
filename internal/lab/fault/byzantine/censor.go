package byzantine

import (
	"slices"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
)

type reportKey struct {
	matcher int
	phase   sequencer.Phase
}

func isCensoredGateway(gateway int) bool { return gateway%2 == 0 }

func isCensoredChunk(chunk sequencer.Reference) bool { return isCensoredGateway(int(chunk.Gateway)) }

func countCensoredChunks(report *sequencer.Report) (count int) {
	for _, chunk := range report.Chunks {
		if isCensoredChunk(chunk) {
			count++
		}
	}
	return count
}

func (m *Matcher) observeReport(from int, payload []byte) {
	if report, err := sequencer.DecodeReport(m.network, payload); err == nil {
		m.peerReports[reportKey{from, report.Phase}] = report
	}
}

func (m *Matcher) sendCensored(to node.ID, message node.Message) {
	if message.Kind == node.KindChunk || (to.Role == node.RoleGateway && isCensoredGateway(to.Index)) {
		m.countLie("censored_messages")
		return
	}
	switch decoded := m.decodeMessage(message).(type) {
	case *sequencer.Report:
		if countCensoredChunks(decoded) > 0 {
			m.countLie("censored_reports")
			message = encodeReport(m.signCensoredReport(decoded))
		}
	case *consensus.Block:
		if forged := m.forgeBlock(decoded, m.selectSparsestReports); forged.BlockID != decoded.BlockID {
			m.countLie("censored_proposals")
			message = encodeConsensus(forged)
		}
	case *consensus.Vote:
		if decoded.Subject == m.replacedBlock {
			message = m.signVote(decoded.Kind, m.forgedBlock.BlockID)
		}
	}
	m.environment.Send(to, message)
}

// signCensoredReport returns this matcher's report of the uncensored chunks of report.
func (m *Matcher) signCensoredReport(report *sequencer.Report) *sequencer.Report {
	return m.signReport(report.MarkerID, report.ClockMS, slices.DeleteFunc(slices.Clone(report.Chunks), isCensoredChunk))
}

// selectSparsestReports returns the quorum of known reports that lists the fewest censored chunks.
func (m *Matcher) selectSparsestReports(marker sequencer.Marker) sequencer.Marker {
	candidates := append([]*sequencer.Report{m.signCensoredReport(marker[0])}, marker...)
	for peer := range m.network.Matchers {
		if report := m.peerReports[reportKey{peer, marker.ID().Phase}]; report != nil && report.MarkerID == marker.ID() {
			candidates = append(candidates, report)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *sequencer.Report) int { return countCensoredChunks(a) - countCensoredChunks(b) })
	var selected sequencer.Marker
	for _, candidate := range candidates {
		hasSameSigner := func(report *sequencer.Report) bool { return report.Signer == candidate.Signer }
		if len(selected) < len(marker) && !slices.ContainsFunc(selected, hasSameSigner) {
			selected = append(selected, candidate)
		}
	}
	slices.SortFunc(selected, func(a, b *sequencer.Report) int { return int(a.Signer) - int(b.Signer) })
	return selected
}
