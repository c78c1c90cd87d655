package modelexchange

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// waitAndRead calls read, under the mutex and at the last batch, until it returns true. It waits during a failover.
func (c *Client) waitAndRead(ctx context.Context, read func() (isDone bool)) error {
	var clientErr error
	err := c.exchange.waitUntil(ctx, func() bool {
		clientErr = c.err
		if clientErr != nil || !c.isConnected() {
			return clientErr != nil
		}
		c.settledBatch = c.exchange.getLastBatch()
		return read()
	})
	return cmp.Or(err, clientErr)
}

func runQuery[Reply any](ctx context.Context, c *Client, read func() Reply) (reply Reply, err error) {
	err = c.waitAndRead(ctx, func() bool {
		reply = read()
		return true
	})
	return reply, err
}

// GetProgress returns the last batch as both the cut and the settled one.
func (c *Client) GetProgress(ctx context.Context) (*kiwarav1.Progress, error) {
	return runQuery(ctx, c, func() *kiwarav1.Progress {
		return &kiwarav1.Progress{CutBatch: c.settledBatch, SettledBatch: c.settledBatch}
	})
}

// GetTrader returns the accounts that trader has in the genesis.
func (c *Client) GetTrader(ctx context.Context, trader client.TraderID) (*kiwarav1.Trader, error) {
	accounts := &kiwarav1.AccountRange{}
	for _, earlier := range c.exchange.genesis.Traders[:trader+1] {
		accounts.First, accounts.Count = accounts.First+accounts.Count, uint64(earlier.AccountCount)
	}
	return runQuery(ctx, c, func() *kiwarav1.Trader {
		return &kiwarav1.Trader{Batch: c.settledBatch, Accounts: []*kiwarav1.AccountRange{accounts}}
	})
}

// GetCatalog returns the assets and instruments of the genesis.
func (c *Client) GetCatalog(ctx context.Context) (*client.Catalog, error) {
	catalog, err := runQuery(ctx, c, func() *kiwarav1.Catalog { return &kiwarav1.Catalog{Batch: c.settledBatch} })
	if err != nil {
		return nil, err
	}
	for _, asset := range c.exchange.genesis.Assets {
		catalog.Assets = append(catalog.Assets, &kiwarav1.Asset{Symbol: asset.Symbol, Decimals: uint32(asset.Decimals), IssuerAccount: uint64(asset.IssuerAccount)})
	}
	for _, instrument := range c.exchange.genesis.Instruments {
		catalog.Instruments = append(catalog.Instruments, &kiwarav1.Instrument{
			Symbol: instrument.Symbol, Base: uint32(instrument.Base), Quote: uint32(instrument.Quote),
			LotUnits: instrument.LotUnits, TickUnits: instrument.TickUnits, FeeRatePpm: instrument.FeeRatePPM,
		})
	}
	return client.NewCatalog(catalog)
}

// GetOpenOrders returns the orders of trader by increasing client order ID.
func (c *Client) GetOpenOrders(ctx context.Context, trader client.TraderID) (*kiwarav1.OpenOrders, error) {
	return runQuery(ctx, c, func() *kiwarav1.OpenOrders {
		reply := &kiwarav1.OpenOrders{Batch: c.settledBatch}
		for _, open := range c.exchange.listOpenOrders(trader) {
			converted := records.ConvertOrder(new(protocol.Order(open.Order)))
			reply.Orders = append(reply.Orders, &kiwarav1.OpenOrder{Order: converted, Remaining: open.Remaining, OpenedBatch: open.OpenedBatch})
		}
		return reply
	})
}

// ReadHistory yields the records that query selects. It ignores Account.
func (c *Client) ReadHistory(ctx context.Context, query client.HistoryQuery) iter.Seq2[*client.Settlement, error] {
	return func(yield func(*client.Settlement, error) bool) {
		settlements, err := runQuery(ctx, c, func() []*client.Settlement {
			return c.exchange.listSettlements(query.Trader, query.FirstBatch, cmp.Or(query.LastBatch, c.settledBatch))
		})
		if err != nil {
			yield(nil, err)
		}
		if query.NewestFirst {
			slices.Reverse(settlements)
		}
		for _, settlement := range settlements {
			settlement = filterRecords(settlement, &query)
			if settlement != nil && !yield(settlement, nil) {
				return
			}
		}
	}
}

// filterRecords takes the records of one trader, and returns nil if query selects none.
func filterRecords(settlement *client.Settlement, query *client.HistoryQuery) *client.Settlement {
	selected := client.TraderRecords{Trader: query.Trader}
	var reader protocol.RecordReader
	for reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: settlement.Traders[0].Encoded}); reader.Next(); {
		record := &reader.Record
		if (len(query.Kinds) == 0 || slices.Contains(query.Kinds, record.Kind)) && (query.ClientOrderID == nil || concernsOrder(record, *query.ClientOrderID)) {
			selected.Encoded = record.Append(selected.Encoded)
		}
	}
	if selected.Encoded == nil {
		return nil
	}
	return &client.Settlement{Batch: settlement.Batch, TimeMS: settlement.TimeMS, Traders: []client.TraderRecords{selected}}
}

func concernsOrder(record *protocol.Record, id uint64) bool {
	switch record.Kind {
	case protocol.RecordOrderOpened:
		return record.Order.ClientOrderID == id
	case protocol.RecordOrderRejected:
		return record.Rejection.ClientOrderID == id
	case protocol.RecordOrderClosed:
		return record.Closure.ClientOrderID == id
	default:
		return record.Kind == protocol.RecordFill && record.Fill.ClientOrderID == id
	}
}

// ProveRecords returns all records of trader in batch, without an encoded proof, if isSelected accepts one.
func (c *Client) ProveRecords(ctx context.Context, trader client.TraderID, batch uint64, isSelected func(*client.Record) bool) (*client.Proof, error) {
	for settlement, err := range c.ReadHistory(ctx, client.HistoryQuery{Trader: trader, FirstBatch: batch, LastBatch: batch}) {
		if err != nil {
			return nil, err
		}
		for record := range settlement.Traders[0].All() {
			if isSelected(record) {
				return &client.Proof{Batch: batch, TimeMS: settlement.TimeMS, Records: settlement.Traders[0]}, nil
			}
		}
	}
	return nil, &client.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_NOT_FOUND, Message: fmt.Sprintf("trader %d has no such record in batch %d", trader, batch)}
}
