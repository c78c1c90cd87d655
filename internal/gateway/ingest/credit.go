package ingest

import (
	"math"
	"time"

	"kiwara.example/kiwara/internal/gateway/credit"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// creditValidIntervals is how long a client keeps to a Credit that no other replaces.
const creditValidIntervals = 5

// pausedUnits is the rate during a pause, which leaves a light trader its envelope.
const pausedUnits = 8

// maxPausedSessions bounds the messages of one pause. The busiest clients tend to come first.
const maxPausedSessions = 1024

// creditControl connects package credit to the progress of the gateway's chunks.
type creditControl struct {
	environment    node.Environment
	network        *protocol.Network
	controller     *credit.Controller
	publishedBatch uint64
	publishedAt    time.Duration
}

func newCreditControl(environment node.Environment, network *protocol.Network) *creditControl {
	parameters := &network.Parameters
	reservedRevealBytes := parameters.GatewayRevealBytes - getUnreservedRevealBytes(parameters) - maxRevealChunks*protocol.ChunkOverheadBytes
	// An envelope counts as at least 2 slots, and matchers hold two batches of a gateway's envelopes.
	maxPendingSlots := min(reservedRevealBytes/protocol.MaxBodyBytesPerSlot, 2*2*parameters.GatewayBatchEnvelopes)
	return &creditControl{
		environment: environment, network: network,
		controller: credit.NewController(len(network.Matchers), network.Quorum(), maxPendingSlots, parameters.BatchInterval()),
	}
}

// recordCut takes the chunks that notice includes, which are those sent before closedAt.
func (c *creditControl) recordCut(notice *protocol.CutNotice, chunks []*pendingChunk, closedAt time.Duration) {
	header, verdicts := &notice.Certificate.Header, notice.Verdicts
	for _, chunk := range chunks {
		for i, included := range chunk.submissions {
			c.controller.RecordEnvelope(included.account, &included.envelope, verdicts[i].Code)
		}
		c.controller.ReleasePending(len(chunk.submissions), chunk.units)
		verdicts, closedAt = verdicts[len(chunk.submissions):], max(closedAt, chunk.sentAt)
	}
	parameters := c.network.ParametersAt(header.Batch)
	cut := credit.Cut{Batch: header.Batch, TimeMS: header.TimeMS, ClosedAt: closedAt, Interval: parameters.BatchInterval(), GatewayCount: c.network.GatewayCountAt(header.Batch)}
	if header.Epoch == 0 {
		cut.RevealWindow = parameters.RevealWindow()
	}
	c.controller.RecordCut(c.environment.Now(), cut)
	c.environment.Metrics().SetGauge("credit_level_units", c.controller.GetGrant().GetDefaultRate())
}

// updateStall measures a stall of settlement by the unsettled batches, and one of cuts by
// the age of the oldest chunk. The last fifth of the permitted backlog is left for cancels.
func (c *creditControl) updateStall(latest *Cut, chain *chain) {
	backlog := latest.Batch - min(latest.Batch, c.publishedBatch)
	now, parameters := c.environment.Now(), c.network.ParametersAt(latest.Batch+1)
	backlog = max(backlog, uint64(chain.getPendingAge()/parameters.BatchInterval()))
	if c.controller.HasSmallBacklog() {
		// Light traffic goes on while batches settle at all, even if each waits for a long reveal window.
		backlog = min(backlog, uint64((now-c.publishedAt)/max(parameters.BatchInterval(), parameters.RevealWindow()/2)))
	}
	switch maxBacklog := c.network.Parameters.MaxUnsettledBatches; {
	case backlog >= maxBacklog || len(chain.chunks) >= maxPendingChunks:
		c.controller.SetStall(credit.StallCancels)
	case backlog >= maxBacklog-maxBacklog/5:
		c.controller.SetStall(credit.StallOrders)
	default:
		c.controller.SetStall(credit.NoStall)
	}
}

func (c *chain) getPendingAge() time.Duration {
	if len(c.chunks) == 0 {
		return 0
	}
	return c.environment.Now() - c.chunks[0].sentAt
}

// pauseIfOverrun makes the clients of a surge hold their operations until the next cut shows whether it is an overload.
func (i *Ingest) pauseIfOverrun() {
	if !i.control.controller.TryPause(i.chain.getPendingAge()) {
		return
	}
	failure, paused := i.describeOverload(), map[*session.Session]bool{}
	for _, chunk := range i.chain.chunks {
		for _, pending := range chunk.submissions {
			if len(paused) < maxPausedSessions && !paused[pending.session] {
				paused[pending.session] = true
				i.refuseEnvelopes(pending.session, nil, failure)
			}
		}
	}
}

// DescribeGrant returns what grant means for the traders of client, or nil if they have the default credit.
func DescribeGrant(grant *credit.Grant, client *session.Session) *kiwarav1.Credit {
	intervalMS, cancelUnits := uint32(grant.Interval.Milliseconds()), uint32(grant.CancelRate)
	switch {
	case grant.Stall == credit.StallCancels:
		return &kiwarav1.Credit{ValidMs: intervalMS}
	case grant.Stall == credit.StallOrders:
		return &kiwarav1.Credit{CancelUnits: cancelUnits, ValidMs: intervalMS}
	case grant.IsPaused:
		return &kiwarav1.Credit{OrderUnits: pausedUnits, CancelUnits: cancelUnits, ValidMs: 2 * intervalMS, BundleBatches: uint32(max(grant.BundleBatches, 1))}
	}
	var traderCredits []*kiwarav1.TraderCredit
	for trader, rate := range grant.ListRates() {
		if client.FindTrader(trader) != nil {
			traderCredits = append(traderCredits, &kiwarav1.TraderCredit{Trader: uint32(trader), OrderUnits: uint32(math.Round(rate))})
		}
	}
	if traderCredits == nil && grant.BundleBatches == 0 && grant.GetDefaultRate() == protocol.DefaultCreditUnits {
		return nil
	}
	return &kiwarav1.Credit{
		OrderUnits: uint32(math.Round(grant.GetDefaultRate())), CancelUnits: cancelUnits, ValidMs: creditValidIntervals * intervalMS,
		BundleBatches: uint32(grant.BundleBatches), Overloaded: grant.IsOverloaded, TraderCredits: traderCredits,
	}
}
