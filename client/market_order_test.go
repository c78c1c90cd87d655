package client_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// newQuotedMarket has a fee of 0.1%. A price of 0 is absent.
func newQuotedMarket(bid, ask, last int64) *kiwarav1.Market {
	market := &kiwarav1.Market{
		Data: &kiwarav1.MarketData{Price: last}, Listing: &kiwarav1.Instrument{Symbol: "A-B", LotUnits: 1, TickUnits: 1, PriceStep: 1, FeeRatePpm: 1000},
	}
	if bid != 0 {
		market.Data.Bids, market.Data.Asks = []*kiwarav1.Level{{Price: bid}}, []*kiwarav1.Level{{Price: ask}}
	}
	return market
}

func TestPriceMarketOrder(t *testing.T) {
	stepped, banded, referenced := newQuotedMarket(9900, 10_100, 0), newQuotedMarket(9900, 10_100, 0), newQuotedMarket(0, 0, 0)
	stepped.Listing.PriceStep, banded.Listing.BandPpm, referenced.Band = 25, 5000, &kiwarav1.Band{Reference: 500}
	for name, test := range map[string]struct {
		market              *kiwarav1.Market
		collarPPM           *uint32
		buyLimit, sellLimit int64
	}{
		"best opposite limit": {newQuotedMarket(9900, 10_100, 5), nil, 10_201, 9801},
		"no collar":           {newQuotedMarket(9900, 10_100, 5), new(uint32(0)), 10_100, 9900},
		"last price":          {newQuotedMarket(0, 0, 10_000), new(uint32(20_000)), 10_200, 9800},
		"reference":           {referenced, nil, 505, 495},
		"price step":          {stepped, nil, 10_200, 9825},
		"narrow band":         {banded, nil, 10_150, 9851},
	} {
		for side, limit := range []int64{test.buyLimit, test.sellLimit} {
			order, err := client.PriceMarketOrder(test.market, client.MarketOrder{Account: 3, Side: client.Side(side), Quantity: 7, CollarPPM: test.collarPPM})
			require.NoError(t, err, name)
			require.Equal(t, client.Order{Account: 3, Side: client.Side(side), TimeInForce: client.OneBatch, Price: limit, Quantity: 7}, order, name)
		}
	}
}

func TestPriceMarketOrderNamesInvalidFields(t *testing.T) {
	market := newQuotedMarket(99, 101, 0)
	for message, request := range map[string]client.MarketOrder{
		"quantity is 0 and notional is 0": {}, "quantity is 1 and notional is 2": {Quantity: 1, Notional: 2}, "invalid_quantity": {Quantity: -1},
		"collar_ppm is 900001": {Quantity: 1, CollarPPM: new(uint32(900_001))}, "only a buy": {Side: client.Sell, Notional: 500},
		"notional is 102 units for A-B at 102 ticks: it buys no lot": {Notional: 102}, "notional is -1": {Notional: -1},
	} {
		_, err := client.PriceMarketOrder(market, request)
		require.ErrorContains(t, err, message)
	}
	_, err := client.PriceMarketOrder(newQuotedMarket(0, 0, 0), client.MarketOrder{Quantity: 1})
	require.ErrorIs(t, err, client.ErrNoPrice)
	_, err = client.PriceMarketOrder(&kiwarav1.Market{}, client.MarketOrder{Quantity: 1})
	require.ErrorContains(t, err, "no valid listing")
}

func TestNotionalBuysTheMostLotsThatItCanReserve(t *testing.T) {
	require.EqualValues(t, 979, client.CountAffordableLots(100_000, 102, 1, 1000))
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		notional, price, tickUnits := 1+random.Int64N(1<<random.IntN(62)), 1+random.Int64N(1000), 1+random.Int64N(10)
		ratePPM := random.Uint32N(protocol.MaxFeeRatePPM + 1)
		computeReservation := func(lots int64) int64 {
			fee, _ := protocol.ComputeFee(lots*price*tickUnits, ratePPM, 0)
			return lots*price*tickUnits + fee
		}
		lots := client.CountAffordableLots(notional, price, tickUnits, ratePPM)
		require.LessOrEqual(t, computeReservation(lots), notional)
		require.Greater(t, computeReservation(lots+1), notional)
	}
}

// This is bug 2003.
func TestMarketOrderInACallFollowsThePriceOnlyUpToTheBand(t *testing.T) {
	market := newQuotedMarket(0, 0, 0)
	market.Band, market.Listing.BandPpm = &kiwarav1.Band{Reference: 10_000}, 100_000
	market.Listing.Phase = &kiwarav1.MarketPhase{Phase: kiwarav1.Phase_PHASE_CALL, EndMs: 1}
	for indicativePrice, limits := range map[int64][2]int64{10_500: {10_605, 10_395}, 14_900: {11_110, 14_751}, 5500: {5555, 8910}} {
		market.Indicative = &kiwarav1.IndicativePrice{Price: indicativePrice}
		for side, limit := range limits {
			order, err := client.PriceMarketOrder(market, client.MarketOrder{Side: client.Side(side), Quantity: 1})
			require.NoError(t, err)
			require.Equal(t, limit, order.Price, "indicative price %d, side %d", indicativePrice, side)
		}
	}
}
