package index

import (
	"context"
	"database/sql"
	"encoding/json"
	"sync"

	"kiwara.example/kiwara/internal/platform/batchrange"
)

// ticker describes a market in the current minute and the 1,439 before it. Without an auction in those, only Last and OfficialClose can be set.
type ticker struct {
	Symbol        string  `json:"symbol"`
	Last          *amount `json:"last"`
	OfficialClose *amount `json:"official_close"`
	Open          *amount `json:"open"`
	High          *amount `json:"high"`
	Low           *amount `json:"low"`
	Change        *amount `json:"change"`
	Volume        amount  `json:"volume"`
	Turnover      amount  `json:"turnover"`
	AuctionCount  int64   `json:"auction_count"`
}

// progress starts each reply. The reply reflects exactly the batches up to Batch.
type progress struct {
	Batch uint64 `json:"batch"`
	Time  string `json:"time"`
}

func describeCursor(position cursor) progress {
	return progress{position.batch, batchrange.FormatTime(position.timeMS)}
}

type tickersReply struct {
	progress
	Tickers []ticker `json:"tickers"`
}

// tickerCache reads at most 83 candles per market once a minute, and one per market after each flush.
type tickerCache struct {
	mutex sync.Mutex
	// earlier sums, by symbol, the candles from the minute firstMS up to the hour that can still change.
	firstMS int64
	earlier map[string]candle
	// encoded is the reply at batch, or nil.
	batch   uint64
	encoded []byte
}

func (c *tickerCache) encodeTickers(ctx context.Context, source *database) (json.RawMessage, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := source.runRead(ctx, func(t *transaction) error {
		position, err := t.readCursor(ctx, marketCursorName)
		if err != nil || c.encoded != nil && position.batch == c.batch {
			return err
		}
		if position.batch < c.batch {
			c.earlier = nil // Another process has deleted lost batches.
		}
		tickers, err := c.readTickers(ctx, t, position.timeMS)
		if err == nil {
			c.batch = position.batch
			c.encoded, err = json.Marshal(tickersReply{describeCursor(position), tickers})
		}
		return err
	})
	return c.encoded, err
}

func (c *tickerCache) readTickers(ctx context.Context, t *transaction, timeMS int64) ([]ticker, error) {
	firstMS, lastHourMS := truncateTime(timeMS, minuteMS)+minuteMS-dayMS, truncateTime(timeMS, hourMS)
	if c.earlier == nil || c.firstMS != firstMS {
		earlier, err := sumPeriod(ctx, t, firstMS, lastHourMS)
		if err != nil {
			return nil, err
		}
		c.firstMS, c.earlier = firstMS, earlier
	}
	lastHour := map[string]*candle{}
	if err := t.readPeriod(ctx, hourMS, lastHourMS, lastHourMS+hourMS, func(symbol string, stored *candle) { lastHour[symbol] = stored }); err != nil {
		return nil, err
	}
	tickers := []ticker{}
	const query = `SELECT symbol, (SELECT close FROM candles WHERE symbol = markets.symbol AND minutes = $1 ORDER BY start_ms DESC LIMIT 1),
		(SELECT price FROM closes WHERE symbol = markets.symbol ORDER BY batch DESC LIMIT 1) FROM markets ORDER BY symbol`
	err := t.readRows(ctx, query, []any{hourMS / minuteMS}, func(rows *sql.Rows) error {
		var row ticker
		if err := rows.Scan(&row.Symbol, &row.Last, &row.OfficialClose); err != nil {
			return err
		}
		day := c.earlier[row.Symbol]
		if latest := lastHour[row.Symbol]; latest != nil {
			day.addCandle(latest)
		}
		if day.auctionCount > 0 {
			row.Open, row.High, row.Low, row.Change = &day.open, &day.high, &day.low, &amount{day.close.Sub(day.open.Decimal)}
			row.Volume, row.Turnover, row.AuctionCount = day.volume, day.turnover, day.auctionCount
		}
		tickers = append(tickers, row)
		return nil
	})
	return tickers, err
}

// sumPeriod sums each market's candles from the minute firstMS up to the hour endMS.
func sumPeriod(ctx context.Context, t *transaction, firstMS, endMS int64) (map[string]candle, error) {
	sums := map[string]candle{}
	addCandle := func(symbol string, stored *candle) {
		sum := sums[symbol]
		sum.addCandle(stored)
		sums[symbol] = sum
	}
	firstHourMS := truncateTime(firstMS+hourMS-minuteMS, hourMS)
	if err := t.readPeriod(ctx, minuteMS, firstMS, firstHourMS, addCandle); err != nil {
		return nil, err
	}
	return sums, t.readPeriod(ctx, hourMS, firstHourMS, endMS, addCandle)
}
