package stream

import (
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// A batchCache is used for cachedBatchCount batches after one in which minCachedReplays streams replayed.
	minCachedReplays = 64
	cachedBatchCount = 32
	// maxCachedBytes may be exceeded by the running reads.
	maxCachedBytes = 128 << 20
	maxCacheReads  = 4
)

// batchCache holds recent batches in full while many streams replay, as after the loss of a gateway. Its clients
// arrive over seconds, and the ledger would otherwise read and scan the same batches for each group of them.
type batchCache struct {
	environment node.Environment
	ledger      Ledger

	// replayCount counts the replays since publishedBatch.
	publishedBatch, activeUntilBatch uint64
	replayCount                      int
	entries                          map[uint64]*cachedBatch
	byteCount, readCount             int
	waiting                          []*cacheRequest
}

type cachedBatch struct {
	isLoaded bool
	// view is nil if the batch has no section.
	view      *records.View
	byteCount int
}

type cacheRequest struct {
	firstBatch, lastBatch uint64
	done                  func(views []*records.View, isFound bool)
}

// advanceTo takes each published batch, and drops the entries that are too old.
func (c *batchCache) advanceTo(batch uint64) {
	c.publishedBatch, c.replayCount = batch, 0
	maps.DeleteFunc(c.entries, func(number uint64, entry *cachedBatch) bool {
		isDropped := entry.isLoaded && !c.coversBatch(number)
		if isDropped {
			c.byteCount -= entry.byteCount
		}
		return isDropped
	})
}

func (c *batchCache) countReplay() {
	if c.replayCount++; c.replayCount >= minCachedReplays {
		c.activeUntilBatch = c.publishedBatch + cachedBatchCount
	}
}

func (c *batchCache) coversBatch(batch uint64) bool {
	return c.publishedBatch < c.activeUntilBatch && batch+cachedBatchCount > c.publishedBatch
}

// findViews calls done, possibly before returning, with the views of the settled batches firstBatch to lastBatch.
func (c *batchCache) findViews(firstBatch, lastBatch uint64, done func(views []*records.View, isFound bool)) {
	request := &cacheRequest{firstBatch, lastBatch, done}
	if !c.tryFinish(request) {
		c.waiting = append(c.waiting, request)
	}
}

// tryFinish returns false only while a read is running.
func (c *batchCache) tryFinish(request *cacheRequest) bool {
	var views []*records.View
	isComplete := true
	for batch := request.firstBatch; batch <= request.lastBatch; batch++ {
		switch entry := c.entries[batch]; {
		case !c.coversBatch(batch) || entry == nil && c.byteCount >= maxCachedBytes:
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

func (c *batchCache) readBatch(batch uint64) {
	entry := &cachedBatch{}
	c.entries[batch] = entry
	c.readCount++
	query := ledgerclient.HistoryQuery{FirstBatch: batch, LastBatch: batch, AllTraders: true, AllInstruments: true, Client: ledgerrpc.GatewayClient}
	c.ledger.ReadHistory(query, func(page ledgerclient.HistoryPage, err error) {
		var view *records.View
		c.environment.Run(func() {
			if err == nil && len(page.Batches) > 0 {
				view, err = records.NewView(page.Batches[0])
			}
		}, func() {
			if c.readCount--; err != nil || !page.Complete {
				delete(c.entries, batch)
				c.activeUntilBatch, c.replayCount = 0, 0 // The streams read for themselves, and handle the error.
			} else {
				*entry = cachedBatch{true, view, records.CountSliceBytes(page.Batches...)}
				c.byteCount += entry.byteCount
			}
			waiting := c.waiting
			c.waiting = nil
			waiting = slices.DeleteFunc(waiting, c.tryFinish)
			c.waiting = append(waiting, c.waiting...)
		})
	})
}
