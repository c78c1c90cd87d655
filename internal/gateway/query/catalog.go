package query

import (
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	catalogEstimate = 500 * time.Microsecond
	// catalogRowCost is low because the rows are cached.
	catalogRowCost = 100 * time.Nanosecond
)

// catalogCache keeps the catalog, which every client loads and which takes a read
// of every shard, until a batch changes it.
type catalogCache struct {
	// message and listings are immutable. They are current if their batch is at least changedBatch.
	message  *kiwarav1.Catalog
	listings []ledgerrpc.Listing
	// changedBatch is the last batch that may have changed the catalog.
	changedBatch uint64
	// waiters is not empty while a read is in progress.
	waiters []func(ledgerclient.Catalog, error)
}

func (c *catalogCache) readCatalog(q *query) {
	ledger, request := q.service.ledger, q.request.GetGetCatalog()
	q.batch = q.service.publishedBatch
	if q.selectBatch(request.Batch); q.batch < c.changedBatch || q.batch > q.service.publishedBatch {
		ledger.ReadCatalog(q.batch, replyOnRead(q, func(catalog ledgerclient.Catalog) *kiwarav1.ServerMessage {
			q.cost += 2*catalogEstimate + rowCost*time.Duration(len(catalog.Assets)+len(catalog.Listings))
			return q.buildCatalogPage(records.ConvertCatalog(q.batch, catalog), request)
		}))
	} else if cached := c.message; c.isCurrent() {
		q.replyOffLoop(func() *kiwarav1.ServerMessage { return q.buildCatalogPage(cached, request) })
	} else {
		c.waitUntilCurrent(q, func() { c.readCatalog(q) })
	}
}

func (c *catalogCache) isCurrent() bool { return c.message != nil && c.message.Batch >= c.changedBatch }

// waitUntilCurrent calls done once the cache is current, or fails q.
func (c *catalogCache) waitUntilCurrent(q *query, done func()) {
	if c.isCurrent() {
		done()
		return
	}
	if c.waiters = append(c.waiters, onRead(q, func(ledgerclient.Catalog) { c.waitUntilCurrent(q, done) })); len(c.waiters) == 1 {
		c.fillCache(q.service.ledger, q.service.publishedBatch)
	}
}

func (c *catalogCache) fillCache(ledger *ledgerclient.Reader, batch uint64) {
	ledger.ReadCatalog(batch, func(catalog ledgerclient.Catalog, err error) {
		waiters := c.waiters
		if c.waiters = nil; err == nil {
			c.message, c.listings = records.ConvertCatalog(batch, catalog), catalog.Listings
		}
		for _, resume := range waiters {
			resume(catalog, err)
		}
	})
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
