package index

import (
	"context"
	"database/sql"

	"github.com/shopspring/decimal"
)

// The lengths of the stored candles. The hourly ones keep long intervals and tickers from reading every minute.
const (
	minuteMS int64 = 60_000
	hourMS         = 60 * minuteMS
	dayMS          = 24 * hourMS
)

var storedLengthsMS = [...]int64{minuteMS, hourMS}

// amount is an exact decimal that keeps its trailing zeros. Sums of volumes can exceed 64 bits.
type amount struct{ decimal.Decimal }

func (a amount) String() string { return a.StringFixed(max(0, -a.Exponent())) }

// MarshalJSON writes a string.
func (a amount) MarshalJSON() ([]byte, error) { return []byte(`"` + a.String() + `"`), nil }

// candle sums the auctions of one market in one period. The zero value has none.
type candle struct {
	startMS                int64
	open, high, low, close amount
	// volume is in the base asset, and turnover in the quote asset.
	volume, turnover      amount
	auctionCount          int64
	firstBatch, lastBatch uint64
}

// addCandle adds the auctions of later, which all follow those of c.
func (c *candle) addCandle(later *candle) {
	if c.auctionCount == 0 {
		startMS := c.startMS
		*c = *later
		c.startMS = startMS
		return
	}
	if later.auctionCount == 0 {
		return
	}
	c.high, c.low, c.close = amount{decimal.Max(c.high.Decimal, later.high.Decimal)}, amount{decimal.Min(c.low.Decimal, later.low.Decimal)}, later.close
	c.volume, c.turnover = amount{c.volume.Add(later.volume.Decimal)}, amount{c.turnover.Add(later.turnover.Decimal)}
	c.auctionCount, c.lastBatch = c.auctionCount+later.auctionCount, later.lastBatch
}

func truncateTime(timeMS, lengthMS int64) int64 { return timeMS - timeMS%lengthMS }

// candleKey is the primary key of candleTable.
type candleKey struct {
	lengthMS, startMS int64
	symbol            string
}

func (r *rowSet) addCandle(key candleKey, added *candle) {
	r.addRow(key.lengthMS/minuteMS, key.startMS, key.symbol, added.open.String(), added.high.String(), added.low.String(), added.close.String(),
		added.volume.String(), added.turnover.String(), added.auctionCount, int64(added.firstBatch), int64(added.lastBatch))
}

// readCandles visits the stored candles of lengthMS that the SQL clause selects. Its parameters start at $2.
func (t *transaction) readCandles(ctx context.Context, lengthMS int64, clause string, arguments []any, visit func(symbol string, stored *candle)) error {
	query := "SELECT " + joinColumns(candleTable.columns[1:], getName) + " FROM candles WHERE minutes = $1 AND " + clause
	return t.readRows(ctx, query, append([]any{lengthMS / minuteMS}, arguments...), func(rows *sql.Rows) error {
		var symbol string
		var c candle
		err := rows.Scan(&c.startMS, &symbol, &c.open, &c.high, &c.low, &c.close, &c.volume, &c.turnover, &c.auctionCount, &c.firstBatch, &c.lastBatch)
		if err == nil {
			visit(symbol, &c)
		}
		return err
	})
}

// readPeriod visits the candles of every market that start from firstMS and before endMS, oldest first.
func (t *transaction) readPeriod(ctx context.Context, lengthMS, firstMS, endMS int64, visit func(symbol string, stored *candle)) error {
	return t.readCandles(ctx, lengthMS, "start_ms >= $2 AND start_ms < $3 ORDER BY start_ms", []any{firstMS, endMS}, visit)
}
