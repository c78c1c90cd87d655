// Package disruptive implements the client faults: a trader that uses only the public API, and as much of it as the
// exchange allows. It retries whatever is refused until the fault ends.
package disruptive

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/workload"
)

const (
	retryInterval = 10 * time.Millisecond
	// restingShare is the part of a fault in which orders are placed for a mass cancel or a sweep.
	restingShare              = 0.75
	massCancelInstrumentCount = 4
)

// Client carries out one fault on one gateway.
type Client struct {
	workload.Disruptor
	Workload   *workload.Workload
	Population *workload.Population
	Network    *client.Network
	// SDK is the trader's connection. Its OnEnvelope callback must call HandleEnvelope.
	SDK *client.Client

	nextOrderID atomic.Uint64
	// pendingCount counts the operations without an outcome.
	pendingCount                        atomic.Int64
	settledCount, replyCount, dialCount atomic.Int64
	// succeededCount counts the operations with the result ok.
	succeededCount, closedCount atomic.Int64
	// tasks holds every goroutine of Run.
	tasks sync.WaitGroup
}

// Effect counts what the exchange did for a Client.
type Effect struct {
	SettledOperations, Replies, Connections int64
	// ClosedOrders is the number of resting orders that had been accepted when the mass cancel or the sweep succeeded.
	ClosedOrders int64
}

// GetEffect returns the counts so far.
func (c *Client) GetEffect() Effect {
	return Effect{c.settledCount.Load(), c.replyCount.Load(), c.dialCount.Load(), c.closedCount.Load()}
}

// IsDrained reports whether every operation sent so far has an outcome.
func (c *Client) IsDrained() bool { return c.pendingCount.Load() == 0 }

// HandleEnvelope takes the outcome of one of the client's envelopes.
func (c *Client) HandleEnvelope(envelope *client.Envelope) {
	if envelope.Status == client.StatusApplied {
		c.settledCount.Add(int64(len(envelope.Tags)))
	}
	for _, result := range envelope.Results {
		if result == client.ResultOK {
			c.succeededCount.Add(1)
		}
	}
	c.pendingCount.Add(-int64(len(envelope.Tags)))
}

// Run carries out the fault for duration, or until lifetime ends.
func (c *Client) Run(lifetime context.Context, duration time.Duration) {
	ctx, cancel := context.WithTimeout(lifetime, duration)
	defer cancel()
	resting, cancelResting := context.WithTimeout(ctx, time.Duration(restingShare*float64(duration)))
	defer cancelResting()
	defer c.tasks.Wait()
	switch c.Fault.Kind {
	case workload.FaultQueryFlood:
		c.floodQueries(ctx)
		c.restOrders(ctx, c.buildBid)
		<-ctx.Done()
		c.closeOrders(lifetime, client.NewCancelAll(client.OrderFilter{}))
	case workload.FaultStreamFlood:
		c.floodStreams(ctx)
	case workload.FaultMarketDataFlood:
		c.floodMarketData(ctx)
	case workload.FaultMassCancel:
		c.restOrders(resting, func(index int) client.Order { return c.buildDistinctAsk(index, massCancelInstrumentCount) })
		c.closeOrders(lifetime, client.NewCancelAll(client.OrderFilter{}))
	case workload.FaultSweep:
		c.restOrders(resting, c.buildSweptAsk)
		c.closeOrders(lifetime, c.buildSweep())
	case workload.FaultDust:
		c.sendDust(ctx)
	case workload.FaultRejectFlood:
		c.floodRejections(ctx)
	case workload.FaultCancelFlood:
		c.sendOperations(ctx, math.MaxInt, math.MaxInt, buildUselessCancel)
	case workload.FaultGrowingFlood:
		c.growFlood(ctx, duration, c.buildCrossingOrder)
	case workload.FaultChangingFlood:
		growing, cancelGrowing := context.WithTimeout(ctx, duration/2)
		defer cancelGrowing()
		c.growFlood(growing, duration/2, buildUselessCancel)
		c.sendOperations(ctx, math.MaxInt, math.MaxInt, c.buildCrossingOrder)
	}
}

// repeatConcurrently runs count loops of action until ctx ends, and pauses a loop after an error.
func (c *Client) repeatConcurrently(ctx context.Context, count int, action func() error) {
	for range count {
		c.tasks.Go(func() {
			for ctx.Err() == nil {
				if action() != nil {
					time.Sleep(retryInterval)
				}
			}
		})
	}
}

func waitUntil(ctx context.Context, condition func() bool) {
	for ctx.Err() == nil && !condition() {
		time.Sleep(retryInterval)
	}
}
