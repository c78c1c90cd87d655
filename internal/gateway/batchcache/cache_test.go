package batchcache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
	"kiwara.example/kiwara/internal/protocol"
)

const minReadCount = 8

// harness has a ledger whose batches each have one section.
type harness struct {
	*sessiontest.Harness
	cache           *Cache
	readBatches     []uint64
	unreadableBatch uint64
}

func newHarness(t *testing.T, recordBytes int) *harness {
	h := &harness{Harness: sessiontest.NewHarness(t, 1)}
	slice := protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTrader, 1, make([]byte, recordBytes))
	h.cache = New(h.Environment, Config{BatchCount: 100, MinReadCount: minReadCount, ReadHistory: func(query ledgerclient.HistoryQuery, done func(ledgerclient.HistoryPage, error)) {
		h.readBatches = append(h.readBatches, query.FirstBatch)
		if query.FirstBatch == h.unreadableBatch {
			done(ledgerclient.HistoryPage{}, ledgerclient.ErrUnavailable)
			return
		}
		done(ledgerclient.HistoryPage{Batches: []*ledgerclient.Batch{{Slices: [][]byte{slice}}}, Complete: true}, nil)
	}})
	h.cache.AdvanceTo(10)
	return h
}

func (h *harness) activateCache() {
	for range minReadCount {
		h.cache.CountRead()
	}
}

func (h *harness) isCached(firstBatch, lastBatch uint64) (isCached bool) {
	h.cache.FindViews(firstBatch, lastBatch, func(_ []*records.View, isFound bool) { isCached = isFound })
	h.RunFor(time.Second)
	return isCached
}

func TestReadsThatWaitForASlowLedgerActivateTheCache(t *testing.T) {
	h := newHarness(t, 1)
	for offset := range uint64(minReadCount) {
		require.False(t, h.isCached(1, 2))
		h.cache.AdvanceTo(10 + offset)
		h.cache.CountRead()
		h.cache.StartMiss()
	}
	require.True(t, h.isCached(1, 2))
}

func TestFailedReadAffectsOnlyItsBatchUntilTheNextOne(t *testing.T) {
	h := newHarness(t, 1)
	h.activateCache()
	h.unreadableBatch = 2
	require.False(t, h.isCached(1, 2))
	require.False(t, h.isCached(2, 2))
	h.unreadableBatch = 0
	h.cache.AdvanceTo(11)
	require.True(t, h.isCached(1, 2))
	require.Equal(t, []uint64{1, 2, 2}, h.readBatches)
}

func TestFullCacheGivesUpOlderBatchesOnlyForNewerOnes(t *testing.T) {
	h := newHarness(t, maxCachedBytes/2)
	h.activateCache()
	require.True(t, h.isCached(3, 4))
	require.False(t, h.isCached(1, 1))
	require.True(t, h.isCached(5, 5))
	require.False(t, h.isCached(3, 3))
	require.Equal(t, []uint64{3, 4, 5}, h.readBatches)
}
