// Package batchcache holds recent batches while many clients read them, as after the loss of a gateway or during an
// overload. The ledger would otherwise read and scan the same batches for each client.
package batchcache

import (
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// maxCachedBytes may be exceeded by the running reads.
	maxCachedBytes = 128 << 20
	maxCacheReads  = 4
)

// Config says when a Cache is used, and what it holds.
type Config struct {
	// The last BatchCount batches are cached, for BatchCount batches after one in which MinReadCount reads have started or still run.
	BatchCount   uint64
	MinReadCount int
	ReadHistory  func(ledgerclient.HistoryQuery, func(ledgerclient.HistoryPage, error))
	// ReduceBatch, if set, returns the part of a batch to keep. It runs off the event loop.
	ReduceBatch func(*ledgerclient.Batch) (*ledgerclient.Batch, error)
}

// Cache reads each batch from the ledger once, for all traders. One event loop must make all calls.
type Cache struct {
	environment node.Environment
	config      Config

	publishedBatch, activeUntilBatch uint64
	// clientReadCount counts the calls of CountRead since publishedBatch, and missCount the reads between StartMiss and its result's call.
	clientReadCount, missCount int
	entries                    map[uint64]*cachedBatch
	byteCount, readCount       int
	waiting                    []*cacheRequest
}

type cachedBatch struct {
	// hasFailed makes the clients read the batch for themselves, and handle the error, until the next batch is published.
	isLoaded, hasFailed bool
	// view is nil if the batch has no section.
	view      *records.View
	byteCount int
}

type cacheRequest struct {
	firstBatch, lastBatch uint64
	done                  func(views []*records.View, isFound bool)
}

// New returns an inactive Cache.
func New(environment node.Environment, config Config) *Cache {
	return &Cache{environment: environment, config: config, entries: map[uint64]*cachedBatch{}}
}

// AdvanceTo takes each published batch, and drops the entries that are too old.
func (c *Cache) AdvanceTo(batch uint64) {
	c.publishedBatch, c.clientReadCount = batch, 0
	maps.DeleteFunc(c.entries, func(number uint64, entry *cachedBatch) bool {
		isDropped := entry.hasFailed || entry.isLoaded && !c.coversBatch(number)
		if isDropped {
			c.byteCount -= entry.byteCount
		}
		return isDropped
	})
}

// CountRead takes each read that the cache could serve.
func (c *Cache) CountRead() {
	c.clientReadCount++
	if c.clientReadCount+c.missCount >= c.config.MinReadCount {
		c.activeUntilBatch = c.publishedBatch + c.config.BatchCount
	}
}

// StartMiss takes a read that goes to the ledger instead, and returns the function to call at its end.
// A slow ledger lets few reads start, so their rate alone would not show that the cache is needed.
func (c *Cache) StartMiss() (finish func()) {
	c.missCount++
	return func() { c.missCount-- }
}

// makeRoom reports whether another batch fits, after it has dropped those before firstBatch as needed, oldest first.
func (c *Cache) makeRoom(firstBatch uint64) bool {
	if c.byteCount < maxCachedBytes {
		return true
	}
	for _, number := range slices.Sorted(maps.Keys(c.entries)) {
		if entry := c.entries[number]; entry.isLoaded && number < firstBatch && c.byteCount >= maxCachedBytes {
			c.byteCount -= entry.byteCount
			delete(c.entries, number)
		}
	}
	return c.byteCount < maxCachedBytes
}

func (c *Cache) coversBatch(batch uint64) bool {
	return c.publishedBatch < c.activeUntilBatch && batch+c.config.BatchCount > c.publishedBatch
}

// FindViews calls done, possibly before returning, with the views of the settled batches firstBatch to lastBatch.
func (c *Cache) FindViews(firstBatch, lastBatch uint64, done func(views []*records.View, isFound bool)) {
	request := &cacheRequest{firstBatch, lastBatch, done}
	if !c.tryFinish(request) {
		c.waiting = append(c.waiting, request)
	}
}

// tryFinish returns false only while a read is running.
func (c *Cache) tryFinish(request *cacheRequest) bool {
	var views []*records.View
	isComplete := true
	for batch := request.firstBatch; batch <= request.lastBatch; batch++ {
		switch entry := c.entries[batch]; {
		case !c.coversBatch(batch) || entry == nil && !c.makeRoom(request.firstBatch) || entry != nil && entry.hasFailed:
			request.done(nil, false)
			return true
		case entry == nil && c.readCount < maxCacheReads:
			isComplete = false
			c.readBatch(batch)
		case entry == nil || !entry.isLoaded:
			isComplete = false
		case entry.view != nil:
			views = append(views, entry.view)
		}
	}
	if isComplete {
		request.done(views, true)
	}
	return isComplete
}

func (c *Cache) readBatch(batch uint64) {
	entry := &cachedBatch{}
	c.entries[batch] = entry
	c.readCount++
	query := ledgerclient.HistoryQuery{FirstBatch: batch, LastBatch: batch, AllTraders: true, AllInstruments: true, Client: ledgerrpc.GatewayClient, IsSettlement: true}
	c.config.ReadHistory(query, func(page ledgerclient.HistoryPage, err error) {
		var view *records.View
		c.environment.Run(func() {
			if err == nil && len(page.Batches) > 0 && c.config.ReduceBatch != nil {
				page.Batches[0], err = c.config.ReduceBatch(page.Batches[0])
			}
			if err == nil && len(page.Batches) > 0 {
				view, err = records.NewView(page.Batches[0])
			}
		}, func() {
			c.readCount--
			if err != nil || !page.Complete {
				entry.hasFailed = true
			} else {
				*entry = cachedBatch{isLoaded: true, view: view, byteCount: records.CountSliceBytes(page.Batches...)}
				c.byteCount += entry.byteCount
			}
			waiting := c.waiting
			c.waiting = nil
			waiting = slices.DeleteFunc(waiting, c.tryFinish)
			c.waiting = append(waiting, c.waiting...)
		})
	})
}
