package exchange

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func setFeeTier(trader protocol.TraderID, discountPPM, makerDiscountPPM uint32) []protocol.Operation {
	return []protocol.Operation{setLimit(trader, protocol.LimitFeeDiscountPPM, discountPPM), setLimit(trader, protocol.LimitMakerDiscountPPM, makerDiscountPPM)}
}

func makePostOnly(operation protocol.Operation) protocol.Operation {
	operation.Order.PostOnly = true
	return operation
}

// Each sale has a notional of 1,000,000 units, and a fee of 1,000.
func TestMakerRebateCountsTheLotsThatMeetTakers(t *testing.T) {
	h, sale := newHarness(t), placeOrder(1, 2, sell, 100, 10_000)
	h.expectResults("invalid_amount invalid_amount", 0, setFeeTier(1, 500_001, 1_000_001)...)
	h.submit(1, sale)
	h.submit(2, placeOrder(1, 4, buy, 100, 10_000))
	h.expectResults("ok ok", 0, setFeeTier(1, 200_000, 1_000_000)...)
	h.expectRecords(protocol.RecordFeeRefund)

	h.expectResults("ok", 1, sale)
	h.exchange = h.restoreReplica(3)
	feesBefore := h.getBalance(h.genesis.FeeAccount, assetUSD)
	h.expectResults("ok", 2, placeOrder(1, 4, buy, 100, 10_000))
	h.expectRecords(protocol.RecordFeeRefund, "ClientOrderID:1 Account:2 Asset:0 Amount:1200 MakerAmount:1000")
	require.EqualValues(t, 800, h.getBalance(h.genesis.FeeAccount, assetUSD)-feesBefore)
	require.EqualValues(t, protocoltest.InitialBalance+999_000+1_000_200, h.getBalance(2, assetUSD))

	h.submit(1, makePostOnly(sale))
	h.submit(3, makePostOnly(placeOrder(1, 6, buy, 20, 10_000)))
	h.expectResults("ok", 2, placeOrder(1, 4, buy, 80, 10_000))
	h.expectRecords(protocol.RecordFeeRefund, "ClientOrderID:1 Account:2 Asset:0 Amount:1000 MakerAmount:800")

	h.submit(1, sale)
	h.expectResults("ok", 2, placeOrder(1, 4, buy, 100, 10_000))
	h.expectRecords(protocol.RecordFeeRefund, "ClientOrderID:1 Account:2 Asset:0 Amount:200 MakerAmount:0")
}

func TestBestTiersNeverDebitTheFeeAccount(t *testing.T) {
	t.Parallel()
	h, random, refundCount := newHarness(t), rand.New(rand.NewPCG(1, 2)), 0
	for trader := range protocol.TraderID(protocoltest.TraderCount) {
		h.submit(0, setFeeTier(trader, 500_000, 1_000_000)...)
	}
	h.clearBatch()
	for range 2000 {
		for range random.IntN(4) {
			trader := protocol.TraderID(1 + random.IntN(6))
			order := placeOrder(h.lastNonce, protocol.AccountID(2*trader), protocol.Side(trader%2), 1+random.Int64N(1<<random.IntN(8)), 997+random.Int64N(7))
			order.Order.PostOnly = random.IntN(3) == 0
			h.submit(trader, order)
		}
		if random.IntN(100) == 0 {
			h.submit(0, protocol.Operation{Kind: protocol.OperationSetMarket, Setting: protocol.SettingFeeRatePPM, Amount: []int64{200, 3000, 100_000}[random.IntN(3)]})
		}
		feesBefore := h.getBalance(h.genesis.FeeAccount, assetUSD)
		h.clearBatch()
		require.GreaterOrEqual(t, h.getBalance(h.genesis.FeeAccount, assetUSD), feesBefore)
		refundCount += len(h.observer.records[protocol.RecordFeeRefund])
	}
	require.Greater(t, refundCount, 300)
}

func TestSelfTradeScopeCoversAllAccounts(t *testing.T) {
	h := newHarness(t)
	h.submit(1, placeOrder(1, 2, buy, 1, 100))
	h.expectResults("invalid_amount ok", 0, setLimit(1, protocol.LimitSelfTradeScope, 2), setLimit(1, protocol.LimitSelfTradeScope, 1))
	h.expectResults("self_trade ok self_trade ok", 1,
		placeOrder(2, 3, sell, 1, 100), placeOrder(2, 3, sell, 1, 102), placeOrder(3, 2, buy, 1, 102), setInstrument(1, placeOrder(3, 2, buy, 1, 102)))
	h.exchange = h.restoreReplica(3)
	h.expectResults("self_trade ok ok", 1, placeOrder(4, 3, sell, 1, 100), cancelOrder(1), placeOrder(4, 3, sell, 1, 100))
	h.expectResults("ok", 0, setLimit(1, protocol.LimitSelfTradeScope, 0))
	h.expectResults("self_trade ok", 1, placeOrder(5, 3, buy, 1, 100), placeOrder(5, 2, buy, 1, 100))
	require.Equal(t, 2, h.result.FillCount)
}
