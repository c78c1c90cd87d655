package stream

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/gateway/batchcache"
	"kiwara.example/kiwara/internal/gateway/budget"
	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/backoff"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// maxConcurrentReplays bounds the pages of history that each replayQueue reads at one time.
	maxConcurrentReplays = 4
	// maxReplayGroupDistance is how many batches apart two streams may be and still share a page.
	maxReplayGroupDistance = progressIntervalBatches
	// A stream whose last page took more than maxSharedReplayCost to encode reads alone.
	maxSharedReplayCost = 2 * time.Millisecond
	// A stream's part of a page ends after the fragment that exceeds maxStreamPageCost or
	// maxStreamPageBytes, and the page ends for all at maxPageBytes.
	maxStreamPageCost  = 20 * time.Millisecond
	maxStreamPageBytes = 4 << 20
	maxPageBytes       = 16 << 20
	// A fragment below minCreditedFragmentBytes fits the budget, and is not searched for credits.
	minCreditedFragmentBytes = 16 << 10
	// minReplayCost is charged for any page.
	minReplayCost = 50 * time.Microsecond
	// The cache holds cachedBatchCount batches in full, after one in which minCachedReplays streams replayed.
	minCachedReplays = 64
	cachedBatchCount = 32
)

// readBackoff follows a failed read.
var readBackoff = backoff.Policy{Initial: 20 * time.Millisecond, Max: 500 * time.Millisecond}

// replayer gives each stream that is behind one page of history at a time, within its owner's budget.
type replayer struct {
	environment node.Environment
	ledger      Ledger
	scheduler   *budget.Scheduler
	getInterval func(batch uint64) time.Duration
	// onPage follows each page of a stream. An error ends the stream.
	onPage func(*stream, error)
	// recent has the cheap streams that are a few batches behind, such as those of a failed gateway.
	recent, old replayQueue
	scan        scan
	cache       *batchcache.Cache
}

// page holds the batches up to lastBatch that have a selected section, and the cost of having read them.
type page struct {
	views     []*records.View
	lastBatch uint64
	cost      time.Duration
}

// replayQueue lets streams at nearby positions share a read.
type replayQueue struct {
	// executor encodes the pages, so that no query waits for a worker behind them.
	executor     node.Queue
	waiting      []*replay
	runningCount int
	// failureCount counts the consecutive reads that have failed.
	failureCount int
}

// replay is one stream's part of a page. It belongs to a worker while that encodes the page.
type replay struct {
	stream    *stream
	finishJob func(cost time.Duration)
	// position and offset are those of the stream after frames. lastBatch bounds position.
	position, lastBatch uint64
	offset              int
	frames              [][]byte
	frameBytes          int
	// cost is that of the encoding, and readCost the stream's part of the read.
	cost, readCost time.Duration
	// creditCost and creditBytes are the parts of cost and frameBytes that the owner is not charged for.
	creditCost  time.Duration
	creditBytes int
	err         error
}

func newReplay(current *stream, finishJob func(cost time.Duration)) *replay {
	return &replay{stream: current, finishJob: finishJob, position: current.position, offset: current.offset}
}

// startIfBehind lets a trader's own settlements bypass the jobs, whose queue an overload fills with slow queries.
// They are bounded all the same: each trader has few such streams, and each stream one page at a time.
func (r *replayer) startIfBehind(current *stream) {
	if current.isReplaying {
		return
	}
	if current.position >= current.lane.publishedBatch || !current.isOpen() || current.lane.canCatchUp(current) {
		current.isInScan = false
		return
	}
	current.isReplaying = true
	switch {
	case len(current.freeTraders) == 0 || !r.scheduler.HasTime(current.session):
		r.submitJob(current)
	case current.session.IsWritable():
		r.queueReplay(newReplay(current, func(cost time.Duration) { r.scheduler.ChargeCost(current.session, cost) }))
	default:
		r.environment.After(budget.OutputPollInterval, func() {
			current.isReplaying = false
			r.startIfBehind(current)
		})
	}
}

func (r *replayer) submitJob(current *stream) {
	submit := r.scheduler.SubmitJob
	if current.isTrading {
		submit = r.scheduler.SubmitUrgentJob
	}
	submit(current.session, current.estimateReplayCost()+current.readCost, func(finishJob func(time.Duration)) {
		if !current.isOpen() {
			current.isReplaying = false
			finishJob(0)
			return
		}
		current.isInScan = false
		r.queuePrivateReplay(newReplay(current, finishJob))
	})
}

func (r *replayer) queueReplay(added *replay) {
	added.stream.isInScan = r.scan.isEligible(added.stream)
	if added.stream.isInScan {
		r.scan.addReplay(added)
	} else {
		r.queuePrivateReplay(added)
	}
}

