package client

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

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
}

func newCutBound(startTime time.Time) *cutBound {
	return &cutBound{startTime: startTime, startMS: startTime.UnixMilli()}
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
