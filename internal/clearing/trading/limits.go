package trading

import (
	"math"

	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/rules"
	"kiwara.example/kiwara/internal/protocol"
)

// batchUsage counts what the current trader has done so far in step 1.
type batchUsage struct {
	orderSuccessCount, massCloseCount int
	keyChangeCount, otherCount        int
	// changingKeys has a bit for the index of each key that has signed a key change.
	changingKeys uint64
	// restingAllowance is the number of resting orders that it may still open.
	restingAllowance int64
	// movements and blocks are nil before the first one.
	movements *movementUsage
	blocks    *blockUsage
	// newIDs maps the IDs that the batch has used to their portfolio.UsedID.Value. They join the trader's logs at the commit.
	newIDs [portfolio.IDKindCount]map[uint64]uint64
	// ownsSessions is set once the trader's sessions are a copy, which no rollback or snapshot shares.
	ownsSessions bool
	// hasScopedKey is set if the key of an applied envelope has a scope.
	hasScopedKey bool
}

// startRestingAllowance must precede any change of the current trader's orders. Repeating it in a batch changes nothing,
// so it needs no rollback.
func (t *traderRun) startRestingAllowance() {
	step, trader := t.step, t.trader
	t.usage.restingAllowance = math.MaxInt64
	if step.Version != protocol.Rules2 {
		return
	}
	batch, rate, count := step.Header.Batch, uint64(step.GetLimit(t.id, protocol.LimitHistoryRate)), uint64(trader.Orders.CountOrders())
	trader.OrderBaseline, trader.BaselineBatch = min(count, trader.OrderBaseline+rules.GrowthRateMultiple*rate*min(batch-trader.BaselineBatch, count)), batch
	t.usage.restingAllowance = max(0, int64(rules.RestingRateMultiple*rate)-int64(count-trader.OrderBaseline))
}

// admitNonOrderOperation counts an operation of the current trader, and reports whether it is within the batch's limits.
// Key changes have their own limit, because step 4 validates each key on one core.
// From rules 4, the first of each signing key is exempt, so that no other key can use up its revocation.
func (t *traderRun) admitNonOrderOperation(kind protocol.OperationKind, keyIndex int) bool {
	switch {
	case t.step.Version == protocol.Rules1:
		return true
	case kind == protocol.OperationAddKey || kind == protocol.OperationRevokeKey,
		kind == protocol.OperationCancelKeyReplacement && t.step.Version >= protocol.Rules4:
		isFirstOfKey := t.usage.changingKeys&(1<<keyIndex) == 0
		t.usage.changingKeys |= 1 << keyIndex
		t.usage.keyChangeCount++
		return t.usage.keyChangeCount <= rules.MaxKeyChangesPerBatch || isFirstOfKey && t.step.Version >= protocol.Rules4
	}
	t.usage.otherCount++
	return t.usage.otherCount <= rules.BurstRateMultiple*t.step.GetLimit(t.id, protocol.LimitHistoryRate)
}

// applyHistoryRule runs after the current trader's operations.
func (t *traderRun) applyHistoryRule(envelopes []protocol.BatchEnvelope) {
	step, previous := t.step, t.trader.LimitState
	volume := len(t.results)
	for i := range t.outcomes {
		volume += step.ComputeEnvelopeCost(&envelopes[i], &t.outcomes[i])
	}
	// A successful order operation is part of volume, and counts as -1.
	cost := volume - 2*t.usage.orderSuccessCount
	if step.Version < protocol.Rules4 {
		cost = max(0, cost)
	}
	if !step.IsVolumeLimited(t.id) {
		volume = 0
	}
	rate := step.GetLimit(t.id, protocol.LimitHistoryRate)
	if (previous.HistoryBatch == 0 && max(cost, volume) <= rate) || step.Version == protocol.Rules1 {
		return
	}
	skippedCount := step.Header.Batch - previous.HistoryBatch - 1

	effects := t.useEffects()
	state := t.trader.ReplaceLimitState()
	state.HistoryDebt = computeDebt(previous.HistoryDebt, skippedCount, uint64(rate), cost)
	state.VolumeDebt = computeDebt(previous.VolumeDebt, skippedCount, uint64(rate), volume)
	state.HistoryBatch = step.Header.Batch * min(state.HistoryDebt+state.VolumeDebt, 1)
	state.IsThrottled = step.ExceedsMaxDebt(t.id)
	if state.IsThrottled != previous.IsThrottled {
		effects.QuotaUpdates = append(effects.QuotaUpdates, step.NewQuotaUpdate(t.id))
	}
}

// computeDebt returns debt after skippedCount batches without an envelope, and then one batch with cost.
func computeDebt(debt, skippedCount, rate uint64, cost int) uint64 {
	debt -= min(debt, rate*min(skippedCount, debt/rate+1))
	return uint64(max(0, int64(debt)+int64(cost)-int64(rate)))
}
