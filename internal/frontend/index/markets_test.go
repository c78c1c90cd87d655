package index

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/batchrange"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func formatCents(cents *big.Int) string {
	return new(big.Rat).SetFrac(cents, big.NewInt(100)).FloatString(2)
}

// sumAuctions is the model of a candle. It returns nil if market id has no auction from firstMS and before endMS.
func sumAuctions(batches []*kiwarav1.SettledBatch, id int, firstMS, endMS int64) map[string]any {
	var open, high, low, last, auctionCount int64
	var volume, turnover big.Int
	for _, batch := range batches {
		if batch.TimeMs < firstMS || batch.TimeMs >= endMS || id >= len(batch.Markets) || batch.Markets[id].Data.Volume == 0 {
			continue
		}
		data := batch.Markets[id].Data
		if auctionCount == 0 {
			open, high, low = data.Price, data.Price, data.Price
		}
		high, low, last, auctionCount = max(high, data.Price), min(low, data.Price), data.Price, auctionCount+1
		volume.Add(&volume, big.NewInt(data.Volume))
		turnover.Add(&turnover, new(big.Int).Mul(big.NewInt(data.Volume), big.NewInt(data.Price)))
	}
	if auctionCount == 0 {
		return nil
	}
	format := func(ticks int64) string { return formatCents(big.NewInt(ticks)) }
	return map[string]any{
		"open": format(open), "high": format(high), "low": format(low), "close": format(last), "change": format(last - open),
		"volume": volume.String(), "turnover": formatCents(&turnover), "auction_count": float64(auctionCount),
	}
}

func listCloses(batches []*kiwarav1.SettledBatch, id int, beforeMS int64) []any {
	closes := []any{}
	for _, batch := range batches {
		if id < len(batch.Markets) && batch.Markets[id].CallEnded.GetOfficialClose() && batch.TimeMs < beforeMS {
			end := batch.Markets[id].CallEnded
			closes = append(closes, map[string]any{
				"time": batchrange.FormatTime(batch.TimeMs), "batch": float64(batch.Batch), "price": formatCents(big.NewInt(end.Price)), "volume": fmt.Sprint(end.Volume),
			})
		}
	}
	return closes
}

func (i *testIndex) requireTickers(batches []*kiwarav1.SettledBatch, marketCount int) {
	endMS := batches[len(batches)-1].TimeMs/minuteMS*minuteMS + minuteMS
	var expected []any
	for id := range marketCount {
		row := sumAuctions(batches, id, endMS-dayMS, endMS)
		if row == nil {
			row = map[string]any{"open": nil, "high": nil, "low": nil, "change": nil, "volume": "0", "turnover": "0", "auction_count": 0.0}
		}
		row["symbol"], row["last"] = formatSymbol(id), sumAuctions(batches, id, 0, endMS)["close"]
		delete(row, "close")
		row["official_close"] = nil
		for _, official := range listCloses(batches, id, endMS) {
			row["official_close"] = official.(map[string]any)["price"]
		}
		expected = append(expected, row)
	}
	reply := i.getReply("/v1/tickers", http.StatusOK)
	require.EqualValues(i.t, len(batches), reply["batch"])
	require.Equal(i.t, expected, reply["tickers"])
}

func (i *testIndex) requireCandles(batches []*kiwarav1.SettledBatch, id, limit int, beforeMS int64) {
	closes := listCloses(batches, id, beforeMS)
	reply := i.getReply(fmt.Sprintf("/v1/closes?symbol=%s&limit=%d&before=%s", formatSymbol(id), limit, batchrange.FormatTime(beforeMS)), http.StatusOK)
	require.Equal(i.t, closes[max(0, len(closes)-limit):], reply["closes"])
	for interval, lengthMS := range intervalLengthsMS {
		expected := []any{}
		for startMS := batches[0].TimeMs / lengthMS * lengthMS; startMS < beforeMS; startMS += lengthMS {
			if row := sumAuctions(batches, id, startMS, startMS+lengthMS); row != nil {
				row["start"] = batchrange.FormatTime(startMS)
				delete(row, "change")
				expected = append(expected, row)
			}
		}
		path := fmt.Sprintf("/v1/candles?symbol=%s&interval=%s&limit=%d&before=%s", formatSymbol(id), interval, limit, batchrange.FormatTime(beforeMS))
		require.Equal(i.t, expected[max(0, len(expected)-limit):], i.getReply(path, http.StatusOK)["candles"], path)
	}
}

// The batches span two days. Each builder is a new process, and one in three ends before its flush.
func TestCandlesAndTickersEqualTheModelAcrossRestarts(t *testing.T) {
	t.Parallel()
	const batchCount, marketCount = 1500, 4
	random, index := rand.New(rand.NewPCG(1, 0)), newTestIndex(t)
	exchange := generateAuctions(random, batchCount, marketCount, 4*minuteMS)
	for lastBatch := uint64(20); lastBatch < batchCount; lastBatch += 1 + random.Uint64N(1<<random.IntN(8)) {
		builder := index.buildCandles(exchange, lastBatch)
		if random.IntN(3) > 0 {
			require.NoError(t, builder.flushCandles(t.Context()))
			index.requireTickers(exchange.batches[:lastBatch], marketCount)
		}
	}
	require.NoError(t, index.buildCandles(exchange, batchCount).flushCandles(t.Context()))
	for id := range marketCount {
		index.requireCandles(exchange.batches, id, []int{1, 7, maxRowLimit}[id%3], exchange.batches[batchCount-1-id*batchCount/marketCount].TimeMs)
	}
}

