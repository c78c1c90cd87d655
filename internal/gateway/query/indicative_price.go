package query

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/clearing/auction"
	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// firstCrossedLevels is the length of the first page of a call's levels. Each further page is the longest.
const firstCrossedLevels = 256

func (q *query) readMarket(request *kiwarav1.GetMarket) {
	q.service.ledger.ReadMarket(q.batch, protocol.InstrumentID(request.Instrument), onRead(q, func(listing ledgerrpc.Listing) {
		reply := func(indicative *kiwarav1.IndicativePrice) {
			q.replyOffLoop(func() *kiwarav1.ServerMessage {
				market := records.ConvertMarket(q.batch, &listing)
				market.Indicative = indicative
				return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Market{Market: market}}
			})
		}
		if isCrossedCall(&listing) {
			q.service.indicativePrices.getPrice(levelReader{q.service, q.batch, q.getClient(), &q.cost}, &listing, onRead(q, reply))
		} else {
			reply(nil)
		}
	}))
}

func isCrossedCall(listing *ledgerrpc.Listing) bool {
	best := &listing.Latest
	return listing.Settings.Phase == protocol.PhaseCall && len(best.Bids) > 0 && len(best.Asks) > 0 && best.Bids[0].Price >= best.Asks[0].Price
}

// indicativePrices has the latest read of each instrument, which all queries of its batch share. Its first reader pays for it.
type indicativePrices map[protocol.InstrumentID]*indicativeRead

// levelReader reads the levels of batch on behalf of client, and adds their nominal time to cost.
type levelReader struct {
	service *Service
	batch   uint64
	client  ledgerrpc.ClientID
	cost    *time.Duration
}

// indicativeRead collects the crossed levels of a call.
type indicativeRead struct {
	batch uint64
	// The result is set once waiters is nil.
	price   *kiwarav1.IndicativePrice
	err     error
	waiters []func(*kiwarav1.IndicativePrice, error)
}

// getPrice takes a listing whose book is crossed.
func (p *indicativePrices) getPrice(reader levelReader, listing *ledgerrpc.Listing, done func(*kiwarav1.IndicativePrice, error)) {
	switch read := (*p)[listing.ID]; {
	case read == nil || read.batch != reader.batch || read.err != nil:
		if *p == nil {
			*p = indicativePrices{}
		}
		read = &indicativeRead{batch: reader.batch, waiters: []func(*kiwarav1.IndicativePrice, error){done}}
		(*p)[listing.ID] = read
		levels := crossedLevels{levelReader: reader, listing: listing, read: read, sides: [2][]protocol.Level{listing.Latest.Bids, listing.Latest.Asks}}
		levels.readRemaining([2]bool{len(listing.Latest.Bids) < protocol.MaxDepthLevels, len(listing.Latest.Asks) < protocol.MaxDepthLevels}, firstCrossedLevels)
	case read.waiters != nil:
		read.waiters = append(read.waiters, done)
	default:
		done(read.price, nil)
	}
}

func (r *indicativeRead) finish(price *kiwarav1.IndicativePrice, err error) {
	waiters := r.waiters
	r.price, r.err, r.waiters = price, err, nil
	for _, done := range waiters {
		done(price, err)
	}
}

// crossedLevels extends the best levels of listing until each side has one that does not cross, or has no more.
type crossedLevels struct {
	levelReader
	listing *ledgerrpc.Listing
	read    *indicativeRead
	sides   [2][]protocol.Level
}

func (c *crossedLevels) readRemaining(isComplete [2]bool, limit int) {
	ranks := [2]int64{endRank, endRank}
	for side := range protocol.Side(len(c.sides)) {
		levels := c.sides[side]
		lastRank := ledgerrpc.ComputeRank(side, levels[len(levels)-1].Price)
		if !isComplete[side] && lastRank < ledgerrpc.ComputeRank(side, c.sides[side.Opposite()][0].Price) {
			ranks[side] = lastRank + 1
		}
	}
	if ranks == [2]int64{endRank, endRank} {
		var price *kiwarav1.IndicativePrice
		c.service.environment.Run(func() { price = c.computePrice() }, func() { c.read.finish(price, nil) })
		return
	}
	request := ledgerclient.LevelQuery{Batch: c.batch, Client: c.client, Instrument: c.listing.ID, FirstRanks: ranks, Limit: limit}
	c.service.ledger.ReadLevels(request, func(page ledgerclient.LevelPage, err error) {
		if err != nil {
			c.read.finish(nil, err)
			return
		}
		*c.cost += page.Cost + typicalShardCount*shardCost + rowCost*time.Duration(page.Levels.CountLevels())
		for side, levels := range page.Levels {
			isComplete[side] = len(levels) < limit
			c.sides[side] = appendLevels(c.sides[side], protocol.Side(side), levels)
		}
		c.readRemaining(isComplete, ledgerrpc.MaxPageRows)
	})
}

// appendLevels does not write to the array of levels, which may be a listing's.
func appendLevels(levels []protocol.Level, side protocol.Side, ranked []ledgerrpc.RankedLevel) []protocol.Level {
	if len(levels) <= protocol.MaxDepthLevels {
		levels = slices.Clip(levels)
	}
	for _, level := range ranked {
		levels = append(levels, protocol.Level{Price: ledgerrpc.ComputeRank(side, level.Rank), Quantity: level.Quantity})
	}
	return levels
}

func (c *crossedLevels) computePrice() *kiwarav1.IndicativePrice {
	book := auction.BandedBook{Bids: c.sides[protocol.SideBuy], Asks: c.sides[protocol.SideSell], Settings: &c.listing.Settings, Band: &c.listing.Band, Rules: protocol.Rules5}
	clearing := book.FindReopening(auction.FindPrice(book.Bids, book.Asks, c.listing.Latest.Price))
	return &kiwarav1.IndicativePrice{Price: clearing.Price, Volume: clearing.Volume, Imbalance: clearing.Imbalance}
}
