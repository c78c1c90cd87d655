package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/eventloop"
	"kiwara.example/kiwara/internal/node/metrics"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// BenchmarkCommit measures the time from receiving a certified batch to announcing it, on a real disk.
func BenchmarkCommit(b *testing.B) {
	for _, fillCount := range []int{0, 3000, 15_000, 60_000} {
		b.Run(fmt.Sprintf("%d filled orders", fillCount), func(b *testing.B) {
			genesis := protocoltest.NewGenesis()
			genesis.Parameters.SnapshotIntervalBatches = 1_000_000
			network, shardSlices := protocoltest.NewNetwork(genesis), buildFilledOrders(fillCount)
			directory, err := storage.OpenDirectory(b.TempDir())
			require.NoError(b, err)
			announcedBatches := make(chan uint64, 1024)
			loop := eventloop.New(eventloop.Config{
				Logger: slog.New(slog.DiscardHandler), Metrics: metrics.NewRegistry(),
				Send: func(to node.ID, message node.Message) {
					if progress, err := ledgerrpc.DecodeProgress(message.Payload); to == node.Gateway(0) && err == nil {
						announcedBatches <- progress.DurableBatch
					}
				},
			})
			core := New(loop, Config{Genesis: genesis, Network: network, Index: 0, FS: directory})
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			go func() {
				defer close(announcedBatches)
				_ = loop.Serve(ctx, core)
			}()
			for header := (protocol.ResultHeader{Batch: 1, Previous: network.ID}); b.Loop(); header.Batch++ {
				b.StopTimer()
				entry := ledgertest.CertifyResult(network, header, shardSlices)
				message := entry.Message()
				header.Previous = entry.Certificate.Header.Digest(network)
				applied := make(chan struct{})
				loop.Post(func() { core.replicas.groups[0].stateQueue.Run(func() { close(applied) }, nil) })
				<-applied
				b.StartTimer()
				loop.Post(func() { core.HandleMessage(node.Matcher(0), message) })
				for batch, isRunning := uint64(0), true; batch < header.Batch; batch, isRunning = <-announcedBatches {
					require.True(b, isRunning, "the node failed")
				}
			}
		})
	}
}

func buildFilledOrders(count int) [][]byte {
	opened := protocol.Record{Kind: protocol.RecordOrderOpened, Order: protocol.Order{ClientOrderID: 1 << 24, Instrument: 1000, Price: 10_000, Quantity: 500}}
	filled := protocol.Record{Kind: protocol.RecordFill, Fill: protocol.Fill{ClientOrderID: 1 << 24, Instrument: 1000, Price: 10_000, Quantity: 500}}
	empty, records := protocol.AppendSliceHeader(nil), slices.Repeat(filled.Append(opened.Append(nil)), count)
	return [][]byte{protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTrader, 4, records), empty, empty, empty}
}

// BenchmarkCommitOfPeakBatches is BenchmarkCommit for a node with half of the shards and two subscribed gateways, and 50 ms batches of the workload peak.
// Use -benchtime 1x.
func BenchmarkCommitOfPeakBatches(b *testing.B) {
	for _, rate := range []float64{250_000, 750_000, 2_000_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			load, err := workload.Read("../../workloads/peak.json")
			require.NoError(b, err)
			load.Preset, load.Phases = protocol.PresetLowLatency, []workload.Phase{{DurationSeconds: 4, Rate: rate}}
			run := ledgertest.NewWorkloadRun(b, load, placeShardsInTwoGroups)
			shards := ledgerrpc.ListHostedShards(run.Network, 0)
			var entries []node.Message
			for result := range run.ClearBatches() {
				entries = append(entries, ledgertest.CertifyResult(run.Network, result.Header, result.Slices).SelectShards(shards).Message())
			}
			for b.Loop() {
				timed := startTimedNode(b, run.Genesis, run.Network)
				for gateway, bits := range []byte{0x55, 0xaa} {
					subscription := ledgerrpc.Subscription{Shards: shards, Filter: ledgerrpc.Filter{Traders: slices.Repeat([]byte{bits}, load.Traders/8)}}
					timed.loop.Post(func() { timed.core.HandleMessage(node.Gateway(gateway), subscription.Message()) })
				}
				var times []time.Duration
				for index, entry := range entries {
					time.Sleep(run.Network.Parameters.BatchInterval())
					startedAt := time.Now()
					timed.exchangeMessages(node.Matcher(0), entry, uint64(index+1))
					times = append(times, time.Since(startedAt))
				}
				slices.Sort(times)
				b.ReportMetric(times[len(times)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(times[len(times)*9/10].Seconds()*1000, "p90-ms")
			}
		})
	}
}

func placeShardsInTwoGroups(genesis *protocol.Genesis) {
	genesis.Ledgers = append(genesis.Ledgers, protocoltest.NewLedgerMember(3), protocoltest.NewLedgerMember(4), protocoltest.NewLedgerMember(5))
	genesis.ShardHosts = slices.Repeat([][]int{{0, 1, 2}, {3, 4, 5}}, genesis.Parameters.ShardCount/2)
}
