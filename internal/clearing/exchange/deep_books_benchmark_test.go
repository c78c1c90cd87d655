package exchange

import (
	"context"
	"runtime"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/patch"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

func measureLiveHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkDeepBooks reports what a snapshot costs beside 3 million orders of the workload deep_books, and a tenth of its accounts.
func BenchmarkDeepBooks(b *testing.B) {
	const orderCount, pendingBatches = 3_000_000, 10
	deep, err := workload.Read("../../../workloads/deep_books.json")
	require.NoError(b, err)
	g := newBatchGenerator(b, peakBatchOperations, func(w *workload.Workload) {
		deep.Phases, deep.MaxOperationsPerEnvelope = w.Phases, w.MaxOperationsPerEnvelope
		deep.Traders, deep.Accounts, deep.MarketMakers, deep.Instruments = deep.Traders/4, deep.Accounts/10, deep.MarketMakers/4, deep.Instruments/4
		*w = *deep
	})
	runBatch := func() float64 {
		result, durationMS := g.measureBatch(g.generateInput(peakBatchOperations))
		g.reportResult(result)
		return durationMS
	}
	for g.exchange.batch.CountBookedOrders() < orderCount {
		runBatch()
	}
	for b.Loop() {
		bookedCount := float64(g.exchange.batch.CountBookedOrders())
		reportTime := func(unit string, run func()) {
			startedAt := time.Now()
			pprof.Do(b.Context(), pprof.Labels("phase", unit), func(_ context.Context) { run() })
			b.ReportMetric(float64(time.Since(startedAt))/bookedCount, unit)
		}
		b.ReportMetric(runBatch(), "batch-before-ms")
		snapshot := g.exchange.Snapshot()
		b.ReportMetric(runBatch(), "batch-after-ms")
		for range pendingBatches {
			runBatch()
		}
		reportTime("encode-ns/order", func() { snapshot.Encode(func(int, []byte) {}) })
		reportTime("hash-ns/order", func() {
			shardstate.NewCertificate(g.exchange.batch.Network, snapshot.Header(), protocol.Hash{}, snapshot.ScanShardState)
		})
		var base patch.Base
		encoded, later := base.Reset(snapshot.Encode), g.exchange.Snapshot()
		reportTime("patch-ns/order", func() { b.ReportMetric(float64(len(base.Encode(nil, later.Encode)))/bookedCount, "patch-bytes/order") })
		snapshot.Release()
		later.Release()
		g.exchange.batch.RemoveReleasedCopies()
		heapBytes := measureLiveHeap()
		var restored *Exchange
		reportTime("restore-ns/order", func() { restored, err = Restore(g.genesis, g.exchange.batch.Network, encoded, 2) })
		require.NoError(b, err)
		b.ReportMetric((measureLiveHeap()-heapBytes)/bookedCount, "restored-bytes/order")
		b.ReportMetric(float64(len(encoded))/bookedCount, "encoded-bytes/order")
		runtime.KeepAlive(restored)
		runtime.KeepAlive(&base)
	}
}
