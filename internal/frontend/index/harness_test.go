package index

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/index/indextest"
	"kiwara.example/kiwara/internal/frontend/trading"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// errEndOfScript follows the last batch of a scriptedExchange.
var errEndOfScript = errors.New("the script has ended")

// scriptedExchange has settled the batches up to lastBatch. Its markets have ticks of 0.01 and lots of 1.
type scriptedExchange struct {
	trading.Exchange
	// batches[i] is batch i + 1.
	batches   []*kiwarav1.SettledBatch
	lastBatch uint64
	// listedCount is the number of markets that the next catalog has, and marketCount that of later ones.
	listedCount, marketCount int
}

func formatSymbol(id int) string { return fmt.Sprintf("M%d-USD", id) }

func (e *scriptedExchange) GetSeenCut() client.SeenCut { return client.SeenCut{} }

func (e *scriptedExchange) GetKeys(context.Context, client.TraderID) ([]*kiwarav1.TraderKey, error) {
	return nil, nil
}

func (e *scriptedExchange) GetCatalog(context.Context) (*client.Catalog, error) {
	catalog := &kiwarav1.Catalog{Assets: []*kiwarav1.Asset{{Symbol: "USD", Decimals: 2}, {Symbol: "AAA"}}}
	for id := range e.listedCount {
		catalog.Instruments = append(catalog.Instruments, &kiwarav1.Instrument{Symbol: formatSymbol(id), Base: 1, LotUnits: 1, TickUnits: 1})
	}
	e.listedCount = e.marketCount
	return client.NewCatalog(catalog)
}

func (e *scriptedExchange) WatchMarkets(ctx context.Context, query client.MarketQuery) iter.Seq2[*kiwarav1.SettledBatch, error] {
	return func(yield func(*kiwarav1.SettledBatch, error) bool) {
		for _, batch := range e.batches[min(*query.AfterBatch, e.lastBatch):e.lastBatch] {
			markets := slices.DeleteFunc(slices.Clone(batch.Markets), func(update *kiwarav1.MarketUpdate) bool { return int(update.Instrument) >= len(query.Instruments) })
			if !yield(&kiwarav1.SettledBatch{Batch: batch.Batch, TimeMs: batch.TimeMs, Markets: markets}, ctx.Err()) {
				return
			}
		}
		yield(nil, errEndOfScript)
	}
}

// generateAuctions returns batches that are up to maxGapMS apart. The last market trades only in the first tenth of them.
func generateAuctions(random *rand.Rand, batchCount, marketCount int, maxGapMS int64) *scriptedExchange {
	exchange, timeMS := &scriptedExchange{listedCount: 1, marketCount: marketCount}, int64(1_900_000_000_000)
	for index := range batchCount {
		timeMS += random.Int64N(maxGapMS)
		batch := &kiwarav1.SettledBatch{Batch: uint64(index + 1), TimeMs: timeMS}
		for id := range marketCount {
			data := &kiwarav1.MarketData{Price: 100 + random.Int64N(10_000), Volume: random.Int64N(3) << random.IntN(61)}
			if id < marketCount-1 || index < batchCount/10 {
				batch.Markets = append(batch.Markets, &kiwarav1.MarketUpdate{Instrument: uint32(id), Data: data, CallEnded: drawCallEnd(random, data)})
			}
		}
		exchange.batches = append(exchange.batches, batch)
	}
	return exchange
}

// drawCallEnd returns nil for most auctions.
func drawCallEnd(random *rand.Rand, data *kiwarav1.MarketData) *kiwarav1.CallEnd {
	if random.IntN(10) > 0 {
		return nil
	}
	return &kiwarav1.CallEnd{Price: data.Price, Volume: data.Volume, OfficialClose: data.Volume > 0 && random.IntN(2) == 0}
}

type testIndex struct {
	t          testing.TB
	database   *database
	location   string
	connection *sql.DB
	handler    http.Handler
}

func newTestIndex(t testing.TB) *testIndex {
	location, connection := indextest.CreateDatabase(t)
	opened, err := openDatabase(t.Context(), location, "test")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	require.NoError(t, (&indexer{database: opened, followers: []follower{&marketFollower{}, &dropCopy{}}}).createCursors(t.Context()))
	return &testIndex{t, opened, location, connection, newHTTPServer(opened, slog.Default()).Handler}
}

// buildCandles starts a builder at the stored cursor, and adds the batches up to lastBatch without a final flush.
func (i *testIndex) buildCandles(exchange *scriptedExchange, lastBatch uint64) *candleBuilder {
	exchange.lastBatch = lastBatch
	builder := &candleBuilder{database: i.database, exchange: exchange, onCommit: func() {}}
	require.ErrorIs(i.t, builder.followBatches(i.t.Context()), errEndOfScript)
	return builder
}

func (i *testIndex) getReply(path string, expectedStatus int) (reply map[string]any) {
	recorder := httptest.NewRecorder()
	i.handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	require.Equal(i.t, expectedStatus, recorder.Code, recorder.Body.String())
	require.NoError(i.t, json.Unmarshal(recorder.Body.Bytes(), &reply))
	return reply
}
