package stream

import (
	"math"
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// A stream joins the scan if it is more than minScanLagBatches behind, and at most the batches of maxScanLag.
	// One that has only changed gateways is closer, and must not wait for a pass.
	minScanLagBatches = 2 * progressIntervalBatches
	maxScanLag        = time.Minute
	// maxScanPageBatches bounds the range of a page, and so the positions whose traders it selects.
	maxScanPageBatches = ledgerrpc.RecentHistoryBatches
	// scanTaskStreams is the number of streams that are encoded between two checks of their budgets.
	scanTaskStreams = 256
)

// scan replays history once for all the streams of traders' own settlements that lag, as after an overload. The ledger reads a whole
// batch whatever part is asked for, so separate replays would divide its speed by their number.
//
// A pass starts at the oldest stream, and ends at the latest with the last batch that was published at its start.
// A stream joins as the pass reaches its position, or else in the next pass.
// The scan waits for no stream: one that cannot take a page leaves it.
type scan struct {
	replayer *replayer
	executor node.Queue
	// waiting holds the replays that are not part of the current page.
	waiting []*replay
	// The pass has covered the batches up to position, and ends with lastBatch. On a slow host it would otherwise follow new batches for ever.
	position, lastBatch uint64
	isRunning           bool
	// failureCount counts the consecutive reads that have failed.
	failureCount int
}

func (s *scan) isEligible(current *stream) bool {
	if current.selection.Proofs || !current.sharesPages() {
		return false
	}
	publishedBatch := current.lane.publishedBatch
	lagBatches := publishedBatch - current.position
	return lagBatches > minScanLagBatches && (current.isInScan || lagBatches <= uint64(maxScanLag/s.replayer.getInterval(publishedBatch)))
}

func (s *scan) canTakePage(current *stream) bool {
	return current.isOpen() && current.session.IsWritable() && s.replayer.scheduler.HasTime(current.session)
}

func (s *scan) addReplay(added *replay) {
	s.waiting = append(s.waiting, added)
	if !s.isRunning {
		s.isRunning = true
		s.replayer.environment.After(0, s.readNextPage) // The streams that start in this event share the pass.
	}
}

// advancePass returns the lowest position of a waiting replay that the pass has yet to reach, and starts the next pass if there is none.
func (s *scan) advancePass() uint64 {
	oldest, next := s.waiting[0], uint64(math.MaxUint64)
	for _, candidate := range s.waiting {
		if candidate.position < oldest.position {
			oldest = candidate
		}
		if candidate.position >= s.position {
			next = min(next, candidate.position)
		}
	}
	if next < s.lastBatch {
		return next
	}
	s.lastBatch = oldest.stream.lane.publishedBatch
	return oldest.position
}

func (s *scan) readNextPage() {
	if len(s.waiting) == 0 {
		s.isRunning, s.lastBatch = false, 0
		return
	}
	firstPosition := s.advancePass()
	var group []*replay
	group, s.waiting = partitionReplays(s.waiting, func(candidate *replay) bool {
		return candidate.position >= firstPosition && candidate.position < firstPosition+maxScanPageBatches
	})
	query := buildQuery(group)
	query.LastBatch = min(query.LastBatch, firstPosition+maxScanPageBatches)
	if max(len(query.Traders), len(query.Instruments)) > ledgerrpc.MaxQueryIDs {
		query = ledgerclient.HistoryQuery{FirstBatch: query.FirstBatch, LastBatch: query.LastBatch, AllTraders: true, AllInstruments: true, Client: query.Client, IsSettlement: true}
	}
	s.replayer.environment.Metrics().AddCounter("scanned_pages", 1)
	s.replayer.readPage(s.executor, query, func(read page, err error) {
		if err != nil {
			s.skipPage(query.LastBatch, group)
			return
		}
		s.position, s.failureCount = read.lastBatch, 0
		reached, ahead := partitionReplays(group, func(candidate *replay) bool { return candidate.position < read.lastBatch })
		s.waiting = append(s.waiting, ahead...)
		s.deliverPage(read, read.cost/time.Duration(len(reached)), reached)
	})
}

// skipPage lets the pass continue behind a page that cannot be read. Its streams join the next one, unless they have become too old.
func (s *scan) skipPage(lastBatch uint64, group []*replay) {
	s.position = lastBatch
	s.replayer.environment.After(readBackoff.DrawDelay(s.failureCount, s.replayer.environment), func() {
		s.releaseReplays(group)
		s.readNextPage()
	})
	s.failureCount++
}

func (s *scan) releaseReplays(released []*replay) {
	for _, current := range released {
		current.stream.isInScan = false
		s.replayer.finishReplay(current)
	}
}

// deliverPage encodes and sends read to each of remaining, which pays readCost, and then reads the next page.
func (s *scan) deliverPage(read page, readCost time.Duration, remaining []*replay) {
	if len(remaining) == 0 {
		s.readNextPage()
		return
	}
	taskCount := min(len(remaining), scanTaskStreams)
	able, unable := partitionReplays(remaining[:taskCount], func(candidate *replay) bool { return s.canTakePage(candidate.stream) })
	s.releaseReplays(unable)
	read.cost = readCost * time.Duration(len(able))
	var encodedCount int
	s.executor.Run(func() { encodedCount = encodePage(read, able) }, func() {
		for _, finished := range able[:encodedCount] {
			s.replayer.finishReplay(finished)
		}
		next := remaining[taskCount-len(able[encodedCount:]):]
		copy(next, able[encodedCount:])
		s.deliverPage(read, readCost, next)
	})
}

// partitionReplays returns two new slices.
func partitionReplays(replays []*replay, isSelected func(*replay) bool) (selected, others []*replay) {
	for _, candidate := range replays {
		if isSelected(candidate) {
			selected = append(selected, candidate)
		} else {
			others = append(others, candidate)
		}
	}
	return selected, others
}
