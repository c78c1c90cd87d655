package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// newTestCatalog lists BTC-USD with lots of 0.001 and ticks of 50, and a market with ticks of 1/300.
func newTestCatalog(t testing.TB) *client.Catalog {
	catalog, err := client.NewCatalog(&kiwarav1.Catalog{
		Assets: []*kiwarav1.Asset{{Symbol: "USD", Decimals: 2}, {Symbol: "BTC", Decimals: 8}, {Symbol: "AAA"}},
		Instruments: []*kiwarav1.Instrument{
			{Symbol: "BTC-USD", Base: 1, LotUnits: 100_000, TickUnits: 5}, {Symbol: "AAA-USD", Base: 2, LotUnits: 3, TickUnits: 1},
		},
	})
	require.NoError(t, err)
	return catalog
}

func TestCatalogConvertsDecimals(t *testing.T) {
	catalog := newTestCatalog(t)
	order, err := catalog.Instruments[0].ParseOrder(9, client.Sell, ".250", "060050.00")
	require.NoError(t, err)
	require.Equal(t, client.Order{Account: 9, Side: client.Sell, Quantity: 250, Price: 1201, TimeInForce: client.GoodTillCancelled}, order)
	require.Equal(t, "0.250", catalog.Instruments[0].FormatQuantity(250))
	require.Equal(t, "0.02333333", catalog.Instruments[1].FormatPrice(7))
	ticks, err := catalog.Instruments[1].ParsePrice("0.02333333")
	require.NoError(t, err)
	require.EqualValues(t, 7, ticks)
	_, err = catalog.Instruments[1].ParsePrice("0.0233333")
	require.ErrorContains(t, err, "not a multiple")
	require.Equal(t, "-0.05", catalog.Assets[0].FormatAmount(-5))
}

func TestCatalogErrorsNameTheField(t *testing.T) {
	catalog := newTestCatalog(t)
	for _, test := range []struct{ quantity, price, expected string }{
		{"1", "60025", "price 60025 is not a multiple of 50, the tick size of BTC-USD"},
		{"0.0005", "50", "quantity 0.0005 is not a multiple of 0.001, the lot size of BTC-USD"},
		{"1", "100/2", `price is "100/2", expected a positive decimal number`},
		{"1", "5e1", `price is "5e1", expected a positive decimal number`},
		{"1", "0.0", `price is "0.0", expected a positive decimal number`},
		{"-1", "50", `quantity is "-1", expected a positive decimal number`},
		{"9223372036854775.808", "50", "quantity is 9223372036854775.808, expected at most 9223372036854775.807"},
		{"5000000", "50", "quantity 5000000 at price 50 exceeds the order limits of BTC-USD: invalid_quantity"},
	} {
		_, err := catalog.Instruments[0].ParseOrder(0, client.Buy, test.quantity, test.price)
		require.EqualError(t, err, test.expected)
	}
	_, err := catalog.FindAsset("EUR")
	require.ErrorContains(t, err, `asset "EUR" is not registered`)
}

func FuzzParsePrice(f *testing.F) {
	catalog := newTestCatalog(f)
	for _, seed := range []string{"50", "100.", "0.02333333", "7/300", "0x32", "1/0", ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, instrument := range catalog.Instruments {
			if ticks, err := instrument.ParsePrice(text); err == nil {
				parsed, err := instrument.ParsePrice(instrument.FormatPrice(ticks))
				require.NoError(t, err)
				require.Equal(t, ticks, parsed)
			}
		}
	})
}
