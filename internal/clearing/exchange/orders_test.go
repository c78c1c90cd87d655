package exchange

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/rules"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestOrderValidation(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		operation      protocol.Operation
	}{
		{"unlisted instrument", "unknown_instrument", setInstrument(2, placeOrder(2, 2, buy, 1, 1))},
		{"another trader's account", "unknown_account", placeOrder(2, 4, buy, 1, 1)},
		{"own account plus 2^32", "unknown_account", placeOrder(2, 1<<32+2, buy, 1, 1)},
		{"no lots", "invalid_quantity", placeOrder(2, 2, buy, 0, 1)},
		{"too many lots", "invalid_quantity", placeOrder(2, 2, buy, 1<<32+1, 1)},
		{"negative price", "invalid_price", placeOrder(2, 2, buy, 1, -1)},
		{"2^32 lots at 2^32 ticks", "notional_too_large", placeOrder(2, 2, buy, 1<<32, 1<<32)},
		{"overflow by tick units", "notional_too_large", setInstrument(1, placeOrder(2, 2, sell, 1, 1<<62))},
		{"expiry at the batch time", "invalid_time", setExpiry(batchIntervalMS, placeOrder(2, 2, buy, 1, 1))},
		{"ID open on another account", "duplicate_order_id", placeOrder(1, 3, buy, 1, 1)},
		{"sell at own bid", "self_trade", placeOrder(2, 2, sell, 1, 100)},
		{"sell above own bid", "ok", placeOrder(2, 2, sell, 1, 101)},
		{"sell at the bid of a sibling account", "ok", placeOrder(2, 3, sell, 1, 100)},
		{"largest notional", "insufficient_funds", placeOrder(2, 2, buy, 1<<32, 1<<30)},
	} {
		t.Run(test.name, func(t *testing.T) {
			newHarness(t).expectResults("ok "+test.expected, 1, placeOrder(1, 2, buy, 1, 100), test.operation)
		})
	}
}

func TestSaleOfAssetNeverHeldIsRejected(t *testing.T) {
	newHarness(t).expectResults("insufficient_funds insufficient_funds", 0, placeOrder(1, 1, sell, 1, 1), placeOrder(2, 0, sell, 1, 1))
}

func TestTwoInstrumentsShareOneBalance(t *testing.T) {
	h := newHarness(t)
	second := setInstrument(1, placeOrder(2, 2, buy, 2, 100))
	h.expectResults("ok ok insufficient_funds", 1, reduceUSDBalance(2, 2001), placeOrder(1, 2, buy, 10, 100), second)
	h.expectResults("insufficient_funds ok ok", 1, second, cancelOrder(1), second)
}

func TestExactlyFundedBuyFillsOneLotAtATime(t *testing.T) {
	const lots, price, fee = 30, 70, 3
	h := newHarness(t)
	h.expectResults("ok ok insufficient_funds", 1,
		reduceUSDBalance(2, lots*price+fee), placeOrder(1, 2, buy, lots, price), moveUSD(protocol.OperationTransfer, 2, 3, 1))
	for range lots {
		h.expectResults("ok", 2, placeOrder(1, 4, sell, 1, price))
	}
	require.Empty(t, h.listOpenOrderIDs())
	require.Zero(t, h.getBalance(2, assetUSD))
	require.EqualValues(t, protocoltest.InitialBalance+lots, h.getBalance(2, assetAAA))
	require.EqualValues(t, fee+lots, h.getBalance(h.genesis.FeeAccount, assetUSD), "each one-lot sell pays 1")
}

func TestSellFillsFarAboveItsLimitWithoutOverflow(t *testing.T) {
	const price, fee = 3_000_000_000_000_000_000, 3_000_000_000_000_000
	h := newHarness(t)
	h.expectResults("ok", 0, moveUSD(protocol.OperationIssue, 0, 2, 3*(price+fee)))
	h.submit(2, placeOrder(9, 4, sell, 2, 1))
	h.expectResults("ok ok ok", 1, placeOrder(1, 2, buy, 1, price), placeOrder(2, 2, buy, 1, price), placeOrder(3, 2, buy, 1, price))
	require.Equal(t, int64(protocoltest.InitialBalance+2*(price-fee)), h.getBalance(4, assetUSD))
}

func TestPartlyFilledOrderIsReleasedOnceWhenCancelledTwice(t *testing.T) {
	h := newHarness(t)
	h.submit(2, placeOrder(9, 4, sell, 4, 100))
	h.expectResults("ok ok", 1, reduceUSDBalance(2, 1001), placeOrder(1, 2, buy, 10, 100))
	h.expectResults("ok unknown_order insufficient_funds ok", 1, cancelOrder(1), cancelOrder(1),
		moveUSD(protocol.OperationTransfer, 2, 3, 601), moveUSD(protocol.OperationTransfer, 2, 3, 600))
	require.Equal(t, []string{"order_closed {ClientOrderID:1 Reason:cancelled Remaining:6}"}, h.observer.records[protocol.RecordOrderClosed])
}

