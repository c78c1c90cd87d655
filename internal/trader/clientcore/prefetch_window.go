package clientcore

import (
	"maps"
	"sync"
	"time"
)

const (
	// The responses to maxProcessPrefetchCount requests take a core about 100 ms to decrypt.
	maxProcessPrefetchCount = 4 * maxPrefetchCount
	// A prefetch stops counting after one to two times prefetchSlotTimeout, so a closed or disconnected client delays no other for longer.
	prefetchSlotTimeout = time.Second
)

// prefetchWindow bounds the pending prefetches of all clients that share it. The goroutines that read a process's sockets
// also decrypt the responses, so an unbounded number would delay every client's frames beyond its timeouts.
// Its zero value is empty. It is safe for concurrent use.
type prefetchWindow struct {
	mutex sync.Mutex
	// startTimes holds the traders that have a slot. It was last checked for timeouts at checkedAt.
	startTimes map[*traderState]time.Time
	checkedAt  time.Time
}

// tryAcquireSlot reports whether trader may start a prefetch.
func (w *prefetchWindow) tryAcquireSlot(trader *traderState, now time.Time) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.startTimes == nil {
		w.startTimes = map[*traderState]time.Time{}
	}
	if now.Sub(w.checkedAt) >= prefetchSlotTimeout {
		maps.DeleteFunc(w.startTimes, func(_ *traderState, startedAt time.Time) bool { return now.Sub(startedAt) >= prefetchSlotTimeout })
		w.checkedAt = now
	}
	if len(w.startTimes) >= maxProcessPrefetchCount {
		return false
	}
	w.startTimes[trader] = now
	return true
}

// releaseSlot does nothing if trader has none.
func (w *prefetchWindow) releaseSlot(trader *traderState) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.startTimes, trader)
}
