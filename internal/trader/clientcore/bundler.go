package clientcore

import (
	"cmp"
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
	// overloadLead is the client's random time before each deadline at which it flushes under overload.
	overloadLead time.Duration
	// hadLargeEnvelope says that the last flush had one, of a trader with spare credit. Holding such
	// a client's operations past a cut would save little.
	hadLargeEnvelope bool
}

func (b *bundler) addOperations(trader *traderState, tag int64, operations []protocol.Operation) (envelope *Envelope, firstIndex int, err error) {
	class, now, isLimited := classOrders, time.Time{}, false
	if !b.credit.expiresAt.IsZero() {
		now = b.clock.Now()
		isLimited = b.credit.isLimited(now)
	}
	if isLimited {
		if class, err = b.selectClass(trader, operations, now); err != nil {
			return nil, 0, err
		}
	}
	if !b.canJoin(trader.open, class, len(operations)) {
		trader.open = newEnvelope(trader)
		trader.open.class, b.unsealed = class, append(b.unsealed, trader.open)
	}
	envelope, firstIndex = trader.open, len(trader.open.Tags)
	for i := range operations {
		envelope.Body, envelope.Tags = operations[i].Append(envelope.Body), append(envelope.Tags, tag)
		envelope.CancelOnly = envelope.CancelOnly && operations[i].Kind.IsCancel()
	}
	if isLimited {
		b.credit.chargeOperations(&trader.credit, class, firstIndex, len(envelope.Tags), now)
	}
	if len(b.unsealed) >= maxUnsealedEnvelopes || len(envelope.Tags) >= maxHeldOperations {
		b.flush()
	} else {
		b.scheduleFlush()
	}
	return envelope, firstIndex, nil
}

func (b *bundler) canJoin(open *Envelope, class creditClass, operationCount int) bool {
	return open != nil && open.class == class && len(open.Tags)+operationCount <= b.maxOperations
}

// selectClass returns the bucket that pays for operations. Orders do not follow reserve cancels in
// one flush, since each alternation would cost an envelope.
func (b *bundler) selectClass(trader *traderState, operations []protocol.Operation, now time.Time) (creditClass, error) {
	open := trader.open
	canPay := func(class creditClass) bool {
		isPaid := b.canJoin(open, class, len(operations)) && computeCreditUnits(len(open.Tags)) == computeCreditUnits(len(open.Tags)+len(operations))
		return isPaid || b.credit.hasCredit(&trader.credit, class, now)
	}
	switch {
	case (open == nil || open.class == classOrders) && canPay(classOrders):
		return classOrders, nil
	case slices.ContainsFunc(operations, func(operation protocol.Operation) bool { return !operation.Kind.IsCancel() }):
		return 0, b.credit.buildRefusal(&trader.credit, classOrders, now)
	case canPay(classCancels):
		return classCancels, nil
	}
	return 0, b.credit.buildRefusal(&trader.credit, classCancels, now)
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
// before the next cut, which spreads the clients' messages over the batch. Under overload it
// flushes once per batch, since an envelope costs more credit than an operation.
func (b *bundler) scheduleFlush() {
	if b.isFlushScheduled {
		return
	}
	now := b.clock.Now()
	delay := min(b.interval-now.Sub(b.flushedAt), b.interval)
	if b.interval > 0 && b.credit.isLimited(now) && !b.hadLargeEnvelope && b.maxOperations > 1 {
		// The wait is unknown while cuts are overdue, when more envelopes would do the most harm.
		wait, _ := b.schedule.computeWait(now, b.overloadLead)
		delay = cmp.Or(wait, b.credit.interval)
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
	b.hadLargeEnvelope = slices.ContainsFunc(flushed, func(envelope *Envelope) bool {
		return len(envelope.Tags) >= largeEnvelopeOperations && b.credit.hasSpareCredit(&envelope.sender.credit, now)
	})
	b.emit(flushed, now)
}

func (b *bundler) observeCredit(credit *kiwarav1.Credit, now time.Time) {
	interval := b.view.getBatchInterval()
	if credit != nil && !b.credit.isLimited(now) {
		b.overloadLead = b.clock.drawDuration(interval/cutMarginDivisor, interval/2)
	}
	b.credit.setCredit(credit, interval, now)
}
