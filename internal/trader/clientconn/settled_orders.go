package clientconn

import (
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// SettledOrders indexes one trader's order events in one batch. All submissions of that batch share it. It is immutable.
type SettledOrders struct {
	batch  uint64
	trader protocol.TraderID
	byID   map[uint64]OrderState
	fills  []protocol.Fill
}

// OrderState describes the last order with a client order ID after a batch.
type OrderState struct {
	OpenQuantity int64
	// FillNumber counts from 1 in the order of the records. It is 0 if the order did not trade.
	FillNumber int32
	IsClosed   bool
	Closure    protocol.OrderClosure
}

// GetState returns the zero value if the batch has no event of clientOrderID.
func (s *SettledOrders) GetState(clientOrderID uint64) OrderState { return s.byID[clientOrderID] }

// GetFill takes an OrderState.FillNumber other than 0.
func (s *SettledOrders) GetFill(fillNumber int32) protocol.Fill { return s.fills[fillNumber-1] }

// indexOrders runs before any caller wakes. Thousands of them would otherwise queue for the first one to build the index.
func indexOrders(batch uint64, records clientcore.TraderRecords) *SettledOrders {
	const typicalOrderBytes = 32
	s := &SettledOrders{batch: batch, trader: records.Trader, byID: make(map[uint64]OrderState, len(records.Encoded)/typicalOrderBytes)}
	for record := range records.All() {
		switch record.Kind {
		case protocol.RecordOrderOpened:
			s.byID[record.Order.ClientOrderID] = OrderState{OpenQuantity: record.Order.Quantity}
		case protocol.RecordOrderClosed:
			fillNumber := s.byID[record.Closure.ClientOrderID].FillNumber
			s.byID[record.Closure.ClientOrderID] = OrderState{FillNumber: fillNumber, IsClosed: true, Closure: record.Closure}
		case protocol.RecordFill:
			s.fills = append(s.fills, record.Fill)
			s.byID[record.Fill.ClientOrderID] = OrderState{OpenQuantity: record.Fill.Remaining, FillNumber: int32(len(s.fills))}
		}
	}
	return s
}
