package bench

import (
	"cmp"
	"time"
)

// operationTally counts the operations of one class of traders.
type operationTally struct {
	offeredCount, validCount, failedCount uint64
	acknowledgment, settlement            histogram
}

func (t *operationTally) merge(other *operationTally) {
	t.offeredCount += other.offeredCount
	t.validCount += other.validCount
	t.failedCount += other.failedCount
	t.acknowledgment.merge(&other.acknowledgment)
	t.settlement.merge(&other.settlement)
}

func (t *operationTally) summarize() Service {
	return Service{computeRatio(t.failedCount, t.validCount, shareDecimals), t.acknowledgment.summarize(), t.settlement.summarize()}
}

type counter int

const (
	counterSettled counter = iota
	counterRejected
	counterRefused
	counterAcknowledgedLost
	counterCancels
	counterValidCancels
	counterFailedCancels
	counterMarketable
	counterResting
	counterWithheld
	counterLate
	counterDuplicated
	counterInvalid
	counterSigned
	counterSignatures
	counterFills
	counterHotFills
	counterAccounts
	counterFailedReads
	counterMissedCuts
	counterFees
	counterHonestFees
	counterViolations
	counterMarketUpdates
	counterColdStarts
	counterCount
)

// tally counts the operations that were due in a period, and the fills and
// accounts of the settlements that were seen in it.
type tally struct {
	makers, brokers               operationTally
	reads, marketData, coldStarts histogram
	counts                        [counterCount]uint64
	failureCounts                 map[string]uint64
	// The first and last time at which one of the operations was seen settled.
	firstSettledAt, lastSettledAt time.Duration
}

func newTally() *tally { return &tally{failureCounts: map[string]uint64{}} }

func (t *tally) countIf(name counter, condition bool) {
	if condition {
		t.counts[name]++
	}
}

func (t *tally) extendSettledPeriod(at time.Duration) {
	if at != 0 {
		t.firstSettledAt, t.lastSettledAt = min(cmp.Or(t.firstSettledAt, at), at), max(t.lastSettledAt, at)
	}
}

func (t *tally) merge(other *tally) {
	t.makers.merge(&other.makers)
	t.brokers.merge(&other.brokers)
	t.reads.merge(&other.reads)
	t.marketData.merge(&other.marketData)
	t.coldStarts.merge(&other.coldStarts)
	for name, count := range other.counts {
		t.counts[name] += count
	}
	for reason, count := range other.failureCounts {
		t.failureCounts[reason] += count
	}
	t.extendSettledPeriod(other.firstSettledAt)
	t.extendSettledPeriod(other.lastSettledAt)
}

const shareDecimals = 6

// summarize divides the settled operations by the time over which they settled
// if that exceeds duration, so that a growing backlog lowers the rate.
func (t *tally) summarize(duration time.Duration, batchCount uint64) Summary {
	var all operationTally
	all.merge(&t.makers)
	all.merge(&t.brokers)
	computeShare := func(name counter, total uint64) float64 { return computeRatio(t.counts[name], total, shareDecimals) }
	orderCount := all.offeredCount - t.counts[counterCancels]
	return Summary{
		DurationSeconds:   duration.Seconds(),
		OfferedPerSecond:  computeRatio(all.offeredCount, duration.Seconds(), 1),
		SettledPerSecond:  computeRatio(t.counts[counterSettled], max(duration, t.lastSettledAt-t.firstSettledAt).Seconds(), 1),
		SettledOperations: t.counts[counterSettled],

		Service:           all.summarize(),
		MarketMakers:      t.makers.summarize(),
		OtherTraders:      t.brokers.summarize(),
		Failures:          t.failureCounts,
		RefusedShare:      computeShare(counterRefused, all.validCount),
		AcknowledgedLost:  t.counts[counterAcknowledgedLost],
		FailedCancelShare: computeShare(counterFailedCancels, t.counts[counterValidCancels]),
		RejectedShare:     computeShare(counterRejected, all.validCount),
		MissedCutShare:    computeShare(counterMissedCuts, all.offeredCount),
		ReadsPerSecond:    computeRatio(t.reads.totalCount, duration.Seconds(), 1),
		FailedReadShare:   computeShare(counterFailedReads, t.reads.totalCount+t.counts[counterFailedReads]),
		ReadMS:            t.reads.summarize(),
		Violations:        int(t.counts[counterViolations]),

		MarketUpdatesPerSecond: computeRatio(t.counts[counterMarketUpdates], duration.Seconds(), 1),
		MarketDataMS:           t.marketData.summarize(),
		ColdStarts:             t.counts[counterColdStarts],
		ColdStartMS:            t.coldStarts.summarize(),

		WithholdingFees:       t.counts[counterFees],
		HonestWithholdingFees: t.counts[counterHonestFees],

		MarketMakerShare: computeRatio(t.makers.offeredCount, all.offeredCount, shareDecimals),
		CancelShare:      computeShare(counterCancels, all.offeredCount),
		MarketableShare:  computeShare(counterMarketable, orderCount),
		RestingShare:     computeShare(counterResting, orderCount),
		WithheldShare:    computeShare(counterWithheld, all.offeredCount),
		LateRevealShare:  computeShare(counterLate, all.offeredCount),
		DuplicateShare:   computeShare(counterDuplicated, all.offeredCount),
		InvalidShare:     computeShare(counterInvalid, all.offeredCount),

		FillsPerBatch:          computeRatio(t.counts[counterFills], batchCount, 1),
		AccountsPerBatch:       computeRatio(t.counts[counterAccounts], batchCount, 1),
		HotAccountFillShare:    computeShare(counterHotFills, t.counts[counterFills]),
		OperationsPerSignature: computeRatio(t.counts[counterSigned], t.counts[counterSignatures], 2),
		BatchIntervalMS:        computeRatio(1000*duration.Seconds(), batchCount, 1),
	}
}
