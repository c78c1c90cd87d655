package query

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	catalogEstimate = 500 * time.Microsecond
	// catalogRowCost is low because the rows are cached.
	catalogRowCost = 100 * time.Nanosecond
)

// maxOlderCatalogs bounds the versions that are kept for the later pages of reads that a change has overtaken.
const maxOlderCatalogs = 3

// catalogCache keeps what only a change of the catalog invalidates.
type catalogCache struct {
	// changedBatch is the last batch that may have changed the catalog.
	changedBatch uint64
	// current, if not nil, is valid from changedBatch on. older is newest first.
	current *catalogVersion
	older   []*catalogVersion
	// listings holds those that reservations have needed since changedBatch, without market data.
	listings map[protocol.InstrumentID]*ledgerrpc.Listing
}

// catalogVersion is the whole catalog, which every client loads and which takes a read of every shard.
type catalogVersion struct {
	firstBatch, lastBatch uint64
	// message is nil while waiters wait for the read, and then immutable.
	message *kiwarav1.Catalog
	waiters []func(*kiwarav1.Catalog, error)
}

func (c *catalogCache) recordChange(batch uint64) {
	if c.current != nil {
		c.current.lastBatch = batch - 1
		c.addOlderVersion(c.current)
	}
	c.changedBatch, c.current, c.listings = batch, nil, map[protocol.InstrumentID]*ledgerrpc.Listing{}
}

func (c *catalogCache) addOlderVersion(version *catalogVersion) {
	c.older = slices.Insert(c.older[:min(len(c.older), maxOlderCatalogs-1)], 0, version)
}

func (c *catalogCache) findVersion(batch, publishedBatch uint64) *catalogVersion {
	if batch >= c.changedBatch && batch <= publishedBatch {
		return c.current
	}
	for _, version := range c.older {
		if batch >= version.firstBatch && batch <= version.lastBatch {
			return version
		}
	}
	return nil
}

func (c *catalogCache) readCatalog(q *query) {
	request := q.request.GetGetCatalog()
	q.selectBatch(request.Batch)
	reply := replyOnRead(q, func(catalog *kiwarav1.Catalog) *kiwarav1.ServerMessage { return q.buildCatalogPage(catalog, request) })
	switch version := c.findVersion(q.batch, q.service.publishedBatch); {
	case version == nil:
		c.loadVersion(q, reply)
	case version.message == nil:
		version.waiters = append(version.waiters, reply)
	default:
		reply(version.message, nil)
	}
}

// loadVersion reads the catalog of q.batch, and charges q for it. Other queries wait only for a read of the
// current version, which is therefore at the published batch: q.batch is the client's choice, and may have expired.
func (c *catalogCache) loadVersion(q *query, done func(*kiwarav1.Catalog, error)) {
	version := &catalogVersion{firstBatch: q.batch, lastBatch: q.batch, waiters: []func(*kiwarav1.Catalog, error){done}}
	readBatch, isCurrent := q.batch, q.batch >= c.changedBatch && q.batch <= q.service.publishedBatch
	if isCurrent {
		readBatch, version.firstBatch, c.current = q.service.publishedBatch, c.changedBatch, version
	}
	q.service.ledger.ReadCatalog(readBatch, func(catalog ledgerclient.Catalog, err error) {
		if err != nil {
			c.removeVersion(version)
			version.resumeWaiters(nil, err)
			return
		}
		if !isCurrent {
			c.addOlderVersion(version)
		}
		q.cost += 2*catalogEstimate + rowCost*time.Duration(len(catalog.Assets)+len(catalog.Listings))
		var message *kiwarav1.Catalog
		q.service.environment.Run(func() { message = records.ConvertCatalog(q.batch, catalog) }, func() { version.resumeWaiters(message, nil) })
	})
}

func (c *catalogCache) removeVersion(version *catalogVersion) {
	c.older = slices.DeleteFunc(c.older, func(other *catalogVersion) bool { return other == version })
	if c.current == version {
		c.current = nil
	}
}

func (v *catalogVersion) resumeWaiters(message *kiwarav1.Catalog, err error) {
	waiters := v.waiters
	v.message, v.waiters = message, nil
	for _, resume := range waiters {
		resume(message, err)
	}
}

// readListings passes done at least the listings of orders, or fails q.
func (c *catalogCache) readListings(q *query, orders []ledgerrpc.OpenOrder, done func(map[protocol.InstrumentID]*ledgerrpc.Listing)) {
	listings := map[protocol.InstrumentID]*ledgerrpc.Listing{}
	var missing []protocol.InstrumentID
	for i := range orders {
		id := orders[i].Instrument
		if _, isSeen := listings[id]; isSeen {
			continue
		}
		listings[id] = c.listings[id]
		if listings[id] == nil {
			missing = append(missing, id)
		}
	}
	q.service.ledger.ReadListings(q.batch, q.getClient(), missing, onRead(q, func(read []ledgerrpc.Listing) {
		q.cost += shardCost*time.Duration(min(len(read), typicalShardCount)) + rowCost*time.Duration(len(read))
		for _, listing := range read {
			listing.Latest, listing.Auction = ledgerrpc.MarketState{}, ledgerrpc.MarketState{}
			listings[listing.ID] = &listing
			if q.batch >= c.changedBatch && q.batch <= q.service.publishedBatch {
				c.listings[listing.ID] = &listing
			}
		}
		done(listings)
	}))
}

func (q *query) buildCatalogPage(catalog *kiwarav1.Catalog, request *kiwarav1.GetCatalog) *kiwarav1.ServerMessage {
	page, start, end := &kiwarav1.Catalog{Batch: q.batch}, int(request.FirstId), max(len(catalog.Assets), len(catalog.Instruments))
	if limit := int(request.Limit); limit > 0 && start+limit < end {
		end, page.NextId = start+limit, new(uint32(start+limit))
	}
	page.Assets = catalog.Assets[min(start, len(catalog.Assets)):min(end, len(catalog.Assets))]
	page.Instruments = catalog.Instruments[min(start, len(catalog.Instruments)):min(end, len(catalog.Instruments))]
	q.cost += catalogRowCost * time.Duration(len(page.Assets)+len(page.Instruments))
	return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Catalog{Catalog: page}}
}
