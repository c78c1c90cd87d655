package archive

import (
	"flag"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var benchmarkDirectory = flag.String("archive-directory", "", "existing directory that keeps the benchmarks' archives between runs")

// countingStore counts range requests.
type countingStore struct {
	objectstore.Store
	requestCount atomic.Int64
}

func (s *countingStore) GetRange(name string, offset, length int64) ([]byte, error) {
	s.requestCount.Add(1)
	return s.Store.GetRange(name, offset, length)
}

// largeArchive holds the results of a workload.
type largeArchive struct {
	network   *protocol.Network
	store     *countingStore
	lastBatch uint64
}

func buildLargeArchive(b *testing.B, load *workload.Workload, lastBatch uint64) largeArchive {
	run, directory := ledgertest.NewWorkloadRun(b, load), *benchmarkDirectory
	if directory == "" {
		directory = b.TempDir()
	}
	_, err := objectstore.CreateDirectory(run.Network.ID.String(), directory, "")
	require.NoError(b, err)
	stores, err := objectstore.Open(run.Network.ID.String(), directory)
	require.NoError(b, err)
	built := largeArchive{run.Network, &countingStore{Store: stores[0]}, lastBatch}
	if _, err := readHeader(run.Network, built.store, findSegment(run.Network, 0, lastBatch), 1); err == nil {
		return built
	}
	var entries []*ledgerrpc.Entry
	var operationCount, byteCount int64
	for result := range run.ClearBatches() {
		entries, operationCount = append(entries, ledgertest.CertifyResult(run.Network, result.Header, result.Slices)), operationCount+int64(result.OperationCount)
		if len(entries) == int(CountSegmentBatches(run.Network)) {
			entries, byteCount = nil, byteCount+built.addSegments(b, entries)
		}
		if result.Header.Batch == lastBatch {
			break
		}
	}
	b.Logf("%d operations, %d archived bytes, %.2f per operation", operationCount, byteCount, float64(byteCount)/float64(operationCount))
	return built
}

func (a largeArchive) addSegments(b *testing.B, entries []*ledgerrpc.Entry) int64 {
	var byteCount atomic.Int64
	parallel.Run(a.network.Parameters.ShardCount, parallel.CountWorkers(), func(shard int) {
		id := findSegment(a.network, shard, entries[0].Batch())
		content, err := buildSegment(id, func(batch uint64) (*ledgerrpc.Entry, error) { return entries[batch-id.firstBatch], nil })
		assert.NoError(b, err)
		assert.NoError(b, a.store.Put(id.formatName(), newSealer(a.network, 0).writeSeal(id, content)))
		if byteCount.Add(int64(len(content))); id.getSummaryOffset() == summarySegmentCount-1 {
			assert.NoError(b, newSealer(a.network, 0).uploadSummary(a.store, id))
		}
	})
	return byteCount.Load()
}

// benchmarkQuery reads every page as a gateway does: each continues where the shard that scanned least has stopped.
func (a largeArchive) benchmarkQuery(b *testing.B, name string, query ledgerrpc.Query, isOnEveryShard bool) {
	b.Run(name, func(b *testing.B) {
		var slowestPage, cost time.Duration
		a.store.requestCount.Store(0)
		for b.Loop() {
			reader := NewReader(a.network, &objectstore.Group{Stores: []objectstore.Store{a.store}})
			pruned, err := history.Open(memoryfs.New().Root(), history.Options{FillRandom: func([]byte) {}, Archive: reader})
			require.NoError(b, err)
			require.NoError(b, pruned.Prune(a.lastBatch+1))
			for query.FirstBatch, query.Batch = 1, a.lastBatch; query.BatchCount() > 0; {
				scannedCount := query.BatchCount()
				for shard := range a.network.Parameters.ShardCount {
					if part, startedAt := query, time.Now(); isOnEveryShard || shard == query.Shard {
						part.Shard = shard
						reply, err := pruned.ScanHistory(&part)
						require.NoError(b, err)
						scannedCount, slowestPage, cost = min(scannedCount, reply.ScannedCount), max(slowestPage, time.Since(startedAt)), cost+reply.Cost
					}
				}
				query.FirstBatch += scannedCount
			}
		}
		b.ReportMetric(float64(a.store.requestCount.Load())/float64(b.N), "requests/op")
		b.ReportMetric(float64(cost.Milliseconds())/float64(b.N), "charged-ms/op")
		b.ReportMetric(float64(slowestPage.Milliseconds()), "slowest-page-ms")
	})
}

func (a largeArchive) benchmarkTrader(b *testing.B, name string, trader protocol.TraderID) {
	query := ledgerrpc.Query{Kind: ledgerrpc.QueryHistory, Shard: protocol.ShardOf(trader, a.network.Parameters.ShardCount), Traders: []protocol.TraderID{trader}}
	a.benchmarkQuery(b, name+"/events", query, false)
	a.benchmarkQuery(b, name+"/statement", query, true)
	query.Kind, query.FirstOrderID = ledgerrpc.QueryOrderEvents, 1000
	a.benchmarkQuery(b, name+"/one_order", query, false)
}

func buildPeakArchive(b *testing.B) largeArchive {
	load, err := workload.Read("../../../workloads/peak.json")
	require.NoError(b, err)
	load.Phases = []workload.Phase{{DurationSeconds: 210, Rate: load.MaxRate()}}
	return buildLargeArchive(b, load, 1024)
}

func BenchmarkHistoryAtPeak(b *testing.B) {
	built := buildPeakArchive(b)
	built.benchmarkTrader(b, "market_maker", 1)
	built.benchmarkTrader(b, "busiest_broker", 40)
	built.benchmarkTrader(b, "broker", 20_001)
	built.benchmarkQuery(b, "market", ledgerrpc.Query{Kind: ledgerrpc.QueryHistory, Shard: 5, Instruments: []protocol.InstrumentID{5}}, false)
}

func BenchmarkHistoryOfManyBatches(b *testing.B) {
	load := workload.New("long", workload.Phase{DurationSeconds: 13_200, Rate: 20})
	load.Traders, load.Accounts = 40_000, 80_000
	buildLargeArchive(b, load, 65_536).benchmarkTrader(b, "rare_trader", 20_001)
}

// BenchmarkSealSegmentAtPeak takes one shard's 51 s of results.
func BenchmarkSealSegmentAtPeak(b *testing.B) {
	built := buildPeakArchive(b)
	local, err := history.Open(memoryfs.New().Root(), history.Options{FillRandom: func([]byte) {}})
	require.NoError(b, err)
	reader, id := NewReader(built.network, &objectstore.Group{Stores: []objectstore.Store{built.store}}), findSegment(built.network, 3, 1)
	for batch := range id.batchCount {
		entry, err := reader.ReadEntry(batch+1, []int{1, 2, 3})
		require.NoError(b, err)
		local.Append(entry)
		require.NoError(b, local.Sync())
	}
	config := Config{Network: built.network, Key: protocoltest.DeriveKey("ledger", 0), History: local}
	for b.Loop() {
		_, err := config.newSegmentObject(id).GetVerifiedContent()
		require.NoError(b, err)
	}
}
