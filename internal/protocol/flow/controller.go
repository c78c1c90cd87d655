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
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// historyBatches is all that the Controller remembers of the load. It removes a queue within drainBatches.
	historyBatches = 4
	// Clients hold what exceeds their share for holdBatches, and then refuse it.
	holdBatches = 8
	// Small traders bundle from highUtilization. One below minUtilization is mostly fixed costs, and does not show the capacity.
	saturatedUtilization, highUtilization, minUtilization = 0.9, 0.6, 0.25
	// targetDelayIntervals is what a loaded exchange takes from a cut to its settlement, apart from its messages.
	targetDelayIntervals = 0.75
	// minBudgetUnits is the floor of the budget.
	minBudgetUnits = 2048
	// burstFactor times the capacity may arrive between two cuts without a new Grant.
	burstFactor = 1.5
	// A limit has room to spare if it is spareFactor times its use. Less is within the noise.
	spareFactor = 1.25
	// A share below smallShare limits the traders that send a few operations per batch.
	smallShare = 64
	// openShareDivisor divides the ceiling to give the share in StateOpen.
	openShareDivisor = 3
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
	// issued is the Grant apart from backlog.
	issued  Grant
	backlog uint64
	// capacity is the last cut's rate at full utilization. A burst exceeds burstThreshold in pending units.
	capacity, burstThreshold float64
	episode                  episode
}

// episode is the time since the last Grant of StateOpen.
type episode struct {
	usage usage
	// Of cutCount cuts, limitingCount had a trader at its share and no budget to spare. The last spareCount had no such trader.
	cutCount, limitingCount, spareCount int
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
	batch, gatewayCount := cut.Header.Batch, float64(c.network.GatewayCountAt(cut.Header.Batch))
	intervals := max(float64(cut.ClosedAt-c.closedAt)/float64(c.issued.Interval), 1)
	c.parameters, c.closedAt = c.network.ParametersAt(batch+1), max(c.closedAt, cut.ClosedAt)
	utilization, cutUnits := c.takeReports(now)
	latest := sample{batch: batch, closedAt: cut.ClosedAt, units: float64(cut.Units), meanUnits: cmp.Or(cutUnits/gatewayCount, float64(cut.Units)), utilization: max(utilization, cut.Utilization)}
	c.unsettled = append(c.unsettled, latest)
	// The batches before an episode had another load.
	c.episode.cutCount++
	measured := c.measureLoad(now, c.parameters, min(c.episode.cutCount, historyBatches))
	c.capacity = max(latest.units, latest.meanUnits, measured.rate) / measured.utilization
	if c.hasLightBatch() || c.capacity < minBudgetUnits {
		c.capacity = max(c.capacity, float64(c.ceilingUnits)/gatewayCount)
	}
	c.burstThreshold = float64(c.pendingUnits.Load()) + burstFactor*c.capacity

	grant := c.newOpenGrant()
	if measured.hasQueue() || c.issued.State != StateOpen {
		c.episode.usage.addEnvelopes(cut.Envelopes, intervals)
		grant = c.continueEpisode(measured)
	}
	if cut.Header.Epoch != 0 && measured.utilization >= highUtilization && cut.Units >= minBudgetUnits {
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
	c.burstThreshold = math.Inf(1)
	var burst usage
	burst.addEnvelopes(pending, max(float64(age)/float64(c.issued.Interval), minUtilization))
	c.issueGrant(c.divideBudget(burst.measureDemand(c.issued.Share), c.capacity, burstFactor*c.capacity))
	return true
}

// continueEpisode returns the Grant after a cut, which is of StateOpen once no trader needs its share.
func (c *Controller) continueEpisode(measured load) Grant {
	if c.episode.cutCount == 1 && !measured.hasQueue() {
		// No batch of the burst has settled yet.
		return c.issued
	}
	rates, budget := c.episode.usage.measureDemand(c.issued.Share), measured.computeBudget(0)
	c.episode.spareCount++
	if spareFactor*rates.getMaxRate() >= c.issued.Share && measured.delay > measured.targetDelay/3 {
		c.episode.spareCount = 0
		if budget < spareFactor*measured.rate {
			c.episode.limitingCount++
		}
	}
	if !measured.hasQueue() && (c.episode.spareCount > holdBatches || c.episode.spareCount > 2 && measured.utilization < highUtilization) {
		return c.newOpenGrant()
	}
	return c.divideBudget(rates, budget, measured.computeBudget(kExtra))
}

// divideBudget limits the large traders to keep budget, and the small ones only to keep the higher smallBudget.
func (c *Controller) divideBudget(rates demand, budget, smallBudget float64) Grant {
	grant := c.newOpenGrant()
	grant.State, grant.BundleBatches = StateLimited, 1
	grant.Share = min(max(rates.findShare(budget), min(min(c.issued.Share, smallShare)*smallBudget/rates.sumRates(), smallShare), 1), grant.Share)
	grant.enforcedShare = max(grant.Share, c.issued.Share/2, c.issued.enforcedShare/historyBatches)
	if c.episode.limitingCount > holdBatches {
		grant.State = StateOverloaded
	}
	// Bundling two batches adds one to the latency, so it starts only when small traders would not fit otherwise.
	if grant.Share < smallShare || grant.Share == smallShare && c.issued.BundleBatches > 1 {
		grant.BundleBatches++
	}
	if grant.Share < 2 {
		// Too many traders are active for any share to limit them.
		grant.maxPendingUnits = min(int(budget), c.ceilingUnits)
	}
	return grant
}

func (c *Controller) issueGrant(grant Grant) {
	c.issued = grant
	if grant.State == StateOpen {
		c.episode = episode{}
	}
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

const drainBatches, usageDecay, kFilter, kSurplus, kExtra = 5, 0.6, 0.8, 1, 0.5
