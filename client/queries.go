package client

import (
	"cmp"
	"context"

	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// GetBalances returns the non-zero balances of one or more accounts of trader. Like every query, it
// reflects one settled batch, which it names and which is not older than SettledBatch.
func (c *Client) GetBalances(ctx context.Context, trader TraderID, accounts ...AccountID) (*kiwarav1.Balances, error) {
	return c.connection.GetBalances(ctx, trader, accounts...)
}

// GetTrader returns the keys, accounts, status and provisioned limits of trader.
func (c *Client) GetTrader(ctx context.Context, trader TraderID) (*kiwarav1.Trader, error) {
	return clientconn.Pager[kiwarav1.Trader]{
		BuildRequest: func(previous *kiwarav1.Trader, batch *uint64) *kiwarav1.ClientMessage {
			request := &kiwarav1.GetTrader{Trader: uint32(trader), FirstAccount: previous.GetNextAccount(), Limit: clientconn.PageLimit, Batch: batch}
			return &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetTrader{GetTrader: request}}
		},
		GetPage: (*kiwarav1.ServerMessage).GetTrader,
		AppendPage: func(whole, page *kiwarav1.Trader) (uint64, bool) {
			whole.Batch, whole.Keys, whole.Status, whole.Limits = page.Batch, page.Keys, page.Status, page.Limits
			whole.Accounts = append(whole.Accounts, page.Accounts...)
			whole.AccountStatuses, whole.Holders = append(whole.AccountStatuses, page.AccountStatuses...), append(whole.Holders, page.Holders...)
			return page.Batch, page.NextAccount != nil
		},
	}.ReadAll(ctx, c.connection)
}

// GetKeys returns the keys of trader. Unlike GetTrader, it reads at most one account.
func (c *Client) GetKeys(ctx context.Context, trader TraderID) ([]*kiwarav1.TraderKey, error) {
	body := &kiwarav1.ClientMessage_GetTrader{GetTrader: &kiwarav1.GetTrader{Trader: uint32(trader), Limit: 1}}
	page, err := clientconn.RunQuery(ctx, c.connection, &kiwarav1.ClientMessage{Body: body}, (*kiwarav1.ServerMessage).GetTrader)
	return page.GetKeys(), err
}

// GetOpenOrders returns all open orders of trader at one batch, by increasing client order ID.
func (c *Client) GetOpenOrders(ctx context.Context, trader TraderID) (*kiwarav1.OpenOrders, error) {
	return clientconn.Pager[kiwarav1.OpenOrders]{
		BuildRequest: func(previous *kiwarav1.OpenOrders, batch *uint64) *kiwarav1.ClientMessage {
			request := &kiwarav1.GetOpenOrders{Trader: uint32(trader), FirstOrderId: previous.GetNextOrderId(), Limit: clientconn.PageLimit, Batch: batch}
			return &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetOpenOrders{GetOpenOrders: request}}
		},
		GetPage: (*kiwarav1.ServerMessage).GetOpenOrders,
		AppendPage: func(whole, page *kiwarav1.OpenOrders) (uint64, bool) {
			whole.Batch, whole.Orders = page.Batch, append(whole.Orders, page.Orders...)
			return page.Batch, page.NextOrderId != nil
		},
	}.ReadAll(ctx, c.connection)
}

// GetOpenOrder returns the open order of trader with clientOrderID, or no order. Unlike GetOrderStatus, it never searches the history.
func (c *Client) GetOpenOrder(ctx context.Context, trader TraderID, clientOrderID uint64) (*kiwarav1.OpenOrders, error) {
	body := &kiwarav1.ClientMessage_GetOpenOrders{GetOpenOrders: &kiwarav1.GetOpenOrders{Trader: uint32(trader), FirstOrderId: clientOrderID, Limit: 1}}
	page, err := clientconn.RunQuery(ctx, c.connection, &kiwarav1.ClientMessage{Body: body}, (*kiwarav1.ServerMessage).GetOpenOrders)
	if err != nil {
		return nil, err
	}
	page.NextOrderId = nil
	if len(page.Orders) > 0 && page.Orders[0].GetOrder().GetClientOrderId() != clientOrderID {
		page.Orders = nil
	}
	return page, nil
}

