package session

import "time"

// A trader's quota is read again once it has sent quotaRefreshSlots, at most once per quotaRefreshInterval.
const (
	quotaRefreshSlots    = 4096
	quotaRefreshInterval = time.Second
	// maxQuotaAge is the age above which a quota may have been raised since it was read.
	maxQuotaAge = 2 * quotaRefreshInterval
)

// CountSlots takes the slots of a submitted envelope, and reports whether the trader's quota should be read again.
func (t *Trader) CountSlots(now time.Duration, slotCount int) (needsRefresh bool) {
	readAt := t.quotaReadAt.Load()
	if t.slotCount.Add(int64(slotCount)) < quotaRefreshSlots || now < time.Duration(readAt)+quotaRefreshInterval {
		return false
	}
	t.slotCount.Store(0)
	return t.quotaReadAt.CompareAndSwap(readAt, int64(now))
}

// StoreQuota records the quota that the ledger has returned at now.
func (t *Trader) StoreQuota(now time.Duration, slotCount int64) {
	t.Credit.QuotaSlots.Store(slotCount)
	t.quotaStoredAt.Store(int64(now))
}

// RecordExcess takes an input that exceeds the stored quota. It reports whether that quota is recent enough to refuse
// the input, and whether it should be read again.
func (t *Trader) RecordExcess(now time.Duration) (isCurrent, needsRefresh bool) {
	return now-time.Duration(t.quotaStoredAt.Load()) <= maxQuotaAge, t.CountSlots(now, quotaRefreshSlots)
}
