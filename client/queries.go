package client

import (
	"context"

	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// GetBalances returns the non-zero balances of 1 to 4,096 accounts of trader. Like every query, it
// reflects one settled batch, which it names and which is not older than SettledBatch.
func (c *Client) GetBalances(ctx context.Context, trader TraderID, accounts ...AccountID) (*kiwarav1.Balances, error) {
	return c.connection.GetBalances(ctx, trader, accounts...)
}

// GetTrader returns the keys and accounts of trader.
func (c *Client) GetTrader(ctx context.Context, trader TraderID) (*kiwarav1.Trader, error) {
	body := &kiwarav1.ClientMessage_GetTrader{GetTrader: &kiwarav1.GetTrader{Trader: uint32(trader)}}
	return clientconn.RunQuery(ctx, c.connection, &kiwarav1.ClientMessage{Body: body}, (*kiwarav1.ServerMessage).GetTrader)
}

// GetOpenOrders returns all open orders of trader at one batch, by increasing client order ID.
func (c *Client) GetOpenOrders(ctx context.Context, trader TraderID) (*kiwarav1.OpenOrders, error) {
	var orders []*kiwarav1.OpenOrder
	for request := (&kiwarav1.GetOpenOrders{Trader: uint32(trader), Limit: kiwarav1.MaxOpenOrdersLimit}); ; {
		body := &kiwarav1.ClientMessage_GetOpenOrders{GetOpenOrders: request}
		page, err := clientconn.RunQuery(ctx, c.connection, &kiwarav1.ClientMessage{Body: body}, (*kiwarav1.ServerMessage).GetOpenOrders)
		if err != nil {
			return nil, err
		}
		if orders = append(orders, page.Orders...); page.NextOrderId == nil {
			return &kiwarav1.OpenOrders{Batch: page.Batch, Orders: orders}, nil
		}
		request.FirstOrderId, request.Batch = *page.NextOrderId, &page.Batch
	}
}

// GetOrderStatus finds the latest order of trader with clientOrderID in the whole settled history.
func (c *Client) GetOrderStatus(ctx context.Context, trader TraderID, clientOrderID uint64) (*kiwarav1.OrderStatus, error) {
	for request := (&kiwarav1.GetOrderStatus{Trader: uint32(trader), ClientOrderId: clientOrderID}); ; {
		body := &kiwarav1.ClientMessage_GetOrderStatus{GetOrderStatus: request}
		status, err := clientconn.RunQuery(ctx, c.connection, &kiwarav1.ClientMessage{Body: body}, (*kiwarav1.ServerMessage).GetOrderStatus)
		if err != nil || status.State != kiwarav1.OrderState_ORDER_STATE_UNKNOWN || status.NextBatch == 0 {
			return status, err
		}
		request.LastBatch = status.NextBatch
	}
}

// GetMarket returns the last auction and the depth of instrument.
func (c *Client) GetMarket(ctx context.Context, instrument InstrumentID) (*kiwarav1.Market, error) {
	body := &kiwarav1.ClientMessage_GetMarket{GetMarket: &kiwarav1.GetMarket{Instrument: uint32(instrument)}}
	return clientconn.RunQuery(ctx, c.connection, &kiwarav1.ClientMessage{Body: body}, (*kiwarav1.ServerMessage).GetMarket)
}

// GetCatalog returns the assets and instruments, which convert decimal strings.
func (c *Client) GetCatalog(ctx context.Context) (*Catalog, error) {
	body := &kiwarav1.ClientMessage_GetCatalog{GetCatalog: &kiwarav1.GetCatalog{}}
	reply, err := clientconn.RunQuery(ctx, c.connection, &kiwarav1.ClientMessage{Body: body}, (*kiwarav1.ServerMessage).GetCatalog)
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

type integer interface {
	~uint8 | ~int32 | ~uint32 | ~uint64
}

func convertAll[To, From integer](values []From) []To {
	converted := make([]To, len(values))
	for i, value := range values {
		converted[i] = To(value)
	}
	return converted
}
