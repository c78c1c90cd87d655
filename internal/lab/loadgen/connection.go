package loadgen

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/lab/fault/traderfault"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientconn"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

type trader struct {
	// model is guarded by connection.mutex.
	model      *workload.Trader
	connection *connection
	// forwarder sends the trader's duplicates through a second gateway.
	forwarder  *traderfault.Forwarder
	duplicates duplicateOrder
}

// connection is one SDK client and its traders.
type connection struct {
	generator   *Generator
	index       uint32
	credentials []clientcore.Trader
	client      *clientconn.Client
	injector    traderfault.Injector
	// deliver passes a frame to the socket that is sending. The lock of client guards it.
	deliver *func(frame []byte)
	// cold is nil if the connection is dialed before the load.
	cold *coldStart
	// skippedThrough is the last batch that a cold connection does not record.
	skippedThrough uint64
	// isReading is set once a cold connection is one of Generator.readers.
	isReading bool
	// seenBatch is the last batch of which everything is recorded, or math.MaxUint64 for a cold connection that is not open.
	seenBatch atomic.Uint64
	// mutex guards the traders' models, which a sender and the callbacks share.
	mutex sync.Mutex

	// Scratch space of the callbacks, which run one at a time.
	operations    []protocol.Operation
	intendedTimes []time.Duration
}

func (g *Generator) newConnection(index int, ids ...protocol.TraderID) *connection {
	added := &connection{generator: g, index: uint32(index)}
	for _, id := range ids {
		added.credentials = append(added.credentials, clientcore.Trader{ID: id, Key: workload.DeriveTraderKey(id)})
		g.traders[id] = trader{model: g.population.NewTrader(id), connection: added}
	}
	return added
}

// listGateways returns the connection's failover order, nearest first. The connections
// of one gateway fail over evenly to the others at equal distance.
func (c *connection) listGateways() []int {
	index, gatewayCount := int(c.index), len(c.generator.options.Network.Gateways)
	gateways := []int{index % gatewayCount}
	for i := range gatewayCount - 1 {
		gateways = append(gateways, (index+1+(index/gatewayCount+i)%(gatewayCount-1))%gatewayCount)
	}
	load := c.generator.options.Workload
	slices.SortStableFunc(gateways, func(a, b int) int {
		return cmp.Compare(load.GetSiteRoundTrip(index, a), load.GetSiteRoundTrip(index, b))
	})
	return gateways
}

func (c *connection) dial(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(clientconn.WithInterceptor(clientconn.WithInterceptor(ctx, c.delayFrames), c.injectFaults), dialTimeout)
	defer cancel()
	c.injector = traderfault.Injector{Clock: traderfault.RealClock{}, ChooseFault: c.generator.chooseFault, OnSubmit: c.forwardIfDuplicated, SignForgery: c.signForgery}
	c.client, err = clientconn.Dial(ctx, clientcore.Config{
		Network: c.generator.options.Network, Traders: c.credentials, Gateways: c.listGateways(),
		OnEnvelope: c.handleEnvelope, OnSettlement: c.handleSettlement,
		MaxOperationsPerEnvelope: c.generator.options.Workload.MaxOperationsPerEnvelope,
		VerifySettlements:        c.generator.options.Workload.VerifySettlements,
	})
	return err
}

func (c *connection) sendOperation(arrival workload.Arrival, refusals *refusalBuffer) {
	g := c.generator
	c.mutex.Lock()
	operation := g.traders[arrival.Trader].model.ChooseOperation(arrival)
	c.mutex.Unlock()
	g.pendingCount.Add(1)
	if err := c.enqueueOperation(arrival, operation); err != nil {
		if operation.Kind.IsCancel() {
			c.mutex.Lock()
			g.traders[arrival.Trader].model.HandleFailure(&operation)
			c.mutex.Unlock()
		}
		refusals.addRefusal(arrival, operation, err)
	}
}

func (c *connection) enqueueOperation(arrival workload.Arrival, operation protocol.Operation) error {
	if c.cold != nil && c.cold.dialErr != nil {
		return c.cold.dialErr
	}
	return c.client.Enqueue(arrival.Trader, int64(arrival.At), operation)
}

func (c *connection) handleEnvelope(envelope *clientcore.Envelope) {
	g := c.generator
	c.applyResults(envelope)
	c.forwardDeferredDuplicate(envelope)
	c.intendedTimes = c.intendedTimes[:0]
	for _, tag := range envelope.Tags {
		c.intendedTimes = append(c.intendedTimes, time.Duration(tag))
	}
	record := history.ConvertEnvelope(c.index, envelope, g.getClock().Start)
	record.IntendedAt = c.intendedTimes
	c.injector.CorrectRecord(&record, g.getClock().Start)
	if record.Behavior == history.BehaviorDuplicated {
		g.sealers.Delete(envelope.ID)
	}
	g.recorder.addRecord(record.Append)
	g.pendingCount.Add(-int64(len(envelope.Tags)))
}

// signForgery records envelope as one invalid cancel.
func (c *connection) signForgery(envelope *protocol.Envelope) {
	g := c.generator
	envelope.Sign(g.options.Network, workload.DeriveTraderKey(envelope.Trader))
	record := history.ConvertUntracked(c.index, g.options.Network, envelope, history.BehaviorBadReveal)
	record.Body, record.IntendedAt = protocol.AppendBody(nil, protocol.Operation{Kind: protocol.OperationCancelAll}), []time.Duration{g.getClock().Elapsed()}
	g.recorder.addRecord(record.Append)
}

func (c *connection) applyResults(envelope *clientcore.Envelope) {
	c.operations = envelope.AppendOperations(c.operations[:0])
	model := c.generator.traders[envelope.Trader].model
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i := range c.operations {
		if envelope.Status == clientcore.StatusApplied {
			model.HandleResult(&c.operations[i], envelope.Results[i])
		} else {
			model.HandleFailure(&c.operations[i])
		}
	}
}

func (c *connection) handleSettlement(settlement *clientcore.Settlement) {
	if c.cold != nil {
		if settlement.Batch <= c.skippedThrough && len(settlement.Traders) == 0 {
			return
		}
		c.allowReads()
	}
	record := history.ConvertSettlement(c.index, settlement, c.generator.getClock().Elapsed())
	c.generator.recorder.addRecord(record.Append)
	c.seenBatch.Store(settlement.Batch)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, records := range settlement.Traders {
		for record := range records.All() {
			if record.Kind == protocol.RecordFill {
				c.generator.traders[records.Trader].model.HandleFill(&record.Fill)
			}
		}
	}
}