func TestReplaceIsAtomic(t *testing.T) {
	h := newHarness(t, func(genesis *protocol.Genesis) { genesis.Parameters.MaxOpenOrdersPerTrader = 1 })
	h.expectResults("ok ok limit_exceeded", 1, reduceUSDBalance(2, 1001), placeOrder(1, 2, buy, 10, 100), placeOrder(2, 3, buy, 1, 1))

	stale := replaceOrder(1, placeOrder(2, 2, buy, 1, 100))
	stale.TargetQuantity = 11
	h.expectResults("insufficient_funds replace_mismatch replace_mismatch unknown_order", 1,
		replaceOrder(1, placeOrder(2, 2, buy, 11, 100)), replaceOrder(1, placeOrder(2, 2, sell, 1, 200)),
		stale, replaceOrder(7, placeOrder(2, 2, buy, 1, 100)))
	require.Equal(t, []uint64{1}, h.listOpenOrderIDs())

	h.expectResults("ok ok", 1, replaceOrder(1, placeOrder(1, 2, buy, 20, 50)), replaceOrder(1, placeOrder(2, 2, buy, 5, 200)))
	require.Equal(t, []uint64{2}, h.listOpenOrderIDs())
}

func TestCancelAllFilters(t *testing.T) {
	byInstrument := protocol.Operation{Kind: protocol.OperationCancelAll, FilterByInstrument: true, Instrument: 1}
	byAccount := protocol.Operation{Kind: protocol.OperationCancelAll, FilterByAccount: true, Account: 3}
	byBoth := byInstrument
	byBoth.FilterByAccount, byBoth.Account = true, 3
	for _, test := range []struct {
		operation   protocol.Operation
		expectedIDs []uint64
	}{
		{byInstrument, []uint64{1, 2, 9}}, {byAccount, []uint64{1, 3, 9}}, {byBoth, []uint64{1, 2, 3, 9}},
		{protocol.Operation{Kind: protocol.OperationCancelAll}, []uint64{9}},
	} {
		h := newHarness(t)
		h.submit(2, placeOrder(9, 4, buy, 1, 1))
		// The first cancel-all matches nothing, and builds the index before order 4 is placed.
		h.expectResults("ok ok ok ok", 1,
			placeOrder(1, 2, buy, 1, 1), placeOrder(2, 3, buy, 1, 1), setInstrument(1, placeOrder(3, 2, buy, 1, 1)), byBoth)
		h.expectResults("ok ok", 1, setInstrument(1, placeOrder(4, 3, buy, 1, 1)), test.operation)
		require.Equal(t, test.expectedIDs, h.listOpenOrderIDs())
	}
}

func TestStaleIndexEntriesAreBoundedAndCloseNothing(t *testing.T) {
	h := newHarness(t)
	cancelAccount := protocol.Operation{Kind: protocol.OperationCancelAll, FilterByAccount: true, Account: 3}
	const expiryMS = 102 * batchIntervalMS
	h.submit(1, setExpiry(expiryMS, placeOrder(1, 2, buy, 1, 1)))
	for range 100 {
		h.submit(1, cancelOrder(2), cancelAccount, setExpiry(expiryMS, placeOrder(2, 3, buy, 1, 1)))
		h.clearBatch()
	}
	h.expectResults("ok ok ok", 1, cancelOrder(2), placeOrder(3, 2, buy, 1, 1), cancelAccount)
	require.Less(t, len(h.exchange.batch.Traders[1].Orders.Expiries), 10)
	h.clearBatch()
	require.Equal(t, []uint64{3}, h.listOpenOrderIDs())
}

func TestOrdersExpireWithoutTraffic(t *testing.T) {
	h := newHarness(t)
	h.expectResults("ok ok", 1,
		setExpiry(3*batchIntervalMS, placeOrder(1, 2, buy, 1, 100)), setExpiry(3*batchIntervalMS+1, placeOrder(2, 2, buy, 1, 100)))
	for _, expected := range [][]uint64{{1, 2}, {2}, nil} {
		h.clearBatch()
		require.Equal(t, expected, h.listOpenOrderIDs())
	}
}

func TestDeadManSwitch(t *testing.T) {
	setTimeout := func(timeoutMS int64) protocol.Operation {
		return protocol.Operation{Kind: protocol.OperationSetDeadManSwitch, TimeoutMS: timeoutMS}
	}
	h := newHarness(t)
	h.expectResults("ok ok invalid_time", 1, placeOrder(1, 2, buy, 1, 100), setTimeout(2*batchIntervalMS), setTimeout(math.MaxInt64))
	h.expectResults("ok", 1, setTimeout(2*batchIntervalMS))
	h.expectResults("ok", 1, setTimeout(0))
	h.expectResults("ok", 1, setTimeout(batchIntervalMS))
	require.Equal(t, []uint64{1}, h.listOpenOrderIDs())

	h.expectResults("ok", 2, placeOrder(9, 4, sell, 1, 100))
	require.Equal(t, []string{"order_closed {ClientOrderID:1 Reason:dead_man_switch Remaining:1}"}, h.observer.records[protocol.RecordOrderClosed])

	h.expectResults("ok", 1, placeOrder(1, 2, buy, 1, 99))
	h.clearBatch()
	require.Equal(t, []uint64{1, 9}, h.listOpenOrderIDs(), "a switch that fired is disarmed")
}

