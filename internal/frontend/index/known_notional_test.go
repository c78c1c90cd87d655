package index

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/index/indextest"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// fractionalTickExchange has one market with lots of 3 and a tick value of 0.01, so its tick size is 1/300.
type fractionalTickExchange struct{ trading.Exchange }

func (fractionalTickExchange) GetCatalog(context.Context) (*client.Catalog, error) {
	return client.NewCatalog(&kiwarav1.Catalog{
		Assets:      []*kiwarav1.Asset{{Symbol: "USD", Decimals: 2}, {Symbol: "AAA"}},
		Instruments: []*kiwarav1.Instrument{{Symbol: "AAA-USD", Base: 1, LotUnits: 3, TickUnits: 1}},
	})
}

func TestFillRowHasTheExactNotional(t *testing.T) {
	i, copier := newTestIndex(t), &dropCopy{}
	fill := protocol.Record{Kind: protocol.RecordFill, Fill: protocol.Fill{ClientOrderID: 7, Side: protocol.SideBuy, Price: 301, Quantity: 1_000_000}}
	settlement := &client.Settlement{Batch: 1, Traders: []client.TraderRecords{{Encoded: fill.Append(nil)}}}
	fills, movements := rowSet{table: fillTable}, rowSet{table: movementTable}
	require.NoError(t, copier.addRows(t.Context(), trading.NewService(fractionalTickExchange{}, copier.trader), settlement, &fills, &movements))
	require.NoError(t, i.database.commitRows(t.Context(), 0, cursor{name: copier.getCursorName(), batch: 1}, fills, movements))
	rows := indextest.ReadLines(t, i.connection, "SELECT * FROM fills")
	require.Len(t, rows, 1)
	// A column has the amount that the buyer paid, because the quantity times the rounded price is 3009999.99.
	knownissue.ExpectFailure(t, 3410, func(t testing.TB) { require.Contains(t, rows[0], "3010000.00") })
}
