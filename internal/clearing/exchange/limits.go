package exchange

import (
	"cmp"
	"math"

	"kiwara.example/kiwara/internal/protocol"
)

// These constants are part of the market rules.
const (
	maxKeyChangesPerBatch = 64
	// A trader may send burstRateMultiple times its history rate of other non-order operations in one batch. It is
	// throttled while its debt exceeds debtRateMultiple times that rate.
	burstRateMultiple = 4
	debtRateMultiple  = 64
	// Padding gives an envelope at most paddedSlotsPerOperation slots for each operation. More count as failed operations.
	paddedSlotsPerOperation = 2

	// Under rules 2, a trader may open restingRateMultiple times its history rate of resting orders in one batch, less the
	// growth of its open orders beyond growthRateMultiple times that rate per batch.
	restingRateMultiple = 64
	growthRateMultiple  = 8

	// Rules 1 limit the balances of all traders together. Only at that limit does a trader have one of its own.
	rules1BaseBalanceLimit       = 1 << 25
	rules1BalanceLimitPerAccount = 16
	rules1TraderBalanceLimit     = 1 << 16
)

// limitState holds a trader's limits, its status and the state of the history rule. Nearly all traders share defaultLimitState.
type limitState struct {
	// limits has 0 for a default.
	limits protocol.Limits
	// historyDebt is the debt after historyBatch. Both are 0 if there is none.
	historyDebt, historyBatch uint64
	isThrottled               bool
	status                    protocol.TraderStatus
}

// defaultLimitState is never modified.
var defaultLimitState limitState

// replaceLimitState stores and returns a copy, for the caller to change.
func (s *traderSettings) replaceLimitState() *limitState {
	s.limitState = new(*s.limitState)
	return s.limitState
}

// batchUsage counts what the current trader has done so far in step 1.
type batchUsage struct {
	orderSuccessCount, massCloseCount int
	keyChangeCount, otherCount        int
	// restingAllowance is the number of resting orders that it may still open.
	restingAllowance int64
	// movements is nil before the first one.
	movements *movementUsage
}

func (e *Exchange) computeDefaultLimits() protocol.Limits {
	parameters := e.batch.parameters
	return protocol.Limits{
		protocol.LimitQuotaSlots:        parameters.TraderQuotaSlots,
		protocol.LimitOpenOrders:        uint32(parameters.MaxOpenOrdersPerTrader),
		protocol.LimitAccounts:          protocol.MaxAccountsPerTrader,
		protocol.LimitBalances:          1 << 20,
		protocol.LimitSponsoredBalances: 1 << 16,
		protocol.LimitMovementIDs:       1 << 18,
		protocol.LimitHistoryRate:       1 << 10,
	}
}

// getLimit returns a limit of id in the running batch.
func (e *Exchange) getLimit(id protocol.TraderID, kind protocol.LimitKind) int {
	switch limit := e.traders[id].limits[kind]; {
	case limit != 0:
		return int(limit)
	case kind >= protocol.LimitBalances && id == e.administrator:
		return protocol.MaxLimitValue
	}
	return int(e.batch.defaultLimits[kind])
}

func (e *Exchange) getQuota(id protocol.TraderID) uint32 {
	trader := &e.traders[id]
	quota := min(e.getLimit(id, protocol.LimitQuotaSlots), int(cmp.Or(trader.reducedQuotaSlots, protocol.MaxLimitValue)))
	if trader.isThrottled {
		quota = min(quota, e.getLimit(id, protocol.LimitHistoryRate))
	}
	return uint32(quota)
}

func (e *Exchange) newQuotaUpdate(id protocol.TraderID) protocol.AdmissionUpdate {
	return protocol.AdmissionUpdate{Kind: protocol.AdmissionSetQuota, Trader: id, QuotaSlots: e.getQuota(id)}
}

// isAmended reports whether an amendment takes effect in the running batch.
func (e *Exchange) isAmended() bool {
	return e.network.PeriodAt(e.batch.header.Batch).FirstBatch == e.batch.header.Batch
}

