package reader

import (
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/ledger/wire"
	"kiwara.example/kiwara/internal/protocol"
)

// Bounds on the taken batches that stay in memory. They cover the clients of a
// failed gateway, which all resume at once from a few batches ago.
const (
	maxRecentBatches = 64
	maxRecentBytes   = 48 << 20
	// recentPageBytes is the size from which a page built from memory ends.
	recentPageBytes = 1 << 20
)

var emptySlice = protocol.AppendSliceHeader(nil)

// HistoryQuery selects sections of the settled batches FirstBatch to LastBatch.
type HistoryQuery struct {
	Traders     []protocol.TraderID
	Instruments []protocol.InstrumentID
	// Shards restricts the query; empty means every shard. A trader's outcomes,
	// order events and fills are all on the trader's shard, and an account's
	// postings on the account's shard.
	Shards                []int
	FirstBatch, LastBatch uint64
	NewestFirst           bool
}

// HistoryPage answers a HistoryQuery for the batches FirstBatch to LastBatch: a
// prefix of the requested range, or a suffix if NewestFirst was set. That range
// is empty only if the requested one was.
type HistoryPage struct {
	// Batches holds, in the requested order, the batches that have a requested
	// section, with only those sections.
	Batches               []*Batch
	FirstBatch, LastBatch uint64
	// Complete is set if the page covers the whole requested range.
	Complete bool
}

// ReadHistory reads one page of history.
func (r *Reader) ReadHistory(history HistoryQuery, done func(HistoryPage, error)) {
	query := wire.Query{
		Kind: wire.QueryHistory, Traders: sortDistinct(history.Traders), Instruments: sortDistinct(history.Instruments),
		FirstBatch: max(history.FirstBatch, 1), Batch: history.LastBatch, NewestFirst: history.NewestFirst,
	}
	shards := r.listHistoryShards(&history)
	merge := func(replies []*wire.Reply) HistoryPage { return r.mergeHistory(&query, replies) }
	if reply := r.recent.scanHistory(&query, shards); reply.ScannedCount > 0 || query.BatchCount() == 0 {
		done(merge([]*wire.Reply{reply}), nil)
		return
	}
	// Shards with the same hosts share a query, because they share each record.
	var queries []wire.Query
	for _, shard := range shards {
		index := slices.IndexFunc(queries, func(other wire.Query) bool {
			return r.network.ReplicaHost(other.Shard, 0) == r.network.ReplicaHost(shard, 0)
		})
		if index >= 0 {
			queries[index].ExtraShards = append(queries[index].ExtraShards, shard)
		} else {
			query.Shard = shard
			queries = append(queries, query)
		}
	}
	gatherReplies(r, queries, done, merge)
}

// listHistoryShards returns the shards that may hold a section of history.
func (r *Reader) listHistoryShards(history *HistoryQuery) (shards []int) {
	for shard := range r.getShardCount() {
		isOnShard := func(instrument protocol.InstrumentID) bool {
			return protocol.ShardOf(instrument, r.getShardCount()) == shard
		}
		isSelected := len(history.Shards) == 0 || slices.Contains(history.Shards, shard)
		if isSelected && (len(history.Traders) > 0 || slices.ContainsFunc(history.Instruments, isOnShard)) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// mergeHistory returns the page of the batches that every one of replies scanned.
func (r *Reader) mergeHistory(query *wire.Query, replies []*wire.Reply) HistoryPage {
	scannedCount := query.BatchCount()
	for _, reply := range replies {
		scannedCount = min(scannedCount, reply.ScannedCount)
	}
	page := HistoryPage{FirstBatch: query.FirstBatch, LastBatch: query.Batch, Complete: scannedCount == query.BatchCount()}
	if query.NewestFirst {
		page.FirstBatch = query.Batch + 1 - scannedCount
	} else {
		page.LastBatch = query.FirstBatch - 1 + scannedCount
	}
	batches := map[uint64]*Batch{}
	for _, reply := range replies {
		for _, bundle := range reply.Bundles {
			if number := bundle.Batch(); number >= page.FirstBatch && number <= page.LastBatch {
				if batches[number] == nil {
					batches[number] = &Batch{Slices: slices.Repeat([][]byte{emptySlice}, r.getShardCount())}
				}
				batches[number].addBundle(&bundle)
			}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(batches)) {
		page.Batches = append(page.Batches, batches[number])
	}
	if query.NewestFirst {
		slices.Reverse(page.Batches)
	}
	return page
}

// recentBatches caches the last taken batches.
type recentBatches struct {
	// entries holds consecutive batches.
	entries   []recentBatch
	dataBytes int
}

type recentBatch struct {
	*Batch
	dataBytes int
	// sections is indexed by shard, and each entry is built at its first use.
	sections []*wire.SectionIndex
}

func (r *recentBatches) addBatch(batch *Batch) {
	entry := recentBatch{Batch: batch, sections: make([]*wire.SectionIndex, len(batch.Slices))}
	for _, data := range batch.Slices {
		entry.dataBytes += len(data)
	}
	r.entries = append(r.entries, entry)
	r.dataBytes += entry.dataBytes
	for len(r.entries) > maxRecentBatches || r.dataBytes > maxRecentBytes {
		r.dataBytes -= r.entries[0].dataBytes
		r.entries = slices.Delete(r.entries, 0, 1)
	}
}

// scanHistory answers query for all of shards, up to the first batch that is not cached.
func (r *recentBatches) scanHistory(query *wire.Query, shards []int) *wire.Reply {
	reply, pageBytes := &wire.Reply{}, 0
	for ; len(r.entries) > 0 && reply.ScannedCount < query.BatchCount() && pageBytes < recentPageBytes; reply.ScannedCount++ {
		index := query.GetScanBatch(reply.ScannedCount) - r.entries[0].Number()
		if index >= uint64(len(r.entries)) {
			break
		}
		if bundle := r.entries[index].selectSections(query, shards); len(bundle.Slices) > 0 {
			reply.Bundles = append(reply.Bundles, bundle)
			pageBytes += bundle.DataBytes()
		}
	}
	return reply
}

func (b *recentBatch) selectSections(query *wire.Query, shards []int) wire.Bundle {
	bundle := wire.Bundle{Certificate: b.Certificate}
	for _, shard := range shards {
		if b.sections[shard] == nil {
			b.sections[shard] = wire.NewSectionIndex(b.Slices[shard])
		}
		if data := b.sections[shard].SelectSections(query); data != nil {
			bundle.Slices = append(bundle.Slices, wire.Slice{Shard: shard, Data: data})
		}
	}
	return bundle
}
