package demo

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	quoteLevelCount = 5
	// maxDriftTicks keeps prices close enough to their centers for the example order to fill.
	maxDriftTicks = 150
	// maxPendingEnvelopes pauses the simulated traders while settlement is stalled.
	maxPendingEnvelopes = 50
)

// simulator generates the orders of one market maker and a few takers.
type simulator struct {
	random *rand.Rand
	// driftTicks is each instrument's fair price minus its center, a bounded random walk.
	driftTicks  []int64
	lastOrderID uint64
}

func newSimulator(seed uint64) *simulator {
	return &simulator{random: rand.New(rand.NewPCG(seed, 0)), driftTicks: make([]int64, len(markets))}
}

// chooseOperations returns one batch's operations for each trader that has some.
func (s *simulator) chooseOperations() map[protocol.TraderID][]client.Operation {
	operations := map[protocol.TraderID][]client.Operation{marketMakerID: {client.NewCancelAll(client.OrderFilter{})}}
	for instrument := range protocol.InstrumentID(len(markets)) {
		s.driftTicks[instrument] = min(max(s.driftTicks[instrument]+s.random.Int64N(5)-2, -maxDriftTicks), maxDriftTicks)
		for _, side := range []client.Side{client.Buy, client.Sell} {
			for level := range int64(quoteLevelCount) {
				quote := s.buildOrder(marketMakerID, instrument, side, -1-2*level)
				quote.TimeInForce = client.GoodTillCancelled
				operations[marketMakerID] = append(operations[marketMakerID], client.NewPlaceOrder(quote))
			}
			// Even takers buy and odd takers sell, so that none crosses its own order.
			for taker := firstTakerID + protocol.TraderID(side)%2; taker < traderCount; taker += 2 {
				order := s.buildOrder(taker, instrument, side, s.random.Int64N(13)-6)
				operations[taker] = append(operations[taker], client.NewPlaceOrder(order))
			}
		}
	}
	return operations
}

// buildOrder returns a one-batch order whose limit is aggressionTicks beyond the fair price.
func (s *simulator) buildOrder(trader protocol.TraderID, instrument protocol.InstrumentID, side client.Side, aggressionTicks int64) client.Order {
	if side == client.Sell {
		aggressionTicks = -aggressionTicks
	}
	s.lastOrderID++
	return client.Order{
		ClientOrderID: s.lastOrderID, Account: getAccount(trader), Instrument: instrument, Side: side, TimeInForce: client.OneBatch,
		Price: markets[instrument].centerTicks + s.driftTicks[instrument] + aggressionTicks, Quantity: 1 + s.random.Int64N(40),
	}
}

// simulateTrading sends the simulated traders' operations once per batch interval until ctx ends.
func (d *Demo) simulateTrading(ctx context.Context) error {
	pendingEnvelopes := make(chan struct{}, maxPendingEnvelopes)
	connection, err := client.Dial(ctx, client.Config{
		Network: d.Cluster.Network(), Traders: d.traders[marketMakerID:],
		BundleInterval: -1, // Each Submit gets its own envelope.
		OnEnvelope:     func(*client.Envelope) { <-pendingEnvelopes }, OnSettlement: d.recordSettlement,
	})
	if err != nil {
		return err
	}
	defer connection.Close()
	generator := newSimulator(rand.Uint64())
	for range time.Tick(d.Cluster.Network().Parameters.BatchInterval()) {
		for trader, operations := range generator.chooseOperations() {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case pendingEnvelopes <- struct{}{}:
			}
			_, err := connection.Submit(trader, operations...)
			if failure, isFailure := errors.AsType[*client.EnvelopeError](err); isFailure && failure.Status == client.StatusRefused {
				<-pendingEnvelopes // There is no credit while settlement has stopped.
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}
