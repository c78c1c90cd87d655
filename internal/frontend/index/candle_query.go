package index

import (
	"context"
	"math"
	"net/url"
	"slices"
	"strconv"
	"time"

	"kiwara.example/kiwara/internal/platform/batchrange"
)

const (
	defaultRowLimit = 100
	maxRowLimit     = 1000
)

var intervalLengthsMS = map[string]int64{"1m": minuteMS, "5m": 5 * minuteMS, "15m": 15 * minuteMS, "30m": 30 * minuteMS, "1h": hourMS, "4h": 4 * hourMS, "1d": dayMS}

// marketQuery selects the latest limit rows of one market that start before beforeMS.
type marketQuery struct {
	symbol   string
	limit    int
	beforeMS int64
}

func parseMarketQuery(parameters url.Values) (marketQuery, error) {
	query := marketQuery{symbol: parameters.Get("symbol"), limit: defaultRowLimit, beforeMS: math.MaxInt64 - dayMS}
	if query.symbol == "" || *replaceUnstorableBytes(&query.symbol) != query.symbol {
		return query, newInvalidRequest("symbol is %.64q, expected a market such as ACME-USD", query.symbol)
	}
	if parameters.Has("limit") {
		limit, err := strconv.Atoi(parameters.Get("limit"))
		if err != nil || limit < 1 || limit > maxRowLimit {
			return query, newInvalidRequest("limit is %.64q, expected 1 to %d", parameters.Get("limit"), maxRowLimit)
		}
		query.limit = limit
	}
	if parameters.Has("before") {
		before, err := time.Parse(time.RFC3339, parameters.Get("before"))
		if err != nil {
			return query, newInvalidRequest("before is %.64q, expected a time such as 2030-01-31T09:30:00Z", parameters.Get("before"))
		}
		query.beforeMS = max(0, before.UnixMilli())
	}
	return query, nil
}

// readMarket calls read in a transaction, if the market exists, and returns the position of its snapshot.
func (d *database) readMarket(ctx context.Context, symbol string, read func(*transaction) error) (position progress, err error) {
	err = d.runRead(ctx, func(t *transaction) error {
		stored, err := t.readCursor(ctx, marketCursorName)
		if err != nil {
			return err
		}
		position = describeCursor(stored)
		var marketCount int
		if err := t.QueryRowContext(ctx, "SELECT COUNT(*) FROM markets WHERE symbol = $1", symbol).Scan(&marketCount); err != nil {
			return err
		}
		if marketCount == 0 {
			return newNotFound("symbol is %.64q, which is not listed as of batch %d", symbol, position.Batch)
		}
		return read(t)
	})
	return position, err
}

type candleRow struct {
	Start        string `json:"start"`
	Open         amount `json:"open"`
	High         amount `json:"high"`
	Low          amount `json:"low"`
	Close        amount `json:"close"`
	Volume       amount `json:"volume"`
	Turnover     amount `json:"turnover"`
	AuctionCount int64  `json:"auction_count"`
}

type candlesReply struct {
	progress
	Candles []candleRow `json:"candles"`
}

func (s *server) listCandles(ctx context.Context, parameters url.Values) (any, error) {
	query, err := parseMarketQuery(parameters)
	if err != nil {
		return nil, err
	}
	lengthMS := minuteMS
	if parameters.Has("interval") {
		lengthMS = intervalLengthsMS[parameters.Get("interval")]
	}
	if lengthMS == 0 {
		return nil, newInvalidRequest("interval is %.64q, expected 1m, 5m, 15m, 30m, 1h, 4h or 1d", parameters.Get("interval"))
	}
	reply := candlesReply{Candles: []candleRow{}}
	reply.progress, err = s.database.readMarket(ctx, query.symbol, func(t *transaction) error {
		candles, err := readLatestCandles(ctx, t, query, lengthMS)
		for _, c := range candles {
			reply.Candles = append(reply.Candles, candleRow{batchrange.FormatTime(c.startMS), c.open, c.high, c.low, c.close, c.volume, c.turnover, c.auctionCount})
		}
		return err
	})
	return reply, err
}

// readLatestCandles returns whole candles of lengthMS, oldest first. It reads as many parts as query.limit of them can have.
func readLatestCandles(ctx context.Context, t *transaction, query marketQuery, lengthMS int64) (candles []candle, err error) {
	partMS := minuteMS
	if lengthMS >= hourMS {
		partMS = hourMS
	}
	var parts []*candle
	endMS, partLimit := truncateTime(query.beforeMS+lengthMS-1, lengthMS), int64(query.limit)*lengthMS/partMS
	err = t.readCandles(ctx, partMS, "symbol = $2 AND start_ms < $3 ORDER BY start_ms DESC LIMIT $4", []any{query.symbol, endMS, partLimit}, func(_ string, stored *candle) {
		parts = append(parts, stored)
	})
	for _, part := range slices.Backward(parts) {
		startMS := truncateTime(part.startMS, lengthMS)
		if len(candles) == 0 || candles[len(candles)-1].startMS != startMS {
			candles = append(candles, candle{startMS: startMS})
		}
		candles[len(candles)-1].addCandle(part)
	}
	return candles[max(0, len(candles)-query.limit):], err
}
