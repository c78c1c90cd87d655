package ledgerclient

import (
	"math"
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
	gatherReplies(r.requester, queries, done, func(replies []*ledgerrpc.Reply) LevelPage {
		page := LevelPage{Cost: sumCosts(replies)}
		for _, reply := range replies {
			for side := range page.Levels {
				page.Levels[side] = ledgerrpc.MergeLevels(page.Levels[side], reply.Levels[side], levels.Limit)
			}
		}
		return page
	})
}

// BookChanges holds what one batch has changed in the books that were read.
type BookChanges struct {
	// IsExpired is set if a ledger node no longer has the changes. Instruments is then incomplete.
	IsExpired bool
	// Instruments lacks the books that have not changed.
	Instruments map[protocol.InstrumentID]*ledgerrpc.LevelChanges
}

func (b *BookChanges) addChanges(added *ledgerrpc.LevelChanges) {
	sum := b.Instruments[added.Instrument]
	if sum == nil {
		b.Instruments[added.Instrument] = added
		return
	}
	sum.IsOmitted = sum.IsOmitted || added.IsOmitted
	for side := range sum.Levels {
		sum.Levels[side] = ledgerrpc.MergeLevels(sum.Levels[side], added.Levels[side], math.MaxInt)
	}
}

// LevelChangeQuery selects the changes of some books in a few settled batches.
type LevelChangeQuery struct {
	FirstBatch, LastBatch uint64
	Client                ledgerrpc.ClientID
	Instruments           []protocol.InstrumentID
}

// LevelChangePage answers a LevelChangeQuery.
type LevelChangePage struct {
	// Batches has an entry for each batch from FirstBatch on.
	Batches []BookChanges
	// Cost estimates the time that the ledger nodes spent.
	Cost time.Duration
}

// ReadLevelChanges sums the changes of every shard.
func (r *Reader) ReadLevelChanges(changes LevelChangeQuery, done func(LevelChangePage, error)) {
	query := ledgerrpc.Query{
		Kind: ledgerrpc.QueryLevelChanges, FirstBatch: changes.FirstBatch, Batch: changes.LastBatch, Client: changes.Client, Instruments: sortDistinct(changes.Instruments),
	}
	queries := r.splitQuery(query, r.listHistoryShards(&HistoryQuery{AllInstruments: true}))
	gatherReplies(r.requester, queries, done, func(replies []*ledgerrpc.Reply) LevelChangePage {
		page := LevelChangePage{Batches: make([]BookChanges, query.BatchCount()), Cost: sumCosts(replies)}
		for index := range page.Batches {
			page.Batches[index].Instruments = map[protocol.InstrumentID]*ledgerrpc.LevelChanges{}
		}
		for _, reply := range replies {
			for index := range query.BatchCount() - min(reply.ScannedCount, query.BatchCount()) {
				page.Batches[index].IsExpired = true
			}
			for i := range reply.LevelChanges {
				if index := reply.LevelChanges[i].Batch - query.FirstBatch; index < query.BatchCount() {
					page.Batches[index].addChanges(&reply.LevelChanges[i])
				}
			}
		}
		return page
	})
}
