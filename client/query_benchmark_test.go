package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// The state of BenchmarkQueriesOnALargeState. The maker has one bid at each price of instrument 0, and the broker one bid in all.
const (
	largeOrderCount      = 1_000_000
	largeInstrumentCount = 54_000
	depthReaderCount     = 32
	maker, broker        = client.TraderID(1), client.TraderID(2)
)

type largeState struct {
	*cluster.Cluster
	ctx context.Context
	// sdk has the administrator and the maker, and brokerSDK the broker.
	sdk, brokerSDK *client.Client
}

func (s *largeState) dial(b *testing.B, ids ...client.TraderID) *client.Client {
	connected, err := client.Dial(s.ctx, client.Config{Network: s.Network(), Traders: deriveTraders(ids...)})
	require.NoError(b, err)
	b.Cleanup(connected.Close)
	return connected
}

func startLargeState(b *testing.B) *largeState {
	const envelopesPerBatch = 8
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.ShardCount, genesis.Parameters.BatchIntervalMS, genesis.Allocations[0].Amount = 32, 100, 1<<50
	for id := len(genesis.Traders); id < protocoltest.TraderCount+depthReaderCount; id++ {
		genesis.Traders = append(genesis.Traders, protocol.GenesisTrader{Key: protocoltest.DeriveKey("trader", id).PublicKey(), AccountCount: 1})
	}
	options := cluster.Options{Genesis: genesis, Executable: clustertest.BuildExecutable(b), LedgerCount: 4, GatewayCount: 1}
	s := &largeState{Cluster: clustertest.Start(b, options), ctx: b.Context()}
	s.sdk, s.brokerSDK = s.dial(b, 0, maker), s.dial(b, broker)
	_, err := s.brokerSDK.Execute(s.ctx, broker, client.NewPlaceOrder(newOrder(broker, 1, client.Buy, 1, 1)))
	require.NoError(b, err)
	operations := make([]client.Operation, largeOrderCount)
	for i := range operations {
		operations[i] = client.NewPlaceOrder(newOrder(maker, uint64(1+i), client.Buy, 1, int64(1+i)))
	}
	for batchOperations := range slices.Chunk(operations, envelopesPerBatch*protocol.MaxBodyOperations) {
		var envelopes sync.WaitGroup
		for body := range slices.Chunk(batchOperations, protocol.MaxBodyOperations) {
			envelopes.Go(func() { s.executeUntilAccepted(b, maker, body) })
		}
		envelopes.Wait()
	}
	return s
}

func (s *largeState) executeUntilAccepted(b *testing.B, trader client.TraderID, operations []client.Operation) {
	const maxAttempts = 100
	result, err := s.sdk.Execute(s.ctx, trader, operations...)
	for attempt := 1; result == nil && attempt < maxAttempts; attempt++ {
		time.Sleep(100 * time.Millisecond)
		result, err = s.sdk.Execute(s.ctx, trader, operations...)
	}
	if err != nil {
		b.Error(err)
	}
}

// measureBalanceReads reports the times of the broker's reads during disturb.
func (s *largeState) measureBalanceReads(b *testing.B, disturb func()) {
	var isDone atomic.Bool
	go func() {
		disturb()
		isDone.Store(true)
	}()
	var times []time.Duration
	failedCount := 0
	for ; !isDone.Load(); time.Sleep(20 * time.Millisecond) {
		startedAt := time.Now()
		if _, err := s.brokerSDK.GetBalances(s.ctx, broker, getFirstAccount(broker)); err != nil {
			failedCount++
		}
		times = append(times, time.Since(startedAt))
	}
	slices.Sort(times)
	b.ReportMetric(times[len(times)/2].Seconds()*1000, "median-read-ms")
	b.ReportMetric(times[len(times)-1].Seconds()*1000, "slowest-read-ms")
	b.ReportMetric(float64(failedCount), "failed-reads")
	b.ReportMetric(float64(s.GetNodeUsage(node.Gateway(0)).PeakRSSBytes>>20), "gateway-MiB")
}

func (s *largeState) listInstruments(b *testing.B) {
	operations := make([]client.Operation, largeInstrumentCount)
	for i := range operations {
		operations[i] = client.NewListInstrument(client.InstrumentDefinition{Symbol: fmt.Sprint("I", i), Base: 1, LotUnits: 1, TickUnits: 1})
	}
	for body := range slices.Chunk(operations, protocol.MaxBodyOperations/4) {
		s.executeUntilAccepted(b, 0, body)
	}
}

func (s *largeState) readDepthConcurrently(b *testing.B, readers []*client.Client) {
	var failedCount atomic.Int64
	var reads sync.WaitGroup
	for _, reader := range readers {
		reads.Go(func() {
			if depth, err := reader.GetDepth(s.ctx, 0); err != nil || len(depth.Bids) != largeOrderCount {
				failedCount.Add(1)
			}
		})
	}
	reads.Wait()
	b.ReportMetric(float64(failedCount.Load()), "failed-depths")
}

func getError[T any](_ T, err error) error { return err }

// BenchmarkQueriesOnALargeState times each query on a cluster of processes. Use -benchtime 1x.
func BenchmarkQueriesOnALargeState(b *testing.B) {
	s := startLargeState(b)
	ctx, sdk := s.ctx, s.sdk
	var readers []*client.Client
	for index := range client.TraderID(depthReaderCount) {
		readers = append(readers, s.dial(b, protocoltest.TraderCount+index))
	}
	b.Run("reads beside full depths", func(b *testing.B) { s.measureBalanceReads(b, func() { s.readDepthConcurrently(b, readers) }) })
	b.Run("reads beside listings", func(b *testing.B) { s.measureBalanceReads(b, func() { s.listInstruments(b) }) })
	for _, query := range []struct {
		name string
		run  func() error
	}{
		{"market", func() error { return getError(sdk.GetMarket(ctx, 0)) }},
		{"empty depth", func() error { return getError(sdk.GetDepth(ctx, 1)) }},
		{"trades", func() error { return getError(sdk.GetTrades(ctx, 0, 0, 100)) }},
		{"trader", func() error { return getError(sdk.GetTrader(ctx, maker)) }},
		{"traders", func() error { return getError(sdk.ListTraders(ctx)) }},
		{"batch of a time", func() error { return getError(sdk.FindBatch(ctx, time.Now().Add(-20*time.Second))) }},
		{"open order", func() error { return getError(sdk.GetOrderStatus(ctx, maker, largeOrderCount/2)) }},
		{"unknown order", func() error { return getError(sdk.GetOrderStatus(ctx, maker, 2*largeOrderCount)) }},
		{"broker history", func() error { return getError(s.brokerSDK.GetHistory(ctx, client.HistoryQuery{Trader: broker})) }},
		{"broker balances", func() error { return getError(s.brokerSDK.GetBalances(ctx, broker, getFirstAccount(broker))) }},
		{"first balance proof", func() error { return getError(s.brokerSDK.ProveBalances(ctx, broker, getFirstAccount(broker), 1)) }},
		{"second balance proof", func() error { return getError(s.brokerSDK.ProveBalances(ctx, broker, getFirstAccount(broker), 1)) }},
		{"maker balances", func() error { return getError(sdk.GetBalances(ctx, maker, getFirstAccount(maker))) }},
		{"all instruments", func() error { return getError(readers[0].GetCatalog(ctx)) }},
		{"all levels", func() error { return getError(readers[1].GetDepth(ctx, 0)) }},
		{"all open orders", func() error { return getError(sdk.GetOpenOrders(ctx, maker)) }},
	} {
		b.Run(query.name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, query.run())
			}
		})
	}
}
