package trading

import (
	"context"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/batchrange"
)

var eventKinds = append([]client.RecordKind{
	client.RecordOrderOpened, client.RecordOrderRejected, client.RecordOrderClosed, client.RecordStatusChanged,
}, statementKinds...)

// EventTypes has one value of each type that VisitEvents passes.
var EventTypes = []any{OpeningEvent{}, RejectionEvent{}, ClosureEvent{}, StatusEvent{}, StatementRow{}}

// OrderEvent holds the fields that the events of an order share.
type OrderEvent struct {
	Time  string `json:"time"`
	Batch uint64 `json:"batch"`
	Type  string `json:"type"`
	Order uint64 `json:"order,string"`
}

// OpeningEvent has the type order_opened.
type OpeningEvent struct {
	OrderEvent
	Account  client.AccountID `json:"account"`
	Symbol   string           `json:"symbol"`
	Side     string           `json:"side"`
	Quantity string           `json:"quantity"`
	Price    string           `json:"price"`
}

// RejectionEvent has the type order_rejected.
type RejectionEvent struct {
	OrderEvent
	Operation string `json:"operation"`
	Reason    string `json:"reason"`
}

// ClosureEvent has the type order_closed.
type ClosureEvent struct {
	OrderEvent
	Reason string `json:"reason"`
}

// StatusEvent has the type status_changed. Its Order is always nil, and lets a reader select any event by that field.
type StatusEvent struct {
	Time  string  `json:"time"`
	Type  string  `json:"type"`
	Order *string `json:"order"`
	TraderStatus
}

// VisitEvents calls visit for each settled batch of the inclusive range that has an event, until it returns false.
func (s *Service) VisitEvents(ctx context.Context, firstBatch, lastBatch uint64, visit func(batch uint64, events []any) bool) error {
	query := client.HistoryQuery{Trader: s.Trader, FirstBatch: firstBatch, LastBatch: lastBatch, Kinds: eventKinds}
	for settlement, err := range s.Client.ReadHistory(ctx, query) {
		if err != nil {
			return err
		}
		var events []any
		for _, record := range listRecords(settlement) {
			event, err := s.formatEvent(ctx, settlement, &record)
			if err != nil {
				return err
			}
			events = append(events, event)
		}
		if !visit(settlement.Batch, events) {
			break
		}
	}
	return nil
}

func (s *Service) formatEvent(ctx context.Context, settlement *client.Settlement, record *client.Record) (any, error) {
	header := OrderEvent{Time: batchrange.FormatTime(settlement.TimeMS), Batch: settlement.Batch, Type: record.Kind.String()}
	switch record.Kind {
	case client.RecordOrderOpened:
		order := &record.Order
		instrument, err := s.getListing(ctx, order.Instrument)
		if err != nil {
			return nil, err
		}
		header.Order = order.ClientOrderID
		return OpeningEvent{header, order.Account, instrument.Symbol, order.Side.String(), instrument.FormatQuantity(order.Quantity), instrument.FormatPrice(order.Price)}, nil
	case client.RecordOrderRejected:
		header.Order = record.Rejection.ClientOrderID
		return RejectionEvent{header, record.Rejection.Operation.String(), record.Rejection.Code.String()}, nil
	case client.RecordOrderClosed:
		header.Order = record.Closure.ClientOrderID
		return ClosureEvent{header, record.Closure.Reason.String()}, nil
	case client.RecordStatusChanged:
		status := newTraderStatus(record.Status.Suspended, record.Status.ReplacementKey[:], record.Status.ReplacementTimeMS, settlement.Batch)
		return StatusEvent{Time: header.Time, Type: header.Type, TraderStatus: status}, nil
	default:
		return s.FormatStatementRow(ctx, settlement, record)
	}
}
