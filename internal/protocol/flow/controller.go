// Package flow is the exchange's overload control. Each node's Meter reports the utilization of its busiest stage.
// After each cut, a gateway's Controller turns the reports into a budget, and divides that max-min fairly: its
// Grant gives every trader the same share. Clients keep to it before they sign, and the Gate refuses those that do not.
//
// Amounts are in the units of protocol.Envelope.CreditUnits, and rates are per batch interval.
// journal/flow-control.md has the measurements behind the constants.
package flow

import (
	"cmp"
	"math"
	"sort"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// historyBatches is all that the Controller remembers, and the time in which it removes a queue.
	historyBatches = 4
	// Clients hold what exceeds their share for holdBatches, and then refuse it.
	holdBatches = 8
	// A stage is saturated from targetUtilization. Small traders bundle from highUtilization.
	targetUtilization, highUtilization = 0.9, 0.6
	// targetDelayIntervals is what a loaded exchange takes from a cut to its settlement, apart from its messages.
	targetDelayIntervals = 0.75
	// A budget is at least minBudgetFactor of the capacity, and at least minBudgetUnits.
	minBudgetFactor, minBudgetUnits = 0.5, 2048
	// minUtilization bounds the capacity that a lower one would imply.
	minUtilization = 0.25
	// A trader that has used saturatedShare of its share is assumed to need more.
	saturatedShare = 0.8
	// A trader that sends less than smallShare is small.
	smallShare = 64
	// Small traders bundle two batches once they take maxSmallFraction of the capacity, until they fall to half of that.
	maxSmallFraction = 0.4
	// openShareDivisor divides the ceiling to give the share in StateOpen.
	openShareDivisor = 3
)

// VisitEnvelopes calls visit with the trader and the cost of each of some envelopes.
type VisitEnvelopes func(visit func(trader *Account, units int))

// Cut is one gateway's part of a batch.
type Cut struct {
	Header *protocol.CutHeader
	// ClosedAt is the last time at which an envelope could join.
	ClosedAt time.Duration
	// Units is the sum of Envelopes.
	Units     int
	Envelopes VisitEnvelopes
	// Utilization is the gateway's own.
	Utilization float64
}

// Controller issues the Grants of its Gate. One goroutine must call its own methods.
type Controller struct {
	*Gate
	history
	network *protocol.Network
	// parameters are those of the batch after the one at lastTimeMS.
	parameters *protocol.Parameters
	lastTimeMS int64
	reports    map[node.ID]receivedReport
	load       load
	// earlierShare preceded that of issued. Clients take a batch to use a higher one.
	earlierShare float64
	// maxBurstUnits may join the pending envelopes between two cuts. Those then have burstThreshold, and count as a queue.
	maxBurstUnits, burstThreshold float64
	// issued is the Grant apart from backlog. Since StateOpen, it has limited a trader
	// limitingCount times at a high utilization, and nobody the last spareCount times.
	issued                    Grant
	backlog                   uint64
	limitingCount, spareCount int
}

// NewController returns a Controller in StateOpen. ceilingUnits bounds the envelopes that await a cut.
func NewController(network *protocol.Network, ceilingUnits int) *Controller {
	c := &Controller{
		Gate: &Gate{ceilingUnits: ceilingUnits}, network: network, parameters: network.ParametersAt(1),
		reports: map[node.ID]receivedReport{}, burstThreshold: math.Inf(1),
	}
	c.issueGrant(c.newOpenGrant())
	return c
}

func (c *Controller) newOpenGrant() Grant {
	share := float64(c.ceilingUnits / openShareDivisor)
	grant := Grant{Interval: c.parameters.BatchInterval(), Share: share, enforcedShare: share, maxPendingUnits: c.ceilingUnits}
	if c.parameters.RulesVersion >= protocol.Rules3 {
		grant.defaultQuotaSlots = int(c.parameters.TraderQuotaSlots)
	}
	return grant
}

// RecordCut issues the Grant that the acknowledgments of cut carry.
func (c *Controller) RecordCut(now time.Duration, cut Cut) {
	batch, gatewayCount := cut.Header.Batch, c.network.GatewayCountAt(cut.Header.Batch)
	intervals := max(float64(cut.Header.TimeMS-c.lastTimeMS)/float64(c.parameters.BatchIntervalMS), 1)
	c.parameters, c.lastTimeMS = c.network.ParametersAt(batch+1), max(c.lastTimeMS, cut.Header.TimeMS)
	utilization, cutUnits := c.combineReports(now)
	for sender, report := range c.reports {
		report.CutUnits = 0 // It counts for one cut.
		c.reports[sender] = report
	}
	// A gateway counts at least the mean of all, so that a flood elsewhere takes nothing from a light one.
	c.addCut(sample{batch: batch, closedAt: cut.ClosedAt, units: max(float64(cut.Units), cutUnits/float64(gatewayCount))}, max(utilization, cut.Utilization))
	c.load = c.measureLoad(now, c.parameters, float64(c.pendingUnits.Load()))
	c.maxBurstUnits = max(c.load.capacity/minBudgetFactor, minBudgetUnits/minBudgetFactor)
	if c.load.utilization == minUtilization || c.load.capacity < minBudgetUnits {
		// The load is too light to show the capacity.
		c.maxBurstUnits = max(c.maxBurstUnits, float64(c.ceilingUnits/gatewayCount))
	}
	c.burstThreshold = float64(c.pendingUnits.Load()) + c.maxBurstUnits

	grant := c.newOpenGrant()
	if c.load.hasQueue || c.issued.State != StateOpen {
		grant = c.divideBudget(cut.Envelopes, intervals)
	}
	if cut.Header.Epoch != 0 && c.load.utilization >= highUtilization && cut.Units >= minBudgetUnits {
		grant.BundleBatches = max(grant.BundleBatches, 1)
	}
	c.issueGrant(grant)
}

