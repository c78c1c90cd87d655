// Package flow is the overload control of the gateways.
//
//   - After each batch, a matcher's Estimator tells each gateway its part of the capacity, and how long the matcher's own work took.
//     Busy ledger nodes report their Work to the matchers, so a slower ledger takes the matcher's place.
//   - A window paces the forwarded envelopes, and bounds those that have not settled. Its rate is that part, corrected by the
//     difference between the delay and its target. It depends only on the latest Loads and settlement.
//   - Envelopes that the window does not admit wait in a fair queue.
//   - The Grant tells clients each trader's fair share of the rate, so that the excess waits in them, unsigned.
//     While envelopes use too much of the rate, it also tells them to bundle.
//   - The Gate refuses envelopes beyond a quota or the queue's memory, and while batches do not settle.
//
// Amounts are in the units of protocol.Envelope.CreditUnits, and rates are per second.
// journal/reported-capacity.md, ledger-capacity.md and paced-window.md have the measurements behind the constants.
package flow

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	// grantPeriod is the time between two Grants. A queue of longQueueTime starts a limit after minGrantPeriod.
	grantPeriod, minGrantPeriod, longQueueTime = 100 * time.Millisecond, 20 * time.Millisecond, 120 * time.Millisecond
	// A trader's cancels may use cancelRateFraction of the rate beyond its share.
	cancelRateFraction = 1.0 / 32
	// Its envelopes from before an overload may use backlogRateFraction. Clients learn of a Grant late, so the queue keeps shareDecay of the previous share.
	backlogRateFraction, shareDecay = 1.0 / 8, 0.5
	// Orders are refused for the last 1/cancelStallDivisor of the time in which a stall accepts cancels.
	cancelStallDivisor = 5
)

// Controller decides when each accepted envelope is forwarded, and issues the Grants of its Gate.
// One goroutine must call its own methods.
type Controller[Item any] struct {
	*Gate
	window window
	queue  fairQueue[Item]

	cutBatch, settledBatch uint64
	// progressAt is the last time at which a batch settled, the oldest unsettled one opened, or nothing awaited a settlement.
	progressAt time.Duration
	// limitingAt is the last Grant with a backlog or a lowered share, and openAt the last one long after that.
	limitingAt, openAt time.Duration
	demand             demand
	// hasEmptied is set if the queue has been empty since the last Grant.
	hasEmptied bool
}

// NewController returns a Controller without load. ceilingUnits bounds the forwarded envelopes that await a cut.
func NewController[Item any](now time.Duration, parameters *protocol.Parameters, ceilingUnits int) *Controller[Item] {
	c := &Controller[Item]{
		Gate: &Gate{}, window: newWindow(now, parameters, ceilingUnits),
		queue:      fairQueue[Item]{byAccount: map[*Account]*traderQueue[Item]{}, orderShare: initialRate, cancelShare: initialRate},
		progressAt: now, limitingAt: now - limitLifetime, openAt: now, demand: demand{startedAt: now},
	}
	c.issueGrant(now, Grant{Share: maxShareFactor * initialRate})
	return c
}

// TryForward takes an envelope that the Gate has charged. If it reports false, the caller must Enqueue the envelope.
func (c *Controller[Item]) TryForward(now time.Duration, charge Charge) bool {
	c.demand.addEnvelope(now, charge, c.GetGrant())
	if c.HasQueue() || !c.window.canForward(now, charge.Units) {
		return false
	}
	entry := c.queue.newEntry(charge, *new(Item))
	c.queue.recordService(entry, c.queue.computeStartTag(entry))
	c.recordForwarding(charge)
	return true
}

// Enqueue follows a TryForward that has failed. It reports whether the trader's client should be sent the
// current Grant: its earlier envelopes wait too, and so bring it none.
func (c *Controller[Item]) Enqueue(charge Charge, item Item) (needsGrant bool) {
	grant, account := c.GetGrant(), charge.Account
	isFirst := c.queue.pushItem(charge, item)
	if isFirst || !grant.IsLimited || account.announcedAt == c.demand.startedAt {
		return false
	}
	account.announcedAt = c.demand.startedAt
	return true
}

// ForwardQueued passes forward the queued items that the window admits, in fair order.
func (c *Controller[Item]) ForwardQueued(now time.Duration, forward func(Item)) {
	for c.HasQueue() && c.window.canForward(now, c.queue.peekCharge().Units) {
		charge, item := c.queue.popItem()
		c.recordForwarding(charge)
		forward(item)
	}
	c.hasEmptied = c.hasEmptied || !c.HasQueue()
}

func (c *Controller[Item]) recordForwarding(charge Charge) {
	c.releaseWaiting(charge)
	c.window.addForwarded(charge.Units)
}

// DropQueued removes each trader's oldest items for as long as tryDrop reports true.
func (c *Controller[Item]) DropQueued(tryDrop func(Item) bool) {
	c.queue.dropItems(func(charge Charge, item Item) bool {
		if !tryDrop(item) {
			return false
		}
		c.releaseWaiting(charge)
		c.pendingEnvelopes.Add(-1)
		return true
	})
}

