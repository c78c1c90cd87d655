package trading

import (
	"context"
	"slices"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// execution sums the fills of an order and of the orders that it replaced under the same ID.
type execution struct {
	instrument client.InstrumentID
	filledLots int64
	// hasOpening is set once the latest of those orders is found.
	hasOpening bool
}

// isReplacement reports whether the opening records[index] directly follows the replacement of an order with its ID.
// That proves that it replaced this order only if records has the openings and closures of all IDs.
func isReplacement(records []client.Record, index int) bool {
	if index == 0 {
		return false
	}
	previous := &records[index-1]
	return previous.Kind == client.RecordOrderClosed && previous.Closure.Reason == protocol.CloseReplaced &&
		previous.Closure.ClientOrderID == records[index].Order.ClientOrderID
}

// readExecution leaves hasOpening unset unless the history has the first of the orders.
func (s *Service) readExecution(ctx context.Context, id uint64, status *kiwarav1.OrderStatus) (result execution, err error) {
	query := client.HistoryQuery{Trader: s.Trader, LastBatch: status.StateBatch, NewestFirst: true, ClientOrderID: &id, Kinds: orderEventKinds}
	if status.Order != nil {
		query.LastBatch = status.Batch
	}
	// uncheckedBatches have apparent replacements. Each costs a query, so they are checked only once an earlier fill depends on them.
	var uncheckedBatches []uint64
	for settlement, err := range s.Client.ReadHistory(ctx, query) {
		if err != nil {
			return result, err
		}
		records := listRecords(settlement)
		for index, record := range slices.Backward(records) {
			switch record.Kind {
			case client.RecordFill:
				if isReused, err := s.isIDReused(ctx, id, slices.Compact(uncheckedBatches)); err != nil || isReused {
					return result, err
				}
				result.filledLots, uncheckedBatches = result.filledLots+record.Fill.Quantity, nil
			case client.RecordOrderOpened:
				if !result.hasOpening {
					result.instrument, result.hasOpening = record.Order.Instrument, true
				}
				if !isReplacement(records, index) {
					return result, nil
				}
				uncheckedBatches = append(uncheckedBatches, settlement.Batch)
			}
		}
	}
	return execution{}, nil
}

// isIDReused reports whether one of batches opened an order with id that did not replace one with id.
// A batch's fills follow its openings, so it does not matter which opening that is.
func (s *Service) isIDReused(ctx context.Context, id uint64, batches []uint64) (bool, error) {
	kinds := []client.RecordKind{client.RecordOrderOpened, client.RecordOrderClosed}
	for _, batch := range batches {
		for settlement, err := range s.Client.ReadHistory(ctx, client.HistoryQuery{Trader: s.Trader, FirstBatch: batch, LastBatch: batch, Kinds: kinds}) {
			if err != nil {
				return false, err
			}
			records := listRecords(settlement)
			for index, record := range records {
				if record.Kind == client.RecordOrderOpened && record.Order.ClientOrderID == id && !isReplacement(records, index) {
					return true, nil
				}
			}
		}
	}
	return false, nil
}
