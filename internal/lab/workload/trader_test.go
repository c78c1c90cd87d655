package workload

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// marketRun clears a workload's operations with the exchange alone.
type marketRun struct {
	population *Population
	genesis    *protocol.Genesis
	exchange   *exchange.Exchange
	traders    []*Trader
	input      protocol.BatchInput
	// counts covers the batches after warmupDuration.
	counts map[string]float64
	// openOrderCounts has the size of all books after each batch.
	openOrderCounts []int
}

const warmupDuration = 2 * time.Second

func runMarket(t *testing.T, workload *Workload) *marketRun {
	r := &marketRun{population: NewPopulation(workload), counts: map[string]float64{}, input: protocol.BatchInput{Batch: 1}}
	r.genesis = r.population.BuildGenesis()
	r.exchange = exchange.New(r.genesis, protocoltest.NewFixtureNetwork(), 0)
	var ids []protocol.TraderID
	for id := range r.population.Operator() {
		ids, r.traders = append(ids, id), append(r.traders, r.population.NewTrader(id))
	}
	var operations []protocol.Operation
	for arrival := range workload.NewSchedule(ids).Arrivals() {
		if arrival.At > time.Duration(r.input.Batch)*r.genesis.Parameters.BatchInterval() {
			r.clearBatch(t, operations)
			operations = nil
		}
		operation := r.traders[arrival.Trader].ChooseOperation(arrival)
		r.countOperation(arrival, &operation)
		r.input.Envelopes = append(r.input.Envelopes, protocol.BatchEnvelope{
			Trader: arrival.Trader, Key: r.genesis.Traders[arrival.Trader].Key, Nonce: uint64(len(operations)),
			Verdict: protocol.VerdictAdmitted, Revealed: true, Body: protocol.AppendBody(nil, operation),
		})
		operations = append(operations, operation)
	}
	return r
}

func (r *marketRun) countIf(name string, condition bool) {
	if condition && time.Duration(r.input.Batch)*r.genesis.Parameters.BatchInterval() > warmupDuration {
		r.counts[name]++
	}
}

func (r *marketRun) countOperation(arrival Arrival, operation *protocol.Operation) {
	isOrder := operation.Kind == protocol.OperationPlaceOrder
	r.countIf("operations", true)
	r.countIf("maker", r.population.IsMarketMaker(arrival.Trader))
	r.countIf("cancels", !isOrder)
	r.countIf("orders", isOrder)
	r.countIf("marketable", isOrder && r.population.IsMarketable(&operation.Order, arrival.At))
	r.countIf("resting", operation.Order.TimeInForce == protocol.GoodTillCancelled)
}

// clearBatch requires that each envelope's nonce is its index in operations.
func (r *marketRun) clearBatch(t *testing.T, operations []protocol.Operation) {
	slices.SortStableFunc(r.input.Envelopes, func(a, b protocol.BatchEnvelope) int { return cmp.Compare(a.Trader, b.Trader) })
	r.input.TimeMS = int64(r.input.Batch) * int64(r.genesis.Parameters.BatchIntervalMS)
	result, err := r.exchange.ApplyBatch(&r.input)
	require.NoError(t, err)
	for _, slice := range result.Slices {
		require.NoError(t, protocol.VisitRecords(slice, func(section *protocol.Section, record *protocol.Record) {
			switch record.Kind {
			case protocol.RecordOutcome:
				code := record.Outcome.Results[0]
				r.traders[section.ID].HandleResult(&operations[record.Outcome.Nonce], code)
				r.countIf(code.String(), true)
			case protocol.RecordBandChanged:
				r.countIf("band changes", true)
				r.countIf("pauses", record.Band.ReopeningTimeMS != 0)
			case protocol.RecordFill:
				r.traders[section.ID].HandleFill(&record.Fill)
				r.countIf("fills", true)
				r.countIf("hot", record.Fill.Account == HotAccount)
			}
		}))
	}
	openOrderCount := 0
	for _, trader := range r.traders {
		for _, order := range trader.openOrders.slots {
			openOrderCount += int(min(order.id, 1))
		}
	}
	r.openOrderCounts, r.input = append(r.openOrderCounts, openOrderCount), protocol.BatchInput{Batch: r.input.Batch + 1}
}

