package disruptive

import (
	"context"
	"math"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/workload"
)

// sendOperations sends count operations as fast as the SDK accepts them, with up to maxPending or a batch's quota pending.
func (c *Client) sendOperations(ctx context.Context, count, maxPending int, build func(index int) client.Operation) {
	quotaSlots, _ := c.GetLimits(&c.Network.Parameters)
	quota := int64(min(maxPending, quotaSlots))
	for index := 0; index < count && ctx.Err() == nil; index++ {
		operation := build(index)
		waitUntil(ctx, func() bool {
			if c.pendingCount.Add(1) <= quota && c.SDK.Enqueue(c.Trader, 0, operation) == nil {
				return true
			}
			c.pendingCount.Add(-1)
			return false
		})
	}
}

// buildBid spreads bids over the trader's accounts and all instruments, 7% below the market.
func (c *Client) buildBid(index int) client.Order {
	firstAccount, accountCount := c.Population.AccountRange(c.Trader)
	return client.Order{
		ClientOrderID: c.nextOrderID.Add(1), Account: firstAccount + client.AccountID(index%accountCount),
		Instrument: client.InstrumentID(index % c.Workload.Instruments), Side: client.Buy, TimeInForce: client.GoodTillCancelled,
		Price: c.Population.ReferencePriceTicks()*93/100 - int64(index%101), Quantity: 1,
	}
}

// buildDistinctAsk gives each index a price of its own, above the other traders' quotes, in the first instrumentCount
// instruments. It leaves the trader's first account free to buy.
func (c *Client) buildDistinctAsk(index, instrumentCount int) client.Order {
	firstAccount, accountCount := c.Population.AccountRange(c.Trader)
	return client.Order{
		ClientOrderID: c.nextOrderID.Add(1), Account: firstAccount + client.AccountID(1+index%(accountCount-1)),
		Instrument: client.InstrumentID(index % min(instrumentCount, c.Workload.Instruments)), Side: client.Sell, TimeInForce: client.GoodTillCancelled,
		Price: 2*c.Population.ReferencePriceTicks() + int64(index), Quantity: 1,
	}
}

// buildSweptAsk is buildDistinctAsk for the first instrument. Its prices repeat as often as the band requires.
func (c *Client) buildSweptAsk(index int) client.Order {
	order := c.buildDistinctAsk(index, 1)
	lowestTicks, priceCount := c.Population.GetSweepPrices()
	order.Price = lowestTicks + int64(index)%priceCount
	return order
}

// buildSweep buys every ask of the first instrument, the other traders' too.
func (c *Client) buildSweep() client.Operation {
	const sweepLots = 1 << 28
	_, openOrders := c.GetLimits(&c.Network.Parameters)
	_, priceCount := c.Population.GetSweepPrices()
	order := c.buildSweptAsk(int(min(int64(openOrders), priceCount-1)))
	order.Account, _ = c.Population.AccountRange(c.Trader)
	order.Side, order.TimeInForce, order.Quantity = client.Buy, client.OneBatch, sweepLots
	return client.NewPlaceOrder(order)
}

func (c *Client) buildUnfundedOrder(index int) client.Operation {
	order := c.buildBid(index)
	order.Quantity = workload.UnfundedLots
	return client.NewPlaceOrder(order)
}

// restOrders leaves room for one more order under the trader's limit.
func (c *Client) restOrders(ctx context.Context, build func(index int) client.Order) {
	_, openOrders := c.GetLimits(&c.Network.Parameters)
	c.sendOperations(ctx, openOrders-1, math.MaxInt, func(index int) client.Operation { return client.NewPlaceOrder(build(index)) })
}

// closeOrders repeats operation, which closes the resting orders in one batch, until it has succeeded.
func (c *Client) closeOrders(ctx context.Context, operation client.Operation) {
	waitUntil(ctx, c.IsDrained)
	orderCount := c.succeededCount.Load()
	for ctx.Err() == nil {
		c.sendOperations(ctx, 1, 1, func(int) client.Operation { return operation })
		waitUntil(ctx, c.IsDrained)
		if c.succeededCount.Load() > orderCount {
			c.closedCount.Store(orderCount)
			return
		}
	}
}

// sendDust alternates between the trader's own accounts and everyone else's.
func (c *Client) sendDust(ctx context.Context) {
	source, accountCount := c.Population.AccountRange(c.Trader)
	c.sendOperations(ctx, math.MaxInt, math.MaxInt, func(index int) client.Operation {
		asset, round := workload.BaseAsset(client.InstrumentID(index/2%c.Workload.Instruments)), index/2/c.Workload.Instruments
		destination := source + client.AccountID(1+round%(accountCount-1))
		if index%2 == 1 {
			destination = client.AccountID(c.Workload.Accounts - 1 - round%c.Workload.Accounts)
		}
		return client.NewTransfer(source, destination, asset, 1)
	})
}

func (c *Client) floodRejections(ctx context.Context) {
	key := client.GenerateKey().PublicKey()
	c.sendOperations(ctx, math.MaxInt, math.MaxInt, func(index int) client.Operation {
		switch index % 16 {
		case 0:
			return client.NewAddKey(key, true)
		case 1:
			return client.NewRevokeKey(key)
		default:
			return c.buildUnfundedOrder(index)
		}
	})
}

// growFlood raises its rate evenly from nothing to the trader's quota per batch within duration.
func (c *Client) growFlood(ctx context.Context, duration time.Duration, build func(index int) client.Operation) {
	quotaSlots, _ := c.GetLimits(&c.Network.Parameters)
	start, totalCount := time.Now(), float64(quotaSlots)*float64(duration)/float64(c.Network.Parameters.BatchInterval())/2
	c.sendOperations(ctx, math.MaxInt, math.MaxInt, func(index int) client.Operation {
		dueAt := start.Add(time.Duration(math.Sqrt(float64(index)/totalCount) * float64(duration)))
		waitUntil(ctx, func() bool { return time.Now().After(dueAt) })
		return build(index)
	})
}

// buildUselessCancel is the cheapest operation to clear, since its order does not exist.
func buildUselessCancel(int) client.Operation { return client.NewCancelOrder(math.MaxInt64) }

// buildCrossingOrder pairs one-lot buys and sells of different accounts, so that each order can fill and change two balances.
func (c *Client) buildCrossingOrder(index int) client.Operation {
	const fundedInstrumentCount = 8
	order := c.buildBid(index)
	order.Instrument, order.TimeInForce = client.InstrumentID(index/2%min(fundedInstrumentCount, c.Workload.Instruments)), client.OneBatch
	order.Price = c.Population.ReferencePriceTicks() * 101 / 100
	if index%2 == 1 {
		order.Side, order.Price = client.Sell, c.Population.ReferencePriceTicks()*99/100
	}
	return client.NewPlaceOrder(order)
}
