package clientconn

import (
	"slices"
	"sort"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// openingSequence finds a client's openings among those of its trader in one batch.
//
// An opening does not name its operation, but envelopes apply in the order of their outcomes, so each one's openings are
// consecutive. Of another client's envelope, only the number of successful operations is known.
type openingSequence struct {
	openings []protocol.Order
	// minOperationCounts has, for each opening, the least number of operations up to it: the openings, and the cancels between them.
	minOperationCounts []int
	// runs has one entry for each of the client's envelopes, and a last one without orders for the end of the batch.
	runs []openingRun
}

// openingRun holds the orders that one envelope opened, and the indexes of their operations.
type openingRun struct {
	orders  []expectedOpening
	indexes []int
	// foreignCount is the number of other clients' successful operations since the previous run.
	foreignCount int
}

// expectedOpening is what an operation tells of the order that it opened.
type expectedOpening struct {
	protocol.Order
	// isAmended is set if only the client order ID is known.
	isAmended bool
}

func matchesOpening(opened protocol.Order, expected expectedOpening) bool {
	return opened == expected.Order || expected.isAmended && opened.ClientOrderID == expected.ClientOrderID
}

// readOpeningSequence takes the argument of indexOrders.
func readOpeningSequence(envelopes []*clientcore.Envelope) *openingSequence {
	q, foreignCount, operationCount, hasCancel := &openingSequence{}, 0, 0, false
	for record := range envelopes[0].Settled.All() {
		switch {
		case record.Kind == protocol.RecordOrderOpened:
			operationCount, hasCancel = operationCount+1, false
			q.openings, q.minOperationCounts = append(q.openings, record.Order), append(q.minOperationCounts, operationCount)
		case record.Kind == protocol.RecordOrderClosed && record.Closure.Reason == protocol.CloseCancelled && !hasCancel:
			operationCount, hasCancel = operationCount+1, true // One cancel-all can cause the further closures too.
		case record.Kind != protocol.RecordOutcome:
		case len(q.runs) < len(envelopes) && record.Outcome.IDPrefix == protocol.EnvelopeIDPrefix(envelopes[len(q.runs)].ID[:]):
			run := listOpenedOrders(envelopes[len(q.runs)])
			run.foreignCount, foreignCount = foreignCount, 0
			q.runs = append(q.runs, run)
		default:
			foreignCount += countSuccesses(record.Outcome.Results)
		}
	}
	q.runs = append(q.runs, openingRun{foreignCount: foreignCount})
	return q
}

func listOpenedOrders(envelope *clientcore.Envelope) (run openingRun) {
	for index, operation := range envelope.AppendOperations(nil) {
		if operation.Kind.OpensOrder() && envelope.Results[index] == protocol.ResultOK {
			expected := expectedOpening{operation.Order.GetOpened(), operation.Kind == protocol.OperationAmendOrder}
			expected.ClientOrderID = operation.GetOpenedOrderID()
			run.orders, run.indexes = append(run.orders, expected), append(run.indexes, index)
		}
	}
	return run
}

func countSuccesses(codes []protocol.ResultCode) (count int) {
	for _, code := range codes {
		if code == protocol.ResultOK {
			count++
		}
	}
	return count
}

// canCause reports whether operationCount operations suffice for the openings from start to before end.
func (q *openingSequence) canCause(operationCount, start, end int) bool {
	return start == end || q.minOperationCounts[end-1]-q.minOperationCounts[start] < operationCount
}

// findStarts returns, for each run, every index in openings at which it can start, in increasing order.
func (q *openingSequence) findStarts() [][]int {
	starts, previousEnds := make([][]int, len(q.runs)), []int{0}
	for i, run := range q.runs {
		starts[i], previousEnds = q.listStartsAfter(previousEnds, run), nil
		for _, start := range starts[i] {
			previousEnds = append(previousEnds, start+len(run.orders))
		}
	}
	last := len(q.runs) - 1
	starts[last] = slices.DeleteFunc(starts[last], func(start int) bool { return start != len(q.openings) })
	for i := last - 1; i >= 0; i-- {
		starts[i] = slices.DeleteFunc(starts[i], func(start int) bool {
			end, nextStarts := start+len(q.runs[i].orders), starts[i+1]
			nearest := sort.SearchInts(nextStarts, end)
			return nearest == len(nextStarts) || !q.canCause(q.runs[i+1].foreignCount, end, nextStarts[nearest])
		})
	}
	return starts
}

// listStartsAfter returns the indexes at which run can start if the previous run ends at one of previousEnds.
func (q *openingSequence) listStartsAfter(previousEnds []int, run openingRun) (starts []int) {
	for i, previousEnd := range previousEnds {
		maxStart := len(q.openings) - len(run.orders)
		if i+1 < len(previousEnds) {
			maxStart = min(maxStart, previousEnds[i+1]-1)
		}
		for start := previousEnd; start <= maxStart && q.canCause(run.foreignCount, previousEnd, start); start++ {
			if slices.EqualFunc(q.openings[start:start+len(run.orders)], run.orders, matchesOpening) {
				starts = append(starts, start)
			}
		}
	}
	return starts
}
