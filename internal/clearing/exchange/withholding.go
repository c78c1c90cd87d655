package exchange

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// applyWithholdingRule runs before the trader's operations, so that they cannot move the fee out of reach.
func (t *traderTask) applyWithholdingRule(envelopes []protocol.BatchEnvelope) {
	parameters, batch, trader := t.exchange.batch.parameters, t.exchange.batch.header.Batch, t.trader
	if trader.reducedQuotaSlots != 0 && batch-trader.quotaReducedBatch >= parameters.WithholdingWindowBatches {
		t.setReducedQuota(0)
	}

	var slotCount int64
	hasWithheld := false
	for i := range envelopes {
		// No body is decoded yet, so malformed envelopes still have the status OutcomeApplied.
		switch status := t.outcomes[i].Status; {
		case status == protocol.OutcomeUnrevealed && envelopes[i].Excused && parameters.RulesVersion >= protocol.Rules2:
			miss := protocol.ExcusedMiss{Nonce: envelopes[i].Nonce, Gateway: envelopes[i].Gateway}
			t.records.data = miss.Append(t.records.startRecord(protocol.RecordExcusedMiss))
		case status == protocol.OutcomeUnrevealed || status == protocol.OutcomeApplied:
			slotCount += 1 << envelopes[i].SizeClass
			hasWithheld = hasWithheld || status == protocol.OutcomeUnrevealed
		}
	}
	if !hasWithheld {
		return
	}
	if starts := trader.incidentStarts; len(starts) == 0 || batch-starts[len(starts)-1] >= parameters.MaxUnsettledBatches {
		t.useEffects()
		trader.startIncident(batch, parameters)
	}
	if trader.isIncidentCharged {
		t.chargeWithholdingFee(slotCount)
	}
}

func (s *traderSettings) startIncident(batch uint64, parameters *protocol.Parameters) {
	recent := s.incidentStarts
	for len(recent) > parameters.FreeWithholdingIncidents || (len(recent) > 0 && batch-recent[0] >= parameters.WithholdingWindowBatches) {
		recent = recent[1:]
	}
	s.isIncidentCharged = len(recent) == parameters.FreeWithholdingIncidents
	s.incidentStarts = append(slices.Clip(recent), batch)
}

func (t *traderTask) chargeWithholdingFee(slotCount int64) {
	e, trader := t.exchange, t.trader
	holding := trader.balances.find(trader.firstAccount, e.withholdingFeeAsset)
	due := slotCount * e.batch.parameters.WithholdingFeePerSlot
	paid := max(0, min(due, trader.balances.holdings[holding].available()))
	if paid > 0 {
		t.reserveFunds(holding, paid)
		t.addMovement(protocol.Movement{
			Kind: protocol.MovementPenalty, Account: trader.firstAccount, Counterparty: e.feeAccount, Asset: e.withholdingFeeAsset, Amount: -paid,
		}, 0)
	}
	if paid < due {
		t.setReducedQuota(uint32(max(1, min(int64(e.getQuota(t.id)), slotCount)/2)))
		trader.quotaReducedBatch = e.batch.header.Batch
	}
	charge := protocol.WithholdingCharge{Due: due, Paid: paid, QuotaSlots: e.getQuota(t.id)}
	t.records.data = charge.Append(t.records.startRecord(protocol.RecordWithholdingCharge))
}

func (t *traderTask) setReducedQuota(slotCount uint32) {
	effects := t.useEffects()
	t.trader.reducedQuotaSlots = slotCount
	effects.quotaUpdates = append(effects.quotaUpdates, t.exchange.newQuotaUpdate(t.id))
}
