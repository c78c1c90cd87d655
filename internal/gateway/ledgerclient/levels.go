package ledgerclient

import (
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// LevelQuery selects up to Limit levels of each side of a book, from FirstRanks, which is indexed by side.
type LevelQuery struct {
	Batch      uint64
	Client     ledgerrpc.ClientID
	Instrument protocol.InstrumentID
	FirstRanks [2]int64
	// Limit is at most ledgerrpc.MaxPageRows.
	Limit int
}

// LevelPage answers a LevelQuery. A side with fewer levels than the limit has no more.
type LevelPage struct {
	Levels ledgerrpc.Depth
	// Cost estimates the time that the ledger nodes spent.
	Cost time.Duration
}

// ReadLevels sums the levels of every shard.
func (r *Reader) ReadLevels(levels LevelQuery, done func(LevelPage, error)) {
	query := ledgerrpc.Query{Batch: levels.Batch, Client: levels.Client, Instruments: []protocol.InstrumentID{levels.Instrument}}
	query.Kind, query.FirstRanks, query.Limit = ledgerrpc.QueryLevels, levels.FirstRanks, levels.Limit
	queries := r.splitQuery(query, r.listHistoryShards(&HistoryQuery{AllInstruments: true}))
	gatherReplies(r, queries, done, func(replies []*ledgerrpc.Reply) LevelPage {
		page := LevelPage{Cost: sumCosts(replies)}
		for _, reply := range replies {
			for side := range page.Levels {
				page.Levels[side] = ledgerrpc.MergeLevels(page.Levels[side], reply.Levels[side], levels.Limit)
			}
		}
		return page
	})
}
