package exchange

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/clearing/speculation"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	peakBatchOperations = 50_000
	warmUpBatches       = 30
)

// configureProcess does what a matcher with a host of its own does.
var configureProcess = sync.OnceFunc(func() {
	memory.EnableHugePages()
})

// batchGenerator turns the simulated traders of a workload into batches, and feeds the results back to them.
type batchGenerator struct {
	b          *testing.B
	workload   *workload.Workload
	population *workload.Population
	genesis    *protocol.Genesis
	exchange   *Exchange
	traders    []*workload.Trader
	random     *rand.Rand

	getNextArrival func() (workload.Arrival, bool)
	// bodies holds the operations of the last input, indexed by nonce.
	bodies [][]protocol.Operation
}

// newBatchGenerator returns a generator whose books have reached their steady size under the adjusted peak workload.
func newBatchGenerator(b *testing.B, operationCount int, adjust func(*workload.Workload)) *batchGenerator {
	configureProcess()
	load, err := workload.Read("../../../workloads/peak.json")
	require.NoError(b, err)
	load.Phases = []workload.Phase{{DurationSeconds: 3600, Rate: float64(operationCount * 1000 / batchIntervalMS)}}
	load.MaxOperationsPerEnvelope = 16
	if adjust != nil {
		adjust(load)
	}
	g := &batchGenerator{b: b, workload: load, population: workload.NewPopulation(load), random: rand.New(rand.NewPCG(1, 0))}
	g.genesis = g.population.BuildGenesis()
	members := protocoltest.NewGenesis()
	g.genesis.Matchers, g.genesis.Ledgers, g.genesis.Gateways = members.Matchers, members.Ledgers, members.Gateways
	g.exchange = New(g.genesis, protocoltest.NewNetwork(g.genesis), 1)
	var ids []protocol.TraderID
	for id := range g.population.Operator() {
		ids, g.traders = append(ids, id), append(g.traders, g.population.NewTrader(id))
	}
	var stop func()
	g.getNextArrival, stop = iter.Pull(load.NewSchedule(ids).Arrivals())
	b.Cleanup(stop)
	for range warmUpBatches {
		g.reportResult(g.applyBatch(g.generateInput(operationCount)))
	}
	return g
}

func (g *batchGenerator) generateInput(operationCount int) *protocol.BatchInput {
	operations := make([][]protocol.Operation, len(g.traders))
	for range operationCount {
		arrival, _ := g.getNextArrival()
		operations[arrival.Trader] = append(operations[arrival.Trader], g.traders[arrival.Trader].ChooseOperation(arrival))
	}
	return g.encodeInput(operations, g.workload.WithheldShare)
}

// encodeInput takes operations indexed by trader.
func (g *batchGenerator) encodeInput(operations [][]protocol.Operation, withheldShare float64) *protocol.BatchInput {
	batch := g.exchange.Header().Batch + 1
	input := &protocol.BatchInput{Batch: batch, TimeMS: int64(batch) * batchIntervalMS}
	g.bodies = nil
	for trader := range operations {
		for body := range slices.Chunk(operations[trader], g.workload.MaxOperationsPerEnvelope) {
			input.Envelopes = append(input.Envelopes, protocol.BatchEnvelope{
				Trader: protocol.TraderID(trader), Nonce: uint64(len(g.bodies)), Key: g.genesis.Traders[trader].Key,
				ID: sha256.Sum256(binary.AppendUvarint(nil, g.random.Uint64())), SizeClass: protocol.SizeClassFor(len(body)),
				Verdict: protocol.VerdictAdmitted, Revealed: g.random.Float64() >= withheldShare, Body: protocol.AppendBody(nil, body...),
			})
			g.bodies = append(g.bodies, body)
		}
	}
	return input
}

func (g *batchGenerator) applyBatch(input *protocol.BatchInput) *Result {
	result, err := g.exchange.ApplyBatch(input)
	require.NoError(g.b, err)
	return result
}

func (g *batchGenerator) reportResult(result *Result) {
	for _, slice := range result.Slices {
		require.NoError(g.b, protocol.VisitRecords(slice, func(section *protocol.Section, record *protocol.Record) {
			switch record.Kind {
			case protocol.RecordFill:
				g.traders[section.ID].HandleFill(&record.Fill)
			case protocol.RecordOutcome:
				for i, operation := range g.bodies[record.Outcome.Nonce] {
					if record.Outcome.Status == protocol.OutcomeApplied {
						g.traders[section.ID].HandleResult(&operation, record.Outcome.Results[i])
					} else {
						g.traders[section.ID].HandleFailure(&operation)
					}
				}
			}
		}))
	}
}

