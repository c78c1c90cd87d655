package rules

import (
	"cmp"

	"kiwara.example/kiwara/internal/protocol"
)

// These constants are part of the market rules.
const (
	MaxKeyChangesPerBatch = 64
	// A trader may send BurstRateMultiple times its history rate of other non-order operations in one batch. It is
	// throttled while its debt exceeds DebtRateMultiple times that rate.
	BurstRateMultiple = 4
	DebtRateMultiple  = 64
	// From rules 4, that debt must also exceed debtQuotaMultiple times its quota_slots.
	debtQuotaMultiple = 2
	// From rules 5, a trader is also throttled while its volume debt exceeds volumeRateMultiple times its history rate.
	volumeRateMultiple = 8192
	// Padding gives an envelope at most paddedSlotsPerOperation slots for each operation. More count as failed operations.
	paddedSlotsPerOperation = 2
	// MinApproverQuotaSlots holds the largest envelope, so that no quota refuses a proposal from rules 6 on.
	MinApproverQuotaSlots = protocol.MaxBodyBytesPerSlot << protocol.MaxSizeClass / protocol.ShortSlotBytes

	// Under rules 2, a trader may open RestingRateMultiple times its history rate of resting orders in one batch, less the
	// growth of its open orders beyond GrowthRateMultiple times that rate per batch.
	RestingRateMultiple = 64
	GrowthRateMultiple  = 8

	// Rules 1 limit the balances of all traders together. Only at that limit does a trader have one of its own.
	Rules1BaseBalanceLimit       = 1 << 25
	Rules1BalanceLimitPerAccount = 16
	Rules1TraderBalanceLimit     = 1 << 16
)

// MaxMassCloseOrders bounds the orders of earlier batches that expiry, the dead-man switch and cancel-all close for one
// trader in one batch, from rules 2 on. It thereby bounds the work of the ledger, the gateways and the trader's clients.
const MaxMassCloseOrders = 1 << 14

func (b *Batch) computeDefaultLimits() protocol.Limits {
	parameters := b.Parameters
	return protocol.Limits{
		protocol.LimitQuotaSlots:        parameters.TraderQuotaSlots,
		protocol.LimitOpenOrders:        uint32(parameters.MaxOpenOrdersPerTrader),
		protocol.LimitAccounts:          protocol.MaxAccountsPerTrader,
		protocol.LimitBalances:          1 << 20,
		protocol.LimitSponsoredBalances: 1 << 16,
		protocol.LimitMovementIDs:       1 << 18,
		protocol.LimitHistoryRate:       1 << 10,
		protocol.LimitUniqueOrderIDs:    1 << 21,
	}
}

// GetLimit returns a limit of id in the running batch.
func (b *Batch) GetLimit(id protocol.TraderID, kind protocol.LimitKind) int {
	return b.resolveLimit(id, kind, b.Traders[id].Limits[kind])
}

// resolveLimit replaces a limit of 0 by the default.
func (b *Batch) resolveLimit(id protocol.TraderID, kind protocol.LimitKind, limit uint32) int {
	switch {
	case limit != 0:
		return int(limit)
	case b.isAdministratorLimit(id, kind):
		return protocol.MaxLimitValue
	}
	return int(b.defaultLimits[kind])
}

// isAdministratorLimit reports whether the default of kind is protocol.MaxLimitValue for id.
func (b *Batch) isAdministratorLimit(id protocol.TraderID, kind protocol.LimitKind) bool {
	return kind >= protocol.LimitBalances && id == b.Administrator
}

// GetQuota returns the slots per batch that admission is to allow id.
func (b *Batch) GetQuota(id protocol.TraderID) uint32 {
	trader := &b.Traders[id]
	quota := min(b.GetLimit(id, protocol.LimitQuotaSlots), int(cmp.Or(trader.ReducedQuotaSlots, protocol.MaxLimitValue)))
	if trader.IsThrottled {
		quota = min(quota, b.GetLimit(id, protocol.LimitHistoryRate))
	}
	if quota < MinApproverQuotaSlots && b.Version >= protocol.Rules6 && b.Roles.IsApprover(id) {
		return MinApproverQuotaSlots
	}
	return uint32(quota)
}