func TestMarketDataHasDepthAndCurves(t *testing.T) {
	h := newHarness(t)
	h.submit(1, placeOrder(1, 2, buy, 3, 102), placeOrder(2, 2, buy, 7, 101), placeOrder(3, 2, buy, 1, 90))
	h.expectResults("ok ok", 2, placeOrder(4, 4, sell, 4, 99), placeOrder(5, 4, sell, 2, 110))
	require.Equal(t, []string{"market_data {Price:101 Volume:4 Imbalance:6 " +
		"Bids:[{Price:101 Quantity:6} {Price:90 Quantity:1}] Asks:[{Price:110 Quantity:2}] " +
		"Demand:[{Price:102 Quantity:3} {Price:101 Quantity:10}] Supply:[{Price:99 Quantity:4}]}"}, h.observer.records[protocol.RecordMarketData])
}

// After the fill, the fee of 1 unit covers the remaining lot too. A gateway cannot know that, and reports 101 units as reserved.
func TestReservationDependsOnlyOnTheRemainder(t *testing.T) {
	for _, upgradeBatch := range []uint64{1, 3} {
		for _, balance := range []int64{201, 210} {
			h := newHarness(t, useRules1)
			h.upgradeRulesAt(upgradeBatch)
			h.expectResults("ok ok", 1, reduceUSDBalance(2, balance), placeOrder(1, 2, buy, 2, 100))
			h.expectResults("ok", 2, placeOrder(1, 4, sell, 1, 100))
			available := max(0, h.getBalance(2, assetUSD)-101)
			for range 2 {
				h.expectResults("insufficient_funds", 1, moveUSD(protocol.OperationTransfer, 2, 3, available+1))
				h.exchange = h.restoreReplica(1)
			}
			if available > 0 {
				h.expectResults("ok", 1, moveUSD(protocol.OperationTransfer, 2, 3, available))
			}
			h.expectResults("ok", 2, placeOrder(1, 4, sell, 1, 100))
			require.Equal(t, min(1, available), h.getBalance(2, assetUSD))
		}
	}
}

func TestOrdersBeyondTheFirstPageFillAndClose(t *testing.T) {
	const orderCount = container.FirstPageLength + 2*container.LaterPageLength
	h := newHarness(t)
	applyPending := func() *Result {
		result, err := h.exchange.ApplyBatch(h.takeInput())
		require.NoError(t, err)
		return result
	}
	for id := uint64(0); id < orderCount; applyPending() {
		operations := make([]protocol.Operation, protocol.MaxBodyOperations)
		for i := range operations {
			id++
			operations[i] = placeOrder(id, 2, buy, 1, int64(1+id/container.LaterPageLength))
		}
		h.submit(1, operations...)
	}
	encoded := h.exchange.Snapshot().Append(nil)
	for _, h.exchange = range []*Exchange{h.exchange, h.restoreReplica(2)} {
		require.Equal(t, encoded, h.exchange.Snapshot().Append(nil))
		h.submit(1, cancelOrder(orderCount))
		h.submit(2, placeOrder(1, 4, sell, container.LaterPageLength, 1))
		require.Equal(t, container.LaterPageLength+1, applyPending().FillCount)
		owner := &h.exchange.batch.Traders[1]
		require.Equal(t, orderCount-1-container.LaterPageLength, owner.Orders.CountOrders())
		h.submit(1, protocol.Operation{Kind: protocol.OperationCancelAll, FilterByInstrument: true})
		for range orderCount/rules.MaxMassCloseOrders + 1 {
			applyPending()
		}
		require.Zero(t, owner.Orders.CountOrders())
		require.Zero(t, owner.Orders.Positions.Count)
		require.Zero(t, owner.Balances.Holdings[owner.Balances.Find(2, assetUSD)].Reserved)
	}
}

func TestLargeCrossedOrdersCannotProlongASweep(t *testing.T) {
	h := newHarness(t, useRules(protocol.Rules2))
	h.exchange.batch.Thresholds.SharedFillLimit = 5
	for id := range uint64(40) {
		h.submit(1, placeOrder(id, 2, sell, 1000, 90))
	}
	h.clearBatch()
	h.expectResults("ok", 1, placeOrder(40, 3, buy, 40_000, 110))
	h.submit(2, placeOrder(41, 4, sell, 1, 100))
	h.submit(3, placeOrder(42, 6, buy, 1, 100))
	for range 3 {
		h.clearBatch()
	}
	require.Empty(t, h.listOpenOrderIDs())
}
