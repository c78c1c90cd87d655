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
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// historyBatches is all that the Controller remembers, and the time in which it removes a queue.
	historyBatches = 4
	// Clients hold what exceeds their share for holdBatches, and then refuse it.
	holdBatches = 8
	// A stage is saturated from targetUtilization, and small traders bundle from highUtilization.
	// A utilization below minUtilization is mostly fixed costs, and does not show the capacity.
	targetUtilization, highUtilization, minUtilization = 0.9, 0.6, 0.25
	// lateUtilization is the aim while batches are late. Stages that share a machine slow each other down well before one saturates.
	lateUtilization = 0.7
	// targetDelayIntervals is what a loaded exchange takes from a cut to its settlement, apart from its messages.
	targetDelayIntervals = 0.75
	// A budget is at least minBudgetFactor of the capacity, and at least minBudgetUnits.
	minBudgetFactor, minBudgetUnits = 0.5, 2048
	// burstFactor times the capacity may arrive between two cuts without a new Grant.
	burstFactor = 1.5
	// A trader's use of its share is uncertain by a factor of shareTolerance in each direction.
	shareTolerance = 0.8
	// A share below smallShare limits the traders that send a few operations per batch.
	smallShare = 64
	// openShareDivisor divides the ceiling to give the share in StateOpen.
	openShareDivisor = 3
	// Envelopes that await a cut can show a surge from 1/surgeLimitDivisor of the backlog bound, but not below minSurgeBacklog.
	// A stall behind a surge limits every trader to smallShare, within which the bound is surgeBacklogFactor times as high.
	surgeLimitDivisor, minSurgeBacklog, surgeBacklogFactor = 3, 3, 5
	// The envelopes that waited behind a surge take up to surgeCuts further cuts, for which the higher bound remains.
	surgeCuts = 10
)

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
	// parameters are those of the batch after the one that closed at closedAt.
	parameters *protocol.Parameters
	closedAt   time.Duration
	reports    map[node.ID]receivedReport
	// arrivalRates has what each matcher last stated since the latest cut.
	arrivalRates map[node.ID]float64
	// issued is the Grant apart from backlog. earlierShare preceded its share: clients take a batch to use a higher one.
	issued       Grant
	backlog      uint64
	earlierShare float64
	// burstUnits may join the pending envelopes between two cuts, which then have burstThreshold.
	burstUnits, burstThreshold float64
	// smallRate is the small traders' mean at one envelope per batch. A change of bundling distorts a single cut.
	smallRate float64
	// Since StateOpen, a Grant has limited a trader limitingCount times at a high utilization, and nobody the last spareCount times.
	limitingCount, spareCount int
	// openShareCount counts the consecutive cuts in which a trader used the share of StateOpen, which limits it at any utilization.
	openShareCount int
	// surgeCutCount is the number of further cuts for which the backlog counts as that of a surge.
	surgeCutCount int
	// needsAnnouncement is set from when a surge lowers the share until TryLimitBurst.
	needsAnnouncement bool
}

