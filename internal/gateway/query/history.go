package query

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// historyEstimate keeps the pages in memory, of megabytes each, to two per owner.
	historyEstimate = 4 * time.Millisecond
	// A reply ends after the fragment that exceeds maxHistoryCost or maxHistoryBytes.
	maxHistoryCost  = 20 * time.Millisecond
	maxHistoryBytes = 4 << 20
	// The field numbers of ServerMessage.history and History.batches.
	historyField, historyBatchesField = 16, 2
)

// getNextBatch returns the batch at which the page after page starts, or 0.
func getNextBatch(page *ledgerclient.HistoryPage, newestFirst bool) uint64 {
	switch {
	case page.Complete:
		return 0
	case newestFirst:
		return page.FirstBatch - 1
	}
	return page.LastBatch + 1
}

func (q *query) planHistory(request *kiwarav1.GetHistory) plan {
	if request.AdminActions {
		return q.planAdminLog(request)
	}
	restriction, failure := q.session.GetReadAccess(request.Trader)
	planned := q.planAuthorizedHistory(request, restriction)
	planned.failure = cmp.Or(failure, checkHistory(request, restriction), planned.failure)
	return planned
}

func (q *query) planAuthorizedHistory(request *kiwarav1.GetHistory, restriction *protocol.TraderKey) plan {
	trader := protocol.TraderID(request.Trader)
	excludedKinds, failure := getExcludedKinds(request.Kinds, request.LastRecordKind)
	selected := records.Selection{
		Traders: []protocol.TraderID{trader}, ExcludedKinds: excludedKinds, Canonical: request.Canonical, Fragments: request.Fragments,
		Proofs: request.Proofs, Account: (*protocol.AccountID)(request.Account),
	}
	selected.Restrict(trader, restriction)
	if request.Proofs && (len(request.Kinds) > 0 || request.ClientOrderId != nil || request.Account != nil) {
		failure = session.NewError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "proofs excludes kinds, client_order_id and account")
	}
	failure = cmp.Or(failure, session.CheckArgument("offset", request.Offset, 0, math.MaxUint32))
	return plan{failure, historyEstimate, func() {
		history := ledgerclient.HistoryQuery{
			Traders: selected.Traders, FirstBatch: request.FirstBatch, LastBatch: min(cmp.Or(request.LastBatch, q.batch), q.batch),
			NewestFirst: request.NewestFirst, EventsOnly: excludedKinds>>protocol.RecordPosting&1 == 1, OrderID: request.ClientOrderId, Proofs: request.Proofs,
			OutcomesOnly: selected.HasOnlyOutcomes(),
		}
		if request.SignedOutcomes {
			q.readOutcomeLists(history)
			return
		}
		if !history.OutcomesOnly || history.OrderID != nil {
			q.readHistory(history, &selected, request)
			return
		}
		q.service.outcomes.CountRead()
		q.service.outcomes.FindViews(max(history.FirstBatch, 1), history.LastBatch, func(views []*records.View, isFound bool) {
			if !isFound {
				finishMiss, finishJob := q.service.outcomes.StartMiss(), q.finishJob
				q.finishJob = func(cost time.Duration) {
					finishMiss()
					finishJob(cost)
				}
				q.readHistory(history, &selected, request)
				return
			}
			if request.NewestFirst {
				slices.Reverse(views)
			}
			var frame []byte
			q.service.environment.Run(func() { frame = q.encodeHistory(views, 0, &selected, request) }, func() { q.finish(frame) })
		})
	}}
}

func (q *query) readHistory(history ledgerclient.HistoryQuery, selected *records.Selection, request *kiwarav1.GetHistory) {
	q.service.readHistoryPage(history, onRead(q, func(page ledgerclient.HistoryPage) {
		var frame []byte
		q.service.environment.Run(func() {
			if views, err := records.NewViews(page.Batches); err != nil {
				frame = session.EncodeError(q.request.RequestId, records.ConvertError(err))
			} else {
				frame = q.encodeHistory(views, getNextBatch(&page, request.NewestFirst), selected, request)
			}
			q.cost += records.GetPageCost(&page)
		}, func() { q.finish(frame) })
	}))
}

// encodeHistory returns the reply for a prefix of views. The page after them starts at nextBatch. It runs off the event loop.
func (q *query) encodeHistory(views []*records.View, nextBatch uint64, selected *records.Selection, request *kiwarav1.GetHistory) []byte {
	var encoder records.Encoder
	var body []byte
	rest, offset := &kiwarav1.History{Batch: q.batch, NextBatch: nextBatch}, int(request.Offset)
	for _, view := range views {
		fragment, err := encoder.EncodeFragment(view, selected, offset)
		q.cost, offset = q.cost+fragment.Cost, 0
		if len(body) > 0 && (err != nil || q.cost > maxHistoryCost || len(body)+len(fragment.Body) > maxHistoryBytes) {
			rest.NextBatch = view.GetBatch()
			break
		}
		if err != nil {
			return session.EncodeError(q.request.RequestId, records.ConvertError(err))
		}
		if !fragment.IsEmpty {
			body = protowire.AppendBytes(protowire.AppendTag(body, historyBatchesField, protowire.BytesType), fragment.Body)
		}
		if fragment.NextOffset != 0 {
			rest.NextBatch, rest.NextOffset = view.GetBatch(), uint64(fragment.NextOffset)
			break
		}
	}
	return session.WrapBody(q.request.RequestId, historyField, append(body, session.EncodeMessage(rest)...))
}

// getExcludedKinds returns the records.Selection.ExcludedKinds that leaves only kinds, if there are any.
func getExcludedKinds(kinds []kiwarav1.RecordKind, lastKind uint32) (excluded uint64, failure *kiwarav1.Error) {
	if len(kinds) == 0 {
		return records.GetUnknownKinds(lastKind), nil
	}
	knownExtensions := protocol.ExtensionKindMask &^ records.GetUnknownKinds(lastKind)
	excluded = ^knownExtensions
	for _, kind := range kinds {
		if kind <= 0 || kiwarav1.RecordKind_name[int32(kind)] == "" {
			return 0, session.NewError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "an element of kinds is %d, expected a RecordKind", kind)
		}
		excluded &^= 1 << kind
	}
	return excluded, nil
}
