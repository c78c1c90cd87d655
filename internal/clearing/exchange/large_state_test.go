package exchange

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/protocol"
)

// The limits of a provisioned market maker.
const (
	makerQuotaSlots = 1 << 16
	makerOpenOrders = 1 << 20
)

// largeTrader has a maker's limits and thousands of accounts. Its asks rest, and its first account buys.
type largeTrader struct {
	*batchGenerator
	id           protocol.TraderID
	firstAccount protocol.AccountID
	accountCount int
	openIDs      []uint64
	// instrumentCount and priceCount spread its asks.
	instrumentCount, priceCount int
	// The slowest ComputeResult and Commit since the last reset, in milliseconds.
	resultMS, commitMS float64
}

// sdkOrderIDs is the range of the client order IDs that the SDKs generate.
const sdkOrderIDs = 1 << 53

// minAskTicks is above the other traders' quotes.
const minAskTicks = 20_000

func newLargeTrader(b *testing.B, instrumentCount, priceCount int) *largeTrader {
	g := newBatchGenerator(b, 1000, func(w *workload.Workload) {
		w.Traders, w.Accounts, w.MaxOperationsPerEnvelope, w.GatewayCount = 1000, 50_000, protocol.MaxBodyOperations, 1
		w.Faults = []workload.Fault{{Target: workload.Target{Kind: workload.TargetMarketMaker}, Kind: workload.FaultSweep}}
	})
	t := &largeTrader{batchGenerator: g, id: g.workload.ListDisruptors()[0].Trader, instrumentCount: instrumentCount, priceCount: priceCount}
	t.firstAccount, t.accountCount = g.population.AccountRange(t.id)
	return t
}

func (t *largeTrader) drawAsk(int) protocol.Operation {
	account, instrument := t.firstAccount+protocol.AccountID(1+t.random.IntN(t.accountCount-1)), t.random.IntN(t.instrumentCount)
	if t.instrumentCount > 1 {
		// Only the first account holds every asset.
		account = t.firstAccount
	}
	t.openIDs = append(t.openIDs, t.random.Uint64N(sdkOrderIDs))
	ask := placeOrder(t.openIDs[len(t.openIDs)-1], account, sell, 1, minAskTicks+t.random.Int64N(int64(t.priceCount)))
	return setInstrument(protocol.InstrumentID(instrument), setExpiry(time.Hour.Milliseconds(), ask))
}

func (t *largeTrader) takeOpenID() (id uint64) {
	id, t.openIDs = t.openIDs[0], t.openIDs[1:]
	return id
}

// applyOperations clears one batch of count operations of sender, delayMS later than usual.
func (t *largeTrader) applyOperations(sender protocol.TraderID, count int, delayMS int64, draw func(index int) protocol.Operation) {
	operations := make([][]protocol.Operation, sender+1)
	for index := range count {
		operations[sender] = append(operations[sender], draw(index))
	}
	input := t.encodeInput(operations, 0)
	input.TimeMS = t.exchange.Header().TimeMS + batchIntervalMS + delayMS
	start := time.Now()
	_, err := t.exchange.ComputeResult(input)
	require.NoError(t.b, err)
	computedAt := time.Now()
	require.NoError(t.b, t.exchange.Commit())
	t.resultMS, t.commitMS = max(t.resultMS, computedAt.Sub(start).Seconds()*1000), max(t.commitMS, time.Since(computedAt).Seconds()*1000)
}

func (t *largeTrader) fillQuota(draw func(index int) protocol.Operation) {
	t.applyOperations(t.id, makerQuotaSlots, 0, draw)
}

// buyLots buys lots in each of the instruments, at any price, from an account that has no ask there.
func (t *largeTrader) buyLots(lots int64) {
	buyer, account := t.id, t.firstAccount
	if t.instrumentCount > 1 {
		buyer, account = workload.HotTrader, workload.HotAccount+1
	}
	balances, asset := &t.exchange.batch.Traders[buyer].Balances, workload.BaseAsset(protocol.InstrumentID(t.instrumentCount-1))
	previousLots := balances.GetBalance(account, asset)
	t.applyOperations(buyer, t.instrumentCount, 0, func(index int) protocol.Operation {
		order := placeOrder(t.random.Uint64(), account, buy, lots, minAskTicks+int64(t.priceCount))
		order.Order.TimeInForce = protocol.OneBatch
		return setInstrument(protocol.InstrumentID(index), order)
	})
	require.Greater(t.b, balances.GetBalance(account, asset), previousLots)
}