// GetOrderStatus finds the latest order of trader with clientOrderID in the settled history up to the result's Batch.
func (c *Client) GetOrderStatus(ctx context.Context, trader TraderID, clientOrderID uint64) (*kiwarav1.OrderStatus, error) {
	request := &kiwarav1.GetOrderStatus{Trader: uint32(trader), ClientOrderId: clientOrderID}
	var rejectedReplacement *kiwarav1.OrderStatus
	var searchedBatch uint64
	for {
		body := &kiwarav1.ClientMessage_GetOrderStatus{GetOrderStatus: request}
		status, err := clientconn.RunQuery(ctx, c.connection, &kiwarav1.ClientMessage{Body: body}, (*kiwarav1.ServerMessage).GetOrderStatus)
		if err != nil || status.State == kiwarav1.OrderState_ORDER_STATE_OPEN {
			return status, err
		}
		// A continued search reads only older batches, whichever batch its reply names.
		searchedBatch = cmp.Or(searchedBatch, status.Batch)
		status.Batch = searchedBatch
		if status.State != kiwarav1.OrderState_ORDER_STATE_UNKNOWN {
			return status, nil
		}
		if rejectedReplacement == nil && status.StateBatch != 0 {
			rejectedReplacement = &kiwarav1.OrderStatus{
				Batch: status.Batch, State: kiwarav1.OrderState_ORDER_STATE_REJECTED, StateBatch: status.StateBatch, RejectCode: status.RejectCode,
			}
		}
		if status.NextBatch == 0 {
			return cmp.Or(rejectedReplacement, status), nil
		}
		request.LastBatch = status.NextBatch
	}
}

// GetMarket returns the last auction and the depth of instrument. The gateway sees instrument, so price an order with GetMarketPrivately.
func (c *Client) GetMarket(ctx context.Context, instrument InstrumentID) (*kiwarav1.Market, error) {
	body := &kiwarav1.ClientMessage_GetMarket{GetMarket: &kiwarav1.GetMarket{Instrument: uint32(instrument)}}
	return clientconn.RunQuery(ctx, c.connection, &kiwarav1.ClientMessage{Body: body}, (*kiwarav1.ServerMessage).GetMarket)
}

// GetCatalog returns the assets and instruments, which convert decimal strings.
func (c *Client) GetCatalog(ctx context.Context) (*Catalog, error) {
	reply, err := clientconn.Pager[kiwarav1.Catalog]{
		BuildRequest: func(previous *kiwarav1.Catalog, batch *uint64) *kiwarav1.ClientMessage {
			request := &kiwarav1.GetCatalog{FirstId: previous.GetNextId(), Limit: clientconn.PageLimit, Batch: batch}
			return &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetCatalog{GetCatalog: request}}
		},
		GetPage: (*kiwarav1.ServerMessage).GetCatalog,
		AppendPage: func(whole, page *kiwarav1.Catalog) (uint64, bool) {
			whole.Batch, whole.Assets, whole.Instruments = page.Batch, append(whole.Assets, page.Assets...), append(whole.Instruments, page.Instruments...)
			return page.Batch, page.NextId != nil
		},
	}.ReadAll(ctx, c.connection)
	if err != nil {
		return nil, err
	}
	return NewCatalog(reply)
}

// GetNetworkStatus describes the recent batches, the shards and the backlog as the gateway sees them.
func (c *Client) GetNetworkStatus(ctx context.Context) (*kiwarav1.NetworkStatus, error) {
	body := &kiwarav1.ClientMessage_GetNetworkStatus{GetNetworkStatus: &kiwarav1.GetNetworkStatus{}}
	return clientconn.RunQuery(ctx, c.connection, &kiwarav1.ClientMessage{Body: body}, (*kiwarav1.ServerMessage).GetNetworkStatus)
}
