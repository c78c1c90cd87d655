package fix

import (
	"context"
	"fmt"
	"iter"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// exchange is the part of client.Client that the bridge uses. Tests supply a modelexchange.Client.
type exchange interface {
	Enqueue(trader client.TraderID, tag int64, operations ...client.Operation) error
	WithdrawOrders(trader client.TraderID, lastTag int64, cause error)
	Execute(ctx context.Context, trader client.TraderID, operations ...client.Operation) (*client.Result, error)
	Resolve(ctx context.Context, handle client.Handle) (*client.Resolution, error)
	WaitForEarlierEnvelopes(ctx context.Context) error
	Drain(ctx context.Context) error

	GetProgress(ctx context.Context) (*kiwarav1.Progress, error)
	GetTrader(ctx context.Context, trader client.TraderID) (*kiwarav1.Trader, error)
	GetCatalog(ctx context.Context) (*client.Catalog, error)
	GetMarketPrivately(ctx context.Context, instrument client.InstrumentID) (*kiwarav1.Market, error)
	GetOpenOrders(ctx context.Context, trader client.TraderID) (*kiwarav1.OpenOrders, error)
	ReadHistory(ctx context.Context, query client.HistoryQuery) iter.Seq2[*client.Settlement, error]
	ProveRecords(ctx context.Context, trader client.TraderID, batch uint64, isSelected func(*client.Record) bool) (*client.Proof, error)

	Network() *client.Network
	ListServingGateways() []int
	GetCertifiedCut() (batch uint64, timeMS int64)
	GetSeenCut() client.SeenCut
	SettledBatch() uint64
	Done() <-chan struct{}
	Err() error
	Close()
}

// checkRules fails unless the batches after settledBatch have sessions.
func checkRules(network *client.Network, settledBatch uint64) error {
	if rules := network.RulesAt(settledBatch + 1); rules < protocol.Rules5 {
		return fmt.Errorf("the network has rules version %d, expected %d or later; until it is amended, use the bridge of release 0.5.0", rules, protocol.Rules5)
	}
	return nil
}
