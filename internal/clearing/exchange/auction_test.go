package exchange

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// submitAll submits any number of operations, in as many envelopes as they need.
func (h *harness) submitAll(trader protocol.TraderID, operations []protocol.Operation) {
	for body := range slices.Chunk(operations, protocol.MaxBodyOperations) {
		h.submit(trader, body...)
	}
}

// placeUnitOrders returns count orders of one lot, with client order IDs from 1.
func placeUnitOrders(count int, account protocol.AccountID, side protocol.Side, price int64) (operations []protocol.Operation) {
	for id := range uint64(count) {
		operations = append(operations, placeOrder(1+id, account, side, 1, price))
	}
	return operations
}

func useLargeBalances(genesis *protocol.Genesis) { genesis.Allocations[0].Amount = 1 << 40 }

func (h *harness) countSoldLots(account protocol.AccountID) int64 {
	return (h.genesis.Allocations[0].Amount - h.getBalance(account, assetAAA)) / h.genesis.Instruments[0].LotUnits
}

func TestManySmallOrdersDoNotSetThePrice(t *testing.T) {
	h := newHarness(t, useLargeBalances)
	h.submitAll(1, placeUnitOrders(16_400, 2, sell, 10_000))
	h.expectResults("ok", 2, placeOrder(1, 4, sell, 60_000, 10_001))
	h.expectResults("ok", 3, placeOrder(1, 6, buy, 80_000, 10_499))
	require.EqualValues(t, 60_000, h.countSoldLots(4))
}

func TestSweepSharesALevelProRata(t *testing.T) {
	t.Parallel()
	const orderCount = 20_000
	h := newHarness(t, useLargeBalances)
	h.submitAll(1, placeUnitOrders(orderCount, 2, sell, 10_000))
	h.submitAll(2, placeUnitOrders(orderCount, 4, sell, 10_000))
	h.clearBatch()
	h.expectResults("ok", 3, placeOrder(1, 6, buy, orderCount, 10_000))
	require.EqualValues(t, orderCount/2, h.countSoldLots(2))
	require.EqualValues(t, orderCount/2, h.countSoldLots(4))
}

func TestSweepOfRules2IsCompletedByTheFirstBatchOfRules3(t *testing.T) {
	h := newHarness(t, useRules(protocol.Rules2))
	h.exchange.batch.Thresholds.SharedFillLimit = 1
	protocoltest.Amend(h.exchange.batch.Network, 3, protocol.SetParameters("rules_version", "3"))
	h.submitAll(1, placeUnitOrders(50, 2, sell, 100))
	h.clearBatch()
	h.expectResults("ok", 2, placeOrder(1, 4, buy, 50, 100))
	require.EqualValues(t, 7, h.countSoldLots(2))
	h.exchange = h.restoreReplica(1)
	h.clearBatch()
	require.Empty(t, h.listOpenOrderIDs())
}

// drawLargeBook returns each role's operations in each batch. A role places many small orders or a few large ones, some
// far enough to meet a band, and sometimes cancels all.
func drawLargeBook(random *rand.Rand, roleCount int) (batches [][][]protocol.Operation) {
	var lastID uint64
	for range 8 {
		batch := make([][]protocol.Operation, roleCount)
		for role := range batch {
			if random.IntN(8) == 0 {
				batch[role] = append(batch[role], protocol.Operation{Kind: protocol.OperationCancelAll})
			}
			side, orderCount := protocol.Side(role%2), []int{0, 0, 1, 3, 400}[random.IntN(5)]
			center, priceCount := 1000+market.ToRank(side, random.Int64N(60)-30), 1+random.Int64N(10)
			for range orderCount {
				lastID++
				batch[role] = append(batch[role], placeOrder(lastID, 0, side, 1+random.Int64N(int64(1200/orderCount)), center+random.Int64N(priceCount)))
			}
		}
		batches = append(batches, batch)
	}
	return batches
}

