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
	// indexByOperation is nil unless the batch opened several orders with one client order ID.
	indexByOperation map[operationKey]int32
	fills            []protocol.Fill
}

// operationKey names an operation among those of one client.
type operationKey struct {
	nonce uint64
	index int
}

// OrderState describes an order after the batch that opened it.
type OrderState struct {
	OpenQuantity int64
	// FillNumber counts from 1 in the order of the records. It is 0 if the order did not trade.
	FillNumber int32
	IsClosed   bool
	Closure    protocol.OrderClosure
}

// GetState describes the order with clientOrderID that the operation at index in envelope opened.
// It returns the zero value if the batch lacks that opening.
func (s *SettledOrders) GetState(envelope *clientcore.Envelope, index int, clientOrderID uint64) OrderState {
	stateIndex, isOpened := s.lastIndexByID[clientOrderID]
	if s.indexByOperation != nil {
		stateIndex, isOpened = s.indexByOperation[operationKey{envelope.Nonce, index}]
	}
	if !isOpened {
		return OrderState{}
	}
	return s.states[stateIndex]
}

// GetFill takes an OrderState.FillNumber other than 0.
func (s *SettledOrders) GetFill(fillNumber int32) protocol.Fill { return s.fills[fillNumber-1] }

// indexOrders takes all of the client's envelopes of one trader that one batch applied, in nonce order. It runs
// before any caller wakes. Thousands of them would otherwise queue for the first one to build the index.
func indexOrders(envelopes []*clientcore.Envelope) *SettledOrders {
	const typicalOrderBytes = 32
	records := envelopes[0].Settled
	s := &SettledOrders{lastIndexByID: make(map[uint64]int32, len(records.Encoded)/typicalOrderBytes)}
	for record := range records.All() {
		switch record.Kind {
		case protocol.RecordOrderOpened:
			s.lastIndexByID[record.Order.ClientOrderID] = int32(len(s.states))
			s.states = append(s.states, OrderState{OpenQuantity: record.Order.Quantity})
		case protocol.RecordOrderClosed:
			if index, isOpened := s.lastIndexByID[record.Closure.ClientOrderID]; isOpened {
				s.states[index] = OrderState{FillNumber: s.states[index].FillNumber, IsClosed: true, Closure: record.Closure}
			}
		case protocol.RecordFill:
			if index, isOpened := s.lastIndexByID[record.Fill.ClientOrderID]; isOpened {
				s.fills = append(s.fills, record.Fill)
				s.states[index] = OrderState{OpenQuantity: record.Fill.Remaining, FillNumber: int32(len(s.fills))}
			}
		}
	}
	if len(s.lastIndexByID) < len(s.states) {
		s.indexByOperation = matchOpenings(envelopes)
	}
	return s
}

// openingRun holds the orders that one envelope opened, and the indexes of their operations.
type openingRun struct {
	orders  []protocol.Order
	indexes []int
}

func listOpenedOrders(envelope *clientcore.Envelope) (run openingRun) {
	for index, operation := range envelope.AppendOperations(nil) {
		opensOrder := operation.Kind == protocol.OperationPlaceOrder || operation.Kind == protocol.OperationReplaceOrder
		if opensOrder && envelope.Results[index] == protocol.ResultOK {
			run.orders, run.indexes = append(run.orders, operation.Order), append(run.indexes, index)
		}
	}
	return run
}

// matchOpenings returns the index of each operation's opening among the trader's openings in the batch.
//
// An opening does not name its operation, but envelopes apply in the order of their outcomes, so each one's openings are
// consecutive. An envelope of another client has at most as many as it has successful operations.
func matchOpenings(envelopes []*clientcore.Envelope) map[operationKey]int32 {
	var openings []protocol.Order
	runs := make([]openingRun, 0, len(envelopes))
	// maxCounts[i] bounds the openings before envelopes[i], and maxCount all of them.
	maxCounts, maxCount := make([]int, 0, len(envelopes)), 0
	for record := range envelopes[0].Settled.All() {
		switch {
		case record.Kind == protocol.RecordOrderOpened:
			openings = append(openings, record.Order)
		case record.Kind != protocol.RecordOutcome:
		case len(runs) < len(envelopes) && record.Outcome.IDPrefix == protocol.EnvelopeIDPrefix(envelopes[len(runs)].ID[:]):
			run := listOpenedOrders(envelopes[len(runs)])
			runs, maxCounts = append(runs, run), append(maxCounts, maxCount)
			maxCount += len(run.orders)
		default:
			maxCount += countSuccesses(record.Outcome.Results)
		}
	}
	matched, nextIndex := map[operationKey]int32{}, 0
	for i, run := range runs {
		maxRemainingCount := maxCount - maxCounts[i]
		start := findRun(openings, run.orders, max(nextIndex, len(openings)-maxRemainingCount))
		if start < 0 {
			continue
		}
		for offset, index := range run.indexes {
			matched[operationKey{envelopes[i].Nonce, index}] = int32(start + offset)
		}
		nextIndex = start + len(run.orders)
	}
	return matched
}

func countSuccesses(codes []protocol.ResultCode) (count int) {
	for _, code := range codes {
		if code == protocol.ResultOK {
			count++
		}
	}
	return count
}

// findRun returns the first index from minIndex on at which openings continues with run, or -1.
func findRun(openings, run []protocol.Order, minIndex int) int {
	for start := minIndex; start+len(run) <= len(openings); start++ {
		if slices.Equal(openings[start:start+len(run)], run) {
			return start
		}
	}
	return -1
}
