package ingest

import (
	"math"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/flow"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// flowControl connects package flow to the progress of the gateway's chunks.
type flowControl struct {
	*flow.Controller
	environment    node.Environment
	network        *protocol.Network
	meter          *flow.Meter
	publishedBatch uint64
	publishedAt    time.Duration
	// resumedAt is the arrival of the first cut after an outage. The age of a chunk does not include that outage.
	resumedAt time.Duration
}

func newFlowControl(environment node.Environment, network *protocol.Network) *flowControl {
	parameters := &network.Parameters
	// Matchers hold two batches of a gateway's envelopes, each of which has at least one slot.
	ceilingUnits := min(getReservedRevealBytes(parameters)/protocol.MaxBodyBytesPerSlot, 2*parameters.GatewayBatchEnvelopes*(protocol.EnvelopeCreditUnits+1))
	return &flowControl{Controller: flow.NewController(network, ceilingUnits), environment: environment, network: network, meter: flow.NewMeter(environment, network)}
}

// recordCut takes the chunks that header includes, which are those sent before closedAt.
func (c *flowControl) recordCut(header *protocol.CutHeader, chunks []*pendingChunk, closedAt time.Duration) {
	cut := flow.Cut{Header: header, ClosedAt: closedAt, Envelopes: visitEnvelopes(chunks), Utilization: c.meter.MeasureUtilization()}
	for _, chunk := range chunks {
		c.ReleasePending(len(chunk.submissions), chunk.units)
		cut.Units, cut.ClosedAt = cut.Units+chunk.units, max(cut.ClosedAt, chunk.sentAt)
	}
	c.RecordCut(c.environment.Now(), cut)
	c.environment.Metrics().SetGauge("credit_level_units", c.GetGrant().Share)
}

func visitEnvelopes(chunks []*pendingChunk) flow.VisitEnvelopes {
	return func(visit func(*flow.Account, int)) {
		for _, chunk := range chunks {
			for _, included := range chunk.submissions {
				visit(included.account, included.envelope.CreditUnits())
			}
		}
	}
}

// limitBurst tells the sessions that await an acknowledgment of a Grant that cannot wait for it.
func (i *Ingest) limitBurst() {
	chunks := i.chain.chunks
	if len(chunks) == 0 || !i.control.TryLimitBurst(i.loop.Now()-chunks[0].sentAt, visitEnvelopes(chunks)) {
		return
	}
	failure, isTold := i.describeOverload(), sessionSet{}
	for _, chunk := range chunks {
		for _, pending := range chunk.submissions {
			if !isTold[pending.session] {
				isTold[pending.session] = true
				i.refuseEnvelopes(pending.session, nil, failure)
			}
		}
	}
}

// updateStall applies the backlog bound to the age of the oldest chunk, and to the unsettled batches while none settles.
// Each batch may wait for a long reveal window.
func (c *flowControl) updateStall(cutBatch uint64, chain *chain) {
	now, parameters := c.environment.Now(), c.network.ParametersAt(cutBatch+1)
	batchTime := max(parameters.BatchInterval(), parameters.RevealWindow()/2)
	backlog := min(cutBatch-min(cutBatch, c.publishedBatch), uint64((now-c.publishedAt)/batchTime))
	if len(chain.chunks) > 0 {
		backlog = max(backlog, uint64((now-max(chain.chunks[0].sentAt, c.resumedAt))/batchTime))
	}
	if len(chain.chunks) >= maxPendingChunks {
		backlog = math.MaxUint64
	}
	c.SetBacklog(backlog)
}

// DescribeGrant returns grant as a client message.
func DescribeGrant(grant *flow.Grant) *kiwarav1.Credit {
	const openValidity = time.Minute
	credit := &kiwarav1.Credit{OrderUnits: uint32(math.Round(grant.Share)), CancelUnits: protocol.DefaultCancelUnits, ValidMs: uint32(openValidity.Milliseconds())}
	if grant.BundleBatches > 0 {
		credit.BundleBatches, credit.ValidMs = uint32(grant.BundleBatches), uint32(grant.GetLifetime().Milliseconds())
	}
	switch grant.State {
	case flow.StateOverloaded:
		credit.Overloaded, credit.ValidMs = true, uint32(grant.GetLifetime().Milliseconds())
	case flow.StateStalled:
		return &kiwarav1.Credit{CancelUnits: credit.CancelUnits, ValidMs: uint32(grant.Interval.Milliseconds())}
	case flow.StateClosed:
		return &kiwarav1.Credit{ValidMs: uint32(grant.Interval.Milliseconds())}
	}
	return credit
}
