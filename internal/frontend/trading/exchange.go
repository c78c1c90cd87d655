package trading

import (
	"context"
	"iter"
	"time"

	"kiwara.example/kiwara/client"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Exchange is the part of client.Client that a Service uses. It submits nothing.
type Exchange interface {
	historyReader
	NewOrderID() uint64
	Network() *client.Network
	SettledBatch() uint64
	ListServingGateways() []int
	CheckNotLost(batch uint64) error

	GetProgress(ctx context.Context) (*kiwarav1.Progress, error)
	FindBatch(ctx context.Context, instant time.Time) (uint64, error)
	Resolve(ctx context.Context, handle client.Handle) (*client.Resolution, error)
	WaitForEarlierEnvelopes(ctx context.Context) error

	GetTrader(ctx context.Context, trader client.TraderID) (*kiwarav1.Trader, error)
	GetBalances(ctx context.Context, trader client.TraderID, accounts ...client.AccountID) (*kiwarav1.Balances, error)
	GetOpenOrders(ctx context.Context, trader client.TraderID) (*kiwarav1.OpenOrders, error)
	GetOrderStatus(ctx context.Context, trader client.TraderID, clientOrderID uint64) (*kiwarav1.OrderStatus, error)

	GetCatalog(ctx context.Context) (*client.Catalog, error)
	GetMarket(ctx context.Context, instrument client.InstrumentID) (*kiwarav1.Market, error)
	GetMarketPrivately(ctx context.Context, instrument client.InstrumentID) (*kiwarav1.Market, error)
	GetDepth(ctx context.Context, instrument client.InstrumentID) (*kiwarav1.Depth, error)
	GetTrades(ctx context.Context, instrument client.InstrumentID, lastBatch uint64, limit uint32) (*kiwarav1.Trades, error)
	WatchBooks(ctx context.Context, instruments ...client.InstrumentID) iter.Seq2[*client.BookEvent, error]
	WatchMarkets(ctx context.Context, query client.MarketQuery) iter.Seq2[*kiwarav1.SettledBatch, error]
}
