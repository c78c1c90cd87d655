// Package credit is a gateway's overload control. After each cut, the Controller issues a Grant
// with the rate at which each trader may send. That is the lower of two limits:
//
//   - The level is common to all traders. It divides what the exchange can take from this
//     gateway, the budget, max-min fairly.
//   - A ceiling belongs to one trader. It lets that trader exceed its established rate
//     only as far as the others' latency allows.
//
// Clients keep to the Grant before they sign, and the Gate refuses those that do not.
// Amounts are in the units of protocol.Envelope.CreditUnits, and rates are per batch interval.
// journal/credit.md has the measurements behind the constants.
package credit

import (
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// Light traders bundle two batches if they exceed maxLightShare of an overloaded gateway's budget,
// until they fall to half of that. Bundling divides their cost by about bundlingGain.
const maxLightShare, bundlingGain = 0.4, 1.6

// maxCancelShare is the part of the budget that one trader's reserve for cancels may take.
const maxCancelShare = 1.0 / 12

// During an overload, the level rises by at most maxLevelGrowth per batch above freeLevelShare of the budget.
const maxLevelGrowth, freeLevelShare = 3, 1.0 / 32

// Cut is this gateway's part of one batch, apart from the envelopes.
type Cut struct {
	Batch uint64
	// TimeMS is the batch time, and ClosedAt the last local time at which an envelope could join.
	TimeMS   int64
	ClosedAt time.Duration
	Interval time.Duration
	// RevealWindow is 0 with escrow.
	RevealWindow time.Duration
	GatewayCount int
}

// sample is what the Controller has measured of one batch.
type sample struct {
	Cut
	Advertisement
	// intervals is the time since the previous cut.
	intervals float64
	// grant applied to the batch's envelopes.
	grant *Grant
	// units is this gateway's part of CutUnits.
	units float64
	// lightUnits and lightSlots cover the light traders.
	lightUnits, lightSlots float64
	// surges has the traders that exceeded their established rates.
	surges        []surge
	isGeneralRise bool
}

// Controller issues the Grants of its Gate. Its own methods must be called by one goroutine.
type Controller struct {
	*Gate
	Advertisements
	usage      usageMeter
	estimator  estimator
	ceilings   ceilingPolicy
	unsettled  []*sample
	lastTimeMS int64
}

// NewController returns a Controller that has measured nothing. Its Gate keeps the envelopes that
// await a cut, each counted as its slots plus one, within maxPendingSlots.
func NewController(matcherCount, quorum, maxPendingSlots int, batchInterval time.Duration) *Controller {
	c := &Controller{Gate: &Gate{maxPendingSlots: maxPendingSlots}, Advertisements: Advertisements{quorum, make([]Advertisement, matcherCount)}}
	c.grant.Store(&Grant{Interval: batchInterval, CancelRate: protocol.DefaultCancelUnits, level: c.getMaxLevel(), capacityUnits: math.MaxInt32, windowUnits: math.MaxInt32})
	return c
}

// getMaxLevel keeps one trader from filling maxPendingSlots at a steady rate.
func (c *Controller) getMaxLevel() float64 { return float64(c.maxPendingSlots) / 3 }

// RecordEnvelope takes each envelope of a cut, before RecordCut.
func (c *Controller) RecordEnvelope(account *Account, envelope *protocol.Envelope, verdict protocol.VerdictCode) {
	c.usage.addEnvelope(account, envelope, verdict)
}

// RecordCut issues the Grant that the cut's acknowledgments carry. An empty cut also counts, since
// it shows the delay without a queue.
func (c *Controller) RecordCut(now time.Duration, cut Cut) {
	batch := &sample{Cut: cut, Advertisement: c.combineAdvertisements(now, cut.Interval), intervals: 1, grant: c.GetGrant()}
	if c.lastTimeMS != 0 {
		batch.intervals = max(float64(cut.TimeMS-c.lastTimeMS)/float64(cut.Interval.Milliseconds()), 0.5)
	}
	heavyAccounts := c.usage.endBatch(now, batch)
	if batch.CutUnits = max(batch.CutUnits, batch.units); cut.RevealWindow > 0 {
		batch.CapacityUnits *= 2 // The measured time includes speculative work that is repeated.
	}
	c.lastTimeMS, c.unsettled = max(c.lastTimeMS, cut.TimeMS), append(c.unsettled, batch)
	c.cutUnits.Add(int64(batch.units))
	c.estimator.recordCut(now, c.unsettled)
	c.grant.Store(c.buildGrant(now, batch, heavyAccounts))
}

func (c *Controller) buildGrant(now time.Duration, batch *sample, heavyAccounts []*Account) *Grant {
	grant := &Grant{
		Interval: batch.Interval, Stall: batch.grant.Stall, windowUnits: math.MaxInt32,
		ceilings: c.ceilings.computeCeilings(batch, heavyAccounts), failoverUnits: c.ceilings.reference.networkRate / 2,
	}
	budget, lightUnits := c.estimator.computeBudget(now, c.unsettled, grant), batch.lightUnits
	if batch.grant.BundleBatches > 1 {
		lightUnits *= bundlingGain
	}
	level, isLimiting := c.usage.computeLevel(budget)
	if batch.grant.IsOverloaded {
		// Clients that are delayed or in debt need more than they have sent.
		level = min(level, max(maxLevelGrowth*batch.grant.level, freeLevelShare*budget))
	}
	needsBundling := batch.units/batch.intervals+lightUnits-batch.lightUnits > budget
	grant.level, grant.isLimiting, grant.CancelRate = min(level, c.getMaxLevel()), isLimiting, min(maxCancelShare*budget, protocol.DefaultCancelUnits)
	grant.IsOverloaded = c.estimator.recordLimiting(isLimiting || needsBundling)
	switch {
	case grant.IsOverloaded && lightUnits*float64(max(batch.grant.BundleBatches, 1)) > maxLightShare*budget || c.estimator.isExcessive:
		grant.BundleBatches = 2
	case grant.IsOverloaded || batch.isBusy() && batch.RevealWindow == 0:
		grant.BundleBatches = 1
	}
	return grant
}

// RecordSettlement takes the last settled batch.
func (c *Controller) RecordSettlement(now time.Duration, settledBatch uint64) {
	c.unsettled = slices.DeleteFunc(c.unsettled, func(batch *sample) bool {
		if batch.Batch <= settledBatch {
			c.cutUnits.Add(-int64(batch.units))
			c.estimator.recordSettlement(now, batch)
			c.ceilings.recordSettlement(batch, float64(now-batch.ClosedAt)/float64(batch.Interval))
		}
		return batch.Batch <= settledBatch
	})
}
