package exchange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func newHarnessWithoutReference(t *testing.T, rules protocol.RulesVersion) *harness {
	return newHarness(t, func(genesis *protocol.Genesis) {
		genesis.BandPPM, genesis.Parameters.RulesVersion = protocol.DefaultBandPPM, rules
	})
}

// This is bug 1234, for a trade.
func TestDustTradeDoesNotSetTheFirstReference(t *testing.T) {
	t.Parallel()
	for _, dustLots := range []int64{1, 10_000} {
		h := newHarnessWithoutReference(t, protocol.Rules5)
		h.crossOrders(4, dustLots, 1)
		require.Equal(t, 2, h.result.FillCount)
		h.expectResults("ok", 3, placeOrder(1, 6, buy, 1, 10_000))
		h.expectResults("ok", 4, placeOrder(1, 8, sell, 1, 10_000))
		require.Equal(t, 2, h.result.FillCount, "the orders trade without a pause")
		require.Equal(t, protocol.BandState{Reference: 10_000, TypicalLots: 1}, h.exchange.batch.Bands[0])
		h.expectResults("price_outside_band price_outside_band", 3, placeOrder(2, 6, buy, 100, 90_000), placeOrder(2, 6, sell, 100, 1))
	}
}

func TestDustTradeSetsTheFirstReferenceUnderRules4(t *testing.T) {
	t.Parallel()
	h := newHarnessWithoutReference(t, protocol.Rules4)
	h.crossOrders(4, 1, 1)
	require.Equal(t, protocol.BandState{Reference: 1, TypicalLots: 1}, h.exchange.batch.Bands[0])
}

func TestSmallAuctionsEventuallySetTheFirstReference(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ lots, price, auctionCount int64 }{{1, 1000, 1}, {1, 999, 2}, {100, 10, 1}, {99, 10, 2}, {5, 50, 4}, {500, 1, 10}} {
		h := newHarnessWithoutReference(t, protocol.Rules5)
		h.crossOrders(3, test.lots, test.price) // A trader's own cross does not count.
		for count := range test.auctionCount {
			h.exchange = h.restoreReplica(1)
			require.Equal(t, protocol.BandState{SmallAuctionCount: count}, h.exchange.batch.Bands[0], "%+v", test)
			h.crossOrders(4, test.lots, test.price)
		}
		require.Equal(t, protocol.BandState{Reference: test.price, TypicalLots: test.lots}, h.exchange.batch.Bands[0], "%+v", test)
	}
}

func TestSettingTheReferenceResetsTheSmallAuctionCount(t *testing.T) {
	t.Parallel()
	for _, reference := range []int64{0, 10_000} {
		h := newHarnessWithoutReference(t, protocol.Rules5)
		h.crossOrders(4, 1, 1)
		h.expectResults("ok", 0, setMarket(protocol.SettingBandReference, reference))
		require.Equal(t, protocol.BandState{Reference: reference}, h.exchange.batch.Bands[0])
	}
}
