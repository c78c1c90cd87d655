package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientconn"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// A read waits catchUpTimeout and catchUpBatches intervals for the gateway's next settled batch. That outlasts a change of gateways.
	catchUpTimeout = 5 * time.Second
	catchUpBatches = 15
	// unreachableBatch takes 8,900 years at one batch per millisecond. A LastBatch from it on means no limit.
	unreachableBatch = 1 << 48
)

// HistoryQuery selects settled records of one trader.
type HistoryQuery struct {
	Trader TraderID
	// The range is inclusive. A LastBatch of 0 means the latest settled batch. The read ends before any other LastBatch
	// only if a cut from after the call shows that it had not settled. Without such a cut, it fails with UNAVAILABLE.
	// With a gateway of release 0.4.0, the read waits as much longer for the cut as this machine's clock is ahead, up to a minute.
	FirstBatch, LastBatch uint64
	NewestFirst           bool
	// Kinds is empty for every kind. RecordFill selects fills, and RecordPosting balance changes.
	Kinds []RecordKind
	// ClientOrderID, if set, selects only the records of the orders with that ID.
	ClientOrderID *uint64
	// Account, if set, selects only the records that name that account: openings, fills, refunds, movements, postings,
	// and changes of its status or of an allowlist entry.
	Account *AccountID
	// AdminActions selects the administrator's records of kind RecordAdminAction instead of those of Trader, and excludes the
	// three fields above. A holder of a role or the administrator must be among Config.Traders.
	AdminActions bool
}

// isSelectedTrader accepts every trader for AdminActions, because the query does not name the administrator.
func (q HistoryQuery) isSelectedTrader(trader TraderID) bool {
	return q.AdminActions || trader == q.Trader
}

// HistoryPage is a run of whole batches that have a selected record. Any page may be empty.
type HistoryPage struct {
	Settlements []*Settlement
	// Next selects the following page, and is nil on the last one.
	Next *HistoryQuery
}

// GetHistory returns the first page of query. The error satisfies IsBatchLost if the range continues a read
// that a disaster has voided: if the batch before FirstBatch was lost or, with NewestFirst, LastBatch.
func (c *Client) GetHistory(ctx context.Context, query HistoryQuery) (*HistoryPage, error) {
	page, err := c.readHistoryPage(ctx, query)
	cursor := max(query.FirstBatch, 1) - 1
	if query.NewestFirst {
		cursor = query.LastBatch
	}
	if err := cmp.Or(c.CheckNotLost(cursor), err); err != nil {
		return nil, err
	}
	return page, nil
}

// limitToSettled returns lastBatch once it has settled, or a lower settled batch that no batch before the call exceeds.
// A gateway ends a range at its own last batch, so one that is behind would otherwise omit settled records.
func (c *Client) limitToSettled(ctx context.Context, lastBatch uint64) (uint64, error) {
	if lastBatch >= unreachableBatch {
		return 0, nil
	}
	if lastBatch <= c.SettledBatch() {
		return lastBatch, nil
	}
	bound := newCutBound(time.Now())
	timeout := catchUpTimeout + catchUpBatches*c.Network().ParametersAt(c.SettledBatch()+1).BatchInterval()
	var isCurrent bool
	err := c.pollProgress(ctx, true, func(progress *kiwarav1.Progress, queriedAt time.Time) bool {
		cutBatch, isKnown := bound.observeCut(c.connection.GetCertifiedCut(), time.Now())
		if progress.OwnCut != nil {
			cutBatch, isKnown = bound.observeOwnCut(progress.OwnCut, queriedAt)
		}
		settledBatch := progress.SettledBatch
		isCurrent = settledBatch >= lastBatch || isKnown && settledBatch >= cutBatch
		return isCurrent || bound.isOverdue(settledBatch, time.Now(), timeout)
	})
	if err == nil && !isCurrent {
		message := fmt.Sprintf("LastBatch is %d, but the gateway is at batch %d, and in %d ms has settled no batch that is known to be cut after the call; "+
			"retry, or read up to that batch; a gateway of release 0.4.0 also needs this machine's clock to be less than %d s ahead",
			lastBatch, c.SettledBatch(), time.Since(bound.startTime).Milliseconds(), maxClockLead/time.Second)
		err = &Error{Code: kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: message}
	}
	return min(lastBatch, c.SettledBatch()), err
}

// CatchUp is WaitForEarlierBatches with a timeout. It fails with ERROR_CODE_UNAVAILABLE if no gateway settles a batch for some
// seconds, as when the network has stopped. It needs this machine's clock only with a gateway of release 0.4.0.
func (c *Client) CatchUp(ctx context.Context) error {
	_, err := c.limitToSettled(ctx, unreachableBatch-1)
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal && refusal.Code == kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE {
		return &Error{Code: refusal.Code, Message: fmt.Sprintf("the gateway is at batch %d, and has settled no batch that is known to be cut after the call; retry", c.SettledBatch())}
	}
	return err
}