func TestAchievedSharesAreNearTheGoals(t *testing.T) {
	for _, test := range []struct {
		name   string
		preset protocol.Preset
	}{{"peak", protocol.PresetSingleSite}, {"peak", protocol.PresetLowLatency}, {"quote_heavy", protocol.PresetSingleSite}} {
		t.Run(test.name+" "+string(test.preset), func(t *testing.T) {
			t.Parallel()
			workload, err := Read("../../../workloads/" + test.name + ".json")
			require.NoError(t, err)
			workload.Preset = test.preset
			workload.Traders, workload.Accounts, workload.Instruments, workload.InvalidShare = 2000, 100_000, 300, 0.003
			workload.Phases = []Phase{{DurationSeconds: 16, Rate: 15_000}}
			counts := runMarket(t, workload).counts
			require.InEpsilon(t, 14*15_000, counts["operations"], 0.01)
			require.InDelta(t, workload.MarketMakerShare, counts["maker"]/counts["operations"], 0.02)
			require.InDelta(t, workload.CancelShare, counts["cancels"]/counts["operations"], 0.02)
			require.InDelta(t, workload.MarketableShare, counts["marketable"]/counts["orders"], 0.02)
			require.InDelta(t, workload.RestingShare, counts["resting"]/counts["orders"], 0.02)
			require.InDelta(t, workload.HotAccountFillShare, counts["hot"]/counts["fills"], 0.03)
			require.InDelta(t, workload.InvalidShare/3, counts["insufficient_funds"]/counts["operations"], 0.0003)
			require.Zero(t, counts["self_trade"])
			require.Zero(t, counts["price_outside_band"])
			require.Zero(t, counts["unknown_order"])
		})
	}
}

func TestDefaultBandNeitherRefusesNorPausesAnyPriceRange(t *testing.T) {
	for _, priceLevels := range []int{200, 2000, maxPriceLevels} {
		workload := New("test", Phase{DurationSeconds: 6, Rate: 3000})
		workload.PriceLevels, workload.Instruments, workload.RestingShare = priceLevels, 300, 0.9
		counts := runMarket(t, workload).counts
		require.Positive(t, counts["band changes"])
		require.Zero(t, counts["price_outside_band"]+counts["insufficient_funds"], "price_levels %d: %v", priceLevels, counts)
		require.Zero(t, counts["pauses"], "price_levels %d", priceLevels)
	}
}

func TestFallingMarketPausesAndKeepsTrading(t *testing.T) {
	workload := New("test", Phase{DurationSeconds: 30, Rate: 2000, PriceDriftBPS: -100})
	counts := runMarket(t, workload).counts
	require.Positive(t, counts["pauses"])
	require.Greater(t, counts["fills"], counts["marketable"]/2)
	require.Greater(t, counts["ok"]/counts["operations"], 0.95)
}

func TestBooksReachASteadySize(t *testing.T) {
	workload := New("test", Phase{DurationSeconds: 60, Rate: 3000})
	workload.HotAccountFillShare = 0.7
	sizes := runMarket(t, workload).openOrderCounts
	require.Less(t, slices.Max(sizes), 3000, "the books hold more than one second of operations")
}

func TestExtremeWorkloadsTrade(t *testing.T) {
	for name, edit := range map[string]func(*Workload){
		"no market makers":       func(w *Workload) { w.MarketMakers = 0 },
		"only market makers":     func(w *Workload) { w.MarketMakers = w.Traders },
		"one account per trader": func(w *Workload) { w.Accounts = w.Traders },
		"one price level":        func(w *Workload) { w.PriceLevels, w.Instruments = 1, 1 },
		"steep skew":             func(w *Workload) { w.InstrumentZipf, w.TraderZipf = 2000, 2000 },
		"only marketable orders": func(w *Workload) { w.CancelShare, w.MarketableShare = 0, 1 },
		"falling prices":         func(w *Workload) { w.Phases[0].PriceDriftBPS, w.BandPPM = -300, 0 },
	} {
		t.Run(name, func(t *testing.T) {
			workload := New("test", Phase{DurationSeconds: 6, Rate: 2000})
			workload.HotAccountFillShare = 0.3
			edit(workload)
			require.NoError(t, workload.Validate())
			counts := runMarket(t, workload).counts
			require.Greater(t, counts["fills"], counts["marketable"]/2)
			require.Greater(t, counts["ok"]/(counts["ok"]+counts["self_trade"]), 0.98)
			require.Zero(t, counts["insufficient_funds"])
		})
	}
}

func TestSchedulesOfAPartitionAddUpAndRepeat(t *testing.T) {
	workload := New("test", Phase{DurationSeconds: 1}, Phase{DurationSeconds: 5, Rate: 10_000})
	workload.HotAccountFillShare = 0.5
	var parts [3][]protocol.TraderID
	for id := range protocol.TraderID(workload.Traders) {
		parts[id%3] = append(parts[id%3], id)
	}
	arrivalCount := 0
	for _, ids := range parts {
		arrivals := slices.Collect(workload.NewSchedule(ids).Arrivals())
		require.Equal(t, arrivals, slices.Collect(workload.NewSchedule(ids).Arrivals()))
		require.Greater(t, arrivals[0].At, time.Second)
		arrivalCount += len(arrivals)
	}
	require.InEpsilon(t, 50_000, arrivalCount, 0.02)
}
