package cli

import (
	"context"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/batchrange"
)

var eventKinds = []client.RecordKind{
	client.RecordOrderOpened, client.RecordOrderRejected, client.RecordOrderClosed, client.RecordFill, client.RecordMovement, client.RecordPosting,
}

// VisitEvents calls visit for each settled batch of the inclusive range that has an order event or a statement row.
func (c *Connection) VisitEvents(ctx context.Context, firstBatch, lastBatch uint64, visit func(batch uint64, events []map[string]any) error) error {
	s := newSession(c, outputFlags{})
	for settlement, err := range s.ReadHistory(ctx, client.HistoryQuery{Trader: c.Trader, FirstBatch: firstBatch, LastBatch: lastBatch, Kinds: eventKinds}) {
		if err != nil {
			return err
		}
		var events []map[string]any
		for _, records := range settlement.Traders {
			for record := range records.All() {
				if err := s.requireRecordEntries(ctx, record); err != nil {
					return err
				}
				events = append(events, s.formatEvent(settlement, record))
			}
		}
		if err := visit(settlement.Batch, events); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) formatEvent(settlement *client.Settlement, record *client.Record) map[string]any {
	columns, row := []string{"time", "batch", "type", "order"}, []any{batchrange.FormatTime(settlement.TimeMS), settlement.Batch, record.Kind}
	switch record.Kind {
	case client.RecordOrderOpened:
		order, instrument := &record.Order, s.catalog.Instruments[record.Order.Instrument]
		columns = append(columns, "account", "symbol", "side", "quantity", "price")
		row = append(row, orderID(order.ClientOrderID), order.Account, instrument.Symbol, order.Side, instrument.FormatQuantity(order.Quantity), instrument.FormatPrice(order.Price))
	case client.RecordOrderRejected:
		columns, row = append(columns, "operation", "reason"), append(row, orderID(record.Rejection.ClientOrderID), record.Rejection.Operation, record.Rejection.Code)
	case client.RecordOrderClosed:
		columns, row = append(columns, "reason"), append(row, orderID(record.Closure.ClientOrderID), record.Closure.Reason)
	default:
		columns, row = statementColumns, s.formatStatementRow(settlement, record)
	}
	return newTable(columns...).convertToObject(row)
}
