package clientcore

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// maxUnsealedEnvelopes is the count at which a message's cost is negligible beside its signatures.
	maxUnsealedEnvelopes = 64
	// largeEnvelopeOperations is the count at which an envelope's cost is small beside its operations.
	largeEnvelopeOperations = 32
	// maxHeldOperations ends the holding of an envelope, so that a heavy sender's bytes do not all
	// reach the matchers just before a cut. It fills a size class, so the envelope has no padding.
	maxHeldOperations = 128
	// maxBundleBatches bounds the delay that a gateway can ask for.
	maxBundleBatches = 2
)

// bundler collects operations in envelopes, within their traders' credit, and decides when to emit them.
type bundler struct {
	clock         *clock
	view          *chainView
	interval      time.Duration
	maxOperations int
	// emit takes ownership of the envelopes of one flush.
	emit func(envelopes []*Envelope, now time.Time)

	unsealed         []*Envelope
	isFlushScheduled bool
	flushCount       uint64
	flushedAt        time.Time
	schedule         cutSchedule
	credit           creditLimiter
	// While the gateway asks for bundling, the client flushes bundleLead before the deadline of the batches
	// that bundlePhase selects. Both are random, which spreads the clients' messages.
	bundleLead  time.Duration
	bundlePhase uint64
	// hadLargeEnvelope says that the last flush had one. Holding such a client's operations past a cut would save little.
	hadLargeEnvelope bool
}

func (b *bundler) addOperations(trader *traderState, tag int64, operations []protocol.Operation) (envelope *Envelope, firstIndex int, err error) {
	if err := b.openEnvelope(trader, operations); err != nil {
		return nil, 0, err
	}
	envelope, firstIndex = trader.open, len(trader.open.Tags)
	for i := range operations {
		envelope.Body, envelope.Tags = operations[i].Append(envelope.Body), append(envelope.Tags, tag)
		envelope.CancelOnly = envelope.CancelOnly && operations[i].Kind.IsCancel()
	}
	if len(b.unsealed) >= maxUnsealedEnvelopes || len(envelope.Tags) >= maxHeldOperations {
		b.flush()
	} else {
		b.scheduleFlush()
	}
	return envelope, firstIndex, nil
}

// openEnvelope sets trader.open to an envelope that can take operations, and charges for them. Orders do not
// follow reserve cancels in one flush, since each alternation would cost an envelope.
func (b *bundler) openEnvelope(trader *traderState, operations []protocol.Operation) error {
	open, account, joinedCount := trader.open, &trader.credit, 0
	if open != nil && len(open.Tags)+len(operations) <= b.maxOperations {
		if joinedCount = len(open.Tags); !open.usesReserve && computeCreditUnits(joinedCount+len(operations)) == computeCreditUnits(joinedCount) {
			return nil
		}
	}
	_, refusal := b.credit.checkCredit(trader, account.unsealedUnits, b.clock.Now())
	if refusal == nil && open != nil && open.usesReserve {
		refusal = b.credit.getRefusal(noCreditMessage)
	}
	usesReserve := refusal != nil
	if usesReserve && (account.cancelReserve <= 0 || slices.ContainsFunc(operations, func(operation protocol.Operation) bool { return !operation.Kind.IsCancel() })) {
		return refusal
	}
	if joinedCount == 0 || open.usesReserve != usesReserve {
		trader.open, joinedCount = newEnvelope(trader), 0
		trader.open.usesReserve, b.unsealed = usesReserve, append(b.unsealed, trader.open)
	}
	units := computeCreditUnits(joinedCount+len(operations)) - computeCreditUnits(joinedCount)
	if account.unsealedUnits += units; usesReserve {
		account.cancelReserve, account.balance = account.cancelReserve-float64(units), account.balance+float64(units)
	}
	return nil
}

// newEnvelope makes one allocation that also holds the body and the tag of a typical single order.
func newEnvelope(trader *traderState) *Envelope {
	storage := new(struct {
		envelope Envelope
		body     [40]byte
		tags     [1]int64
	})
	envelope := &storage.envelope
	envelope.Trader, envelope.sender, envelope.CancelOnly = trader.ID, trader, true
	envelope.Body, envelope.Tags = protocol.AppendBody(storage.body[:0]), storage.tags[:0]
	return envelope
}

// scheduleFlush waits for BundleInterval since the last flush, or for a random part of the slack
// before the next cut, which spreads the clients' messages over the batch. If the gateway asks
// for it, it flushes once in one or more batches, since an envelope costs more than an operation.
func (b *bundler) scheduleFlush() {
	if b.isFlushScheduled {
		return
	}
	now := b.clock.Now()
	delay := min(b.interval-now.Sub(b.flushedAt), b.interval)
	if batchCount := min(b.credit.getCredit(now).BundleBatches, maxBundleBatches); batchCount > 0 && b.interval > 0 && !b.hadLargeEnvelope && b.maxOperations > 1 {
		delay = b.computeBundleDelay(now, uint64(batchCount))
	} else if slack := b.schedule.computeSlack(now); slack > 0 && b.interval > 0 {
		delay = max(delay, b.clock.drawDuration(slack/2, slack))
	}
	if delay <= 0 {
		b.flush()
		return
	}
	b.isFlushScheduled = true
	flushCount := b.flushCount
	b.clock.schedule(delay, func() {
		if b.flushCount == flushCount {
			b.flush()
		}
	})
}

// computeBundleDelay returns the time until the client's flush in the next batchCount batches.
func (b *bundler) computeBundleDelay(now time.Time, batchCount uint64) time.Duration {
	wait, _ := b.schedule.computeWait(now, b.bundleLead)
	if wait == 0 {
		// The wait is unknown while cuts are overdue, when more envelopes would do the most harm.
		return time.Duration(batchCount) * b.view.getBatchInterval()
	}
	batch := b.schedule.batch + uint64(now.Add(wait+b.bundleLead).Sub(b.schedule.deadline)/b.schedule.interval)
	return wait + time.Duration((b.bundlePhase-batch)%batchCount)*b.schedule.interval
}

// flush emits every open envelope.
func (b *bundler) flush() {
	now, flushed := b.clock.Now(), slices.Clone(b.unsealed)
	b.unsealed = slices.Delete(b.unsealed, 0, len(b.unsealed))
	for _, envelope := range flushed {
		memory.PrefetchValue(envelope)
		memory.PrefetchValue(envelope.sender.Key)
		envelope.sender.open = nil
	}
	b.isFlushScheduled, b.flushedAt, b.flushCount = false, now, b.flushCount+1
	b.hadLargeEnvelope = slices.ContainsFunc(flushed, func(envelope *Envelope) bool { return len(envelope.Tags) >= largeEnvelopeOperations })
	b.emit(flushed, now)
}

func (b *bundler) observeCredit(credit *kiwarav1.Credit, now time.Time) {
	if credit.GetBundleBatches() > 0 && b.credit.getCredit(now).BundleBatches == 0 {
		interval := b.view.getBatchInterval()
		b.bundleLead, b.bundlePhase = b.clock.drawDuration(interval/cutMarginDivisor, interval/2), uint64(b.clock.drawUint16())
	}
	b.credit.setCredit(credit, now)
}