// TryLimitBurst issues a Grant before the next cut, which a surge would delay for as long as it lasts. The
// pending envelopes have arrived within age.
func (c *Controller) TryLimitBurst(age time.Duration, pending VisitEnvelopes) bool {
	if float64(c.pendingUnits.Load()) <= c.burstThreshold {
		return false
	}
	c.load = load{capacity: c.maxBurstUnits, budget: minBudgetFactor * c.maxBurstUnits, utilization: 1, hasQueue: true}
	c.burstThreshold = math.Inf(1)
	c.issueGrant(c.divideBudget(pending, max(float64(age)/float64(c.issued.Interval), minUtilization)))
	return true
}

// divideBudget grants the highest share at which the traders of envelopes, which cover intervals, would stay within the budget.
func (c *Controller) divideBudget(envelopes VisitEnvelopes, intervals float64) Grant {
	grant, previous, budget := c.newOpenGrant(), c.issued.Share, max(c.load.budget, minBudgetUnits)
	demand := measureDemand(envelopes, previous, intervals)
	// The limited traders may cause all of the utilization, whatever their units suggest.
	maxShare := min(grant.Share, max(previous, min(previous, c.earlierShare)/min(c.load.utilization, saturatedShare))+(1-c.load.utilization)*budget/float64(max(smallShare, historyBatches*demand.saturatedCount)))
	// Removing a queue takes little from the traders that did not cause it.
	share := max(demand.findShare(budget, maxShare), min(demand.findShare(c.load.capacity, grant.Share)/historyBatches, maxShare))
	// Bundling lowers the small traders' cost within a few batches, so their share falls slowly.
	share = max(share, min(minBudgetFactor*previous, smallShare))
	c.spareCount++
	if float64(demand.maxUnits) >= saturatedShare*min(previous, c.earlierShare)*intervals || demand.predictUnits(maxShare) > budget {
		c.spareCount = 0
	}
	isBusy := c.load.utilization >= highUtilization
	if c.spareCount == 0 && isBusy {
		c.limitingCount++
	}
	if c.spareCount > 1 && !isBusy || c.spareCount > holdBatches && !c.load.hasQueue {
		c.limitingCount, c.spareCount = 0, 0
		return grant
	}
	grant.State, grant.Share, grant.enforcedShare, grant.BundleBatches = StateLimited, max(share, 1), max(share, minBudgetFactor*previous, c.issued.enforcedShare/historyBatches), 1
	if c.limitingCount > holdBatches && isBusy {
		grant.State = StateOverloaded
	}
	if (isBusy || c.issued.BundleBatches > 1) && demand.predictUnits(smallShare)*float64(max(c.issued.BundleBatches, 1)) > maxSmallFraction*c.load.capacity {
		grant.BundleBatches++
	}
	if share <= protocol.EnvelopeCreditUnits {
		// Too many traders are active for any share to limit them.
		grant.maxPendingUnits = min(int(saturatedShare*budget), c.ceilingUnits)
	}
	return grant
}

// demand is what traders have sent within intervals at share. Its sums are integers, so that their order does not matter.
type demand struct {
	share, intervals float64
	// saturatedUnits is the sum of the traders that need more than share, and others has each of the rest.
	saturatedUnits, saturatedCount, maxUnits int
	others                                   []int
}

func measureDemand(envelopes VisitEnvelopes, share, intervals float64) *demand {
	measured, usage := &demand{share: share, intervals: intervals}, map[*Account]int{}
	envelopes(func(trader *Account, units int) { usage[trader] += units })
	for _, units := range usage {
		measured.maxUnits = max(measured.maxUnits, units)
		if float64(units) >= saturatedShare*share*intervals {
			measured.saturatedUnits += units
			measured.saturatedCount++
		} else {
			measured.others = append(measured.others, units)
		}
	}
	return measured
}

// findShare returns the highest share up to maxShare whose rate is within budget, in steps of 1/smallShare.
func (d *demand) findShare(budget, maxShare float64) float64 {
	return float64(sort.Search(int(maxShare*smallShare), func(step int) bool { return d.predictUnits(float64(step+1)/smallShare) > budget })) / smallShare
}

// predictUnits returns the rate at another share.
func (d *demand) predictUnits(share float64) float64 {
	limit, total := int(math.Ceil(share*d.intervals)), 0
	for _, units := range d.others {
		total += min(units, limit)
	}
	return (float64(total) + float64(d.saturatedUnits)*share/d.share) / d.intervals
}

func (c *Controller) issueGrant(grant Grant) {
	c.issued, c.earlierShare = grant, cmp.Or(c.issued.Share, grant.Share)
	c.SetBacklog(c.backlog)
}

// SetBacklog takes for how many batch intervals the oldest work has waited. The last fifth of the bound is left for cancels.
func (c *Controller) SetBacklog(backlog uint64) {
	const cancelDivisor = 5
	grant, maxBacklog := c.issued, c.network.Parameters.MaxUnsettledBatches
	if backlog >= maxBacklog {
		grant.State = StateClosed
	} else if backlog >= maxBacklog-maxBacklog/cancelDivisor {
		grant.State = StateStalled
	}
	c.backlog = backlog
	c.grant.Store(&grant)
}