func (r *replayer) queuePrivateReplay(added *replay) {
	current, queue := added.stream, &r.old
	if current.lane.publishedBatch-current.position <= ledgerrpc.RecentHistoryBatches && current.sharesPages() {
		queue = &r.recent
		if !current.selection.Proofs {
			r.cache.CountRead()
		}
	}
	queue.waiting = append(queue.waiting, added)
	if len(queue.waiting) == 1 {
		// The streams that start in this event share the read.
		r.environment.After(0, func() { r.startReads(queue) })
	}
}

// estimateReplayCost assumes that a stream of many instruments is expensive from its first page.
func (s *stream) estimateReplayCost() time.Duration {
	const instrumentCost = 10 * time.Microsecond
	return max(s.replayCost, minReplayCost+min(instrumentCost*time.Duration(len(s.selection.Instruments)), maxStreamPageCost))
}

// sharesPages ignores the cost of the read, which sharing divides.
func (s *stream) sharesPages() bool { return s.estimateReplayCost() <= maxSharedReplayCost }

// measureCreditShare returns the part of a batch that is not charged, because other traders can cause any amount of it.
// Batches before the opening and further copies are the client's choice, and are charged in full.
func (s *stream) measureCreditShare(view *records.View) float64 {
	if len(s.freeTraders) == 0 || view.GetBatch() <= s.openedBatch {
		return 0
	}
	return view.MeasureCreditShare(&s.selection)
}

// needsTickers excludes a stream that is still replaying what preceded its opening.
func (s *stream) needsTickers() bool { return s.selection.Tickers && s.position >= s.openedBatch }

func (r *replayer) startReads(queue *replayQueue) {
	for queue.runningCount < maxConcurrentReplays && len(queue.waiting) > 0 {
		group := queue.takeGroup()
		queue.runningCount++
		r.replayGroup(queue, group, func() {
			queue.runningCount--
			for _, finished := range group {
				r.finishReplay(finished)
			}
			r.startReads(queue)
		})
	}
}

// takeGroup removes and returns the first waiting replay and those that can share its page.
func (q *replayQueue) takeGroup() (group []*replay) {
	first, idCount := q.waiting[0].stream, 0
	q.waiting = slices.DeleteFunc(q.waiting, func(candidate *replay) bool {
		totalIDCount := idCount + candidate.stream.selection.CountIDs()
		distance := max(first.position, candidate.position) - min(first.position, candidate.position)
		canShare := first.sharesPages() && candidate.stream.sharesPages() && distance <= maxReplayGroupDistance && totalIDCount <= ledgerrpc.MaxQueryIDs
		if len(group) > 0 && (!canShare || candidate.stream.selection.Proofs != first.selection.Proofs) {
			return false
		}
		group, idCount = append(group, candidate), totalIDCount
		return true
	})
	return group
}

// replayGroup encodes the next page of history for group, if it can be read, and calls done after returning.
func (r *replayer) replayGroup(queue *replayQueue, group []*replay, done func()) {
	query := buildQuery(group)
	r.readPage(queue.executor, query, func(read page, err error) {
		if err == nil {
			queue.failureCount = 0
			queue.executor.Run(func() { encodePage(read, group) }, done)
			return
		}
		for _, current := range group {
			if errors.Is(err, ledgerrpc.ErrUnprovable) && current.position+1 == query.FirstBatch {
				current.err = err
			}
		}
		r.environment.After(readBackoff.DrawDelay(queue.failureCount, r.environment), done)
		queue.failureCount++
	})
}

// buildQuery covers every published batch that a stream of group lacks, and sets each replay's lastBatch.
func buildQuery(group []*replay) ledgerclient.HistoryQuery {
	query := ledgerclient.HistoryQuery{FirstBatch: math.MaxUint64, Proofs: group[0].stream.selection.Proofs}
	for _, current := range group {
		selected := &current.stream.selection
		current.lastBatch = current.stream.lane.publishedBatch
		query.Traders, query.Instruments = append(query.Traders, selected.Traders...), append(query.Instruments, selected.Instruments...)
		query.FirstBatch, query.LastBatch = min(query.FirstBatch, current.position+1), max(query.LastBatch, current.lastBatch)
		query.AllInstruments = query.AllInstruments || current.stream.needsTickers()
		query.IsSettlement = query.IsSettlement || len(current.stream.freeTraders) > 0
	}
	if trader := group[0].stream.session.GetFirstTrader(); trader != nil {
		query.Client = ledgerrpc.GetTraderClient(trader.ID)
	}
	if slices.ContainsFunc(group, func(other *replay) bool { return other.stream.party.Owner != group[0].stream.party.Owner }) {
		query.Client = ledgerrpc.GatewayClient
	}
	return query
}

