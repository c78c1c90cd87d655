package byzantine

import (
	"slices"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
)

// sendWrongReadiness replaces this matcher's cut reports, also in its proposals.
func (m *Matcher) sendWrongReadiness(to node.ID, message node.Message) {
	switch decoded := m.decodeMessage(message).(type) {
	case *sequencer.Report:
		message = encodeReport(m.forgeReadiness(decoded))
	case *consensus.Block:
		message = encodeConsensus(m.forgeBlock(decoded, func(marker sequencer.Marker) sequencer.Marker {
			marker = slices.Clone(marker)
			for index, report := range marker {
				marker[index] = m.forgeReadiness(report)
			}
			return marker
		}))
	case *consensus.Vote:
		if decoded.Subject == m.replacedBlock {
			message = m.signVote(decoded.Kind, m.forgedBlock.BlockID)
		}
	}
	m.environment.Send(to, message)
}

// forgeReadiness returns a close, or another matcher's report, unchanged.
func (m *Matcher) forgeReadiness(report *sequencer.Report) *sequencer.Report {
	if report.Phase != sequencer.PhaseCut || int(report.Signer) != m.config.Index {
		return report
	}
	content := report.Content
	content.ReadyConfiguration = m.network.ConfigurationAt(report.Batch).Number
	if m.behavior == DenyReadiness {
		content.ReadyConfiguration = m.Status().Details.(matcher.Details).Voters.Current
	}
	if content.ReadyConfiguration == report.ReadyConfiguration {
		return report
	}
	m.countLie("wrong_readiness")
	return sequencer.SignReport(m.network, m.config.Key, m.config.Index, content)
}
