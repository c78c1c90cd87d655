package disruptive

import (
	"context"
	"math"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/workload"
)

// These are the default limits of the market rules. Orders beyond them would fail, and the trader would be throttled
// long before its maximum of open orders.
const (
	maxRestingOrdersPerBatch = 1 << 16
	maxOrderGrowthPerBatch   = 1 << 13
)

// sendOperations sends count operations as fast as the SDK accepts them, with up to maxPending or a batch's quota pending.
func (c *Client) sendOperations(ctx context.Context, count, maxPending int, build func(index int) client.Operation) {
	quota := int64(min(maxPending, int(c.Network.Parameters.TraderQuotaSlots)))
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

// buildOrder spreads bids over the trader's accounts and all instruments, 7% below the market.
func (c *Client) buildOrder(index int) client.Order {
	firstAccount, accountCount := c.Population.AccountRange(c.Trader)
	return client.Order{
		ClientOrderID: c.nextOrderID.Add(1), Account: firstAccount + client.AccountID(index%accountCount),
		Instrument: client.InstrumentID(index % c.Workload.Instruments), Side: client.Buy, TimeInForce: client.GoodTillCancelled,
		Price: c.Population.ReferencePriceTicks()*93/100 - int64(index%101), Quantity: 1,
	}
}

func (c *Client) buildUnfundedOrder(index int) client.Operation {
	order := c.buildOrder(index)
	order.Quantity = workload.UnfundedLots
	return client.NewPlaceOrder(order)
}

func (c *Client) restOrders(ctx context.Context) {
	start := time.Now()
	c.sendOperations(ctx, c.Network.Parameters.MaxOpenOrdersPerTrader, maxRestingOrdersPerBatch, func(index int) client.Operation {
		if excess := index - maxRestingOrdersPerBatch; excess >= 0 && excess%maxOrderGrowthPerBatch == 0 {
			due := start.Add(time.Duration(1+excess/maxOrderGrowthPerBatch) * c.Network.Parameters.BatchInterval())
			waitUntil(ctx, func() bool { return time.Now().After(due) })
		}
		return client.NewPlaceOrder(c.buildOrder(index))
	})
}

// cancelOrders closes all orders in one batch, and repeats the cancel until it has been applied.
func (c *Client) cancelOrders(ctx context.Context) {
	waitUntil(ctx, c.IsDrained)
	for countBefore := c.settledCount.Load(); ctx.Err() == nil && c.settledCount.Load() == countBefore; {
		c.sendOperations(ctx, 1, 1, func(int) client.Operation { return client.NewCancelAll(client.OrderFilter{}) })
		waitUntil(ctx, c.IsDrained)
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