// clearLargeBook gives role r to trader 1 + traders[r]. It returns the price of the first auction that trades, and what each
// role sold in it. The observer checks every auction's price, volume and unfilled orders.
func clearLargeBook(t *testing.T, batches [][][]protocol.Operation, traders []int, bandPPM int64) (price int64, soldLots []int64) {
	h := newHarness(t, useLargeBalances)
	h.exchange.batch.Thresholds.MassCloseOrders, h.exchange.batch.Thresholds.SharedFillLimit = 100, 1
	h.expectResults("ok ok ok", 0, setMarket(protocol.SettingBandPPM, bandPPM),
		setMarket(protocol.SettingBandReference, 1000), setMarket(protocol.SettingPauseMS, 2*batchIntervalMS))
	for _, batch := range batches {
		for role, operations := range batch {
			for i := range operations {
				operations[i].Order.Account = protocol.AccountID(2 * (1 + traders[role]))
			}
			h.submitAll(protocol.TraderID(1+traders[role]), operations)
		}
		h.clearBatch()
		if h.result.FillCount > 0 && price == 0 {
			price = h.observer.markets[0].Price
			for _, trader := range traders {
				soldLots = append(soldLots, h.countSoldLots(protocol.AccountID(2*(1+trader))))
			}
		}
	}
	return price, soldLots
}

// The rounding of one lot depends on the order of the accounts, and so do the later books.
func TestLargeAuctionsDoNotDependOnTraderIDs(t *testing.T) {
	t.Parallel()
	const roleCount = 6
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 19))
			batches, bandPPM := drawLargeBook(random, roleCount), int64(seed%2)*10_000
			expectedPrice, expectedLots := clearLargeBook(t, batches, random.Perm(roleCount), bandPPM)
			price, soldLots := clearLargeBook(t, batches, random.Perm(roleCount), bandPPM)
			require.NotZero(t, price)
			require.Equal(t, expectedPrice, price)
			require.InDeltaSlice(t, expectedLots, soldLots, 1)
		})
	}
}

func TestOrdersCrossedOutsideTheBandDoNotStopTradesWithinIt(t *testing.T) {
	for name, seller := range map[string]protocol.AccountID{"one trader": 3, "two traders": 4} {
		t.Run(name, func(t *testing.T) {
			h := newBandedHarness(t)
			for round := range int64(30) {
				h.submit(1, protocol.Operation{Kind: protocol.OperationCancelAll})
				h.submit(2, protocol.Operation{Kind: protocol.OperationCancelAll})
				h.crossOrders(seller, 1, 15_000)
				require.NotZero(t, h.exchange.batch.Bands[0].ReopeningTimeMS)
				h.submit(3, placeOrder(uint64(round), 6, sell, 5, 10_000))
				h.expectResults("ok", 4, placeOrder(uint64(round), 8, buy, 4, 10_000))
				require.Equal(t, 5*(round+1), h.countSoldLots(6))
				require.Zero(t, h.exchange.batch.Bands[0].ReopeningTimeMS, "the whole volume has traded")
			}
		})
	}
}

func TestPausedInstrumentTradesAtTheEdgeOfEitherBand(t *testing.T) {
	h := newBandedHarness(t)
	h.crossOrders(4, 600, 13_000)
	reopeningTimeMS := h.exchange.batch.Bands[0].ReopeningTimeMS
	h.expectResults("ok", 3, placeOrder(1, 6, sell, 5, 10_000))
	require.EqualValues(t, 11_000, h.observer.markets[0].Price)
	require.Equal(t, reopeningTimeMS, h.exchange.batch.Bands[0].ReopeningTimeMS)
	h.skippedMS = protocol.DefaultPauseMS
	h.clearBatch()
	h.expectResults("ok", 2, protocol.Operation{Kind: protocol.OperationCancelAll})
	require.EqualValues(t, 13_000, h.exchange.batch.Bands[0].ProvisionalReference)

	h.crossOrders(3, 1000, 8500)
	h.expectResults("ok", 4, placeOrder(1, 8, buy, 5, 9000))
	require.EqualValues(t, -5, h.countSoldLots(8))
}
