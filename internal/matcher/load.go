package matcher

import (
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/flow"
)

func (m *Matcher) recordUnits(cut *verdict.Cut) {
	units := make([]int, m.config.Network.GatewayCountAt(cut.Header.Batch))
	for _, chunk := range cut.Chunks {
		units[chunk.Gateway] += chunk.CreditUnits
	}
	m.estimator.RecordUnits(cut.Header.Batch, units)
}

func (m *Matcher) handleLedgerWork(ledger node.ID, payload []byte) error {
	work, err := flow.DecodeWork(payload)
	if err == nil {
		m.estimator.RecordLedgerWork(ledger, work)
	}
	return err
}

// sendLoads follows the result of batch.
func (m *Matcher) sendLoads(batch uint64) {
	busyTime, elapsed := m.meter.FinishBatch(batch)
	work := flow.Work{Batch: batch, BusyTime: busyTime, Elapsed: elapsed}
	for gateway, load := range m.estimator.FinishBatch(m.environment.Now(), work, m.feed.ListShardVoters()) {
		m.environment.Send(node.Gateway(gateway), node.Message{Kind: node.KindLoad, Payload: load.Encode()})
	}
}