// NewController returns a Controller in StateOpen. ceilingUnits bounds the envelopes that await a cut.
func NewController(network *protocol.Network, ceilingUnits int) *Controller {
	c := &Controller{
		Gate: &Gate{ceilingUnits: ceilingUnits}, network: network, parameters: network.ParametersAt(1),
		reports: map[node.ID]receivedReport{}, arrivalRates: map[node.ID]float64{}, burstThreshold: math.Inf(1),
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
	batch, gatewayCount := cut.Header.Batch, float64(c.network.GatewayCountAt(cut.Header.Batch))
	intervals := max(float64(cut.ClosedAt-c.closedAt)/float64(c.issued.Interval), 1)
	c.parameters, c.closedAt = c.network.ParametersAt(batch+1), max(c.closedAt, cut.ClosedAt)
	utilization, cutUnits := c.takeReports(now, batch)
	// A gateway counts at least the mean of all, so that a flood elsewhere takes nothing from a light one.
	c.addCut(sample{batch: batch, closedAt: cut.ClosedAt, units: max(float64(cut.Units), cutUnits/gatewayCount), utilization: max(utilization, cut.Utilization)})
	pendingUnits := float64(c.pendingUnits.Load())
	measured := c.measureLoad(now, c.parameters, pendingUnits, c.issued.State != StateOpen)
	c.burstUnits = burstFactor * measured.capacity
	if slices.Min(c.utilizations[:]) < minUtilization || measured.capacity < minBudgetUnits {
		// The load was too light to show the capacity.
		c.burstUnits = max(c.burstUnits, float64(c.ceilingUnits)/gatewayCount)
	}
	c.burstThreshold = pendingUnits + c.burstUnits

	grant := c.newOpenGrant()
	c.openShareCount++
	if minRate := shareTolerance * grant.Share; float64(cut.Units) < minRate || measureDemand(cut.Envelopes, &grant, intervals).maxRate < minRate {
		c.openShareCount = 0
	}
	if measured.hasQueue || c.issued.State != StateOpen {
		grant = c.divideBudget(measured, measureDemand(cut.Envelopes, &c.issued, intervals))
	}
	if cut.Header.Epoch != 0 && slices.Min(c.utilizations[historyBatches/2:]) >= highUtilization && cut.Units >= minBudgetUnits {
		grant.BundleBatches = max(grant.BundleBatches, 1)
	}
	c.issueGrant(grant)
	// The backlog precedes this cut until the next SetBacklog.
	c.surgeCutCount = max(c.surgeCutCount-1, 0)
	clear(c.arrivalRates)
}

// TryLimitBurst issues a Grant before the next cut, which a surge would delay for as long as it lasts. The
// pending envelopes have arrived within age. It reports whether their senders must be told of the current Grant.
func (c *Controller) TryLimitBurst(age time.Duration, pending VisitEnvelopes) bool {
	defer func() { c.needsAnnouncement = false }()
	if float64(c.pendingUnits.Load()) <= c.burstThreshold {
		return c.needsAnnouncement
	}
	c.burstThreshold = math.Inf(1)
	assumed := load{capacity: c.burstUnits, budget: minBudgetFactor * c.burstUnits, utilization: 1, hasQueue: true}
	c.issueGrant(c.divideBudget(assumed, measureDemand(pending, &c.issued, max(float64(age)/float64(c.issued.Interval), minUtilization))))
	return true
}

// divideBudget grants the highest share at which the traders of used would stay within the budget.
func (c *Controller) divideBudget(measured load, used *demand) Grant {
	grant, previous, budget := c.newOpenGrant(), c.issued.Share, max(measured.budget, minBudgetUnits)
	adoptedShare, loadFactor := min(previous, c.earlierShare), used.predictRate(previous)/max(measured.capacity, 1)
	// The limited traders may cause all of the utilization, whatever their units suggest. That of a past queue is not theirs.
	utilization := measured.utilization
	if !measured.hasQueue && (c.issued.State == StateLimited || c.utilizations[historyBatches-1] < highUtilization) {
		utilization = max(min(utilization, loadFactor), minUtilization)
	}
	spareShare := (1 - utilization) * budget / float64(historyBatches*max(used.saturatedCount, 1))
	maxShare := min(grant.Share, max(previous, adoptedShare/min(utilization, shareTolerance)+spareShare))
	// Removing a queue takes little from the traders that did not cause it, and from small traders only gradually.
	minLargeShare := min(used.findShare(measured.capacity, grant.Share)/historyBatches, maxShare)
	minSmallShare := min(previous, smallShare) * min(max(1/loadFactor, minBudgetFactor), shareTolerance)

	c.spareCount++
	if used.maxRate >= shareTolerance*adoptedShare {
		c.spareCount = 0
	}
	if c.spareCount == 0 && measured.utilization >= highUtilization {
		c.limitingCount++
	}
	if !measured.hasQueue && (c.spareCount > holdBatches || c.spareCount > 1 && max(loadFactor, c.utilizations[historyBatches-1]) < highUtilization) {
		c.limitingCount, c.spareCount, c.smallRate = 0, 0, 0
		return grant
	}
	grant.State, grant.Share, grant.BundleBatches = StateLimited, max(used.findShare(budget, maxShare), minLargeShare, minSmallShare, 1), 1
	grant.enforcedShare = max(grant.Share, minBudgetFactor*previous, c.issued.enforcedShare/historyBatches)
	if c.limitingCount > holdBatches {
		grant.State = StateOverloaded
	}
	// Bundling two batches adds one to the latency, so it is only for small traders that would not fit otherwise.
	smallRate := used.predictRate(smallShare) + float64(protocol.EnvelopeCreditUnits*used.traderCount*max(c.issued.BundleBatches-1, 0))
	c.smallRate = (cmp.Or(c.smallRate, smallRate)*(historyBatches-1) + smallRate) / historyBatches
	if c.smallRate > targetUtilization*measured.capacity {
		grant.BundleBatches++
	}
	if grant.Share == 1 {
		// Too many traders are active for any share to limit them.
		grant.maxPendingUnits = min(int(shareTolerance*budget), c.ceilingUnits)
	}
	return grant
}

func (c *Controller) issueGrant(grant Grant) {
	c.issued, c.earlierShare = grant, c.issued.Share
	c.SetBacklog(c.backlog)
}

// SetBacklog takes for how many batch intervals the oldest work has waited.
func (c *Controller) SetBacklog(backlog uint64) {
	grant, maxBacklog := c.issued, c.network.Parameters.MaxUnsettledBatches
	if c.openShareCount > holdBatches {
		grant.State = StateOverloaded
	}
	isLate, pendingRate := backlog >= max(maxBacklog/surgeLimitDivisor, minSurgeBacklog), 0.0
	if isLate {
		pendingRate = max(float64(c.pendingUnits.Load())/(float64(backlog)+1), c.computeArrivalRate())
	}
	if c.hasSurge(grant.Interval, pendingRate) {
		c.surgeCutCount = surgeCuts
	}
	if isLate && backlog >= computeStallBacklog(maxBacklog) && c.surgeCutCount > 0 {
		// The capacity is unknown until the surge has settled. Small traders neither caused the backlog nor prolong it.
		grant.State, grant.Share, grant.BundleBatches = StateOverloaded, min(grant.Share, smallShare), max(grant.BundleBatches, 1)
		grant.enforcedShare, grant.isBehindSurge = min(grant.enforcedShare, smallShare), true
		c.needsAnnouncement = c.needsAnnouncement || grant.Share < c.GetGrant().Share
		maxBacklog *= surgeBacklogFactor
	}
	if backlog >= maxBacklog {
		grant.State = StateClosed
	} else if backlog >= computeStallBacklog(maxBacklog) {
		grant.State = StateStalled
	}
	c.backlog = backlog
	c.grant.Store(&grant)
}

// IsOpenWithoutBacklog reports whether the state is StateOpen apart from SetBacklog, whose value precedes the latest cut.
func (c *Controller) IsOpenWithoutBacklog() bool { return c.issued.State == StateOpen }

// computeStallBacklog leaves the last fifth of maxBacklog for cancels.
func computeStallBacklog(maxBacklog uint64) uint64 {
	const cancelDivisor = 5
	return maxBacklog - maxBacklog/cancelDivisor
}
