package exchange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func setMarket(setting protocol.SettingKind, value int64) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationSetMarket, Setting: setting, Amount: value}
}

// newBandedHarness has traded 1,000 lots at 10,000 ticks under the default band.
func newBandedHarness(t *testing.T) *harness {
	h := newHarness(t, func(genesis *protocol.Genesis) { genesis.BandPPM = protocol.DefaultBandPPM })
	h.crossOrders(4, 1000, 10_000)
	require.EqualValues(t, 10_000, h.exchange.batch.Bands[0].Reference)
	return h
}

// crossOrders clears a batch in which account 2 buys from seller.
func (h *harness) crossOrders(seller protocol.AccountID, quantity, price int64) {
	h.submit(protocol.TraderID(seller/2), placeOrder(1000+h.lastNonce, seller, sell, quantity, price))
	h.expectResults("ok", 1, placeOrder(1000+h.lastNonce, 2, buy, quantity, price))
}

func (h *harness) clearUntilReopening() {
	for range protocol.DefaultPauseMS / batchIntervalMS {
		require.Zero(h.t, h.result.FillCount)
		h.clearBatch()
	}
	require.NotZero(h.t, h.result.FillCount)
}

func TestMistypedLimitIsRefusedOrTradesWithinTheBand(t *testing.T) {
	h := newBandedHarness(t)
	h.expectResults("price_outside_band ok", 1, placeOrder(1, 2, buy, 1006, 15_001), placeOrder(1, 2, buy, 1006, 15_000))
	h.expectResults("ok", 3, placeOrder(1, 6, sell, 1005, 10_000))
	require.EqualValues(t, 11_000, h.exchange.batch.Books[0].ReferencePrice)
	require.Zero(t, h.exchange.batch.Bands[0].ReopeningTimeMS)

	h = newBandedHarness(t)
	h.expectResults("ok ok", 2, placeOrder(1, 4, sell, 1000, 10_000), placeOrder(2, 4, sell, 5, 10_050))
	h.expectResults("price_outside_band price_outside_band", 1, placeOrder(1, 2, buy, 1006, 900_000), placeOrder(1, 2, buy, 1, 11_001))
}

func TestRealMovePausesOnceAndTheReferenceFollows(t *testing.T) {
	h := newBandedHarness(t)
	h.crossOrders(4, 600, 13_000)
	h.clearUntilReopening()
	require.Equal(t, protocol.BandState{Reference: 10_000, ProvisionalReference: 13_000, TypicalLots: 975}, h.exchange.batch.Bands[0])
	h.expectResults("ok", 3, placeOrder(1, 6, buy, 1, 12_900))
	h.expectResults("price_outside_band", 4, placeOrder(1, 8, sell, 2, 10_000))
	for batch := range 1000 {
		h.submit(2, placeOrder(1, 4, protocol.Side(batch%2), 1000, 13_100))
		h.expectResults("ok", 1, placeOrder(1, 2, protocol.Side(1-batch%2), 1000, 13_100))
		require.Equal(t, 2, h.result.FillCount)
	}
	require.InDelta(t, 13_000, h.exchange.batch.Bands[0].Reference, 100)
}

func TestReferenceCannotBeDragged(t *testing.T) {
	h := newBandedHarness(t)
	h.crossOrders(4, 1, 11_000)
	h.crossOrders(4, 1, 15_000)
	h.clearUntilReopening()
	h.crossOrders(3, 5000, 11_000)
	h.crossOrders(3, 5000, 15_000)
	h.clearUntilReopening()
	require.EqualValues(t, 10_000, h.exchange.batch.Bands[0].Reference, "after small trades and a trader's own")
	for range 5 {
		h.crossOrders(4, 5000, 11_000)
	}
	require.EqualValues(t, 10_019, h.exchange.batch.Bands[0].Reference)
}

func TestHaltPostponesAReopening(t *testing.T) {
	h := newBandedHarness(t)
	h.crossOrders(4, 600, 13_000)
	h.expectResults("ok ok", 0, protocol.Operation{Kind: protocol.OperationSetHalt, Instrument: 1, Halted: true},
		protocol.Operation{Kind: protocol.OperationSetHaltAll, Halted: true})
	h.skippedMS = protocol.DefaultPauseMS
	h.expectResults("instrument_halted", 1, placeOrder(1, 2, buy, 1, 10_000))
	h.expectResults("ok", 0, protocol.Operation{Kind: protocol.OperationSetHaltAll})
	require.Len(t, h.listOpenOrderIDs(), 2)
	h.expectResults("instrument_halted", 1, setInstrument(1, placeOrder(1, 2, buy, 1, 1)))
	require.Equal(t, 2, h.result.FillCount)
}

