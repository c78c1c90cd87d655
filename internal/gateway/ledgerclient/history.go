package ledgerclient

import (
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// maxPageBytes is divided between the queries of a page. Each reply may exceed its share by one batch.
const maxPageBytes = 4 << 20

var emptySlice = protocol.AppendSliceHeader(nil)

// HistoryQuery selects sections of the settled batches FirstBatch to LastBatch.
type HistoryQuery struct {
	Traders        []protocol.TraderID
	Instruments    []protocol.InstrumentID
	AllInstruments bool
	// AllTraders requires AllInstruments.
	AllTraders bool
	// Shards restricts the query; empty means every shard. An account's postings are on the account's shard.
	Shards []int
	// EventsOnly replaces Shards, for one trader, with those that can hold its records other than postings.
	EventsOnly bool
	// OutcomesOnly is EventsOnly without the parts that follow the trader's outcomes. The page still has other records.
	OutcomesOnly bool
	// Client is charged for the read. It defaults to the trader if there is exactly one.
	Client                ledgerrpc.ClientID
	FirstBatch, LastBatch uint64
	NewestFirst           bool
	// EndedOrderID, if set, selects only the record that completes, closes or rejects an
	// order with that client order ID. The page ends at the first batch that has one.
	// That record is in the slice of the trader's shard. It implies EventsOnly.
	EndedOrderID *uint64
	// OrderID, if set, selects only the records of that client order ID. It implies EventsOnly.
	OrderID *uint64
	// Proofs replaces the records of each section with its proof.Section.Proven.
	Proofs bool
	// OutcomeLists replaces the batches of one trader with a signed protocol.OutcomeList for each group of shards.
	OutcomeLists bool
	// IsBackground is for a caller that would repeat the read until it succeeds. The read then waits longer for a slow
	// replica, where a new query would queue behind the abandoned one. EventsOnly and its variants ignore it.
	IsBackground bool
	// IsSettlement is ledgerrpc.Query.IsSettlement.
	IsSettlement bool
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
	// OutcomeLists holds encoded lists that together cover every shard.
	OutcomeLists [][]byte
	// Cost estimates the time that the ledger nodes spent.
	Cost time.Duration
}

// ReadHistory reads one page of history.
func (r *Reader) ReadHistory(history HistoryQuery, done func(HistoryPage, error)) {
	query := ledgerrpc.Query{
		Kind: ledgerrpc.QueryHistory, Traders: sortDistinct(history.Traders), Instruments: sortDistinct(history.Instruments),
		FirstBatch: max(history.FirstBatch, 1), Batch: history.LastBatch, NewestFirst: history.NewestFirst,
		AllInstruments: history.AllInstruments, AllTraders: history.AllTraders, IsSettlement: history.IsSettlement,
	}
	if history.Proofs {
		query.Kind = ledgerrpc.QueryProvenHistory
	}
	if history.EndedOrderID != nil {
		query.Kind, query.FirstOrderID = ledgerrpc.QueryOrderEnd, *history.EndedOrderID
	}
	if history.OrderID != nil {
		query.Kind, query.FirstOrderID = ledgerrpc.QueryOrderEvents, *history.OrderID
	}
	if query.Client = history.Client; query.Client == ledgerrpc.AnonymousClient && len(query.Traders) == 1 {
		query.Client = ledgerrpc.GetTraderClient(query.Traders[0])
	}
	merge := func(replies []*ledgerrpc.Reply) HistoryPage { return r.mergeHistory(&query, replies) }
	switch {
	case query.BatchCount() == 0:
		done(merge(nil), nil)
	case history.OutcomeLists:
		query.Kind, query.Trader = ledgerrpc.QueryOutcomeList, query.Traders[0]
		gatherReplies(r.requester, r.splitQuery(query, r.listHistoryShards(&history)), done, merge)
	case len(query.Traders) == 1 && history.OutcomesOnly && query.Kind == ledgerrpc.QueryHistory:
		r.readOutcomes(query, done, merge)
	case len(query.Traders) == 1 && (history.EventsOnly || history.OutcomesOnly || history.EndedOrderID != nil || history.OrderID != nil):
		r.readEvents(query, done, merge)
	default:
		gatherRequests(r.requester, r.splitHistoryQuery(query, r.listHistoryShards(&history)), history.IsBackground, done, merge)
	}
}

// readEvents reads the trader's own shard. That shard has part 0 of each batch in which the
// trader has parts, so it tells whether the same range must be read on the others.
func (r *Reader) readEvents(query ledgerrpc.Query, done func(HistoryPage, error), merge func([]*ledgerrpc.Reply) HistoryPage) {
	query.Shard = protocol.ShardOf(query.Traders[0], r.getShardCount())
	r.requester.sendQuery(query, func(reply *ledgerrpc.Reply, err error) {
		switch {
		case err != nil:
			done(HistoryPage{}, err)
		case !reply.HasParts:
			done(merge([]*ledgerrpc.Reply{reply}), nil)
		default:
			limitScan(&query, reply.ScannedCount)
			others := slices.Delete(r.listHistoryShards(&HistoryQuery{Traders: query.Traders}), query.Shard, query.Shard+1)
			gatherReplies(r.requester, r.splitHistoryQuery(query, others), done, func(replies []*ledgerrpc.Reply) HistoryPage { return merge(append(replies, reply)) })
		}
	})
}

// limitScan shortens the range of query to the batchCount batches that it scans first.
func limitScan(query *ledgerrpc.Query, batchCount uint64) {
	first, last := query.GetScanBatch(0), query.GetScanBatch(batchCount-1)
	query.FirstBatch, query.Batch = min(first, last), max(first, last)
}

func (r *Reader) splitHistoryQuery(query ledgerrpc.Query, shards []int) []ledgerrpc.Query {
	queries := r.splitQuery(query, shards)
	for i := range queries {
		queries[i].MaxBytes = maxPageBytes / len(queries)
	}
	return queries
}

// splitQuery gives the shards that have always had the same hosts one query, because they share each record and state.
func (r *Reader) splitQuery(query ledgerrpc.Query, shards []int) (queries []ledgerrpc.Query) {
	placements := r.network.ListPlacements()
	for _, shard := range shards {
		index := slices.IndexFunc(queries, func(other ledgerrpc.Query) bool {
			return !slices.ContainsFunc(placements, func(p *protocol.Placement) bool { return !slices.Equal(p.Hosts[other.Shard], p.Hosts[shard]) })
		})
		if index >= 0 {
			queries[index].ExtraShards = append(queries[index].ExtraShards, shard)
		} else {
			query.Shard = shard
			queries = append(queries, query)
		}
	}
	return queries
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
	page := HistoryPage{FirstBatch: query.FirstBatch, LastBatch: query.Batch, Complete: scannedCount == query.BatchCount(), Cost: sumCosts(replies)}
	if query.NewestFirst {
		page.FirstBatch = query.Batch + 1 - scannedCount
	} else {
		page.LastBatch = query.FirstBatch - 1 + scannedCount
	}
	batches := map[uint64]*Batch{}
	for _, reply := range replies {
		if query.Kind == ledgerrpc.QueryOutcomeList {
			page.OutcomeLists = append(page.OutcomeLists, reply.Proof)
		}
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
	if query.Kind == ledgerrpc.QueryOrderEnd && len(page.Batches) > 0 {
		keepLastPart(page.Batches[0].Slices, protocol.ShardOf(query.Traders[0], r.getShardCount()))
	}
	return page
}

// keepLastPart moves the last slice that is not empty, in part order, to homeShard, and empties the others.
func keepLastPart(shardSlices [][]byte, homeShard int) {
	for part := 1; part < len(shardSlices); part++ {
		if shard := (homeShard + part) % len(shardSlices); len(shardSlices[shard]) > len(emptySlice) {
			shardSlices[homeShard], shardSlices[shard] = shardSlices[shard], emptySlice
		}
	}
}