// HasQueue reports whether an item is queued.
func (c *Controller[Item]) HasQueue() bool { return len(c.queue.traders) > 0 }

// GetRate returns the rate at which envelopes may be forwarded.
func (c *Controller[Item]) GetRate() float64 { return c.window.rate }

// Cut is the forwarded envelopes that one batch includes.
type Cut struct {
	Batch                uint64
	EnvelopeCount, Units int
	FirstSentAt          time.Duration
}

// RecordCut takes every cut, and the parameters of the batch after the latest one.
func (c *Controller[Item]) RecordCut(now time.Duration, cut Cut, parameters *protocol.Parameters) {
	if c.cutBatch <= c.settledBatch && cut.Batch > c.cutBatch {
		c.progressAt = max(c.progressAt, now-parameters.BatchInterval())
	}
	c.cutBatch, c.window.parameters = max(c.cutBatch, cut.Batch), parameters
	c.pendingEnvelopes.Add(-int64(cut.EnvelopeCount))
	c.window.recordCut(cut)
	c.window.recordSettlement(now, c.settledBatch) // A settlement can overtake the notice of its cut.
	c.issueGrant(now, *c.GetGrant())
}

// RecordLoads takes the latest Load of each connected matcher, and reorders them. Up to maxFaulty of the worst values do not count,
// so that no faulty matcher lowers the rate. With a quorum of them, none raises it beyond a correct matcher's value either.
func (c *Controller[Item]) RecordLoads(loads []Load, maxFaulty int) {
	index := min(maxFaulty, len(loads)-1)
	slices.SortFunc(loads, func(a, b Load) int { return cmp.Compare(a.Rate, b.Rate) })
	c.window.load.Rate = loads[index].Rate
	slices.SortFunc(loads, func(a, b Load) int { return cmp.Compare(b.WorkDelay, a.WorkDelay) })
	c.window.load.WorkDelay = loads[index].WorkDelay
	c.window.updateRate()
}

// RecordLoss takes forwarded envelopes that will be in no Cut.
func (c *Controller[Item]) RecordLoss(envelopeCount, units int) {
	c.pendingEnvelopes.Add(-int64(envelopeCount))
	c.window.removeUncut(units)
}

// RecordSettlement takes the last settled batch.
func (c *Controller[Item]) RecordSettlement(now time.Duration, batch uint64) {
	if batch > c.settledBatch {
		c.settledBatch, c.progressAt = batch, now
		c.window.recordSettlement(now, batch)
		c.issueGrant(now, *c.GetGrant())
	}
}

// UpdateGrant must be called at least twice per batch interval. It reports whether it has issued a Grant.
func (c *Controller[Item]) UpdateGrant(now time.Duration) bool {
	elapsed, hasLongQueue := now-c.demand.startedAt, float64(c.queue.units) > c.window.rate*longQueueTime.Seconds()
	if elapsed < grantPeriod && (c.GetGrant().IsLimited || !hasLongQueue || elapsed < minGrantPeriod) {
		return false
	}
	c.demand.updateAverages(elapsed)
	grant := c.computeLimit(now, hasLongQueue || c.HasQueue() && !c.hasEmptied)
	if !c.HasQueue() {
		c.queue.endBusyPeriod()
	}
	c.window.setLargestTraderRate(min(c.demand.findMaxUnits()/elapsed.Seconds(), grant.Share))
	c.queue.orderShare = max(min(grant.Share, backlogRateFraction*c.window.rate), shareDecay*c.queue.orderShare)
	c.queue.cancelShare = max(c.queue.orderShare, cancelRateFraction*c.window.rate)
	c.window.isLimited = grant.IsLimited
	c.demand.restart(now)
	c.hasEmptied = !c.HasQueue()
	c.issueGrant(now, grant)
	return true
}

// issueGrant completes grant with what does not depend on the queue.
func (c *Controller[Item]) issueGrant(now time.Duration, grant Grant) {
	if c.window.unsettledUnits == 0 && c.cutBatch <= c.settledBatch {
		c.progressAt = now
	}
	parameters := c.window.parameters
	// Each batch may wait for a long reveal window.
	batchTime := max(parameters.BatchInterval(), parameters.RevealWindow()/2)
	stallTimeout := time.Duration(parameters.MaxUnsettledBatches) * batchTime
	grant.RefusesCancels = now-c.progressAt >= stallTimeout
	grant.RefusesOrders = now-c.progressAt >= stallTimeout-stallTimeout/cancelStallDivisor
	// An envelope is also unacknowledged in the queue. A client that waits for its window instead of its share would never refuse its backlog.
	grant.Interval, grant.Window = parameters.BatchInterval(), c.window.getDuration()+longQueueTime
	grant.maxTraderUnits = protocol.DefaultCreditUnits + int(maxShareFactor*c.window.getLimit())
	if parameters.RulesVersion >= protocol.Rules3 {
		grant.defaultQuotaSlots = int(parameters.TraderQuotaSlots)
	}
	c.grant.Store(&grant)
}
