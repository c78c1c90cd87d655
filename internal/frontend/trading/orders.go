package trading

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// OpenOrder is an order in the book.
type OpenOrder struct {
	Order       uint64  `json:"order,string"`
	Account     uint64  `json:"account"`
	Symbol      string  `json:"symbol"`
	Side        string  `json:"side"`
	Price       string  `json:"price"`
	Quantity    string  `json:"quantity"`
	Open        string  `json:"open"`
	OpenedBatch uint64  `json:"opened_batch"`
	Expires     *string `json:"expires"`
	Batch       uint64  `json:"batch" table:"-"`
}

// ListOrders lists the open orders of account, or of all accounts if that is nil.
func (s *Service) ListOrders(ctx context.Context, account *client.AccountID) (list List[OpenOrder], err error) {
	if err := s.checkAccount(ctx, account); err != nil {
		return list, err
	}
	reply, err := s.Client.GetOpenOrders(ctx, s.Trader)
	if err != nil {
		return list, err
	}
	list.Batch = reply.Batch
	for _, open := range reply.Orders {
		order := open.Order
		if account != nil && client.AccountID(order.Account) != *account {
			continue
		}
		instrument, err := s.getListing(ctx, client.InstrumentID(order.Instrument))
		if err != nil {
			return list, err
		}
		row := OpenOrder{
			Order: order.ClientOrderId, Account: order.Account, Symbol: instrument.Symbol, Side: client.Side(order.Side).String(),
			Price: instrument.FormatPrice(order.Price), Quantity: instrument.FormatQuantity(order.Quantity), Open: instrument.FormatQuantity(open.Remaining),
			OpenedBatch: open.OpenedBatch, Batch: reply.Batch,
		}
		if client.TimeInForce(order.TimeInForce) == client.GoodTillTime {
			row.Expires = new(batchrange.FormatTime(order.ExpiryMs))
		}
		list.Rows = append(list.Rows, row)
	}
	return list, nil
}

// OrderStatus is what became of an order. Filled, AveragePrice and Fee include the orders that it replaced under the same ID.
type OrderStatus struct {
	Order      uint64            `json:"order,string"`
	State      string            `json:"state"`
	SinceBatch uint64            `json:"since_batch"`
	Reason     *string           `json:"reason"`
	Symbol     *string           `json:"symbol"`
	Filled     *string           `json:"filled"`
	Unfilled   *string           `json:"unfilled"`
	Batch      uint64            `json:"batch"`
	Account    *client.AccountID `json:"account"`
	Side       *string           `json:"side"`
	// Price is the limit, and Fee is net of refunds.
	Price        *string `json:"price"`
	AveragePrice *string `json:"average_price"`
	Fee          *string `json:"fee"`
}

// GetOrderStatus describes the latest order with id.
func (s *Service) GetOrderStatus(ctx context.Context, id uint64) (OrderStatus, error) {
	status, err := s.Client.GetOrderStatus(ctx, s.Trader, id)
	if err != nil {
		return OrderStatus{}, err
	}
	row := OrderStatus{Order: id, State: describeState(status), SinceBatch: status.StateBatch, Batch: status.Batch}
	if status.State == kiwarav1.OrderState_ORDER_STATE_UNKNOWN {
		return row, &client.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_NOT_FOUND, Message: fmt.Sprintf("trader %d has no order %d as of batch %d", s.Trader, id, status.Batch)}
	}
	if status.State == kiwarav1.OrderState_ORDER_STATE_REJECTED {
		row.Reason = new(client.ResultCode(status.RejectCode).String())
		return row, nil
	}
	execution, err := s.readExecution(ctx, s.Client, id, status)
	if err != nil || !execution.hasOpening {
		return row, err
	}
	instrument, err := s.getListing(ctx, execution.order.Instrument)
	if err != nil {
		return row, err
	}
	row.Symbol, row.Filled, row.Unfilled = &instrument.Symbol, new(instrument.FormatQuantity(execution.filledLots)), new(instrument.FormatQuantity(status.Remaining))
	row.Account, row.Side, row.Price = &execution.order.Account, new(execution.order.Side.String()), new(instrument.FormatPrice(execution.order.Price))
	row.Fee = new(instrument.quote.FormatAmount(execution.feeUnits))
	if execution.filledLots == 0 {
		return row, nil
	}
	base, err := s.getAsset(ctx, instrument.Base)
	if err == nil {
		row.AveragePrice = new(execution.formatAveragePrice(instrument, base))
	}
	return row, err
}

var orderEventKinds = []client.RecordKind{client.RecordOrderOpened, client.RecordOrderClosed, client.RecordFill}

// ReadFirstAuction returns the result of the first order with id that batch opened. Its error is an *IncompleteResultError.
func (s *Service) ReadFirstAuction(ctx context.Context, id, batch uint64) (*client.Result, error) {
	if batch == 0 {
		return nil, &IncompleteResultError{id, batch, ErrOmittedOpening}
	}
	// NewestFirst lets the range start directly after the batches that a recovery skipped.
	query := client.HistoryQuery{Trader: s.Trader, FirstBatch: batch, LastBatch: batch, NewestFirst: true, ClientOrderID: &id, Kinds: orderEventKinds}
	var records []client.Record
	for settlement, err := range s.Client.ReadHistory(ctx, query) {
		if err != nil {
			return nil, &IncompleteResultError{id, batch, err}
		}
		records = listRecords(settlement)
	}
	index := slices.IndexFunc(records, func(record client.Record) bool { return record.Kind == client.RecordOrderOpened })
	if index < 0 {
		return nil, &IncompleteResultError{id, batch, ErrOmittedOpening}
	}
	result := &client.Result{Batch: batch, Orders: map[uint64]client.Order{id: records[index].Order}}
	for _, record := range records[index+1:] {
		switch record.Kind {
		case client.RecordOrderOpened: // The remaining records belong to a later order with that ID.
			return result, nil
		case client.RecordFill:
			result.Fills = []client.Fill{record.Fill}
		case client.RecordOrderClosed:
			result.Closures = map[uint64]client.OrderClosure{id: record.Closure}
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
