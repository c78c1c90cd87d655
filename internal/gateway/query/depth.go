package query

import (
	"cmp"
	"math"
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	defaultDepthLimit = 1000
	// endRank is above the rank of every level.
	endRank = math.MaxInt64
	// maxDepthCursors bounds each of the two generations of a depthCursors.
	maxDepthCursors = 1 << 14
)

// depthPosition is the start of a page.
type depthPosition struct {
	batch      uint64
	instrument protocol.InstrumentID
	offset     int
}

// depthCursors holds each side's rank at the next_offset of recent replies, so that the next page skips no level.
type depthCursors struct{ newer, older map[depthPosition][2]int64 }

func (c *depthCursors) addCursor(position depthPosition, ranks [2]int64) {
	if c.newer == nil || len(c.newer) == maxDepthCursors {
		c.newer, c.older = map[depthPosition][2]int64{}, c.newer
	}
	c.newer[position] = ranks
}

func (c *depthCursors) findCursor(position depthPosition) (ranks [2]int64, exists bool) {
	if ranks, exists = c.newer[position]; !exists {
		ranks, exists = c.older[position]
	}
	return ranks, exists
}

// depthRead collects the levels from index start to index end of each side, and the rank of the one at end.
type depthRead struct {
	*query
	instrument protocol.InstrumentID
	start, end int
	// offset is the index of the first level that has not been read, and ranks bounds its rank from below.
	offset   int
	ranks    [2]int64
	levels   ledgerrpc.Depth
	endRanks [2]int64
	// market is nil unless the request has asked for it.
	market *kiwarav1.MarketUpdate
}

func (q *query) planDepth(request *kiwarav1.GetDepth) plan {
	limit := int(cmp.Or(request.Limit, defaultDepthLimit))
	return plan{checkPageLimit(request.Limit), historyEstimate/4 + rowCost*time.Duration(limit), func() {
		q.selectBatch(request.Batch)
		read := &depthRead{
			query: q, instrument: protocol.InstrumentID(request.Instrument), start: int(request.Offset), end: int(request.Offset) + limit,
			ranks: [2]int64{math.MinInt64, math.MinInt64}, endRanks: [2]int64{endRank, endRank},
		}
		if ranks, exists := q.service.depthCursors.findCursor(depthPosition{q.batch, read.instrument, read.start}); exists {
			read.offset, read.ranks = read.start, ranks
			read.readNextLevels()
			return
		}
		q.service.ledger.ReadMarket(q.batch, read.instrument, onRead(q, func(listing ledgerrpc.Listing) {
			if request.MarketState && request.Offset == 0 {
				read.market = records.ConvertMarketState(&listing)
			}
			read.addBestLevels(listing)
		}))
	}}
}

// addBestLevels starts with the matchers' market data. It is the whole of most books, and omits withdrawn orders also under rules 2.
func (r *depthRead) addBestLevels(listing ledgerrpc.Listing) {
	if best := &listing.Latest; best.Batch != 0 {
		var levels ledgerrpc.Depth
		for side, priced := range [...][]protocol.Level{protocol.SideBuy: best.Bids, protocol.SideSell: best.Asks} {
			for _, level := range priced {
				levels[side] = append(levels[side], ledgerrpc.RankedLevel{Rank: ledgerrpc.ComputeRank(protocol.Side(side), level.Price), Quantity: level.Quantity})
			}
		}
		r.addLevels(&levels, protocol.MaxDepthLevels)
	}
	r.readNextLevels()
}

// addLevels takes the next limit levels of each side, or all that remain.
func (r *depthRead) addLevels(depth *ledgerrpc.Depth, limit int) {
	for side, levels := range depth {
		findIndex := func(index int) int { return min(max(index-r.offset, 0), len(levels)) }
		r.levels[side] = append(r.levels[side], levels[findIndex(r.start):findIndex(r.end)]...)
		if index := r.end - r.offset; index < len(levels) {
			r.endRanks[side] = levels[index].Rank
		}
		r.ranks[side] = endRank
		if len(levels) == limit {
			r.ranks[side] = levels[limit-1].Rank + 1
		}
	}
	r.offset += limit
}

func (r *depthRead) readNextLevels() {
	if r.offset > r.end || r.ranks == [2]int64{endRank, endRank} {
		r.replyWithPage()
		return
	}
	if r.session.IsClosed() {
		r.finish(nil)
		return
	}
	limit := min(r.end+1-r.offset, ledgerrpc.MaxPageRows)
	levels := ledgerclient.LevelQuery{Batch: r.batch, Client: r.getClient(), Instrument: r.instrument, FirstRanks: r.ranks, Limit: limit}
	r.service.ledger.ReadLevels(levels, onRead(r.query, func(page ledgerclient.LevelPage) {
		r.cost += page.Cost + typicalShardCount*shardCost
		r.addLevels(&page.Levels, limit)
		r.readNextLevels()
	}))
}

func (r *depthRead) replyWithPage() {
	page := &kiwarav1.Depth{Batch: r.batch, Market: r.market}
	if r.endRanks != [2]int64{endRank, endRank} {
		page.NextOffset = new(uint32(r.end))
		if r.end > protocol.MaxDepthLevels {
			r.service.depthCursors.addCursor(depthPosition{r.batch, r.instrument, r.end}, r.endRanks)
		}
	}
	r.cost += rowCost * time.Duration(r.levels.CountLevels()) / 4
	r.replyWithRows(r.levels.CountLevels(), func() *kiwarav1.ServerMessage {
		page.Bids, page.Asks = r.convertLevels(protocol.SideBuy), r.convertLevels(protocol.SideSell)
		return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Depth{Depth: page}}
	})
}

func (r *depthRead) convertLevels(side protocol.Side) []*kiwarav1.Level {
	return records.ConvertEach(r.levels[side], func(level *ledgerrpc.RankedLevel) *kiwarav1.Level {
		return &kiwarav1.Level{Price: ledgerrpc.ComputeRank(side, level.Rank), Quantity: level.Quantity}
	})
}
