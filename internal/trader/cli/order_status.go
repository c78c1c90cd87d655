package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

type orderStatusCommand struct {
	ID uint64 `arg:"" help:"The client order ID."`
	traderFlags
}

func (c *orderStatusCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		status, err := s.GetOrderStatus(ctx, s.trader, c.ID)
		if err != nil {
			return err
		}
		if status.State == kiwarav1.OrderState_ORDER_STATE_UNKNOWN {
			return &client.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_NOT_FOUND, Message: fmt.Sprintf("trader %d has no order %d as of batch %d", s.trader, c.ID, status.Batch)}
		}
		var reason, symbol, filled, unfilled any
		if status.State == kiwarav1.OrderState_ORDER_STATE_REJECTED {
			reason = client.ResultCode(status.RejectCode)
		} else {
			execution, err := s.readExecution(ctx, c.ID, status)
			if err != nil {
				return err
			}
			if execution.isComplete {
				instrument := s.catalog.Instruments[execution.instrument]
				symbol, filled, unfilled = instrument.Symbol, instrument.FormatQuantity(execution.filledLots), instrument.FormatQuantity(status.Remaining)
			}
		}
		return c.printRow([]string{"order", "state", "since_batch", "reason", "symbol", "filled", "unfilled", "batch"},
			orderID(c.ID), describeState(status), status.StateBatch, reason, symbol, filled, unfilled, status.Batch)
	})
}

// execution sums the fills of an order and of the orders that it replaced under the same ID.
type execution struct {
	instrument client.InstrumentID
	filledLots int64
	// isComplete is set once the first of those orders is found.
	isComplete bool
}

// addBatch takes one batch's records of the order ID. Batches must arrive newest first.
func (e *execution) addBatch(records []client.Record) {
	for i, record := range slices.Backward(records) {
		if record.Kind == client.RecordFill {
			e.filledLots += record.Fill.Quantity
		}
		isReplacement := i > 0 && records[i-1].Kind == client.RecordOrderClosed && records[i-1].Closure.Reason == protocol.CloseReplaced
		if record.Kind == client.RecordOrderOpened && !isReplacement {
			e.instrument, e.isComplete = record.Order.Instrument, true
			return
		}
	}
}

func (s *session) readExecution(ctx context.Context, id uint64, status *kiwarav1.OrderStatus) (result execution, err error) {
	query := client.HistoryQuery{
		Trader: s.trader, LastBatch: status.StateBatch, NewestFirst: true, ClientOrderID: &id,
		Kinds: []client.RecordKind{client.RecordOrderOpened, client.RecordOrderClosed, client.RecordFill},
	}
	if status.Order != nil {
		query.LastBatch = status.Batch
	}
	for settlement, err := range s.ReadHistory(ctx, query) {
		if err != nil {
			return result, err
		}
		if result.addBatch(listRecords(settlement)); result.isComplete {
			return result, s.requireCatalogSize(ctx, 0, int(result.instrument)+1)
		}
	}
	return result, nil
}

func listRecords(settlement *client.Settlement) (listed []client.Record) {
	for _, records := range settlement.Traders {
		for record := range records.All() {
			listed = append(listed, *record)
		}
	}
	return listed
}

func describeState(status *kiwarav1.OrderStatus) string {
	if status.State == kiwarav1.OrderState_ORDER_STATE_CLOSED {
		return protocol.CloseReason(status.CloseReason).String()
	}
	return strings.ToLower(strings.TrimPrefix(status.State.String(), "ORDER_STATE_"))
}