// addRestingOrders makes the market makers place orders over 4,000 ticks outside the traded prices.
func (g *batchGenerator) addRestingOrders(count int) {
	for id := 0; id < count; {
		operations := make([][]protocol.Operation, g.workload.MarketMakers)
		for end := id + peakBatchOperations; id < end; id++ {
			trader, side := id%len(operations), protocol.Side(g.random.IntN(2))
			account, _ := g.population.AccountRange(protocol.TraderID(trader))
			price := g.population.ReferencePriceTicks() - market.ToRank(side, int64(g.workload.PriceLevels)+g.random.Int64N(2000))
			instrument := protocol.InstrumentID(g.population.Instruments.Sample(g.random))
			operations[trader] = append(operations[trader], setInstrument(instrument, placeOrder(1<<40+uint64(id), account, side, 1, price)))
		}
		g.applyBatch(g.encodeInput(operations, 0))
	}
}

func (g *batchGenerator) enableBands() {
	for id := range g.exchange.batch.Instruments {
		g.exchange.batch.Instruments[id].Settings = &protocol.MarketSettings{BandPPM: protocol.DefaultBandPPM}
		g.exchange.batch.Bands[id].Reference = g.exchange.batch.Books[id].ReferencePrice
	}
}

func (g *batchGenerator) reportStateSize() {
	orderCount := 0
	for id := range g.exchange.batch.Traders {
		orderCount += g.exchange.batch.Traders[id].Orders.CountOrders()
	}
	g.b.ReportMetric(float64(orderCount), "open-orders")
}

func BenchmarkApplyBatch(b *testing.B) {
	for _, scenario := range []struct {
		name                         string
		operationCount, restingCount int
		adjust                       func(*workload.Workload)
	}{
		{"peak", peakBatchOperations, 0, nil},
		{"idle", 1, 0, nil},
		{"four_times_the_operations", 4 * peakBatchOperations, 0, func(w *workload.Workload) { w.WithheldShare = 0 }},
		{"ten_times_the_operations", 10 * peakBatchOperations, 0, nil},
		{"single_signature", peakBatchOperations, 0, func(w *workload.Workload) { w.MaxOperationsPerEnvelope = 1 }},
		// This exponent puts 70% of the operations on one instrument.
		{"hot_instrument", peakBatchOperations, 0, func(w *workload.Workload) { w.InstrumentZipf = 2.3 }},
		{"five_thousand_ticks", peakBatchOperations, 0, func(w *workload.Workload) { w.PriceLevels = 5000 }},
		{"five_million_orders", peakBatchOperations, 5_000_000, nil},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			g := newBatchGenerator(b, scenario.operationCount, scenario.adjust)
			g.addRestingOrders(scenario.restingCount)
			g.measureBatches(scenario.operationCount, func(*protocol.BatchInput) {})
			g.reportStateSize()
		})
	}
}

// BenchmarkPriceBands is the peak scenario with the default band on every instrument.
func BenchmarkPriceBands(b *testing.B) {
	g := newBatchGenerator(b, peakBatchOperations, nil)
	g.enableBands()
	g.measureBatches(peakBatchOperations, func(*protocol.BatchInput) {})
}

// BenchmarkFeeTiers is the peak scenario in which every fill gets a refund.
func BenchmarkFeeTiers(b *testing.B) {
	g := newBatchGenerator(b, peakBatchOperations, nil)
	for id := range protocol.TraderID(len(g.traders)) {
		g.exchange.batch.SetLimit(id, protocol.Limit{Kind: protocol.LimitFeeDiscountPPM, Value: 200_000})
		g.exchange.batch.SetLimit(id, protocol.Limit{Kind: protocol.LimitMakerDiscountPPM, Value: 1_000_000})
	}
	g.measureBatches(peakBatchOperations, func(*protocol.BatchInput) {})
}

// BenchmarkSpeculation reveals each trader's envelopes in one of the first rounds, except for a late share. Its
// result-ms is the time from the close to the result.
func BenchmarkSpeculation(b *testing.B) {
	const revealRounds, resultRound, afterLastRound = 4, 7, 8
	for _, scenario := range []struct {
		name      string
		lateShare float64
		lateRound int
	}{
		{"timely", 0, 0},
		{"late_within_window", 0.05, resultRound - 1},
		{"few_at_close", 0.0002, afterLastRound},
		{"late_at_close", 0.05, afterLastRound},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			g := newBatchGenerator(b, peakBatchOperations, nil)
			var policy speculation.Policy
			g.measureBatches(peakBatchOperations, func(input *protocol.BatchInput) {
				policy.FinishBatch()
				var rounds [afterLastRound + 1][]*protocol.BatchEnvelope
				for i := range input.Envelopes {
					envelope := &input.Envelopes[i]
					round := int(envelope.Trader) % revealRounds
					if g.random.Float64() < scenario.lateShare {
						round = scenario.lateRound
					}
					if envelope.Revealed {
						envelope.Revealed, rounds[round] = false, append(rounds[round], envelope)
					}
				}
				for round, envelopes := range rounds {
					for _, envelope := range envelopes {
						envelope.Revealed = true
					}
					if round <= resultRound {
						require.NoError(b, policy.Speculate(g.exchange, input, min(round/resultRound, 1)))
					}
				}
			})
		})
	}
}

