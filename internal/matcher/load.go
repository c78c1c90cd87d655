package matcher

import (
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
)

func (m *Matcher) recordUnits(cut *verdict.Cut) {
	units := make([]int, m.config.Network.GatewayCountAt(cut.Header.Batch))
	for _, chunk := range cut.Chunks {
		units[chunk.Gateway] += chunk.CreditUnits
	}
	m.estimator.RecordUnits(cut.Header.Batch, units)
}

// sendLoads follows the result of batch.
func (m *Matcher) sendLoads(batch uint64) {
	busyTime, elapsed := m.meter.FinishBatch(batch)
	for gateway, load := range m.estimator.FinishBatch(m.environment.Now(), batch, busyTime, elapsed) {
		m.environment.Send(node.Gateway(gateway), node.Message{Kind: node.KindLoad, Payload: load.Encode()})
	}
}
