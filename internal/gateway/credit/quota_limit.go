package credit

import (
	"time"

	"kiwara.example/kiwara/internal/platform/tokenbucket"
)

const (
	// minQuotaLimitUnits is the lowest rate of a quotaLimit.
	minQuotaLimitUnits = 1024
	// quotaDoublingIntervals exceeds the time from an envelope's acceptance to its verdict.
	quotaDoublingIntervals = 2
)

// quotaLimit holds a trader that has exceeded its quota near it. The matchers reject the excess only
// after they have verified and stored it, and the ledger records each rejection. A gateway does not
// know the quota, so the rate doubles until it is exceeded again. The zero value limits nothing.
type quotaLimit struct {
	bucket              tokenbucket.Bucket
	units               int
	interval, doublesAt time.Duration
}

func (l *quotaLimit) setUnits(now time.Duration, units int) {
	l.units, l.doublesAt = units, now+quotaDoublingIntervals*l.interval
	l.bucket.Configure(now, float64(units)/l.interval.Seconds(), units)
}

func (l *quotaLimit) isActive() bool { return l.units > 0 && l.units < maxBudgetUnits }

func (l *quotaLimit) tryCharge(now time.Duration, units int) bool {
	for l.isActive() && l.doublesAt <= now {
		l.setUnits(l.doublesAt, 2*l.units)
	}
	if !l.isActive() {
		return true
	}
	hasCredit := l.bucket.GetBalance(now) > 0
	if hasCredit {
		l.bucket.Charge(now, units)
	}
	return hasCredit
}

// RecordQuotaExcess takes the units that were admitted in a batch in which the trader got an over_quota verdict.
func (a *Account) RecordQuotaExcess(now, batchInterval time.Duration, admittedUnits int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, limit := range []*quotaLimit{&a.orderQuota, &a.cancelQuota} {
		if limit.interval = batchInterval; !limit.isActive() {
			limit.bucket = tokenbucket.New(0, maxBudgetUnits, maxEnvelopeUnits)
		}
		limit.setUnits(now, max(admittedUnits, minQuotaLimitUnits))
	}
}

func (a *Account) tryChargeQuota(now time.Duration, units int, isCancel bool) bool {
	return a.orderQuota.tryCharge(now, units) || isCancel && a.cancelQuota.tryCharge(now, units)
}
