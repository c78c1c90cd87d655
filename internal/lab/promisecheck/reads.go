package promisecheck

import (
	"context"
	"fmt"
	"maps"

	"kiwara.example/kiwara/client"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// readRecord is the answer to one query.
type readRecord struct {
	trader client.TraderID
	// seenBatch is the highest batch that the client had received before the request.
	seenBatch, batch uint64
	// reply is a *kiwarav1.Balances, *kiwarav1.OpenOrders, *kiwarav1.Depth or *client.Proof.
	reply any
}

type queryReply interface{ GetBatch() uint64 }

func getWatchedInstrument(trader client.TraderID) client.InstrumentID {
	return client.InstrumentID(trader % instrumentCount)
}

func (s *session) readState(ctx context.Context, trader client.TraderID) error {
	for _, runQuery := range []func() (queryReply, error){
		func() (queryReply, error) { return s.sender.GetBalances(ctx, trader, client.AccountID(trader)) },
		func() (queryReply, error) { return s.sender.GetOpenOrders(ctx, trader) },
		func() (queryReply, error) { return s.sender.GetDepth(ctx, getWatchedInstrument(trader)) },
	} {
		seenBatch := max(s.streamBatch.Load(), s.readBatch)
		reply, err := runQuery()
		if err != nil {
			return fmt.Errorf("read the state of trader %d: %w", trader, err)
		}
		s.reads, s.readBatch = append(s.reads, readRecord{trader, seenBatch, reply.GetBatch(), reply}), max(s.readBatch, reply.GetBatch())
	}
	return nil
}

// proveBalances reads at a snapshot batch, which may precede what the client has seen.
func (s *session) proveBalances(ctx context.Context, trader client.TraderID) error {
	proof, err := s.sender.ProveBalances(ctx, trader, client.AccountID(trader), 1)
	if err != nil {
		return fmt.Errorf("prove the balances of trader %d: %w", trader, err)
	}
	s.reads, s.readBatch = append(s.reads, readRecord{trader: trader, batch: proof.Batch, reply: proof}), max(s.readBatch, proof.Batch)
	return nil
}

func (c *batchChecker) checkRead(read readRecord) {
	c.report.ReadCount++
	if read.batch < read.seenBatch {
		c.report.addViolation("P4 stale read", "trader %d read batch %d after batch %d", read.trader, read.batch, read.seenBatch)
	}
	trader := &c.traders[read.trader]
	// The maps hold amounts by asset, or open lots by client order ID or by price, which is negative for asks.
	actual, expected := map[int64]int64{}, map[int64]int64{}
	switch reply := read.reply.(type) {
	case *kiwarav1.Balances:
		expected = trader.copyBalances()
		for _, balance := range reply.Balances {
			actual[int64(balance.Asset)] += balance.Amount
			c.checkReserved(read, balance)
		}
	case *client.Proof:
		expected = trader.copyBalances()
		for _, balance := range reply.Balances {
			actual[int64(balance.Asset)] += balance.Amount
		}
	case *kiwarav1.OpenOrders:
		for id, order := range trader.orders {
			expected[int64(id)] = order.Quantity
		}
		for _, order := range reply.Orders {
			actual[int64(order.Order.GetClientOrderId())] += order.Remaining
		}
	case *kiwarav1.Depth:
		levels := &c.books[getWatchedInstrument(read.trader)]
		for level := range int64(priceCount) {
			expected[minPrice+level], expected[-minPrice-level] = levels[client.Buy][level], levels[client.Sell][level]
		}
		for _, bid := range reply.Bids {
			actual[bid.Price] += bid.Quantity
		}
		for _, ask := range reply.Asks {
			actual[-ask.Price] += ask.Quantity
		}
	}
	for key := range expected {
		actual[key] += 0 // A reply omits zeros.
	}
	if !maps.Equal(actual, expected) {
		c.report.addViolation("P4 read", "trader %d read the %T %v at batch %d, expected %v", read.trader, read.reply, actual, read.batch, expected)
	}
}

func (c *batchChecker) checkReserved(read readRecord, balance *kiwarav1.Balance) {
	// Partly filled buys can reserve more than the balance, of which nothing is then available.
	expected := min(c.traders[read.trader].reserved[balance.Asset%assetCount], max(0, balance.Amount))
	if balance.Reserved != expected || balance.Available != balance.Amount-expected {
		c.report.addViolation("P4 reserved", "trader %d read %v at batch %d, expected %d reserved units", read.trader, balance, read.batch, expected)
	}
}

func (t *traderModel) copyBalances() map[int64]int64 {
	amounts := map[int64]int64{}
	for asset, amount := range t.balances {
		amounts[int64(asset)] = amount
	}
	return amounts
}
