package ingest

import (
	"math"
	"time"

	"kiwara.example/kiwara/internal/gateway/credit"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// creditValidIntervals is how long a client keeps to a Credit that no other replaces.
const creditValidIntervals = 3

// creditControl connects package credit to the progress of the gateway's chunks.
type creditControl struct {
	environment    node.Environment
	network        *protocol.Network
	allocator      *credit.Allocator
	estimator      *credit.Estimator
	load           *credit.LoadSignal
	publishedBatch uint64
}

func newCreditControl(environment node.Environment, network *protocol.Network) *creditControl {
	parameters := &network.Parameters
	reservedRevealBytes := parameters.GatewayRevealBytes - getUnreservedRevealBytes(parameters) - maxRevealChunks*protocol.ChunkOverheadBytes
	// An envelope counts as at least 2 slots, and matchers hold two batches of a gateway's envelopes.
	maxPendingSlots := min(reservedRevealBytes/protocol.MaxBodyBytesPerSlot, 2*2*parameters.GatewayBatchEnvelopes)
	return &creditControl{
		environment: environment, network: network, load: credit.NewLoadSignal(len(network.Matchers), network.MaxFaulty()),
		allocator: credit.NewAllocator(maxPendingSlots, parameters.BatchInterval()), estimator: credit.NewEstimator(len(network.Matchers), network.Quorum()),
	}
}

// recordCut takes the chunks of a batch, which took those sent before closedAt. An empty batch
// also counts, since it shows the delay without a queue.
func (c *creditControl) recordCut(batch uint64, chunks []*pendingChunk, closedAt time.Duration) {
	units := 0
	for _, chunk := range chunks {
		c.allocator.ReleasePending(len(chunk.submissions), chunk.units)
		units, closedAt = units+chunk.units, max(closedAt, chunk.sentAt)
	}
	c.estimator.RecordCut(batch, units, closedAt)
}

// sumOverQuotaUnits returns the admitted units of each trader with an over_quota verdict.
func sumOverQuotaUnits(verdicts []protocol.Verdict, submissions []*Submission) map[*credit.Account]int {
	accounts, units := map[protocol.TraderID]*credit.Account{}, map[*credit.Account]int{}
	for i, verdict := range verdicts {
		if verdict.Code == protocol.VerdictOverQuota {
			trader := submissions[i].session.FindTrader(submissions[i].envelope.Trader)
			if trader != nil {
				accounts[trader.ID], units[trader.Credit] = trader.Credit, 0
			}
		}
	}
	for i := 0; i < len(submissions) && len(accounts) > 0; i++ {
		if account := accounts[submissions[i].envelope.Trader]; account != nil && verdicts[i].Code == protocol.VerdictAdmitted {
			units[account] += submissions[i].envelope.CreditUnits()
		}
	}
	return units
}

func (c *creditControl) recordSettlement(settledBatch uint64, latest *Cut, chain *chain) {
	pipeline := c.describePipeline(latest, chain)
	c.estimator.RecordSettlement(c.environment.Now(), settledBatch, pipeline)
	c.updateStall(latest, chain, pipeline)
}

func (c *creditControl) updateGrant(latest *Cut, chain *chain) {
	now, pipeline := c.environment.Now(), c.describePipeline(latest, chain)
	budgetUnits := c.estimator.UpdateBudget(now, pipeline)
	c.allocator.DivideBudget(now, pipeline.BatchInterval, budgetUnits, c.estimator.IsOverloaded(now))
	c.updateStall(latest, chain, pipeline)
	c.environment.Metrics().SetGauge("credit_level_units", c.allocator.GetGrant().Level)
}

func (c *creditControl) describePipeline(latest *Cut, chain *chain) credit.Pipeline {
	parameters := c.network.ParametersAt(latest.Batch + 1)
	pipeline := credit.Pipeline{BatchInterval: parameters.BatchInterval(), IsLimiting: c.allocator.GetGrant().IsLimiting}
	if _, pipeline.PendingUnits = c.allocator.GetPending(); latest.Epoch == 0 {
		pipeline.RevealWindow = parameters.RevealWindow()
	}
	if len(chain.chunks) > 0 {
		pipeline.PendingAge = c.environment.Now() - chain.chunks[0].sentAt
	}
	return pipeline
}

// updateStall measures a stall of settlement by the unsettled batches, and one of cuts by
// the age of the oldest chunk. The last fifth of the permitted backlog is left for cancels.
func (c *creditControl) updateStall(latest *Cut, chain *chain, pipeline credit.Pipeline) {
	backlog := max(latest.Batch-min(latest.Batch, c.publishedBatch), uint64(pipeline.PendingAge/pipeline.BatchInterval))
	switch maxBacklog := c.network.Parameters.MaxUnsettledBatches; {
	case backlog >= maxBacklog || len(chain.chunks) >= maxPendingChunks:
		c.allocator.SetStall(credit.StallCancels)
	case backlog >= maxBacklog-maxBacklog/5:
		c.allocator.SetStall(credit.StallOrders)
	default:
		c.allocator.SetStall(credit.NoStall)
	}
}

// describeGrant returns nil if grant limits nobody, unless isBusy: a client with a Credit flushes once per batch.
func describeGrant(grant *credit.Grant, isBusy bool) *kiwarav1.Credit {
	level, intervalMS := uint32(math.Ceil(grant.Level)), uint32(grant.Interval.Milliseconds())
	switch {
	case grant.Stall == credit.StallCancels:
		return &kiwarav1.Credit{ValidMs: intervalMS}
	case grant.Stall == credit.StallOrders:
		return &kiwarav1.Credit{CancelUnits: level, ValidMs: intervalMS}
	case grant.IsLimiting || isBusy:
		return &kiwarav1.Credit{OrderUnits: level, CancelUnits: level, ValidMs: creditValidIntervals * intervalMS}
	}
	return nil
}
