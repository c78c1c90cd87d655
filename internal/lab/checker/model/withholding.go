package model

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// withholding is a trader's record under the withholding rule.
type withholding struct {
	// incidents holds the first batches of the recent incidents, oldest first.
	incidents          []uint64
	lastIncidentIsFree bool
	// quotaChanges holds the changes that a cut may still use, oldest first.
	quotaChanges []quotaChange
	// reduction has no slots unless the rule has reduced the quota.
	reduction quotaChange
}

type quotaChange struct {
	batch uint64
	slots uint32
}

// QuotaSlots returns the quota that applies to trader at the cut of the next batch.
func (m *Model) QuotaSlots(trader protocol.TraderID) int {
	next := m.batch + 1
	return int(m.findQuota(m.traders[trader], next-min(next, m.network.Parameters.MaxUnsettledBatches)).slots)
}

// findQuota returns the quota change that is in force after batch.
func (m *Model) findQuota(t *trader, batch uint64) quotaChange {
	for _, change := range slices.Backward(t.withholding.quotaChanges) {
		if change.batch <= batch {
			return change
		}
	}
	return quotaChange{slots: m.network.Parameters.TraderQuotaSlots}
}

func (m *Model) computeQuota(t *trader) uint32 {
	slots := uint32(m.getLimit(t, protocol.LimitQuotaSlots))
	if reduced := t.withholding.reduction.slots; reduced != 0 {
		slots = min(slots, reduced)
	}
	if t.limits.isThrottled {
		slots = min(slots, uint32(m.getLimit(t, protocol.LimitHistoryRate)))
	}
	if slots < 3072 && m.isApprover(t) {
		return 3072
	}
	return slots
}

// updateQuota must follow each change of a value that the quota of t depends on.
func (m *Model) updateQuota(t *trader) {
	changes := append(t.withholding.quotaChanges, quotaChange{m.batch, m.computeQuota(t)})
	for len(changes) > 1 && changes[1].batch+m.network.Parameters.MaxUnsettledBatches <= m.batch {
		changes = changes[1:]
	}
	t.withholding.quotaChanges = changes
}

func (m *Model) applyWithholdingRule(t *trader) {
	if len(t.envelopes) == 0 {
		return
	}
	parameters := m.network.ParametersAt(m.batch)
	if reduction := &t.withholding.reduction; reduction.slots != 0 && reduction.batch+parameters.WithholdingWindowBatches <= m.batch {
		reduction.slots = 0
		m.updateQuota(t)
	}
	withheld, slots := false, int64(0)
	for index := range t.outcomes {
		status := t.outcomes[index].Status
		if envelope := &t.envelopes[index]; status == protocol.OutcomeUnrevealed && envelope.Excused && parameters.RulesVersion >= protocol.Rules2 {
			t.records = (&protocol.ExcusedMiss{Nonce: envelope.Nonce, Gateway: envelope.Gateway}).Append(t.beginRecord(protocol.RecordExcusedMiss))
			continue
		}
		withheld = withheld || status == protocol.OutcomeUnrevealed
		if status == protocol.OutcomeUnrevealed || status == protocol.OutcomeMalformed || status == protocol.OutcomeApplied {
			slots += 1 << t.envelopes[index].SizeClass
		}
	}
	if !withheld || t.withholding.recordIncident(m.batch, parameters) {
		return
	}

	payer := m.loadBalance(t, t.firstAccount, m.genesis.WithholdingFeeAsset)
	charge := protocol.WithholdingCharge{Due: slots * parameters.WithholdingFeePerSlot, QuotaSlots: m.computeQuota(t)}
	charge.Paid = min(charge.Due, max(payer.available(), 0))
	if charge.Paid > 0 {
		m.postMovement(t, protocol.Movement{Kind: protocol.MovementPenalty, Account: payer.account, Counterparty: m.genesis.FeeAccount, Asset: payer.asset, Amount: -charge.Paid})
	}
	if charge.Paid < charge.Due {
		charge.QuotaSlots = uint32(max(1, min(int64(charge.QuotaSlots), slots)/2))
		t.withholding.reduction = quotaChange{m.batch, charge.QuotaSlots}
		m.updateQuota(t)
		charge.QuotaSlots = m.computeQuota(t)
	}
	t.records = charge.Append(t.beginRecord(protocol.RecordWithholdingCharge))
}

// recordIncident starts an incident unless one covers batch, and reports whether
// the covering incident is free.
func (w *withholding) recordIncident(batch uint64, parameters *protocol.Parameters) bool {
	if len(w.incidents) == 0 || batch >= w.incidents[len(w.incidents)-1]+parameters.MaxUnsettledBatches {
		w.incidents = slices.DeleteFunc(w.incidents, func(start uint64) bool { return start+parameters.WithholdingWindowBatches <= batch })
		w.lastIncidentIsFree = len(w.incidents) < parameters.FreeWithholdingIncidents
		w.incidents = append(w.incidents, batch)
	}
	return w.lastIncidentIsFree
}
