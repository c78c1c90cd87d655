package rules

import (
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
)

// itemBytes is part of the market rules. Each size is about what one item under that limit costs a matcher, with its
// indexes and a snapshot.
var itemBytes = [len(protocol.Limits{})]int64{
	protocol.LimitOpenOrders:        512,
	protocol.LimitAccounts:          8,
	protocol.LimitBalances:          64,
	protocol.LimitSponsoredBalances: 64,
	protocol.LimitMovementIDs:       128,
	protocol.LimitUniqueOrderIDs:    80,
}

// The state limit is divided into stateLimitSteps. No limit is lowered while unrestrictedSteps of them are free.
const (
	stateLimitSteps   = 24
	unrestrictedSteps = stateLimitSteps / 2
	// From rules 5, a default limit allows at most the state limit divided by traderShareDivisor beyond its guaranteed
	// value. One trader's six limits and exempt balances therefore fill less than the steps that lower no limit.
	traderShareDivisor = 16
)

// guaranteedLimits is the part of the state that each trader may always use: 82 KiB, and 16 KiB of exempt balances.
var guaranteedLimits = protocol.Limits{
	protocol.LimitOpenOrders:        64,
	protocol.LimitAccounts:          256,
	protocol.LimitBalances:          256,
	protocol.LimitSponsoredBalances: 64,
	protocol.LimitMovementIDs:       64,
	protocol.LimitUniqueOrderIDs:    256,
}

// itemCounts has the number of items under each limit.
type itemCounts [len(protocol.Limits{})]int

// computeStateBytes must not be called after step 1 has started. From rules 5, it omits what provisioned limits bound.
func (b *Batch) computeStateBytes() (stateBytes int64) {
	// Both kinds of balances have the same size, so only the sum of their counts matters.
	counts := itemCounts{
		protocol.LimitOpenOrders:     b.CountBookedOrders(),
		protocol.LimitAccounts:       len(b.Owners),
		protocol.LimitBalances:       b.BalanceCount,
		protocol.LimitMovementIDs:    b.IDLogs[portfolio.MovementIDs].EntryCount,
		protocol.LimitUniqueOrderIDs: b.IDLogs[portfolio.UniqueOrderIDs].EntryCount,
	}
	if b.Version >= protocol.Rules5 {
		for id := range b.ProvisionedTraders {
			b.subtractProvisionedItems(&counts, id)
		}
	}
	for kind, count := range counts {
		stateBytes += itemBytes[kind] * int64(count)
	}
	return stateBytes
}

func (b *Batch) subtractProvisionedItems(counts *itemCounts, id protocol.TraderID) {
	trader := &b.Traders[id]
	orders, balances := &trader.Orders, &trader.Balances
	traderCounts := itemCounts{
		protocol.LimitOpenOrders:        orders.CountOrders() - len(orders.Withdrawn),
		protocol.LimitAccounts:          trader.AccountCount,
		protocol.LimitBalances:          balances.CountBalances() - int(balances.SponsoredCount) + int(balances.ExemptCount),
		protocol.LimitSponsoredBalances: trader.SponsoringCount,
		protocol.LimitMovementIDs:       trader.IDLogs[portfolio.MovementIDs].CountInUse(b.Header.TimeMS),
		protocol.LimitUniqueOrderIDs:    trader.IDLogs[portfolio.UniqueOrderIDs].CountInUse(b.Header.TimeMS),
	}
	for kind, count := range traderCounts {
		if trader.Limits[kind] != 0 || b.isAdministratorLimit(id, protocol.LimitKind(kind)) {
			counts[kind] -= count
		}
	}
}

// applyStateLimit lowers the running batch's default limits as the state approaches its limit. They halve with each step,
// so the largest traders are refused first, and each further step takes twice as many traders to fill.
func (b *Batch) applyStateLimit() {
	b.StateBytes = b.computeStateBytes()
	limitBytes := b.Parameters.GetStateLimitBytes()
	freeStepCount := max(0, limitBytes-b.StateBytes) * stateLimitSteps / limitBytes
	for _, guaranteed := range guaranteedLimits.ListSet() {
		limit := &b.defaultLimits[guaranteed.Kind]
		if freeStepCount < unrestrictedSteps {
			*limit = min(*limit, guaranteed.Value<<freeStepCount)
		}
		if b.Version >= protocol.Rules5 {
			shareItemCount := limitBytes / traderShareDivisor / itemBytes[guaranteed.Kind]
			*limit = uint32(min(int64(*limit), int64(guaranteed.Value)+shareItemCount))
		}
	}
}
