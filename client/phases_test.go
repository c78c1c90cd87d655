package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// testCall crosses more levels than the market data and the first page of levels have, beyond the band.
func testCall(t *testing.T, c *testCluster) {
	const administrator, buyer, seller, levelCount = 0, 1, 2, 400
	exchange := c.dialTraders(t, administrator, buyer, seller)
	listed := c.mustExecute(t, exchange, administrator,
		client.NewListInstrument(client.InstrumentDefinition{Symbol: "CALL", Base: 1, LotUnits: 1, TickUnits: 1}),
		client.NewSetMarket(client.NewestInstrument, client.SettingBandReference, 1000),
		client.NewSetMarket(client.NewestInstrument, client.SettingCallUntilMS, time.Now().Add(time.Hour).UnixMilli()))
	instrument := client.InstrumentID(listed.Creations[0].ID)
	for trader, side := range map[client.TraderID]client.Side{buyer: client.Buy, seller: client.Sell} {
		var operations []client.Operation
		for level := range int64(levelCount) {
			order := newOrder(trader, uint64(1000+level), side, 1+level%7, 1050+level)
			order.Instrument = instrument
			operations = append(operations, client.NewPlaceOrder(order))
		}
		require.Empty(t, c.mustExecute(t, exchange, trader, operations...).Fills)
	}
	market, err := exchange.GetMarket(c.ctx, instrument)
	require.NoError(t, err)
	c.requirePricingFields(t, exchange, instrument)
	order, err := client.PriceMarketOrder(market, client.MarketOrder{Instrument: instrument, Side: client.Sell, Quantity: 1, CollarPPM: new(uint32(0))})
	require.NoError(t, err)
	require.Equal(t, []int64{market.Indicative.Price, 200_000_000_000_000 + market.Listing.Phase.EndMs}, []int64{order.Price, order.ExpiryMS})
	order, err = client.PriceMarketOrder(market, client.MarketOrder{Instrument: instrument, Side: client.Buy, Quantity: 1, CollarPPM: new(uint32(0))})
	require.NoError(t, err)
	require.EqualValues(t, 1100, order.Price, "the indicative price %d is above the band", market.Indicative.Price)

	c.mustExecute(t, exchange, administrator, client.NewSetMarket(instrument, client.SettingCallUntilMS, 0))
	for batch, err := range exchange.WatchMarkets(c.ctx, client.MarketQuery{Instruments: []client.InstrumentID{instrument}, AfterBatch: &market.Batch}) {
		require.NoError(t, err)
		if len(batch.Markets) > 0 && batch.Markets[0].CallEnded != nil {
			update, indicative := batch.Markets[0], market.Indicative
			require.Equal(t, []int64{indicative.Price, indicative.Volume, indicative.Imbalance}, []int64{update.CallEnded.Price, update.CallEnded.Volume, update.Data.Imbalance})
			require.Equal(t, kiwarav1.Phase_PHASE_CONTINUOUS, update.Phase.Phase)
			break
		}
	}
	for _, trader := range []client.TraderID{buyer, seller} {
		c.mustExecute(t, exchange, trader, client.NewCancelAll(client.OrderFilter{}))
	}
}