func (e *Exchange) isAtRules1BalanceLimit() bool {
	return e.balanceCount >= rules1BaseBalanceLimit && (e.balanceCount-rules1BaseBalanceLimit)/rules1BalanceLimitPerAccount >= len(e.owners)
}

// isAtBalanceLimit reports whether id may not add a balance of its own in the running batch.
func (e *Exchange) isAtBalanceLimit(id protocol.TraderID) bool {
	balances := &e.traders[id].balances
	if e.batch.rules == protocol.Rules1 {
		return e.isAtRules1BalanceLimit() && balances.countBalances() >= rules1TraderBalanceLimit
	}
	return balances.countBalances()-int(balances.sponsoredCount) >= e.getLimit(id, protocol.LimitBalances)
}

// startRestingAllowance must precede any change of the current trader's orders. Repeating it in a batch changes nothing,
// so it needs no rollback.
func (t *traderTask) startRestingAllowance() {
	e, trader := t.exchange, t.trader
	t.usage.restingAllowance = math.MaxInt64
	if e.batch.rules != protocol.Rules2 {
		return
	}
	batch, rate, count := e.batch.header.Batch, uint64(e.getLimit(t.id, protocol.LimitHistoryRate)), uint64(trader.orders.countOrders())
	trader.orderBaseline, trader.baselineBatch = min(count, trader.orderBaseline+growthRateMultiple*rate*min(batch-trader.baselineBatch, count)), batch
	t.usage.restingAllowance = max(0, int64(restingRateMultiple*rate)-int64(count-trader.orderBaseline))
}

// admitNonOrderOperation counts an operation of the current trader, and reports whether it is within the batch's limits.
// Key changes have their own limit, because step 4 validates each key on one core.
func (t *traderTask) admitNonOrderOperation(kind protocol.OperationKind) bool {
	switch {
	case t.exchange.batch.rules == protocol.Rules1:
		return true
	case kind == protocol.OperationAddKey || kind == protocol.OperationRevokeKey:
		t.usage.keyChangeCount++
		return t.usage.keyChangeCount <= maxKeyChangesPerBatch
	}
	t.usage.otherCount++
	return t.usage.otherCount <= burstRateMultiple*t.exchange.getLimit(t.id, protocol.LimitHistoryRate)
}

// computeEnvelopeCost returns what an envelope adds to the cost of its operations under the history rule.
func (e *Exchange) computeEnvelopeCost(envelope *protocol.BatchEnvelope, outcome *protocol.Outcome) int {
	isWasted := outcome.Status == protocol.OutcomeMalformed || outcome.Status == protocol.OutcomeKeyRevoked
	switch {
	case e.batch.rules >= protocol.Rules3 && (isWasted || outcome.Status == protocol.OutcomeApplied):
		unusedSlots := max(0, 1<<envelope.SizeClass-paddedSlotsPerOperation*len(outcome.Results))
		return unusedSlots * max(1, int(envelope.QuotaSlots)>>envelope.SizeClass)
	case isWasted:
		return 1
	}
	return 0
}

// applyHistoryRule runs after the current trader's operations.
func (t *traderTask) applyHistoryRule(envelopes []protocol.BatchEnvelope) {
	e, previous := t.exchange, t.trader.limitState
	cost := len(t.results) - 2*t.usage.orderSuccessCount
	for i := range t.outcomes {
		cost += e.computeEnvelopeCost(&envelopes[i], &t.outcomes[i])
	}
	rate := uint64(e.getLimit(t.id, protocol.LimitHistoryRate))
	if (previous.historyDebt == 0 && cost <= int(rate)) || e.batch.rules == protocol.Rules1 {
		return
	}
	batch, debt := e.batch.header.Batch, previous.historyDebt
	debt -= min(debt, rate*min(batch-previous.historyBatch-1, debt/rate+1))
	debt += uint64(max(0, cost))
	debt -= min(debt, rate)

	effects := t.useEffects()
	state := t.trader.replaceLimitState()
	state.historyDebt, state.historyBatch, state.isThrottled = debt, batch*min(debt, 1), debt > debtRateMultiple*rate
	if state.isThrottled != previous.isThrottled {
		effects.quotaUpdates = append(effects.quotaUpdates, e.newQuotaUpdate(t.id))
	}
}