// IsVolumeLimited reports whether successful orders add to the debt of id. With a quota above the default, the
// administrator has accepted that volume.
func (b *Batch) IsVolumeLimited(id protocol.TraderID) bool {
	return b.Version >= protocol.Rules5 && b.Traders[id].Limits[protocol.LimitQuotaSlots] <= b.Parameters.TraderQuotaSlots
}

// ExceedsMaxDebt reports whether a debt of id throttles it. From rules 4 the bound covers the backlog of an outage, whose
// operations compete for the funds and the limits of one batch.
func (b *Batch) ExceedsMaxDebt(id protocol.TraderID) bool {
	trader, rate := &b.Traders[id], uint64(b.GetLimit(id, protocol.LimitHistoryRate))
	maxDebt := DebtRateMultiple * rate
	if b.Version >= protocol.Rules4 {
		maxDebt = max(maxDebt, debtQuotaMultiple*uint64(b.GetLimit(id, protocol.LimitQuotaSlots)))
	}
	isOverVolume := trader.VolumeDebt > max(maxDebt, volumeRateMultiple*rate) && b.IsVolumeLimited(id)
	return trader.HistoryDebt > maxDebt || isOverVolume
}

// NewQuotaUpdate returns the update that sets the quota of id to GetQuota.
func (b *Batch) NewQuotaUpdate(id protocol.TraderID) protocol.AdmissionUpdate {
	return protocol.AdmissionUpdate{Kind: protocol.AdmissionSetQuota, Trader: id, QuotaSlots: b.GetQuota(id)}
}

// IsAtRules1BalanceLimit reports whether all traders together have the most balances that rules 1 allow.
func (b *Batch) IsAtRules1BalanceLimit() bool {
	return b.BalanceCount >= Rules1BaseBalanceLimit && (b.BalanceCount-Rules1BaseBalanceLimit)/Rules1BalanceLimitPerAccount >= len(b.Owners)
}

// IsAtBalanceLimit reports whether id may not add a balance of its own in the running batch. Any task of step 1 may call it.
func (b *Batch) IsAtBalanceLimit(id protocol.TraderID) bool {
	balances := &b.Traders[id].Balances
	if b.Version == protocol.Rules1 {
		return b.IsAtRules1BalanceLimit() && balances.CountBalances() >= Rules1TraderBalanceLimit
	}
	return b.countFreeBalances(id) <= 0
}

// CanExemptBalances reports whether the running batch may give balances of id the portfolio.ExemptSponsor. Each was one of
// its own, so it never has more of them than its limit. Any task of step 1 may call it.
func (b *Batch) CanExemptBalances(id protocol.TraderID) bool {
	return b.countFreeBalances(id) > int(b.Traders[id].Balances.ExemptCount)
}

func (b *Batch) countFreeBalances(id protocol.TraderID) int {
	balances := &b.Traders[id].Balances
	return b.resolveLimit(id, protocol.LimitBalances, b.Traders[id].BalanceLimit) - (balances.CountBalances() - int(balances.SponsoredCount))
}

// ComputeEnvelopeCost returns what an envelope adds to the cost of its operations under the history rule.
func (b *Batch) ComputeEnvelopeCost(envelope *protocol.BatchEnvelope, outcome *protocol.Outcome) int {
	isWasted := outcome.Status == protocol.OutcomeMalformed || outcome.Status == protocol.OutcomeKeyRevoked
	switch {
	case b.Version >= protocol.Rules3 && (isWasted || outcome.Status == protocol.OutcomeApplied):
		slotCount := 1 << envelope.SizeClass
		unusedSlots := max(0, slotCount-paddedSlotsPerOperation*len(outcome.Results))
		// QuotaSlots of a compact envelope need not be a multiple of slotCount. The quotient is rounded up.
		return (unusedSlots*max(slotCount, int(envelope.QuotaSlots)) + slotCount - 1) / slotCount
	case isWasted:
		return 1
	}
	return 0
}
