package client_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// listMarkets lists count markets with a band reference. With isCrossedCall, each is in a call with a crossed book.
func (c *testCluster) listMarkets(t testing.TB, count int, isCrossedCall bool) (instruments []client.InstrumentID) {
	const administrator, buyer, seller, marketsPerBatch = 0, 1, 2, 20
	sdk, err := client.Dial(c.ctx, client.Config{Network: c.Network(), Traders: deriveTraders(administrator, buyer, seller)})
	require.NoError(t, err)
	defer sdk.Close()
	for len(instruments) < count {
		operations := map[client.TraderID][]client.Operation{}
		for index := len(instruments); index < min(count, len(instruments)+marketsPerBatch); index++ {
			operations[administrator] = append(operations[administrator],
				client.NewListInstrument(client.InstrumentDefinition{Symbol: fmt.Sprint("M", index), Base: 1, LotUnits: 1, TickUnits: 1}),
				client.NewSetMarket(client.NewestInstrument, client.SettingBandReference, 1000))
			if isCrossedCall {
				operations[administrator] = append(operations[administrator],
					client.NewSetMarket(client.NewestInstrument, client.SettingCallUntilMS, time.Now().Add(time.Hour).UnixMilli()))
			}
		}
		listed, err := sdk.Execute(c.ctx, administrator, operations[administrator]...)
		require.NoError(t, err)
		for _, creation := range listed.Creations {
			instruments = append(instruments, client.InstrumentID(creation.ID))
			for trader, side := range map[client.TraderID]client.Side{buyer: client.Buy, seller: client.Sell} {
				order := newOrder(trader, sdk.NewOrderID(), side, 1, 990+int64(creation.ID)%20)
				order.Instrument = client.InstrumentID(creation.ID)
				operations[trader] = append(operations[trader], client.NewPlaceOrder(order))
			}
		}
		if !isCrossedCall {
			continue
		}
		for _, trader := range []client.TraderID{buyer, seller} {
			_, err := sdk.Execute(c.ctx, trader, operations[trader]...)
			require.NoError(t, err)
		}
	}
	return instruments
}

// recordRequests returns the distinct queries and subscriptions, and the envelope lengths, that a new client sends for the operation of build.
func (c *testCluster) recordRequests(t *testing.T, build func(*client.Client) (client.Operation, error)) []string {
	var mutex sync.Mutex
	var requests []string
	ctx := clientconn.WithInterceptor(c.ctx, func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		return func(encoded []byte) {
			var frame kiwarav1.ClientFrame
			_ = frame.UnmarshalVT(encoded) // The SDK encoded it.
			mutex.Lock()
			for _, message := range frame.Messages {
				switch message.Body.(type) {
				case *kiwarav1.ClientMessage_Authenticate, *kiwarav1.ClientMessage_GetProgress, *kiwarav1.ClientMessage_RequestSubkeys, *kiwarav1.ClientMessage_Reveal:
				case *kiwarav1.ClientMessage_Submit:
					// A resend through another gateway adds the first gateway's index, which does not depend on the order.
					message.GetSubmit().PreviousGateway = nil
					requests = append(requests, fmt.Sprint("submit:", message.GetSubmit().SizeVT()))
				case *kiwarav1.ClientMessage_Subscribe:
					requests = append(requests, fmt.Sprint("subscribe:", message.GetSubscribe().Instruments))
				default:
					requests = append(requests, (&kiwarav1.ClientMessage{Body: message.Body}).String())
				}
			}
			mutex.Unlock()
			send(encoded)
		}, deliver
	})
	sdk := (&testCluster{c.Cluster, ctx}).dialTraders(t, 1)
	operation, err := build(sdk)
	require.NoError(t, err)
	c.mustExecute(t, sdk, 1, operation)
	mutex.Lock()
	defer mutex.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(requests)))
}