func TestOnlyOneOfTwoProcessesStoresABatch(t *testing.T) {
	t.Parallel()
	index, exchange := newTestIndex(t), generateAuctions(rand.New(rand.NewPCG(2, 0)), 100, 2, 1000)
	require.NoError(t, index.buildCandles(exchange, 10).flushCandles(t.Context()))
	slower, faster := index.buildCandles(exchange, 50), index.buildCandles(exchange, 100)
	require.NoError(t, faster.flushCandles(t.Context()))
	require.ErrorIs(t, slower.flushCandles(t.Context()), errCursorMoved)
	index.requireTickers(exchange.batches, 2)
}

func TestDeletedBatchesLeaveNoTraceInCandles(t *testing.T) {
	t.Parallel()
	const batchCount, restoredBatch = 300, 200
	index, exchange := newTestIndex(t), generateAuctions(rand.New(rand.NewPCG(3, 0)), batchCount, 3, 2*minuteMS)
	require.NoError(t, index.buildCandles(exchange, batchCount).flushCandles(t.Context()))
	index.requireTickers(exchange.batches, 3)
	require.NoError(t, index.database.runWrite(t.Context(), func(tx *transaction) error {
		batch, err := (&marketFollower{}).deleteRowsAfter(t.Context(), tx, restoredBatch)
		require.NoError(t, err)
		return tx.replaceCursor(t.Context(), batchCount, cursor{name: marketCursorName, batch: batch})
	}))
	for _, batch := range exchange.batches[restoredBatch:] {
		batch.Markets[0].Data.Price, batch.Markets[1].Data.Volume = 7, 0
		batch.Markets[0].CallEnded, batch.Markets[1].CallEnded = nil, nil
	}
	require.NoError(t, index.buildCandles(exchange, batchCount-1).flushCandles(t.Context()))
	index.requireTickers(exchange.batches[:batchCount-1], 3)
	for id := range 3 {
		index.requireCandles(exchange.batches[:batchCount-1], id, maxRowLimit, exchange.batches[batchCount-1].TimeMs)
	}
}

func TestInvalidRequestsNameTheParameter(t *testing.T) {
	t.Parallel()
	index := newTestIndex(t)
	for path, expected := range map[string]string{
		"/v1/candles": `symbol is ""`, "/v1/candles?symbol=%00": `symbol is "\x00"`, "/v1/candles?symbol=A&limit=0": `limit is "0"`,
		"/v1/candles?symbol=A&interval=2m": `interval is "2m"`, "/v1/candles?symbol=A&before=today": `before is "today"`,
		"/v1/candles?symbol=A&symbol=B": `"symbol" is unknown or repeated`, "/v1/tickers?limit=1": `"limit" is unknown`, "/v1/status?%": "malformed",
	} {
		require.Contains(t, index.getReply(path, http.StatusBadRequest)["message"], expected)
	}
	require.Contains(t, index.getReply("/v1/candles?symbol=A'%20OR%201=1--", http.StatusNotFound)["message"], `symbol is "A' OR 1=1--"`)
	require.Contains(t, index.getReply("/v1/fills", http.StatusNotFound)["message"], "/v1/fills")
}

func TestUnusableDatabasesAreRefused(t *testing.T) {
	t.Parallel()
	_, err := openDatabase(t.Context(), newTestIndex(t).location, "other")
	require.ErrorContains(t, err, "of network test, expected version 1 of network other")
	_, err = openDatabase(t.Context(), "mysql://user:secret@127.0.0.1/index", "test")
	require.ErrorContains(t, err, `the scheme "mysql"`)
	require.NotContains(t, err.Error(), "secret")
	_, err = openDatabase(t.Context(), "postgres://user:secret@/index?sslmode=wrong&host="+t.TempDir(), "test")
	require.NotContains(t, err.Error(), "secret")
}

// BenchmarkCandlesOfOneSecond stores five batches in which every one of 3,000 markets has market data, and two in three trade.
func BenchmarkCandlesOfOneSecond(b *testing.B) {
	const batchesPerSecond = 5
	index, exchange := newTestIndex(b), generateAuctions(rand.New(rand.NewPCG(4, 0)), batchesPerSecond, 3000, 1)
	builder := index.buildCandles(exchange, batchesPerSecond)
	for b.Loop() {
		for _, batch := range exchange.batches {
			batch.Batch, batch.TimeMs = batch.Batch+batchesPerSecond, batch.TimeMs+1000
			require.NoError(b, builder.addBatch(batch))
		}
		require.NoError(b, builder.flushCandles(b.Context()))
	}
}
