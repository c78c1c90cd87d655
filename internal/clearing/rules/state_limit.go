package rules

import (
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
)

// These sizes are part of the market rules. Each is about what one item costs a matcher, with its indexes and a snapshot.
const (
	orderStateBytes         = 512
	balanceStateBytes       = 64
	accountStateBytes       = 8
	movementIDStateBytes    = 128
	uniqueOrderIDStateBytes = 80
)

// The state limit is divided into stateLimitSteps. No limit is lowered while unrestrictedSteps of them are free.
const (
	stateLimitSteps   = 24
	unrestrictedSteps = stateLimitSteps / 2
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

// computeStateBytes must not be called after step 1 has started.
func (b *Batch) computeStateBytes() int64 {
	return orderStateBytes*int64(b.CountBookedOrders()) + balanceStateBytes*int64(b.BalanceCount) +
		accountStateBytes*int64(len(b.Owners)) + movementIDStateBytes*int64(b.IDLogs[portfolio.MovementIDs].EntryCount) +
		uniqueOrderIDStateBytes*int64(b.IDLogs[portfolio.UniqueOrderIDs].EntryCount)
}

// applyStateLimit lowers the running batch's default limits as the state approaches its limit. They halve with each step,
// so the largest traders are refused first, and each further step takes twice as many traders to fill.
func (b *Batch) applyStateLimit() {
	b.StateBytes = b.computeStateBytes()
	limitBytes := b.Parameters.GetStateLimitBytes()
	freeStepCount := max(0, limitBytes-b.StateBytes) * stateLimitSteps / limitBytes
	if freeStepCount >= unrestrictedSteps {
		return
	}
	for _, guaranteed := range guaranteedLimits.ListSet() {
		b.defaultLimits[guaranteed.Kind] = min(b.defaultLimits[guaranteed.Kind], guaranteed.Value<<freeStepCount)
	}
}
