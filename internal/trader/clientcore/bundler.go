package clientcore

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// cancelSeparationPeriod is how long cancels get their own envelopes after an overloaded refusal.
const cancelSeparationPeriod = 2 * time.Second

// maxUnsealedEnvelopes is the count at which a message's cost is negligible beside its signatures.
const maxUnsealedEnvelopes = 64

// openEnvelopes are one trader's envelopes that accept further operations until the next flush.
type openEnvelopes struct {
	mixed, cancels *Envelope
	// orderIDs lists the orders that the trader's unsealed operations outside cancels name.
	// It is maintained only while cancels are separated.
	orderIDs []uint64
}

// bundler collects operations in envelopes, and decides when to emit them.
type bundler struct {
	clock         *clock
	view          *chainView
	interval      time.Duration
	maxOperations int
	// emit takes ownership of the envelopes of one flush.
	emit func(envelopes []*Envelope, now time.Time)

	// unsealedCancels is emitted before unsealed.
	unsealed, unsealedCancels []*Envelope
	isFlushScheduled          bool
	flushCount                uint64
	cutPhase                  cutPhase
	flushedAt, overloadedAt   time.Time
	// separatesCancels changes only while no envelope is open.
	separatesCancels bool
}

func (b *bundler) addOperations(trader *traderState, tag int64, operations []protocol.Operation) (envelope *Envelope, firstIndex int) {
	envelope = b.selectEnvelope(trader, operations)
	firstIndex = len(envelope.Tags)
	for i := range operations {
		envelope.Body, envelope.Tags = operations[i].Append(envelope.Body), append(envelope.Tags, tag)
		envelope.CancelOnly = envelope.CancelOnly && operations[i].Kind.IsCancel()
	}
	b.scheduleFlush()
	return envelope, firstIndex
}

// selectEnvelope returns an open envelope of trader with room for operations. An overloaded gateway
// refuses cancel-only envelopes last, so under overload a cancel overtakes the unsealed operations
// that do not name its order.
func (b *bundler) selectEnvelope(trader *traderState, operations []protocol.Operation) *Envelope {
	open, unsealed := &trader.open.mixed, &b.unsealed
	if b.separatesCancels {
		isOrdered := func(operation protocol.Operation) bool {
			return operation.Kind != protocol.OperationCancelOrder || slices.Contains(trader.open.orderIDs, operation.TargetOrderID)
		}
		if slices.ContainsFunc(operations, isOrdered) {
			for i := range operations {
				trader.open.orderIDs = append(trader.open.orderIDs, operations[i].Order.ClientOrderID, operations[i].TargetOrderID)
			}
		} else {
			open, unsealed = &trader.open.cancels, &b.unsealedCancels
		}
	}
	if *open == nil || len((*open).Tags)+len(operations) > b.maxOperations {
		*open = newEnvelope(trader)
		*unsealed = append(*unsealed, *open)
	}
	return *open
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
// before the next cut, which spreads the clients' messages over the batch.
func (b *bundler) scheduleFlush() {
	if len(b.unsealed) >= maxUnsealedEnvelopes {
		b.flush()
		return
	}
	if b.isFlushScheduled {
		return
	}
	now := b.clock.Now()
	delay := min(b.interval-now.Sub(b.flushedAt), b.interval)
	if slack := b.cutPhase.computeSlack(now); slack > 0 && b.interval > 0 {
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
	now, flushed := b.clock.Now(), b.listEnvelopes()
	b.unsealedCancels = slices.Delete(b.unsealedCancels, 0, len(b.unsealedCancels))
	b.unsealed = slices.Delete(b.unsealed, 0, len(b.unsealed))
	for _, envelope := range flushed {
		memory.PrefetchValue(envelope)
		trader := envelope.sender
		memory.PrefetchValue(trader.Key)
		trader.open = openEnvelopes{orderIDs: trader.open.orderIDs[:0]}
	}
	b.isFlushScheduled, b.flushedAt, b.flushCount = false, now, b.flushCount+1
	b.separatesCancels = now.Sub(b.overloadedAt) < cancelSeparationPeriod
	b.emit(flushed, now)
}

func (b *bundler) listEnvelopes() []*Envelope { return slices.Concat(b.unsealedCancels, b.unsealed) }

// observeAdmissions takes the envelopes of one acknowledgment, in the order in which they were sent.
func (b *bundler) observeAdmissions(admitted []*Envelope) {
	if interval := b.view.getBatchInterval(); b.cutPhase.interval != interval {
		b.cutPhase = cutPhase{interval: interval}
	}
	first, last := admitted[0], admitted[len(admitted)-1]
	b.cutPhase.addSample(last.Verdict.Batch, first.SealedAt, last.SealedAt)
}