func (t *largeTrader) waitUntilClosed() {
	for t.exchange.batch.Traders[t.id].Orders.CountOrders() > 0 {
		t.applyOperations(0, 0, 0, nil)
	}
}

func repeatOperation(operation protocol.Operation) func(int) protocol.Operation {
	return func(int) protocol.Operation { return operation }
}

// largeStateActions run once the trader is one quota below its limit of open orders.
var largeStateActions = map[string]func(t *largeTrader){
	"place":     func(t *largeTrader) { t.fillQuota(t.drawAsk) },
	"place_one": func(t *largeTrader) { t.applyOperations(t.id, 1, 0, t.drawAsk) },
	"cancel":    func(t *largeTrader) { t.fillQuota(func(int) protocol.Operation { return cancelOrder(t.takeOpenID()) }) },
	"replace": func(t *largeTrader) {
		t.fillQuota(func(int) protocol.Operation {
			orders, id := &t.exchange.batch.Traders[t.id].Orders, t.takeOpenID()
			request := orders.Slots.At(orders.Find(id)).GetRequest()
			request.Price = minAskTicks + t.random.Int64N(int64(t.priceCount))
			return replaceOrder(id, protocol.Operation{Order: request})
		})
	},
	"self_trade": func(t *largeTrader) {
		t.fillQuota(func(index int) protocol.Operation {
			ask := t.drawAsk(index)
			ask.Order.Side, ask.Order.Price = buy, minAskTicks+int64(t.priceCount)
			return ask
		})
	},
	"cancel_all": func(t *largeTrader) {
		t.fillQuota(repeatOperation(protocol.Operation{Kind: protocol.OperationCancelAll}))
		t.waitUntilClosed()
	},
	"cancel_filtered": func(t *largeTrader) {
		t.fillQuota(func(index int) protocol.Operation {
			return protocol.Operation{
				Kind: protocol.OperationCancelAll, FilterByAccount: index%2 == 0, FilterByInstrument: index > makerQuotaSlots/2,
				Account: t.firstAccount + protocol.AccountID(index/2%t.accountCount), Instrument: protocol.InstrumentID(index % t.instrumentCount),
			}
		})
	},
	"expiry": func(t *largeTrader) { t.applyOperations(0, 0, time.Hour.Milliseconds(), nil) },
	"delist": func(t *largeTrader) {
		t.applyOperations(t.genesis.Administrator, t.instrumentCount, 0, func(index int) protocol.Operation {
			operation := setMarket(protocol.SettingDelisted, 1)
			operation.Instrument = protocol.InstrumentID(index)
			return operation
		})
		t.applyOperations(0, 0, 0, nil)
	},
	"buy_one_lot": func(t *largeTrader) { t.buyLots(1) },
	"sweep":       func(t *largeTrader) { t.buyLots(2 * makerOpenOrders / int64(t.instrumentCount)) },
	"transfer": func(t *largeTrader) {
		t.fillQuota(func(index int) protocol.Operation {
			return protocol.Operation{
				Kind: protocol.OperationTransfer, Account: t.firstAccount, Amount: 1, MovementID: uint64(1 + index),
				Destination: protocol.AccountID(t.random.IntN(t.workload.Accounts)), Asset: protocol.AssetID(t.random.IntN(t.workload.Instruments)),
			}
		})
	},
	"registry": func(t *largeTrader) {
		t.fillQuota(func(index int) protocol.Operation {
			return protocol.Operation{Kind: protocol.OperationCreateAccount + protocol.OperationKind(index%3), Key: t.genesis.Traders[0].Key}
		})
	},
}

// BenchmarkLargeState reports the slowest batch of each action beside a million orders, which have random IDs and prices.
func BenchmarkLargeState(b *testing.B) {
	for _, shape := range []struct {
		name                        string
		instrumentCount, priceCount int
	}{{"one_level", 1, 1}, {"distinct_prices", 1, 1 << 24}, {"every_book", 3000, 100}} {
		for _, action := range slices.Sorted(maps.Keys(largeStateActions)) {
			b.Run(shape.name+"/"+action, func(b *testing.B) {
				for b.Loop() {
					t := newLargeTrader(b, shape.instrumentCount, shape.priceCount)
					pprof.Do(b.Context(), pprof.Labels("phase", "growth"), func(context.Context) {
						for range makerOpenOrders/makerQuotaSlots - 1 {
							t.fillQuota(t.drawAsk)
						}
					})
					b.ReportMetric(t.resultMS+t.commitMS, "growth-ms")
					t.resultMS, t.commitMS = 0, 0
					runtime.GC()
					pprof.Do(b.Context(), pprof.Labels("phase", "action"), func(context.Context) { largeStateActions[action](t) })
					b.ReportMetric(t.resultMS, "result-ms")
					b.ReportMetric(t.commitMS, "commit-ms")
				}
			})
		}
	}
}