func TestFeeIncreaseSparesRestingAndSealedOrders(t *testing.T) {
	h := newHarness(t)
	h.expectResults("ok", 1, placeOrder(1, 2, buy, 2, 10_000))
	h.expectResults("ok", 0, setMarket(protocol.SettingFeeRatePPM, protocol.MaxFeeRatePPM))
	initialFees := h.getBalance(h.genesis.FeeAccount, assetUSD)
	for range h.genesis.Parameters.MaxUnsettledBatches + h.genesis.Parameters.MaxExpiryBatches {
		h.clearBatch()
	}
	h.expectResults("ok", 2, placeOrder(1, 4, sell, 1, 10_000))
	require.Equal(t, initialFees+10+10, h.getBalance(h.genesis.FeeAccount, assetUSD))
	h.expectResults("ok", 2, placeOrder(1, 4, sell, 1, 10_000))
	require.Equal(t, initialFees+30+1000, h.getBalance(h.genesis.FeeAccount, assetUSD))
}

func TestDelistingAndSuspensionAreMassCloses(t *testing.T) {
	for reason, operation := range map[string]protocol.Operation{
		"delisted":  setMarket(protocol.SettingDelisted, 1),
		"suspended": {Kind: protocol.OperationSetSuspension, Trader: 1, Suspended: true},
	} {
		h := newHarness(t)
		h.exchange.batch.Thresholds.MassCloseOrders = 1
		h.expectResults("ok ok", 1, placeOrder(1, 2, buy, 1, 100), placeOrder(2, 2, buy, 1, 100))
		h.expectResults("not_authorized", 2, operation)
		h.expectResults("ok", 0, operation)
		for range 2 {
			h.exchange = h.restoreReplica(1)
			h.submit(2, placeOrder(h.lastNonce+10, 4, sell, 1, 100))
			h.clearBatch()
			require.Zero(t, h.result.FillCount)
			require.Len(t, h.observer.records[protocol.RecordOrderClosed], 1)
			require.Contains(t, h.observer.records[protocol.RecordOrderClosed][0], reason)
		}
	}
}

func TestKeyReplacementWaitsForAnObjection(t *testing.T) {
	h, key := newHarness(t), protocoltest.DeriveKey("spare", 0).PublicKey()
	for index, trader := range []string{"0", "1", "2", "99"} {
		protocoltest.Amend(h.exchange.batch.Network, uint64(1+index), protocol.ReplaceTraderKey(trader, key.String()))
		h.clearBatch()
	}
	require.Equal(t, []protocol.TraderKey{{Key: key}}, h.exchange.batch.Traders[0].Keys)
	h.exchange, h.skippedMS = h.restoreReplica(1), h.genesis.Parameters.GetKeyReplacementDelayMS()-4*batchIntervalMS
	objection := protocol.Operation{Kind: protocol.OperationCancelKeyReplacement}
	h.expectResults("ok unknown_key", 2, objection, objection)
	require.Empty(t, h.result.AdmissionUpdates)
	h.clearBatch()
	require.Equal(t, []protocol.TraderKey{{Key: key}}, h.exchange.batch.Traders[1].Keys)
	require.Len(t, h.result.AdmissionUpdates, 2)
	h.clearBatch()
	require.Equal(t, []protocol.TraderKey{{Key: h.genesis.Traders[2].Key}}, h.exchange.batch.Traders[2].Keys)
}

func TestTwoTradersCannotDragTheReferenceOfAnEmptyBook(t *testing.T) {
	for name, trade := range map[string]func(*harness){
		"repeated small reopenings": func(h *harness) {
			for range 20 {
				h.crossOrders(4, 1, 15_000)
				h.clearUntilReopening()
			}
		},
		"small trades before a small reopening": func(h *harness) {
			for range 100 {
				h.crossOrders(4, 1, 10_000)
			}
			h.crossOrders(4, 10, 15_000)
			h.clearUntilReopening()
		},
		"a typical trade at a distant ask": func(h *harness) {
			h.expectResults("ok", 2, placeOrder(1, 4, sell, 1000, 900_000))
			h.expectResults("ok", 1, placeOrder(1, 2, buy, 1000, 900_000))
			h.clearUntilReopening()
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newBandedHarness(t)
			trade(h)
			require.EqualValues(t, 10_000, h.exchange.batch.Bands[0].Reference)
			h.expectResults("ok", 3, placeOrder(1, 6, sell, 5, 10_000))
			h.expectResults("price_outside_band price_outside_band ok", 4,
				placeOrder(1, 8, buy, 6, 900_000), placeOrder(1, 8, buy, 6, 15_000), placeOrder(1, 8, buy, 5, 10_000))
			require.Equal(t, 2, h.result.FillCount, "other traders trade without a pause")
			require.Zero(t, h.exchange.batch.Bands[0].ProvisionalReference)
		})
	}
}
