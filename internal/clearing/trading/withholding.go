package trading

import (
	"slices"

	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
)

// applyWithholdingRule runs before the trader's operations, so that they cannot move the fee out of reach.
func (t *traderRun) applyWithholdingRule(envelopes []protocol.BatchEnvelope) {
	parameters, batch, trader := t.step.Parameters, t.step.Header.Batch, t.trader
	if trader.ReducedQuotaSlots != 0 && batch-trader.QuotaReducedBatch >= parameters.WithholdingWindowBatches {
		t.setReducedQuota(0)
	}

	var slotCount int64
	hasWithheld := false
	for i := range envelopes {
		// No body is decoded yet, so malformed envelopes still have the status OutcomeApplied.
		switch status := t.outcomes[i].Status; {
		case status == protocol.OutcomeUnrevealed && envelopes[i].Excused && parameters.RulesVersion >= protocol.Rules2:
			miss := protocol.ExcusedMiss{Nonce: envelopes[i].Nonce, Gateway: envelopes[i].Gateway}
			t.Records.Data = miss.Append(t.Records.StartRecord(protocol.RecordExcusedMiss))
		case status == protocol.OutcomeUnrevealed || status == protocol.OutcomeApplied:
			slotCount += 1 << envelopes[i].SizeClass
			hasWithheld = hasWithheld || status == protocol.OutcomeUnrevealed
		}
	}
	if !hasWithheld {
		return
	}
	if starts := trader.IncidentStarts; len(starts) == 0 || batch-starts[len(starts)-1] >= parameters.MaxUnsettledBatches {
		t.useEffects()
		startIncident(&trader.TraderSettings, batch, parameters)
	}
	if trader.IsIncidentCharged {
		t.chargeWithholdingFee(slotCount)
	}
}

func startIncident(settings *portfolio.TraderSettings, batch uint64, parameters *protocol.Parameters) {
	recent := settings.IncidentStarts
	for len(recent) > parameters.FreeWithholdingIncidents || (len(recent) > 0 && batch-recent[0] >= parameters.WithholdingWindowBatches) {
		recent = recent[1:]
	}
	settings.IsIncidentCharged = len(recent) == parameters.FreeWithholdingIncidents
	settings.IncidentStarts = append(slices.Clip(recent), batch)
}

func (t *traderRun) chargeWithholdingFee(slotCount int64) {
	step, trader := t.step, t.trader
	holding := trader.Balances.Find(trader.FirstAccount, step.WithholdingFeeAsset)
	due := slotCount * step.Parameters.WithholdingFeePerSlot
	paid := max(0, min(due, trader.Balances.Holdings[holding].Available()))
	if paid > 0 {
		t.reserveFunds(holding, paid)
		t.addMovement(protocol.Movement{
			Kind: protocol.MovementPenalty, Account: trader.FirstAccount, Counterparty: step.FeeAccount, Asset: step.WithholdingFeeAsset, Amount: -paid,
		}, 0)
	}
	if paid < due {
		t.setReducedQuota(uint32(max(1, min(int64(step.GetQuota(t.id)), slotCount)/2)))
		trader.QuotaReducedBatch = step.Header.Batch
	}
	charge := protocol.WithholdingCharge{Due: due, Paid: paid, QuotaSlots: step.GetQuota(t.id)}
	t.Records.Data = charge.Append(t.Records.StartRecord(protocol.RecordWithholdingCharge))
}

func (t *traderRun) setReducedQuota(slotCount uint32) {
	effects := t.useEffects()
	t.trader.ReducedQuotaSlots = slotCount
	effects.QuotaUpdates = append(effects.QuotaUpdates, t.step.NewQuotaUpdate(t.id))
}
