package trading

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// heldQuery delays the first query that isSelected accepts, and every copy of it, until change has run.
type heldQuery struct {
	isSelected func(*kiwarav1.ClientMessage) bool
	change     func()
	hasStarted atomic.Bool
	changed    chan struct{}
}

func withHeldQuery(ctx context.Context, current *atomic.Pointer[heldQuery]) context.Context {
	return clientconn.WithInterceptor(ctx, func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		return func(encoded []byte) {
			var frame kiwarav1.ClientFrame
			_ = frame.UnmarshalVT(encoded) // The SDK encoded it.
			for _, message := range frame.Messages {
				single, _ := (&kiwarav1.ClientFrame{Messages: []*kiwarav1.ClientMessage{message}}).MarshalVT()
				held := current.Load()
				if held == nil || !held.isSelected(message) {
					send(single)
					continue
				}
				go func() {
					if !held.hasStarted.Swap(true) {
						held.change()
						close(held.changed)
					}
					<-held.changed
					send(single)
				}()
			}
		}, deliver
	})
}

func TestJoinedReadsHaveTheStateOfTheirBatch(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, cluster.Options{Genesis: clustertest.NewGenesis(), LedgerCount: 3, GatewayCount: 1})
	config := client.Config{Network: started.Network(), Traders: []client.Trader{
		{ID: 0, Key: protocoltest.DeriveKey("trader", 0)}, {ID: 1, Key: protocoltest.DeriveKey("trader", 1)},
	}}
	var held atomic.Pointer[heldQuery]
	writer, err := client.Dial(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(writer.Close)
	reader, err := client.Dial(withHeldQuery(t.Context(), &held), config)
	require.NoError(t, err)
	t.Cleanup(reader.Close)
	service := NewService(reader, 1)
	var changeErr error

	var created client.AccountID
	held.Store(&heldQuery{isSelected: func(m *kiwarav1.ClientMessage) bool { return m.GetGetBalances() != nil }, changed: make(chan struct{}), change: func() {
		var result *client.Result
		result, changeErr = writer.Execute(t.Context(), 1, client.NewCreateAccount())
		if changeErr == nil {
			created = client.AccountID(result.Creations[0].ID)
			_, changeErr = writer.Execute(t.Context(), 1, client.NewTransfer(2, created, 0, 1))
		}
	}})
	balances, err := service.ListBalances(t.Context(), nil)
	<-held.Load().changed
	require.NoError(t, changeErr)
	require.NoError(t, err)
	require.EqualValues(t, created, balances.Rows[len(balances.Rows)-1].Account)

	held.Store(&heldQuery{isSelected: func(m *kiwarav1.ClientMessage) bool { return m.GetGetMarket() != nil }, changed: make(chan struct{}), change: func() {
		_, changeErr = writer.Execute(t.Context(), 0, client.NewSetHalt(0, true))
	}})
	settings, err := service.GetMarketSettings(t.Context(), "AAA-USD")
	<-held.Load().changed
	require.NoError(t, changeErr)
	require.NoError(t, err)
	require.Equal(t, "halted", settings.State)
}

func TestStatementFailsIfAPageTimesOut(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, cluster.Options{Genesis: clustertest.NewGenesis(), LedgerCount: 3, GatewayCount: 1})
	var held atomic.Pointer[heldQuery]
	sdk, err := client.Dial(withHeldQuery(t.Context(), &held), client.Config{Network: started.Network(), Traders: []client.Trader{{ID: 1, Key: protocoltest.DeriveKey("trader", 1)}}})
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	held.Store(&heldQuery{isSelected: func(m *kiwarav1.ClientMessage) bool { return m.GetGetHistory() != nil }, changed: make(chan struct{}), change: func() { <-t.Context().Done() }})
	err = NewService(sdk, 1).VisitStatement(t.Context(), Statement{Selection: batchrange.Selection{FirstBatch: 1, LastBatch: 1}}, time.Millisecond, func(StatementRow) error { return nil })
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
