package fix

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/parallel"
)

// maxConcurrentReads is a quarter of the unanswered queries that a gateway allows a connection.
const maxConcurrentReads = 16

// orderSearch finds a directory's open orders in the records of the batches that opened them. Its callbacks run concurrently.
type orderSearch struct {
	owned  *ownership
	sdk    exchange
	trader client.TraderID
	// onOrder takes the client order ID of each order as soon as it is found.
	onOrder func(id uint64)
	// onProgress follows the first read of each batch up to lastInitialBatch. Other clients can add later batches without end.
	onProgress func()
	// lastInitialBatch is the highest in the first list of orders that was not empty.
	lastInitialBatch uint64
	// batches has the trader's open orders by their OpenedBatch, as they were last listed.
	batches map[uint64]*openingBatch
}

type openingBatch struct {
	openIDs []uint64
	// isOwn is the result of ownership.findOpenings, or nil until the batch has been read.
	isOwn map[uint64]bool
}

// findOpenOrders returns the client order IDs that it has passed to onOrder. With an error, they may be incomplete or outdated.
func (s *orderSearch) findOpenOrders(ctx context.Context) (ids []uint64, err error) {
	err = s.refreshBatches(ctx)
	// The batches that need no read come first, so that no read delays a repeated cancel.
	var readBatches, unreadBatches []uint64
	for _, batch := range slices.Sorted(maps.Keys(s.batches)) {
		if s.batches[batch].isOwn == nil {
			unreadBatches = append(unreadBatches, batch)
		} else {
			readBatches = append(readBatches, batch)
		}
	}
	batches := slices.Concat(readBatches, unreadBatches)
	foundIDs, errs := make([][]uint64, len(batches)), make([]error, len(batches))
	parallel.Run(len(batches), maxConcurrentReads, func(index int) {
		foundIDs[index], errs[index] = s.searchBatch(ctx, batches[index])
	})
	return slices.Concat(foundIDs...), cmp.Or(err, cmp.Or(errs...))
}

func (s *orderSearch) refreshBatches(ctx context.Context) error {
	open, err := s.sdk.GetOpenOrders(ctx, s.trader)
	if err != nil {
		return err
	}
	batches, lastBatch := map[uint64]*openingBatch{}, uint64(0)
	for _, listed := range open.Orders {
		opening := cmp.Or(batches[listed.OpenedBatch], &openingBatch{})
		if previous := s.batches[listed.OpenedBatch]; previous != nil {
			opening.isOwn = previous.isOwn
		}
		opening.openIDs = append(opening.openIDs, listed.Order.ClientOrderId)
		batches[listed.OpenedBatch], lastBatch = opening, max(lastBatch, listed.OpenedBatch)
	}
	s.batches, s.lastInitialBatch = batches, cmp.Or(s.lastInitialBatch, lastBatch)
	return nil
}

func (s *orderSearch) searchBatch(ctx context.Context, batch uint64) (ids []uint64, err error) {
	opening := s.batches[batch]
	if opening.isOwn == nil {
		for settlement, err := range s.sdk.ReadHistory(ctx, client.HistoryQuery{Trader: s.trader, FirstBatch: batch, LastBatch: batch}) {
			if err != nil {
				return nil, err
			}
			opening.isOwn = s.owned.findOpenings(settlement.Traders[0])
			if batch <= s.lastInitialBatch {
				s.onProgress()
			}
		}
	}
	for _, id := range opening.openIDs {
		if opening.isOwn[id] {
			s.onOrder(id)
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// findOpenings tells, by client order ID, whether the directory's request caused the last opening in records.
func (o *ownership) findOpenings(records client.TraderRecords) map[uint64]bool {
	isOwn, operationCount := map[uint64]bool{}, 0
	var replacedID uint64
	for record := range records.All() {
		if record.Kind == client.RecordOrderOpened {
			// Only another client's replace keeps the ID.
			id := record.Order.ClientOrderID
			isOwn[id] = operationCount > 0 || o.earlierIDs[id] && id != replacedID
		}
		replacedID = 0
		switch {
		case record.Kind == client.RecordSessionRequest && record.Request.SessionID == o.sessionID:
			operationCount = record.Request.OperationCount
		case record.Kind == client.RecordOrderClosed && record.Closure.Reason == client.CloseReplaced:
			replacedID = record.Closure.ClientOrderID
		default:
			operationCount--
		}
	}
	return isOwn
}
