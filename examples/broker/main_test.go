package main

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/index/indextest"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const administrator, broker, dealer, calendar = 0, 1, 2, 1

// venue plays the operator, and a dealer that quotes 99.00 and 101.00.
type venue struct {
	*testing.T
	ctx context.Context
	sdk *client.Client
}

func (v *venue) mustExecute(trader client.TraderID, operations ...client.Operation) {
	_, err := v.sdk.Execute(v.ctx, trader, operations...)
	require.NoError(v, err)
}

// startPhase gives phase an hour, so the test decides when it ends. The start must be after the batch that schedules it.
func (v *venue) startPhase(phase, nextPhase client.Phase) {
	for lead := time.Second; ; lead *= 2 {
		start := time.Now().Add(lead)
		result, err := v.sdk.Execute(v.ctx, administrator, client.NewSchedulePhase(calendar, start, phase), client.NewSchedulePhase(calendar, start.Add(time.Hour), nextPhase))
		if err == nil {
			return
		}
		require.NotNil(v, result, err)
		require.ErrorContains(v, err, "invalid_time")
	}
}

// waitForOrders returns once the broker has opened count orders in all.
func (v *venue) waitForOrders(count int) {
	require.Eventually(v, func() bool {
		openedCount := 0
		for settlement, err := range v.sdk.ReadHistory(v.ctx, client.HistoryQuery{Trader: broker, Kinds: []client.RecordKind{client.RecordOrderOpened}}) {
			if err != nil {
				return false
			}
			for range settlement.Traders[0].All() {
				openedCount++
			}
		}
		return openedCount == count
	}, time.Minute, 100*time.Millisecond)
}

func TestADayReconcilesUnlessTheDropCopyIsWrong(t *testing.T) {
	if os.Getenv("KIWARA_POSTGRES") == "" {
		t.Skip("KIWARA_POSTGRES is not set; run this test through .ci/with-postgres")
	}
	t.Parallel()
	shell := clustertest.NewShell(t, clustertest.BuildExecutable(t))
	started := clustertest.Start(t, cluster.Options{Executable: shell.Executable, Genesis: clustertest.NewGenesis(), LedgerCount: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	config := client.Config{Network: started.Network()}
	for id := range dealer + 1 {
		config.Traders = append(config.Traders, client.Trader{ID: client.TraderID(id), Key: protocoltest.DeriveKey("trader", id)})
	}
	sdk, err := client.Dial(ctx, config)
	require.NoError(t, err)
	defer sdk.Close()
	v := &venue{t, ctx, sdk}
	bid := client.Order{ClientOrderID: 1, Account: 4, Side: client.Buy, Quantity: 1000, Price: 9900, TimeInForce: client.GoodTillCancelled}
	ask := bid
	ask.ClientOrderID, ask.Side, ask.Price = 2, client.Sell, 10_100
	v.mustExecute(dealer, client.NewPlaceOrder(bid), client.NewPlaceOrder(ask))
	v.mustExecute(administrator, client.NewSetMarket(0, client.SettingCalendar, calendar))

	o := options{networkPath: started.NetworkPath(), keyPath: filepath.Join(shell.Directory, "broker.key"), trader: broker, symbol: "AAA-USD", quantity: "10"}
	require.NoError(t, client.WriteKey(o.keyPath, config.Traders[broker].Key))
	databaseURL, connection := indextest.CreateDatabase(t)
	o.databaseURL = databaseURL
	index, _ := shell.StartCommand("index --network %s --database %s --trader 1 --key broker.key --markets --listen %s", o.networkPath, databaseURL, clustertest.FindFreeAddress(t))
	t.Cleanup(func() { _ = index.Wait() }) // The end of the test has killed it.
	var day *tradingDay
	finished := make(chan error, 1)
	go func() {
		var err error
		day, err = runBroker(ctx, o)
		finished <- err
	}()

	const customerCount = protocoltest.AccountsPerTrader
	v.startPhase(client.PhaseCall, client.PhaseContinuous)
	v.waitForOrders(customerCount)
	v.startPhase(client.PhaseContinuous, client.PhaseCall)
	v.waitForOrders(2 * customerCount)
	v.mustExecute(dealer, client.NewTransfer(4, 3, 0, 12_345))
	v.startPhase(client.PhaseCall, client.PhaseClosed)
	v.waitForOrders(3 * customerCount)
	v.startPhase(client.PhaseClosed, client.PhaseCall)
	require.NoError(t, <-finished)

	require.Equal(t, []string{"buy,3,60", "sell,3,30"}, indextest.ReadLines(t, connection, "SELECT side, COUNT(DISTINCT batch), SUM(quantity) FROM fills GROUP BY side ORDER BY side"))
	market, err := sdk.GetMarket(ctx, 0)
	require.NoError(t, err)
	require.Equal(t, []any{kiwarav1.Phase_PHASE_CLOSED, int64(10_100)}, []any{market.Listing.Phase.Phase, market.Listing.ClosePrice})
	require.Eventually(t, func() bool { return len(indextest.ReadLines(t, connection, "SELECT 1 FROM closes")) > 0 }, time.Minute, 100*time.Millisecond)
	require.Equal(t, []string{"AAA-USD,101.00,20"}, indextest.ReadLines(t, connection, "SELECT symbol, price, volume FROM closes"))

	day.sdk = sdk
	for _, damage := range [][2]string{{"DELETE FROM movements", "USD of account 3"}, {"UPDATE fills SET price = 1.00 WHERE side = 'buy'", "buy 20 AAA-USD at 1.00"}} {
		_, err := connection.ExecContext(ctx, damage[0])
		require.NoError(t, err)
		require.ErrorContains(t, day.reconcileDropCopy(ctx, databaseURL), damage[1])
	}
}
