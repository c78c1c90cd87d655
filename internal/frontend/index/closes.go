package index

import (
	"context"
	"database/sql"
	"net/url"
	"slices"

	"kiwara.example/kiwara/internal/platform/batchrange"
)

type closeRow struct {
	Time   string `json:"time"`
	Batch  uint64 `json:"batch"`
	Price  amount `json:"price"`
	Volume amount `json:"volume"`
}

type closesReply struct {
	progress
	Closes []closeRow `json:"closes"`
}

func (s *server) listCloses(ctx context.Context, parameters url.Values) (any, error) {
	query, err := parseMarketQuery(parameters)
	if err != nil {
		return nil, err
	}
	reply := closesReply{Closes: []closeRow{}}
	reply.progress, err = s.database.readMarket(ctx, query.symbol, func(t *transaction) error {
		const selection = "SELECT time_ms, batch, price, volume FROM closes WHERE symbol = $1 AND time_ms < $2 ORDER BY batch DESC LIMIT $3"
		return t.readRows(ctx, selection, []any{query.symbol, query.beforeMS, query.limit}, func(rows *sql.Rows) error {
			var row closeRow
			var timeMS int64
			err := rows.Scan(&timeMS, &row.Batch, &row.Price, &row.Volume)
			row.Time = batchrange.FormatTime(timeMS)
			reply.Closes = append(reply.Closes, row)
			return err
		})
	})
	slices.Reverse(reply.Closes)
	return reply, err
}