func TestClosedOrdersFreeTheirMemory(t *testing.T) {
	const orderCount, keptCount = 5000, 100
	h := newHarness(t)
	h.submitAll(1, placeUnitOrders(orderCount, 2, sell, 100))
	h.clearBatch()
	h.expectResults("ok", 2, placeOrder(1, 4, buy, orderCount-keptCount, 100))
	replica := h.restoreReplica(1)
	for batch := range uint64(keptCount) {
		if batch > 70 {
			h.submit(1, cancelOrder(orderCount-batch))
			h.submit(2, placeOrder(1, 4, buy, 1, 100))
		}
		result, err := replica.ApplyBatch(h.clearBatch())
		require.NoError(t, err)
		require.Equal(t, h.result, result)
	}
	require.Less(t, h.exchange.batch.Traders[1].Orders.Slots.GetLength(), 2*keptCount)
	require.Less(t, h.exchange.batch.Books[0].Entries.GetLength(), 2*keptCount)
}

// The observer compares the auctions and the depth with those of the whole book.
func TestDeepBookOfALargeTrader(t *testing.T) {
	t.Parallel()
	const orderCount, priceCount, minPrice = 70_000, 40_000, 1000
	random, h := rand.New(rand.NewPCG(1, 20)), newHarness(t, useLargeBalances)
	asks := make([]protocol.Operation, orderCount)
	for id := range asks {
		asks[id] = placeOrder(uint64(id), protocol.AccountID(2+id/100%2), sell, 1, minPrice+random.Int64N(priceCount))
	}
	h.submitAll(1, asks[:orderCount/2])
	h.clearBatch()
	h.submitAll(1, asks[orderCount/2:])
	h.clearBatch()
	var changes []protocol.Operation
	for _, ask := range asks[:3000] {
		ask.Order.Price = minPrice + random.Int64N(priceCount)
		changes = append(changes, replaceOrder(ask.Order.ClientOrderID, ask), cancelOrder(orderCount-1-ask.Order.ClientOrderID))
	}
	h.submitAll(1, changes)
	h.expectResults("ok", 2, placeOrder(1, 4, buy, 2000, minPrice+priceCount))

	bestAsk := int64(math.MaxInt64)
	for _, open := range h.observer.orders {
		if open.Account == 2 {
			bestAsk = min(bestAsk, open.Price)
		}
	}
	h.expectResults("self_trade ok ok", 1, placeOrder(orderCount, 2, buy, 1, bestAsk), placeOrder(orderCount, 2, buy, 1, bestAsk-1),
		protocol.Operation{Kind: protocol.OperationCancelAll, FilterByAccount: true, Account: 2})
	h.expectResults("ok", 2, placeOrder(1, 4, buy, 20_000, minPrice+priceCount))
}

// The observer checks each posting against the fills. A replica that was restored in between has other slots and tables.
func TestSweepsOfAlternatingAccounts(t *testing.T) {
	t.Parallel()
	const orderCount, minPrice = 120_000, 1000
	h := newHarness(t, useLargeBalances)
	h.exchange.batch.Thresholds.SharedCommitBytes = 1 << 16
	asks := make([]protocol.Operation, orderCount)
	for id := range asks {
		asks[id] = placeOrder(uint64(id), protocol.AccountID(2+id%2), sell, 2, minPrice+int64(id/3))
	}
	h.submitAll(1, asks)
	h.clearBatch()
	// The first sweep removes its orders one by one, and the second rebuilds the rest.
	for _, lots := range []int64{70_001, 150_000} {
		replica := h.restoreReplica(1)
		replica.batch.Thresholds.SharedCommitBytes = math.MaxInt
		h.submit(2, placeOrder(1, 4, buy, lots, minPrice+orderCount))
		result, err := replica.ApplyBatch(h.clearBatch())
		require.NoError(t, err)
		require.Greater(t, result.FillCount, int(lots/2))
		require.Equal(t, h.result.Header, result.Header)
		require.Equal(t, replica.Snapshot().Append(nil), h.exchange.Snapshot().Append(nil))
		require.Equal(t, replica.batch.Traders[1].Balances.Holdings, h.exchange.batch.Traders[1].Balances.Holdings)
	}
}
