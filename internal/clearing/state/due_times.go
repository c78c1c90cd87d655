package state

import (
	"slices"
	"sync/atomic"

	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// dueBlockTraders is the number of consecutive traders that one comparison skips.
const dueBlockTraders = 256

// DueTimes holds, for each trader, a time before which a batch has no work for it apart from its envelopes.
// Tasks may use it concurrently for disjoint ranges of traders.
type DueTimes struct {
	timesMS []int64
	// blockTimesMS is at most each time of its block. It is accessed atomically, since a block can span two ranges.
	blockTimesMS []int64
}

// addTrader adds a trader that is never due.
func (d *DueTimes) addTrader() {
	if len(d.timesMS)%dueBlockTraders == 0 {
		d.blockTimesMS = append(d.blockTimesMS, portfolio.NoDeadlineMS)
	}
	d.timesMS = append(d.timesMS, portfolio.NoDeadlineMS)
}

// GetTime returns the due time of id.
func (d *DueTimes) GetTime(id protocol.TraderID) (timeMS int64) { return d.timesMS[id] }

// PrefetchTime starts to load the due time of id.
func (d *DueTimes) PrefetchTime(id protocol.TraderID) { memory.Prefetch(&d.timesMS[id]) }

// SetTime replaces the due time of id.
func (d *DueTimes) SetTime(id protocol.TraderID, timeMS int64) {
	d.timesMS[id] = timeMS
	block := &d.blockTimesMS[id/dueBlockTraders]
	for {
		boundMS := atomic.LoadInt64(block)
		if boundMS <= timeMS || atomic.CompareAndSwapInt64(block, boundMS, timeMS) {
			return
		}
	}
}

// AppendDue appends the traders from start and below end that are due at timeMS, in increasing order.
func (d *DueTimes) AppendDue(due []protocol.TraderID, start, end int, timeMS int64) []protocol.TraderID {
	for blockStart := start - start%dueBlockTraders; blockStart < end; blockStart += dueBlockTraders {
		block := &d.blockTimesMS[blockStart/dueBlockTraders]
		if atomic.LoadInt64(block) > timeMS {
			continue
		}
		blockEnd := min(blockStart+dueBlockTraders, len(d.timesMS))
		for id := max(blockStart, start); id < min(blockEnd, end); id++ {
			if d.timesMS[id] <= timeMS {
				due = append(due, protocol.TraderID(id))
			}
		}
		if blockStart >= start && blockEnd <= end {
			atomic.StoreInt64(block, slices.Min(d.timesMS[blockStart:blockEnd]))
		}
	}
	return due
}
