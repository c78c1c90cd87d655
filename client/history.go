package client

import (
	"context"
	"iter"

	"kiwara.example/kiwara/internal/trader/clientconn"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// HistoryQuery selects settled records of one trader.
type HistoryQuery struct {
	Trader TraderID
	// The range is inclusive. A LastBatch of 0 means the latest settled batch.
	FirstBatch, LastBatch uint64
	NewestFirst           bool
	// Kinds is empty for every kind. RecordFill selects fills, and RecordPosting balance changes.
	Kinds []RecordKind
}

// HistoryPage is a run of whole batches that have a selected record. Any page may be empty.
type HistoryPage struct {
	Settlements []*Settlement
	// Next selects the following page, and is nil on the last one.
	Next *HistoryQuery
}

// GetHistory returns the first page of query.
func (c *Client) GetHistory(ctx context.Context, query HistoryQuery) (*HistoryPage, error) {
	body := &kiwarav1.ClientMessage_GetHistory{GetHistory: &kiwarav1.GetHistory{
		Trader: uint32(query.Trader), FirstBatch: query.FirstBatch, LastBatch: query.LastBatch,
		NewestFirst: query.NewestFirst, Kinds: convertAll[kiwarav1.RecordKind](query.Kinds), Canonical: true,
	}}
	reply, err := clientconn.RunQuery(ctx, c.connection, &kiwarav1.ClientMessage{Body: body}, (*kiwarav1.ServerMessage).GetHistory)
	if err != nil {
		return nil, err
	}
	page := &HistoryPage{Settlements: make([]*Settlement, len(reply.Batches))}
	for i, batch := range reply.Batches {
		if page.Settlements[i], err = clientcore.DecodeSettlement(batch, func(TraderRecords, *Record) {}); err != nil {
			return nil, err
		}
	}
	switch {
	case reply.NextBatch == 0:
		return page, nil
	case query.NewestFirst:
		query.LastBatch = reply.NextBatch
	case query.LastBatch == 0:
		query.FirstBatch, query.LastBatch = reply.NextBatch, reply.Batch
	default:
		query.FirstBatch = reply.NextBatch
	}
	page.Next = &query
	return page, nil
}

// ReadHistory yields the settlements of every page of query. An error ends the sequence.
func (c *Client) ReadHistory(ctx context.Context, query HistoryQuery) iter.Seq2[*Settlement, error] {
	return func(yield func(*Settlement, error) bool) {
		for next := &query; next != nil; {
			page, err := c.GetHistory(ctx, *next)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, settlement := range page.Settlements {
				if !yield(settlement, nil) {
					return
				}
			}
			next = page.Next
		}
	}
}