// readPage calls done, possibly before returning, with a prefix of the batches of query.
func (r *replayer) readPage(executor node.Queue, query ledgerclient.HistoryQuery, done func(page, error)) {
	if query.Proofs {
		r.readFromLedger(executor, query, done)
		return
	}
	r.cache.FindViews(query.FirstBatch, query.LastBatch, func(views []*records.View, isFound bool) {
		if !isFound {
			r.readFromLedger(executor, query, done)
			return
		}
		done(page{views: views, lastBatch: query.LastBatch}, nil)
	})
}

func (r *replayer) readFromLedger(executor node.Queue, query ledgerclient.HistoryQuery, done func(page, error)) {
	query.IsBackground = true
	r.ledger.ReadHistory(query, func(history ledgerclient.HistoryPage, err error) {
		if err != nil {
			done(page{}, err)
			return
		}
		var views []*records.View
		executor.Run(func() { views, err = records.NewViews(history.Batches) }, func() {
			if err != nil {
				r.environment.Fail(err)
				return
			}
			done(page{views: views, lastBatch: history.LastBatch, cost: records.GetPageCost(&history)}, nil)
		})
	})
}

func (r *replayer) finishReplay(finished *replay) {
	current := finished.stream
	for i := 0; i < len(finished.frames) && !current.isClosed; i++ {
		current.session.SendFrame(finished.frames[i])
	}
	// The batch that exceeded a limit is behind the stream if the page had further ones, which may fit again.
	current.needsReplay = current.needsReplay && finished.position <= current.position+1
	current.position, current.offset, current.replayCost, current.isReplaying = finished.position, finished.offset, minReplayCost+finished.cost, false
	current.readCost = finished.readCost
	chargedShare := 1 - float64(finished.creditCost)/float64(current.replayCost)
	finished.finishJob(time.Duration(chargedShare * float64(current.replayCost+current.readCost)))
	r.onPage(current, finished.err)
}

// encodePage encodes read for as many of group as fit in maxPageBytes, and returns their number.
// It runs off the event loop, which does not change a replaying stream meanwhile.
func encodePage(read page, group []*replay) (encodedCount int) {
	var encoder records.Encoder
	pageBytes, encodingCost := 0, time.Duration(1)
	for ; encodedCount < len(group) && pageBytes < maxPageBytes; encodedCount++ {
		current := group[encodedCount]
		current.encodeBatches(&encoder, read.views, read.lastBatch)
		pageBytes, encodingCost = pageBytes+current.frameBytes, encodingCost+current.cost
	}
	// The read is charged in proportion to what each stream got from it.
	readShare := float64(read.cost) / float64(encodingCost+minReplayCost*time.Duration(len(group)))
	for _, current := range group {
		current.readCost = time.Duration(readShare * float64(current.cost+minReplayCost))
	}
	return encodedCount
}

// isPageFull leaves out credits as far as maxPageBytes allows, because a page that ends early makes the next one read its batches again.
func (r *replay) isPageFull() bool {
	return r.cost-r.creditCost > maxStreamPageCost || r.frameBytes-r.creditBytes > maxStreamPageBytes || r.frameBytes > maxPageBytes
}

func (r *replay) encodeBatches(encoder *records.Encoder, views []*records.View, lastBatch uint64) {
	selected := r.stream.selection
	// The page has every instrument if needsTickers held when it was requested.
	selected.Tickers = r.stream.needsTickers()
	for _, view := range views {
		// The gateway's last cut certificate, which covers older batches, may be behind a recent one.
		selected.Certificate = r.stream.needsCertificates && view.GetBatch()+ledgerrpc.RecentHistoryBatches > r.lastBatch
		getCreditShare := sync.OnceValue(func() float64 { return r.stream.measureCreditShare(view) })
		for r.position < view.GetBatch() && view.GetBatch() <= r.lastBatch {
			if r.position = view.GetBatch() - 1; r.isPageFull() {
				return
			}
			fragment, err := encoder.EncodeFragment(view, &selected, r.offset)
			if r.cost, r.err = r.cost+fragment.Cost, err; err != nil {
				return
			}
			if len(fragment.Body) >= minCreditedFragmentBytes {
				r.creditCost += time.Duration(getCreditShare() * float64(fragment.Cost))
				r.creditBytes += int(getCreditShare() * float64(len(fragment.Body)))
			}
			if !fragment.IsEmpty {
				r.frames, r.frameBytes = append(r.frames, session.WrapBody(r.stream.requestID, settledBatchField, fragment.Body)), r.frameBytes+len(fragment.Body)
			}
			if r.offset = fragment.NextOffset; r.offset == 0 {
				r.position++
			}
		}
	}
	r.position = max(r.position, min(lastBatch, r.lastBatch))
}
