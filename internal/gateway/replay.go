package gateway

import (
	"errors"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// maxConcurrentReplays bounds the pages of history that each replayQueue reads at one time.
	maxConcurrentReplays = 4
	// maxReplayGroupDistance is how many batches apart two streams may be and still share a page.
	maxReplayGroupDistance = progressIntervalBatches
	// A replay pauses for replayRetryDelay after a failed read, and while its
	// connection has more than maxReplayQueuedBytes unwritten.
	replayRetryDelay     = 20 * time.Millisecond
	maxReplayQueuedBytes = 1 << 20
	// maxReplayFrameBytes ends a page early, because many streams may select the same sections.
	maxReplayFrameBytes = 16 << 20
)

// replayQueue gives streams that are behind one page of history each, in rotation. Streams
// at nearby positions share a read, so the clients of a failed gateway need only a few.
type replayQueue struct {
	waiting      []*stream
	runningCount int
}

// takeGroup removes and returns the first waiting stream and those that can share its page.
func (q *replayQueue) takeGroup() (group []*stream) {
	position, idCount := q.waiting[0].position, 0
	q.waiting = slices.DeleteFunc(q.waiting, func(candidate *stream) bool {
		totalIDCount := idCount + len(candidate.selection.traders) + len(candidate.selection.instruments)
		distance := max(position, candidate.position) - min(position, candidate.position)
		if len(group) > 0 && (distance > maxReplayGroupDistance || totalIDCount > ledgerrpc.MaxQueryIDs) {
			return false
		}
		group, idCount = append(group, candidate), totalIDCount
		return true
	})
	return group
}

// queueReplayIfBehind must be followed by startReplays.
func (g *Gateway) queueReplayIfBehind(candidate *stream) {
	if candidate.closed || candidate.replaying || candidate.position >= g.publisher.publishedBatch {
		return
	}
	candidate.replaying = true
	switch recent, old := &g.publisher.recentReplays, &g.publisher.oldReplays; {
	case candidate.session.connection.QueuedBytes() > maxReplayQueuedBytes:
		g.environment.After(replayRetryDelay, func() { g.continueReplays(candidate) })
	case g.publisher.publishedBatch-candidate.position <= ledgerrpc.RecentHistoryBatches:
		recent.waiting = append(recent.waiting, candidate)
	default:
		old.waiting = append(old.waiting, candidate)
	}
}

func (g *Gateway) startReplays() {
	for _, queue := range []*replayQueue{&g.publisher.recentReplays, &g.publisher.oldReplays} {
		for queue.runningCount < maxConcurrentReplays && len(queue.waiting) > 0 {
			group := queue.takeGroup()
			queue.runningCount++
			g.replayPage(group, func() {
				queue.runningCount--
				g.continueReplays(group...)
			})
		}
	}
}

func (g *Gateway) continueReplays(streams ...*stream) {
	for _, replayed := range streams {
		replayed.replaying, g.publisher.hasUnpreparedStreams = false, true
		g.queueReplayIfBehind(replayed)
	}
	g.startReplays()
}

// replayPage sends the next page of history to group, if it can be read, and
// calls done after returning.
func (g *Gateway) replayPage(group []*stream, done func()) {
	query := ledgerclient.HistoryQuery{FirstBatch: math.MaxUint64, LastBatch: g.publisher.publishedBatch}
	for _, replayed := range group {
		query.Traders, query.Instruments = append(query.Traders, replayed.selection.traders...), append(query.Instruments, replayed.selection.instruments...)
		query.FirstBatch = min(query.FirstBatch, replayed.position+1)
		query.AllInstruments = query.AllInstruments || replayed.needsTickers()
	}
	g.ledger.ReadHistory(query, func(page ledgerclient.HistoryPage, err error) {
		if err != nil {
			g.environment.After(replayRetryDelay, done)
			return
		}
		var deliveries []delivery
		var lastBatch uint64
		g.environment.Run(func() { deliveries, lastBatch, err = encodeReplay(&page, group) }, func() {
			if err != nil {
				g.environment.Fail(err)
				return
			}
			for _, current := range deliveries {
				if !current.stream.closed {
					current.stream.session.sendFrame(current.frame)
				}
			}
			for _, replayed := range group {
				replayed.position = max(replayed.position, lastBatch)
			}
			done()
		})
	})
}

// encodeReplay returns the frames of page up to lastBatch. It runs off the event loop,
// which does not change the position of a replaying stream meanwhile.
func encodeReplay(page *ledgerclient.HistoryPage, group []*stream) (deliveries []delivery, lastBatch uint64, err error) {
	frameBytes := 0
	for _, batch := range page.Batches {
		if frameBytes > maxReplayFrameBytes {
			return deliveries, batch.Number() - 1, err
		}
		view := newBatchView(batch)
		for _, replayed := range group {
			if replayed.position >= batch.Number() {
				continue
			}
			selected := replayed.selection
			selected.tickers = replayed.needsTickers()
			if message := view.selectBatch(&selected); !isEmptyBatch(message) {
				frame := replayed.encodeBatch(message)
				deliveries, frameBytes = append(deliveries, delivery{stream: replayed, frame: frame}), frameBytes+len(frame)
			}
		}
		err = errors.Join(err, view.getError())
	}
	return deliveries, page.LastBatch, err
}
