package query

import (
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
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
	// message is immutable. It is current if its batch is at least changedBatch.
	message *kiwarav1.Catalog
	// changedBatch is the last batch that may have changed the catalog.
	changedBatch uint64
	// waiters is not empty while a read is in progress.
	waiters []*query
}

func (c *catalogCache) readCatalog(q *query) {
	ledger, request := q.service.ledger, q.request.GetGetCatalog()
	q.batch = q.service.publishedBatch
	switch q.selectBatch(request.Batch); {
	case q.batch < c.changedBatch || q.batch > q.service.publishedBatch:
		ledger.ReadCatalog(q.batch, replyOnRead(q, func(catalog ledgerclient.Catalog) *kiwarav1.ServerMessage {
			q.cost += 2*catalogEstimate + rowCost*time.Duration(len(catalog.Assets)+len(catalog.Listings))
			return q.buildCatalogPage(records.ConvertCatalog(q.batch, catalog), request)
		}))
	case c.message != nil && c.message.Batch >= c.changedBatch:
		cached := c.message
		q.replyOffLoop(func() *kiwarav1.ServerMessage { return q.buildCatalogPage(cached, request) })
	default:
		if c.waiters = append(c.waiters, q); len(c.waiters) == 1 {
			c.fillCache(ledger, q.service.publishedBatch)
		}
	}
}

func (c *catalogCache) fillCache(ledger *ledgerclient.Reader, batch uint64) {
	ledger.ReadCatalog(batch, func(catalog ledgerclient.Catalog, err error) {
		waiters := c.waiters
		if c.waiters = nil; err == nil {
			c.message = records.ConvertCatalog(batch, catalog)
		}
		for _, waiter := range waiters {
			if err != nil {
				waiter.fail(records.ConvertError(err))
			} else {
				c.readCatalog(waiter)
			}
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
