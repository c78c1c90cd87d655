package exchange

import (
	"slices"

	"kiwara.example/kiwara/internal/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// decodedBody has no operations if its envelope is unrevealed or malformed.
type decodedBody struct {
	sender     *trader
	operations []protocol.Operation
}

// bodyQueue decodes a task's envelopes a group at a time, so that the state which their operations use can be
// prefetched together.
type bodyQueue struct {
	undecoded []protocol.BatchEnvelope
	// group[nextIndex:] is decoded and not yet taken. operations backs its lists.
	group      []decodedBody
	nextIndex  int
	operations []protocol.Operation
}

// takeNext returns the operations of the next envelope. They are valid until the next call of a method.
func (q *bodyQueue) takeNext(e *Exchange) []protocol.Operation {
	q.refillIfEmpty(e)
	q.nextIndex++
	return q.group[q.nextIndex-1].operations
}

func (q *bodyQueue) refillIfEmpty(e *Exchange) {
	if q.nextIndex < len(q.group) {
		return
	}
	count := 0
	for weight := 0; count < len(q.undecoded) && weight < prefetchGroupSize; count++ {
		envelope := &q.undecoded[count]
		weight += estimateWeight(envelope)
		memory.PrefetchSlice(envelope.Body)
		prefetchElement(e.traders, uint32(envelope.Trader))
	}
	q.group, q.nextIndex, q.operations = q.group[:0], 0, q.operations[:0]
	for i := range count {
		q.group = append(q.group, decodedBody{&e.traders[q.undecoded[i].Trader], q.decodeBody(&q.undecoded[i])})
	}
	q.undecoded = q.undecoded[count:]
	e.prefetchOperations(q.group)
}

func (q *bodyQueue) decodeBody(envelope *protocol.BatchEnvelope) []protocol.Operation {
	if !envelope.Revealed {
		return nil
	}
	extended, err := protocol.DecodeBody(q.operations, envelope.Body)
	operations := extended[len(q.operations):]
	isForbidden := func(operation protocol.Operation) bool { return !operation.Kind.IsCancel() }
	if err != nil || len(operations) > 1<<envelope.SizeClass || (envelope.CancelOnly && slices.ContainsFunc(operations, isForbidden)) {
		return nil
	}
	q.operations = extended
	return operations
}

// estimateWeight returns about one plus the number of operations in envelope.
func estimateWeight(envelope *protocol.BatchEnvelope) int {
	const typicalOperationBytes = 12
	return 1 + len(envelope.Body)/typicalOperationBytes
}
