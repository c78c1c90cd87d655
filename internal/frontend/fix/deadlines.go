package fix

import (
	"fmt"
	"slices"
	"time"
)

// requestTimeout is the time from the arrival of an order within which it must leave the process. The SDK's own timeout
// starts only after the lookup and the sync.
const requestTimeout = 5 * time.Second

var errRequestTimeout = fmt.Errorf("the request could not be sent within %s of its arrival", requestTimeout)

// orderDeadline is when the unsent orders up to lastTag are withdrawn.
type orderDeadline struct {
	time    time.Time
	lastTag int64
}

// orderDeadlines has increasing times and tags. The deadlines of one retryInterval share an element.
type orderDeadlines []orderDeadline

func (d *orderDeadlines) addDeadline(deadline time.Time, tag int64) {
	latestTime := deadline.Add(retryInterval)
	// A request that has waited behind a gap arrived before its predecessors.
	for len(*d) > 0 && (*d)[len(*d)-1].time.After(latestTime) {
		*d = (*d)[:len(*d)-1]
	}
	if len(*d) == 0 || (*d)[len(*d)-1].time.Before(deadline) {
		*d = append(*d, orderDeadline{time: latestTime})
	}
	(*d)[len(*d)-1].lastTag = tag
}

// takeOverdueTag removes the deadlines up to now, and returns their last tag, or 0.
func (d *orderDeadlines) takeOverdueTag(now time.Time) (lastTag int64) {
	*d = slices.DeleteFunc(*d, func(deadline orderDeadline) bool {
		if deadline.time.After(now) {
			return false
		}
		lastTag = deadline.lastTag
		return true
	})
	return lastTag
}

func (b *bridge) withdrawOverdueOrders() {
	b.abandoned.mutex.Lock()
	defer b.abandoned.mutex.Unlock()
	if lastTag := b.deadlines.takeOverdueTag(time.Now()); lastTag != 0 {
		b.client.WithdrawOrders(b.Trader.ID, lastTag, errRequestTimeout)
	}
}
