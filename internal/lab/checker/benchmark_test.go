package checker

import (
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// BenchmarkChecker checks the first batches of the peak workload at 2,000,000 operations/s.
func BenchmarkChecker(b *testing.B) {
	const operationsPerSecond, batchCount = 2_000_000, 16
	load, err := workload.Read("../../../workloads/peak.json")
	require.NoError(b, err)
	load.Phases = []workload.Phase{{DurationSeconds: 3600, Rate: operationsPerSecond}}
	r := recordWorkload(b, load, batchCount)

	operationCount := 0
	for b.Loop() {
		report := r.check()
		require.Empty(b, report.Violations)
		operationCount += report.CheckedOperations
	}
	b.ReportMetric(float64(operationCount)/b.Elapsed().Seconds(), "operations/s")
}

func recordWorkload(b *testing.B, load *workload.Workload, batchCount int) *recorder {
	population, members := workload.NewPopulation(load), protocoltest.NewGenesis()
	genesis := population.BuildGenesis()
	genesis.Matchers, genesis.Ledgers, genesis.Gateways = members.Matchers, members.Ledgers, members.Gateways
	genesis.Parameters.RevealMode = protocol.RevealTrader
	r := newRecorder(b, genesis, 1)
	var ids []protocol.TraderID
	var traders []*workload.Trader
	for id := range population.Operator() {
		ids, traders = append(ids, id), append(traders, population.NewTrader(id))
	}
	getNextArrival, stop := iter.Pull(load.NewSchedule(ids).Arrivals())
	defer stop()
	for range batchCount {
		operations := make([][]protocol.Operation, len(traders))
		for range int(load.MaxRate() * batchInterval.Seconds()) {
			arrival, _ := getNextArrival()
			operations[arrival.Trader] = append(operations[arrival.Trader], traders[arrival.Trader].ChooseOperation(arrival))
		}
		var envelopes []history.Envelope
		for _, id := range ids {
			bundleSize := 2
			if population.IsMarketMaker(id) {
				bundleSize = 128
			}
			for bundle := range slices.Chunk(operations[id], bundleSize) {
				envelopes = append(envelopes, r.sealEnvelope(id, bundle))
			}
		}
		r.recordBatch(envelopes)
		reportResults(b, traders, envelopes)
		// A history has each connection's envelopes in order, but the connections interleaved.
		slices.SortStableFunc(envelopes, func(x, y history.Envelope) int {
			return int(x.Trader)%load.Connections - int(y.Trader)%load.Connections
		})
	}
	r.exchange = nil
	return r
}

func reportResults(b *testing.B, traders []*workload.Trader, envelopes []history.Envelope) {
	var operations []protocol.Operation
	for _, envelope := range envelopes {
		var err error
		operations, err = protocol.DecodeBody(operations[:0], envelope.Body)
		require.NoError(b, err)
		for index, result := range envelope.Results {
			traders[envelope.Trader].HandleResult(&operations[index], result)
		}
	}
}
