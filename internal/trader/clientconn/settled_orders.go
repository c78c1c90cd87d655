package clientconn

import (
	"sync"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// SettledOrders indexes one trader's order events in one batch. All submissions of that batch share it, and
// the first reader builds it. It is safe for concurrent use.
type SettledOrders struct {
	batch   uint64
	records clientcore.TraderRecords

	buildOnce sync.Once
	byID      map[uint64]OrderState
	fills     []protocol.Fill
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
func (s *SettledOrders) GetState(clientOrderID uint64) OrderState {
	s.buildOnce.Do(s.buildIndex)
	return s.byID[clientOrderID]
}

// GetFill takes an OrderState.FillNumber other than 0.
func (s *SettledOrders) GetFill(fillNumber int32) protocol.Fill { return s.fills[fillNumber-1] }

func (s *SettledOrders) buildIndex() {
	const typicalOrderBytes = 24
	s.byID = make(map[uint64]OrderState, len(s.records.Encoded)/typicalOrderBytes)
	for record := range s.records.All() {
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
}
