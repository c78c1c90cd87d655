package clientconn

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// SettledOrders indexes one trader's order events in one batch. All submissions of that batch share it. It is immutable.
type SettledOrders struct {
	// states has one entry for each opening, in order.
	states []OrderState
	// lastIndexByID locates the last opening of each client order ID in states.
	lastIndexByID map[uint64]int32
	// reusedIDs has the client order IDs with several openings. stateByOperation lacks the operations whose opening is ambiguous.
	reusedIDs        map[uint64]bool
	stateByOperation map[operationKey]OrderState
	fills            []protocol.Fill
	// firstBatches is keyed by the client order IDs of the unique orders.
	firstBatches map[uint64]uint64
}

// operationKey names an operation among those of one client.
type operationKey struct {
	nonce uint64
	index int
}

// OrderState describes an order after the batch that opened it.
type OrderState struct {
	Order        protocol.Order
	OpenQuantity int64
	// FillNumber counts from 1 in the order of the records. It is 0 if the order did not trade.
	FillNumber int32
	IsClosed   bool
	Closure    protocol.OrderClosure
	// IsAmbiguous is set, and no other field, if the records fit several equal orders that ended differently.
	IsAmbiguous bool
}

// GetState describes the order with clientOrderID that the operation at index in envelope opened.
// It returns the zero value if the batch lacks that opening.
func (s *SettledOrders) GetState(envelope *clientcore.Envelope, index int, clientOrderID uint64) OrderState {
	if s.reusedIDs[clientOrderID] {
		state, isKnown := s.stateByOperation[operationKey{envelope.Nonce, index}]
		state.IsAmbiguous = !isKnown
		return state
	}
	stateIndex, isOpened := s.lastIndexByID[clientOrderID]
	if !isOpened {
		return OrderState{}
	}
	return s.states[stateIndex]
}

// GetFirstBatch returns the batch that opened the unique order with clientOrderID, or 0 if this batch names none.
func (s *SettledOrders) GetFirstBatch(clientOrderID uint64) uint64 {
	return s.firstBatches[clientOrderID]
}

// GetFill takes an OrderState.FillNumber other than 0.
func (s *SettledOrders) GetFill(fillNumber int32) protocol.Fill { return s.fills[fillNumber-1] }

// indexOrders takes all of the client's envelopes of one trader that one batch applied, in nonce order. It runs
// before any caller wakes. Thousands of them would otherwise queue for the first one to build the index.
func indexOrders(envelopes []*clientcore.Envelope) *SettledOrders {
	const typicalOrderBytes = 32
	records := envelopes[0].Settled
	s := &SettledOrders{lastIndexByID: make(map[uint64]int32, len(records.Encoded)/typicalOrderBytes), firstBatches: map[uint64]uint64{}}
	for record := range records.All() {
		switch record.Kind {
		case protocol.RecordOrderOpened:
			s.lastIndexByID[record.Order.ClientOrderID] = int32(len(s.states))
			s.states = append(s.states, OrderState{Order: record.Order, OpenQuantity: record.Order.Quantity})
		case protocol.RecordOrderIDUsed:
			s.firstBatches[record.UsedID.ClientOrderID] = record.UsedID.FirstBatch
		case protocol.RecordOrderClosed:
			if index, isOpened := s.lastIndexByID[record.Closure.ClientOrderID]; isOpened {
				s.states[index] = OrderState{Order: s.states[index].Order, FillNumber: s.states[index].FillNumber, IsClosed: true, Closure: record.Closure}
			}
		case protocol.RecordFill:
			if index, isOpened := s.lastIndexByID[record.Fill.ClientOrderID]; isOpened {
				s.fills = append(s.fills, record.Fill)
				s.states[index] = OrderState{Order: s.states[index].Order, OpenQuantity: record.Fill.Remaining, FillNumber: int32(len(s.fills))}
			}
		}
	}
	if len(s.lastIndexByID) < len(s.states) {
		s.indexReusedIDs(envelopes)
	}
	return s
}

func (s *SettledOrders) indexReusedIDs(envelopes []*clientcore.Envelope) {
	sequence := readOpeningSequence(envelopes)
	s.reusedIDs, s.stateByOperation = map[uint64]bool{}, map[operationKey]OrderState{}
	for index, order := range sequence.openings {
		if int(s.lastIndexByID[order.ClientOrderID]) != index {
			s.reusedIDs[order.ClientOrderID] = true
		}
	}
	for i, starts := range sequence.findStarts() {
		for offset, index := range sequence.runs[i].indexes {
			differsFromFirst := func(start int) bool { return s.states[start+offset] != s.states[starts[0]+offset] }
			if len(starts) > 0 && !slices.ContainsFunc(starts, differsFromFirst) {
				s.stateByOperation[operationKey{envelopes[i].Nonce, index}] = s.states[starts[0]+offset]
			}
		}
	}
}
