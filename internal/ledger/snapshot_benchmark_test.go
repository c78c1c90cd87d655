package ledger

import (
	"context"
	"log/slog"
	"runtime"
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
)

// BenchmarkSnapshots sends a node with half of the shards 50 ms batches in real time, across three snapshots. It reports the slowest
// commits and reads, and the node's allocations. Use -benchtime 1x, and -cpu for the node's threads.
func BenchmarkSnapshots(b *testing.B) {
	b.Run("accounts", func(b *testing.B) { measureSnapshots(b, "peak_tenfold_population", 100_000) })
	b.Run("orders", func(b *testing.B) { measureSnapshots(b, "deep_books", 400_000) })
}

func measureSnapshots(b *testing.B, workloadName string, rate float64) {
	const snapshotIntervalBatches, certificateDelayBatches = 200, 20
	load, err := workload.Read("../../workloads/" + workloadName + ".json")
	require.NoError(b, err)
	load.Preset, load.Phases = protocol.PresetLowLatency, []workload.Phase{{DurationSeconds: 40, Rate: rate}}
	run := ledgertest.NewWorkloadRun(b, load, placeShardsInTwoGroups, func(genesis *protocol.Genesis) {
		genesis.Parameters.SnapshotIntervalBatches = snapshotIntervalBatches
	})
	genesis, network, stateCertificates := run.Genesis, run.Network, map[uint64]node.Message{}
	var entries []node.Message
	for result := range run.ClearBatches() {
		entry := ledgertest.CertifyResult(network, result.Header, result.Slices)
		entries = append(entries, entry.SelectShards(ledgerrpc.ListHostedShards(network, 0)).Message())
		if entry.Batch()%snapshotIntervalBatches == 0 {
			stateCertificates[entry.Batch()+certificateDelayBatches] = run.CertifyState().Message()
		}
	}
	for b.Loop() {
		timed := startTimedNode(b, genesis, network)
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		ticker := time.NewTicker(network.Parameters.BatchInterval())
		var commits, reads []time.Duration
		for index, entry := range entries {
			batch, startedAt := uint64(index+1), <-ticker.C
			timed.exchangeMessages(node.Matcher(0), entry, batch)
			committedAt := time.Now()
			query := ledgerrpc.Query{ID: batch, Kind: ledgerrpc.QueryBalances, Batch: batch, Accounts: []protocol.AccountID{0}, Limit: 1}
			timed.exchangeMessages(node.Gateway(0), query.Message(), 0)
			commits, reads = append(commits, committedAt.Sub(startedAt)), append(reads, time.Since(committedAt))
			if certificate, isDue := stateCertificates[batch]; isDue {
				timed.loop.Post(func() { timed.core.HandleMessage(node.Matcher(0), certificate) })
			}
		}
		runtime.ReadMemStats(&after)
		status, err := eventloop.Call(b.Context(), timed.loop, timed.core.Status)
		require.NoError(b, err)
		b.ReportMetric(float64(status.Details.(Details).VerifiedBatch), "verified-batch")
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/(1<<20), "allocated-MiB")
		b.ReportMetric(float64(after.NumGC-before.NumGC), "collections")
		for name, times := range map[string][]time.Duration{"commit": commits, "read": reads} {
			slices.Sort(times)
			b.ReportMetric(times[len(times)*99/100].Seconds()*1000, name+"-p99-ms")
			b.ReportMetric(slices.Max(times).Seconds()*1000, name+"-max-ms")
		}
	}
}

// timedNode is ledger node 0 on a real event loop and disk.
type timedNode struct {
	loop *eventloop.Loop
	core *Node
	// answers receives the batch of each announcement to gateway 0, and 0 for each reply.
	answers chan uint64
}

func startTimedNode(b *testing.B, genesis *protocol.Genesis, network *protocol.Network) *timedNode {
	directory, err := storage.OpenDirectory(b.TempDir())
	require.NoError(b, err)
	timed := &timedNode{answers: make(chan uint64, 1024)}
	timed.loop = eventloop.New(eventloop.Config{
		Logger: slog.New(slog.DiscardHandler), Metrics: metrics.NewRegistry(), PeerLimits: node.NoPeerLimits{},
		Send: func(to node.ID, message node.Message) {
			progress, _ := ledgerrpc.DecodeProgress(message.Payload)
			if message.Kind == ledgerrpc.KindReply {
				timed.answers <- 0
			} else if to == node.Gateway(0) && message.Kind == ledgerrpc.KindProgress && progress.DurableBatch > 0 {
				timed.answers <- progress.DurableBatch
			}
		},
	})
	timed.core = New(timed.loop, Config{Genesis: genesis, Network: network, Index: 0, FS: directory})
	ctx, cancel := context.WithCancel(b.Context())
	b.Cleanup(cancel)
	go func() {
		if err := timed.loop.Serve(ctx, timed.core); err != nil {
			panic(err)
		}
	}()
	_, err = eventloop.Call(ctx, timed.loop, timed.core.Status)
	require.NoError(b, err)
	return timed
}

// exchangeMessages delivers message, and waits for expectedAnswer.
func (n *timedNode) exchangeMessages(from node.ID, message node.Message, expectedAnswer uint64) {
	n.loop.Post(func() { n.core.HandleMessage(from, message) })
	for answer := range n.answers {
		if answer == expectedAnswer {
			return
		}
	}
}
