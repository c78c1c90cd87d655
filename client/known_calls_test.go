package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/knownissue"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// A later approval would open the market without its call, so the proposal is expected to expire by the call's end.
func TestProposedListingExpiresByTheEndOfItsCall(t *testing.T) {
	callEnd := time.Now().Add(time.Hour)
	listing := client.NewListInstrument(client.InstrumentDefinition{Symbol: "NEW", Base: 1, LotUnits: 1, TickUnits: 1})
	proposal := client.NewProposal(callEnd.Add(time.Hour), listing, client.NewSetMarket(client.NewestInstrument, client.SettingCallUntilMS, callEnd.UnixMilli()))
	knownissue.ExpectFailure(t, 2001, func(t testing.TB) { require.LessOrEqual(t, proposal[0].DeadlineMS, callEnd.UnixMilli()) })
}

// One trader can show any indicative price, so the buy is expected to be refused, or bounded by the band around the last price.
func TestMarketOrderInACallWithoutAReferenceIsBounded(t *testing.T) {
	const lastPrice, collaredBandEdge = 10_000, 11_110
	market := newQuotedMarket(0, 0, lastPrice)
	market.Listing.BandPpm = 100_000
	market.Listing.Phase = &kiwarav1.MarketPhase{Phase: kiwarav1.Phase_PHASE_CALL, EndMs: 1}
	market.Indicative = &kiwarav1.IndicativePrice{Price: 100 * lastPrice}
	order, err := client.PriceMarketOrder(market, client.MarketOrder{Side: client.Buy, Quantity: 1})
	knownissue.ExpectFailure(t, 2003, func(t testing.TB) {
		if err == nil {
			require.LessOrEqual(t, order.Price, int64(collaredBandEdge))
		}
	})
}
