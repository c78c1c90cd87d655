package checker

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// BenchmarkChecker uses batches of 100,000 operations: 40 market makers send
// 72% of them in bundles, and the rest come one per envelope.
func BenchmarkChecker(b *testing.B) {
	const traderCount, makerCount, accountsPerTrader, instrumentCount = 28_040, 40, 50, 3000
	genesis := protocoltest.NewGenesis()
	key := genesis.Traders[0].Key
	genesis.Traders, genesis.Instruments = nil, nil
	for range traderCount {
		genesis.Traders = append(genesis.Traders, protocol.GenesisTrader{Key: key, AccountCount: accountsPerTrader})
	}
	for index := range instrumentCount {
		genesis.Instruments = append(genesis.Instruments, protocol.Instrument{Symbol: fmt.Sprint(index), Base: 1, LotUnits: 1, TickUnits: 1, FeeRatePPM: 100})
	}
	genesis.Allocations[0].AccountCount = traderCount*accountsPerTrader - 2
	r := newRecorder(b, genesis, 1)
	random, lastOrderIDs := r.source.Random, make([]uint64, traderCount)
	drawEnvelope := func(trader, operationCount int) history.Envelope {
		operations := make([]protocol.Operation, operationCount)
		for index := range operations {
			lastOrderIDs[trader]++
			operations[index] = protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
				ClientOrderID: lastOrderIDs[trader], Account: protocol.AccountID(trader*accountsPerTrader + 2 + random.IntN(4)),
				Instrument: protocol.InstrumentID(random.IntN(1 + random.IntN(instrumentCount))), Side: protocol.Side(random.IntN(2)),
				TimeInForce: protocol.TimeInForce(random.IntN(2)), Quantity: 1 + random.Int64N(10),
			}}
			operations[index].Order.Price = 900 + 70*int64(operations[index].Order.Side) + random.Int64N(100)
			if random.IntN(10) < 3 {
				operations[index] = protocol.Operation{Kind: protocol.OperationCancelOrder, TargetOrderID: random.Uint64N(lastOrderIDs[trader])}
			}
		}
		return r.sealEnvelope(protocol.TraderID(trader), operations)
	}
	for range 20 {
		var envelopes []history.Envelope
		for index := range makerCount * 60 {
			envelopes = append(envelopes, drawEnvelope(index/60, 30))
		}
		for trader := makerCount; trader < traderCount; trader++ {
			envelopes = append(envelopes, drawEnvelope(trader, 1))
		}
		r.recordBatch(envelopes)
	}

	operationCount := 0
	for b.Loop() {
		report := r.check()
		require.Empty(b, report.Violations)
		operationCount += report.CheckedOperations
	}
	b.ReportMetric(float64(operationCount)/b.Elapsed().Seconds(), "operations/s")
}