func testInstrumentSecrecy(t *testing.T, c *testCluster) {
	const marketCount = 20 // The gateway computes fewer indicative prices at a time.
	instruments := c.listMarkets(t, marketCount, true)
	compareMarkets := func(name string, build func(sdk *client.Client, index int) (client.Operation, error)) {
		first := c.recordRequests(t, func(sdk *client.Client) (client.Operation, error) { return build(sdk, 0) })
		last := c.recordRequests(t, func(sdk *client.Client) (client.Operation, error) { return build(sdk, marketCount-1) })
		require.Equal(t, first, last, name)
	}
	compareMarkets("BuildMarketOrder", func(sdk *client.Client, index int) (client.Operation, error) {
		order, err := sdk.BuildMarketOrder(c.ctx, client.MarketOrder{Account: getFirstAccount(1), Instrument: instruments[index], Side: client.Buy, Notional: 5000})
		order.ClientOrderID = sdk.NewOrderID()
		return client.NewPlaceOrder(order), err
	})
	// The CLI and the REST bridge build their orders from a PlaceRequest.
	for name, request := range map[string]trading.PlaceRequest{"limit": {}, "market": {Market: true}, "call-only": {CallOnly: true}} {
		compareMarkets(name, func(sdk *client.Client, index int) (client.Operation, error) {
			service, placement := trading.NewService(sdk, 1), request
			instrument, err := service.FindInstrument(c.ctx, fmt.Sprint("M", index))
			require.NoError(t, err)
			placement.Side, placement.Symbol, placement.Quantity = client.Buy, instrument.Symbol, instrument.FormatQuantity(1)
			if !placement.Market {
				placement.Price = instrument.FormatPrice(980)
			}
			return placement.BuildOperation(c.ctx, service)
		})
	}

	sdk := c.dialTraders(t, 1)
	for _, instrument := range append(instruments, 0) {
		c.requirePricingFields(t, sdk, instrument)
	}
	_, err := sdk.GetMarketPrivately(c.ctx, 999)
	require.ErrorContains(t, err, "instrument 999 is not listed")
}

// requirePricingFields compares GetMarketPrivately with GetMarket, for a book that does not change.
func (c *testCluster) requirePricingFields(t *testing.T, sdk *client.Client, instrument client.InstrumentID) {
	whole, err := sdk.GetMarket(c.ctx, instrument)
	require.NoError(t, err)
	actual, err := sdk.GetMarketPrivately(c.ctx, instrument)
	require.NoError(t, err)
	require.GreaterOrEqual(t, actual.Batch, whole.Batch)
	bids, asks := whole.Data.Bids, whole.Data.Asks
	expected := &kiwarav1.Market{
		Batch: actual.Batch, Instrument: whole.Instrument, Band: whole.Band, Listing: whole.Listing, Indicative: whole.Indicative,
		Data: &kiwarav1.MarketData{Price: whole.Data.Price, Bids: bids[:min(1, len(bids))], Asks: asks[:min(1, len(asks))]},
	}
	require.True(t, proto.Equal(expected, actual), "expected %v, got %v", expected, actual)
}

// BenchmarkMarketReads times the first read of a new batch, which no cache serves. Use -benchtime 20x.
func BenchmarkMarketReads(b *testing.B) {
	executable := clustertest.BuildExecutable(b)
	for _, size := range []struct {
		marketCount   int
		isCrossedCall bool
	}{{3, false}, {3000, false}, {3000, true}} {
		b.Run(fmt.Sprintf("markets=%d/crossed=%t", size.marketCount, size.isCrossedCall), func(b *testing.B) {
			genesis := protocoltest.NewGenesis()
			genesis.Parameters.BatchIntervalMS = 50
			c := &testCluster{clustertest.Start(b, cluster.Options{Genesis: genesis, Executable: executable, LedgerCount: 3, GatewayCount: 1}), b.Context()}
			instrument := c.listMarkets(b, size.marketCount, size.isCrossedCall)[0]
			sdk, err := client.Dial(c.ctx, client.Config{Network: c.Network(), Traders: deriveTraders(1)})
			require.NoError(b, err)
			defer sdk.Close()
			times := map[string][]time.Duration{}
			measureRead := func(unit string, read func() error) {
				startedAt := time.Now()
				require.NoError(b, read())
				times[unit] = append(times[unit], time.Since(startedAt))
			}
			for b.Loop() {
				time.Sleep(2 * time.Duration(genesis.Parameters.BatchIntervalMS) * time.Millisecond)
				measureRead("one-market-ms", func() error { return getError(sdk.GetMarket(c.ctx, instrument)) })
				measureRead("all-markets-ms", func() error { return getError(sdk.GetMarketPrivately(c.ctx, instrument)) })
			}
			for unit, samples := range times {
				slices.Sort(samples)
				b.ReportMetric(samples[len(samples)/2].Seconds()*1000, "median-"+unit)
				b.ReportMetric(samples[len(samples)-1].Seconds()*1000, "slowest-"+unit)
			}
		})
	}
}
