package ratebench

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	benchmarkTrader = 1
	// latencyRate has a period that is coprime to the batch interval, so orders cover its phases evenly.
	latencyRate     = 1000.0 / 37
	latencyDuration = 22 * time.Second
	warmUpDuration  = 2 * time.Second
)

var (
	rateDuration = flag.Duration("duration", time.Minute, "the measured time of each row of BenchmarkTraderRate")
	rateScale    = flag.Float64("rate-scale", 1, "multiplies the rates of BenchmarkTraderRate")
	presetName   = flag.String("preset", string(protocol.PresetSingleSite), "the network's timing parameters: single-site or low-latency")
	clientPath   = flag.String("client-executable", "", "the kiwara binary of the bridges and the CLI, if it is not that of the nodes")
)

// testbed is a running cluster, and the executable of its clients.
type testbed struct {
	*cluster.Cluster
	executable string
}

// orderPlacer makes one call, which places one-batch orders of benchmarkTrader with consecutive IDs from
// firstOrderID, and returns when they have settled. Calls overlap.
type orderPlacer func(firstOrderID uint64) error

// row is one interface under load.
type row struct {
	name            string
	startPlacer     func(*testing.B, testbed) orderPlacer
	ordersPerSecond float64
	ordersPerCall   int
}

// BenchmarkTraderRate offers each interface its target rate.
func BenchmarkTraderRate(b *testing.B) {
	rows := []row{
		{"go", startGoPlacer, 100_000, 1},
		{"typescript", startTypeScriptPlacer, 25_000, 1},
		{"rest", startRESTPlacer, 10_000, 1},
		{"rest-keyed", startKeyedRESTPlacer, keyedOrderRate, 1},
		{"rest-operations", startRESTBundlePlacer, 100_000, ordersPerBundle},
		{"fix", startFIXPlacer, 25_000, 1},
	}
	for i := range rows {
		rows[i].ordersPerSecond *= *rateScale
	}
	runRows(b, *rateDuration, rows)
}

// BenchmarkOrderLatency times orders on an otherwise idle cluster.
func BenchmarkOrderLatency(b *testing.B) {
	runRows(b, latencyDuration, []row{
		{"go", startGoPlacer, latencyRate, 1},
		{"typescript", startTypeScriptPlacer, latencyRate, 1},
		{"cli", startCommandPlacer, latencyRate, 1},
		{"rest", startRESTPlacer, latencyRate, 1},
		{"fix", startFIXPlacer, latencyRate, 1},
	})
}

// runRows gives each row its own cluster with escrow, whose genesis provisions 262,144 slots per batch.
func runRows(b *testing.B, duration time.Duration, rows []row) {
	executable := clustertest.BuildExecutable(b)
	for _, measured := range rows {
		b.Run(measured.name, func(b *testing.B) {
			started := testbed{clustertest.Start(b, cluster.Options{Executable: executable, Genesis: buildGenesis(b)}), cmp.Or(*clientPath, executable)}
			measureRow(b, measured, measured.startPlacer(b, started), duration)
		})
	}
}

func buildGenesis(b *testing.B) *protocol.Genesis {
	genesis := protocoltest.NewGenesis()
	parameters, err := protocol.Preset(*presetName).BuildParameters()
	require.NoError(b, err)
	provisioned := genesis.Parameters
	parameters.TestNetwork, parameters.ShardCount, parameters.RevealMode = true, provisioned.ShardCount, protocol.RevealEscrow
	parameters.TraderQuotaSlots, parameters.MaxOpenOrdersPerTrader = provisioned.TraderQuotaSlots, provisioned.MaxOpenOrdersPerTrader
	genesis.Parameters = parameters
	return genesis
}

// measureRow is open-loop: a call's latency starts at its intended time.
func measureRow(b *testing.B, measured row, placeOrders orderPlacer, duration time.Duration) {
	callRate := measured.ordersPerSecond / float64(measured.ordersPerCall)
	warmUpCount := int(callRate * warmUpDuration.Seconds())
	latencies := make([]time.Duration, warmUpCount+int(callRate*duration.Seconds()))
	require.NoError(b, placeOrders(1), "the first order")

	var calls sync.WaitGroup
	var failedCount atomic.Int64
	start := time.Now()
	for i := range latencies {
		intended := start.Add(time.Duration(float64(i) / callRate * float64(time.Second)))
		time.Sleep(time.Until(intended))
		calls.Go(func() {
			if err := placeOrders(uint64(1 + (i+1)*measured.ordersPerCall)); err != nil && failedCount.Add(1) == 1 {
				b.Errorf("call %d: %v", i, err)
			}
			latencies[i] = time.Since(intended)
		})
	}
	calls.Wait()

	latencies = latencies[warmUpCount:]
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(measured.ordersPerSecond, "orders/s")
	b.ReportMetric(float64(failedCount.Load()), "failed-calls")
	for _, percentile := range []int{1, 50, 99} {
		b.ReportMetric(float64(latencies[len(latencies)*percentile/100])/float64(time.Millisecond), fmt.Sprintf("p%d-ms", percentile))
	}
}