func (c *Client) readHistoryPage(ctx context.Context, query HistoryQuery) (page *HistoryPage, err error) {
	query.LastBatch, err = c.limitToSettled(ctx, query.LastBatch)
	if err != nil {
		return nil, err
	}
	reply, err := c.readWholeBatches(ctx, query, false)
	if err != nil {
		return nil, err
	}
	page = &HistoryPage{Settlements: make([]*Settlement, len(reply.Batches))}
	for i, batch := range reply.Batches {
		settlement, err := clientcore.DecodeSettlement(batch, func(clientcore.TraderRecords, *protocol.Record) {})
		if err != nil {
			return nil, err
		}
		page.Settlements[i] = newSettlement(settlement)
	}
	nextBatch := skipLostBatches(c.Network(), reply.NextBatch, query.NewestFirst)
	if query.NewestFirst {
		query.LastBatch = nextBatch
	} else {
		query.FirstBatch, query.LastBatch = nextBatch, cmp.Or(query.LastBatch, reply.Batch)
	}
	if nextBatch != 0 && query.FirstBatch <= query.LastBatch {
		page.Next = &query
	}
	return page, nil
}

// readWholeBatches reads the gateway's pages until it has a whole batch, or a page has no fragment.
func (c *Client) readWholeBatches(ctx context.Context, query HistoryQuery, needsProofs bool) (*kiwarav1.History, error) {
	whole := &kiwarav1.History{}
	var partial *kiwarav1.SettledBatch
	if len(query.Kinds) > 1 && c.Network().RulesAt(math.MaxUint64) < protocol.Rules5 { // A gateway of release 0.5.0 refuses that kind.
		query.Kinds = slices.DeleteFunc(slices.Clone(query.Kinds), func(kind RecordKind) bool { return kind == RecordFeeRefund })
	}
	for {
		body := &kiwarav1.ClientMessage_GetHistory{GetHistory: &kiwarav1.GetHistory{
			Trader: uint32(query.Trader), FirstBatch: query.FirstBatch, LastBatch: query.LastBatch, NewestFirst: query.NewestFirst,
			Kinds: convertAll[kiwarav1.RecordKind](query.Kinds), Canonical: true, Fragments: true, Offset: whole.NextOffset,
			LastRecordKind: uint32(protocol.GetLastRecordKind()), ClientOrderId: query.ClientOrderID, Account: (*uint64)(query.Account), Proofs: needsProofs,
			AdminActions: query.AdminActions,
		}}
		page, err := clientconn.RunQuery(ctx, c.connection, &kiwarav1.ClientMessage{Body: body}, (*kiwarav1.ServerMessage).GetHistory)
		if err != nil {
			return nil, err
		}
		whole.Batch, whole.NextBatch, whole.NextOffset = page.Batch, page.NextBatch, page.NextOffset
		for _, fragment := range page.Batches {
			if err := clientcore.CheckTraders(fragment, query.isSelectedTrader); err != nil {
				return nil, err
			}
			if partial, err = clientcore.JoinFragment(partial, fragment); err != nil {
				return nil, err
			}
			if !partial.HasMore {
				whole.Batches, partial = append(whole.Batches, partial), nil
			}
		}
		// The next call reads an incomplete last batch again, from its start.
		if partial == nil || len(whole.Batches) > 0 {
			return whole, nil
		}
		if query.NewestFirst {
			query.LastBatch = page.NextBatch
		} else {
			query.FirstBatch = page.NextBatch
		}
	}
}

// ReadHistory yields the settlements of every page of query. An error ends the sequence.
func (c *Client) ReadHistory(ctx context.Context, query HistoryQuery) iter.Seq2[*Settlement, error] {
	return readPages(ctx, query, c.GetHistory)
}

func readPages(ctx context.Context, query HistoryQuery, readPage func(context.Context, HistoryQuery) (*HistoryPage, error)) iter.Seq2[*Settlement, error] {
	return func(yield func(*Settlement, error) bool) {
		for next := &query; next != nil; {
			page, err := readPage(ctx, *next)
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

// FindBatch returns the first batch whose time is not before instant, or the next batch to settle if there is none.
// The history of a period is that from FindBatch(start) to FindBatch(end) - 1.
func (c *Client) FindBatch(ctx context.Context, instant time.Time) (uint64, error) {
	body := &kiwarav1.ClientMessage_FindBatch{FindBatch: &kiwarav1.FindBatch{TimeMs: uint64(max(instant.UnixMilli(), 0))}}
	found, err := clientconn.RunQuery(ctx, c.connection, &kiwarav1.ClientMessage{Body: body}, (*kiwarav1.ServerMessage).GetFoundBatch)
	return found.GetFirstBatch(), err
}
