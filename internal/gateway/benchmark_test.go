package gateway_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/loadgen"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
)

// BenchmarkReads times each kind of read through the SDK, on real processes with
// the reference population, after 30 s of trading at 50,000 operations/s.
func BenchmarkReads(b *testing.B) {
	load, err := workload.Read("../../workloads/peak.json")
	require.NoError(b, err)
	load.Phases = []workload.Phase{{DurationSeconds: 30, Rate: 50_000}}
	population := workload.NewPopulation(load)
	network := clustertest.Start(b, cluster.Options{Genesis: population.BuildGenesis()}).Network()
	generator, err := loadgen.Connect(b.Context(), loadgen.Options{Workload: load, Network: network, Count: 1})
	require.NoError(b, err)
	generator.Start(loadgen.Clock{Start: time.Now()})
	require.Eventually(b, generator.IsDrained, 2*time.Minute, 100*time.Millisecond)
	generator.Close()

	b.Run("market_maker", func(b *testing.B) { benchmarkTraderReads(b, network, population, 1) })
	b.Run("small_trader", func(b *testing.B) { benchmarkTraderReads(b, network, population, protocol.TraderID(load.Traders-1)) })
}

func benchmarkTraderReads(b *testing.B, network *protocol.Network, population *workload.Population, trader protocol.TraderID) {
	ctx := b.Context()
	config := client.Config{Network: network, Traders: []client.Trader{{ID: trader, Key: workload.DeriveTraderKey(trader)}}}
	connected, err := client.Dial(ctx, config)
	require.NoError(b, err)
	defer connected.Close()
	firstAccount, accountCount := population.AccountRange(trader)
	accounts := make([]protocol.AccountID, accountCount)
	for i := range accounts {
		accounts[i] = firstAccount + protocol.AccountID(i)
	}

	runRead := func(name string, read func() (any, error)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := read()
				require.NoError(b, err)
			}
		})
	}
	runRead("catalog", func() (any, error) { return connected.GetCatalog(ctx) })
	runRead("all_balances", func() (any, error) { return connected.GetBalances(ctx, trader, accounts...) })
	runRead("all_open_orders", func() (any, error) { return connected.GetOpenOrders(ctx, trader) })
	runRead("status_of_unknown_order", func() (any, error) { return connected.GetOrderStatus(ctx, trader, 1<<62) })
	runRead("latest_fills", func() (any, error) {
		return connected.GetHistory(ctx, client.HistoryQuery{Trader: trader, NewestFirst: true, Kinds: []protocol.RecordKind{protocol.RecordFill}})
	})
	findLastBatch := func() (lastBatch uint64) {
		for settlement, err := range connected.ReadHistory(ctx, client.HistoryQuery{Trader: trader}) {
			require.NoError(b, err)
			lastBatch = settlement.Batch
		}
		return lastBatch
	}
	runRead("whole_history", func() (any, error) { return findLastBatch(), nil })
	lastBatch := findLastBatch()
	runRead("connect_and_resume_from_genesis", func() (any, error) {
		caughtUp, resuming := make(chan struct{}), config
		markCaughtUp := sync.OnceFunc(func() { close(caughtUp) })
		resuming.AfterBatch, resuming.OnSettlement = new(uint64), func(settlement *client.Settlement) {
			if settlement.Batch >= lastBatch {
				markCaughtUp()
			}
		}
		resumed, err := client.Dial(ctx, resuming)
		if err == nil {
			<-caughtUp
			resumed.Close()
		}
		return nil, err
	})
}
