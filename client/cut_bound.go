package client

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// maxClockLead is how far this machine's clock may be ahead of the matchers' clocks before a wait for a cut is overdue.
const maxClockLead = time.Minute

// cutBound finds a certified cut that is not before the network's last cut at startTime. The cut that a gateway
// names at that time is no such bound, because the gateway may be behind by any number of batches.
type cutBound struct {
	startTime time.Time
	// startMS is startTime by the matchers' clocks. A cut's time raises it if this machine's clock is behind.
	startMS int64
	// firstBatch is that of the first observed cut, which does not show that the gateway receives new ones.
	firstBatch uint64
	// cuts holds the later cuts from startMS on, oldest first.
	cuts []protocol.CutHeader
	// ownBatch, if not 0, included a chunk that a gateway sent after startTime.
	ownBatch uint64
	// settledBatch is the highest that isOverdue has seen, first at settledAt.
	settledBatch uint64
	settledAt    time.Time
}

func newCutBound(startTime time.Time) *cutBound {
	return &cutBound{startTime: startTime, startMS: startTime.UnixMilli(), settledAt: startTime}
}

// observeCut takes the latest verified cut at now, and returns the bound. A later call may raise it.
func (b *cutBound) observeCut(cut protocol.CutHeader, now time.Time) (batch uint64, isKnown bool) {
	if b.firstBatch == 0 {
		b.firstBatch = cut.Batch
	}
	b.startMS = max(b.startMS, cut.TimeMS-now.Sub(b.startTime).Milliseconds())
	if cut.Batch > b.firstBatch && (len(b.cuts) == 0 || cut.Batch > b.cuts[len(b.cuts)-1].Batch) {
		b.cuts = append(b.cuts, cut)
	}
	b.cuts = slices.DeleteFunc(b.cuts, func(earlier protocol.CutHeader) bool { return earlier.TimeMS < b.startMS })
	if len(b.cuts) == 0 {
		return 0, false
	}
	return b.cuts[0].Batch, true
}

// observeOwnCut takes a gateway's reply to a query that was sent at queriedAt, and returns a bound that needs no wall clock.
// It rests on that gateway's word, as its history does.
func (b *cutBound) observeOwnCut(ownCut *kiwarav1.OwnCut, queriedAt time.Time) (batch uint64, isKnown bool) {
	if b.ownBatch == 0 && ownCut.ChunkAgeUs <= uint64(queriedAt.Sub(b.startTime).Microseconds()) {
		b.ownBatch = ownCut.Batch
	}
	return b.ownBatch, b.ownBatch != 0
}

// isOverdue reports whether the gateway's settledBatch has not risen for timeout, or the wait has outlasted maxClockLead by timeout.
// A clock that is ahead cannot be told from a gateway that is behind by as much, so the wait continues while batches settle.
func (b *cutBound) isOverdue(settledBatch uint64, now time.Time, timeout time.Duration) bool {
	if settledBatch > b.settledBatch {
		b.settledBatch, b.settledAt = settledBatch, now
	}
	return now.Sub(b.settledAt) >= timeout || now.Sub(b.startTime) >= maxClockLead+timeout
}