// measureBatches reports the median and the maximum time of ComputeResult alone, and of prepare through Commit.
// Generating a batch evicts the state from the caches, as the other work of a matcher does.
func (g *batchGenerator) measureBatches(operationCount int, prepare func(*protocol.BatchInput)) {
	runtime.GC()
	b, durations, fillCount, shardSkew := g.b, map[string][]time.Duration{}, 0, 0.0
	for b.Loop() {
		b.StopTimer()
		input := g.generateInput(operationCount)
		b.StartTimer()
		start := time.Now()
		prepare(input)
		closedAt := time.Now()
		result, err := g.exchange.ComputeResult(input)
		durations["result"] = append(durations["result"], time.Since(closedAt))
		require.NoError(b, err)
		require.NoError(b, g.exchange.Commit())
		durations["total"] = append(durations["total"], time.Since(start))
		b.StopTimer()
		g.reportResult(result)
		fillCount, shardSkew = fillCount+result.FillCount, shardSkew+computeShardSkew(result)
		b.StartTimer()
	}
	for name, values := range durations {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2].Seconds()*1000, name+"-ms")
		b.ReportMetric(slices.Max(values).Seconds()*1000, name+"-max-ms")
	}
	b.ReportMetric(float64(fillCount/b.N), "fills/op")
	b.ReportMetric(shardSkew/float64(b.N), "max/median-slice")
}

func computeShardSkew(result *Result) float64 {
	sorted := slices.SortedFunc(slices.Values(result.Slices), func(a, b []byte) int { return len(a) - len(b) })
	return float64(len(sorted[len(sorted)-1])) / float64(len(sorted[len(sorted)/2]))
}

func (g *batchGenerator) measureBatch(input *protocol.BatchInput) (result *Result, durationMS float64) {
	start := time.Now()
	return g.applyBatch(input), time.Since(start).Seconds() * 1000
}

// BenchmarkSnapshotPause has ten times the population. The next batch, one interval later, runs beside the encoding and
// copies the traders that it changes before the encoder has reached them.
func BenchmarkSnapshotPause(b *testing.B) {
	g := newBatchGenerator(b, peakBatchOperations, func(w *workload.Workload) { w.Traders, w.Accounts = 10*w.Traders, 10*w.Accounts })
	samples := map[string][]float64{}
	measureBatch := func(name string, input *protocol.BatchInput) {
		result, durationMS := g.measureBatch(input)
		samples[name] = append(samples[name], durationMS)
		g.reportResult(result)
	}
	for b.Loop() {
		runtime.GC()
		measureBatch("batch-before-ms", g.generateInput(peakBatchOperations))
		input, start := g.generateInput(peakBatchOperations), time.Now()
		snapshot := g.exchange.Snapshot()
		samples["pause-ms"] = append(samples["pause-ms"], time.Since(start).Seconds()*1000)
		var encoder sync.WaitGroup
		encoder.Go(func() { snapshot.Encode(func(int, []byte) {}) })
		time.Sleep(batchIntervalMS*time.Millisecond - time.Duration(slices.Max(samples["batch-before-ms"]))*time.Millisecond)
		measureBatch("batch-after-ms", input)
		encoder.Wait()
		snapshot.Release()
	}
	for name, values := range samples {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], name)
	}
}

func BenchmarkState(b *testing.B) {
	g := newBatchGenerator(b, peakBatchOperations, nil)
	encoded := g.exchange.Snapshot().Append(nil)
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"genesis", func() { New(g.genesis, g.exchange.batch.Network, 1) }},
		{"encode", func() { g.exchange.Snapshot().Append(nil) }},
		{"restore", func() {
			_, err := Restore(g.genesis, g.exchange.batch.Network, encoded, 2)
			require.NoError(b, err)
		}},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				step.run()
			}
			b.ReportMetric(float64(len(encoded))/1e6, "snapshot-MB")
		})
	}
}
