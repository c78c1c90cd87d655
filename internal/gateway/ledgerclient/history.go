package ledgerclient

import (
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

var emptySlice = protocol.AppendSliceHeader(nil)

// HistoryQuery selects sections of the settled batches FirstBatch to LastBatch.
type HistoryQuery struct {
	Traders        []protocol.TraderID
	Instruments    []protocol.InstrumentID
	AllInstruments bool
	// Shards restricts the query; empty means every shard. A trader's outcomes,
	// order events and fills are all on the trader's shard, and an account's
	// postings on the account's shard.
	Shards                []int
	FirstBatch, LastBatch uint64
	NewestFirst           bool
	// EndedOrderID, if set, selects only the record that completes, closes or rejects an
	// order with that client order ID. The page ends at the first batch that has one.
	EndedOrderID *uint64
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
	query := ledgerrpc.Query{
		Kind: ledgerrpc.QueryHistory, Traders: sortDistinct(history.Traders), Instruments: sortDistinct(history.Instruments),
		FirstBatch: max(history.FirstBatch, 1), Batch: history.LastBatch, NewestFirst: history.NewestFirst, AllInstruments: history.AllInstruments,
	}
	if history.EndedOrderID != nil {
		query.Kind, query.FirstOrderID = ledgerrpc.QueryOrderEnd, *history.EndedOrderID
	}
	shards := r.listHistoryShards(&history)
	merge := func(replies []*ledgerrpc.Reply) HistoryPage { return r.mergeHistory(&query, replies) }
	if query.BatchCount() == 0 {
		done(merge(nil), nil)
		return
	}
	// Shards with the same hosts share a query, because they share each record.
	var queries []ledgerrpc.Query
	for _, shard := range shards {
		index := slices.IndexFunc(queries, func(other ledgerrpc.Query) bool {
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
		if isSelected && (len(history.Traders) > 0 || history.AllInstruments || slices.ContainsFunc(history.Instruments, isOnShard)) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// mergeHistory returns the page of the batches that every one of replies scanned.
func (r *Reader) mergeHistory(query *ledgerrpc.Query, replies []*ledgerrpc.Reply) HistoryPage {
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
		for _, entry := range reply.Entries {
			if number := entry.Batch(); number >= page.FirstBatch && number <= page.LastBatch {
				if batches[number] == nil {
					batches[number] = &Batch{Slices: slices.Repeat([][]byte{emptySlice}, r.getShardCount())}
				}
				batches[number].addEntry(&entry)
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
