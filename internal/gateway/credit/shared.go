package credit

import (
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/platform/tokenbucket"
)

const (
	// A trader is light up to lightUnits per batch interval, which is also the lowest level.
	lightUnits = 16
	// heavyShare of the budget is kept for the other traders. Light ones alone would fill
	// the capacity with one signature per operation, and half as many operations would settle.
	heavyShare = 1.0 / 3
	// maxTraderShare is one trader's part of that, so that a single flood displaces few light traders.
	maxTraderShare = 1.0 / 16
	// totalTolerance lets the level, which is fair, be the limit that heavy traders reach first.
	totalTolerance = 1.25
)

// sharedLimit keeps all traders together within the budget during an overload. The level cannot
// if there are more traders than the budget has envelopes, since each idle one may send.
type sharedLimit struct {
	total, light tokenbucket.Bucket
	// cancelUnits is the debt that cancels may cause. It is 0 outside an overload.
	cancelUnits atomic.Int64
	// hasRefused covers the current period.
	hasRefused atomic.Bool
}

func (l *sharedLimit) tryCharge(now time.Duration, units int, isLight, isCancel bool) bool {
	cancelUnits := l.cancelUnits.Load()
	if cancelUnits == 0 {
		return true
	}
	limit := l.total
	if isLight {
		limit = l.light
	}
	if balance := limit.GetBalance(now); balance <= 0 && (!isCancel || balance <= -float64(cancelUnits)) {
		l.hasRefused.Store(true)
		return false
	}
	if l.total.Charge(now, units); isLight {
		l.light.Charge(now, units)
	}
	return true
}

// endPeriod adopts a budget of which the heavy traders claim heavyUnits, and reports whether the last one refused anything.
func (l *sharedLimit) endPeriod(now, batchInterval time.Duration, budgetUnits, heavyUnits float64, isOverloaded bool) (hasRefused bool) {
	lightBudget := budgetUnits - min(heavyShare*budgetUnits, heavyUnits)
	l.total.Configure(now, totalTolerance*budgetUnits/batchInterval.Seconds(), int(totalTolerance*budgetUnits))
	l.light.Configure(now, lightBudget/batchInterval.Seconds(), int(lightBudget))
	if isOverloaded {
		l.cancelUnits.Store(int64(budgetUnits / 2))
	} else {
		l.cancelUnits.Store(0)
	}
	return l.hasRefused.Swap(false)
}
