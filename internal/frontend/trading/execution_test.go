package trading

import (
	"context"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

type countingReader struct {
	*client.Client
	queryCount int
}

func (r *countingReader) ReadHistory(ctx context.Context, query client.HistoryQuery) iter.Seq2[*client.Settlement, error] {
	r.queryCount++
	return r.Client.ReadHistory(ctx, query)
}

func (r *countingReader) GetHistory(ctx context.Context, query client.HistoryQuery) (*client.HistoryPage, error) {
	r.queryCount++
	return r.Client.GetHistory(ctx, query)
}

func TestExecutionNeedsNoQueryPerReplacement(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RevealWindowMS = 2000
	started := clustertest.Start(t, cluster.Options{Genesis: genesis, LedgerCount: 3, GatewayCount: 1})
	sdk, err := client.Dial(t.Context(), client.Config{Network: started.Network(), Traders: []client.Trader{
		{ID: 1, Key: protocoltest.DeriveKey("trader", 1)}, {ID: 2, Key: protocoltest.DeriveKey("trader", 2)},
	}})
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	execute := func(trader client.TraderID, operation client.Operation) {
		_, err := sdk.Execute(t.Context(), trader, operation)
		require.NoError(t, err)
	}
	const replaceCount = 6
	bid := client.Order{ClientOrderID: 7, Account: 2, Side: client.Buy, Price: 100, Quantity: 10, TimeInForce: client.GoodTillCancelled}
	execute(1, client.NewPlaceOrder(bid))
	for index := range uint64(replaceCount) {
		execute(2, client.NewPlaceOrder(client.Order{ClientOrderID: index + 1, Account: 4, Side: client.Sell, Price: 100, Quantity: 1}))
		execute(1, client.NewReplaceOrder(7, bid))
	}
	reader := &countingReader{Client: sdk}
	result, err := NewService(sdk, 1).readExecution(t.Context(), reader, 7, &kiwarav1.OrderStatus{})
	require.NoError(t, err)
	require.Equal(t, []any{int64(replaceCount), "600", bid, true}, []any{result.filledLots, result.tickLots.String(), result.order, result.hasOpening})
	require.Less(t, reader.queryCount, replaceCount)
}
