package session

import "time"

// A trader's quota is read again once it has sent quotaRefreshSlots, at most once per quotaRefreshInterval.
const (
	quotaRefreshSlots    = 4096
	quotaRefreshInterval = time.Second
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
