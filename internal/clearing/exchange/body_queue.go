package exchange

import (
	"slices"

	"kiwara.example/kiwara/internal/platform/memory"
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
	// envelopeIndexes[decodedCount:] is not yet decoded.
	envelopeIndexes []uint32
	decodedCount    int
	// group[nextIndex:] is decoded and not yet taken. operations backs its lists.
	group      []decodedBody
	nextIndex  int
	operations []protocol.Operation
	prefetcher operationPrefetcher
}

func (q *bodyQueue) reset() { q.envelopeIndexes, q.decodedCount = q.envelopeIndexes[:0], 0 }

// addEnvelopes queues envelopes of the running batch. Each must be taken before the next reset.
func (q *bodyQueue) addEnvelopes(envelopes span) {
	for index := envelopes.start; index < envelopes.end; index++ {
		q.envelopeIndexes = append(q.envelopeIndexes, index)
	}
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
	const typicalOperationBytes = 12
	envelopes, start := e.batch.input.Envelopes, q.decodedCount
	for weight := 0; q.decodedCount < len(q.envelopeIndexes) && weight < prefetchGroupSize; q.decodedCount++ {
		prefetchElement(envelopes, q.envelopeIndexes[min(q.decodedCount+prefetchGroupSize/2, len(q.envelopeIndexes)-1)])
		envelope := &envelopes[q.envelopeIndexes[q.decodedCount]]
		weight += 1 + len(envelope.Body)/typicalOperationBytes
		memory.PrefetchSlice(envelope.Body)
		memory.Prefetch(&e.dueTimesMS[envelope.Trader])
		prefetchElement(e.traders, uint32(envelope.Trader))
	}
	q.group, q.nextIndex, q.operations = q.group[:0], 0, q.operations[:0]
	for _, index := range q.envelopeIndexes[start:q.decodedCount] {
		q.group = append(q.group, decodedBody{&e.traders[envelopes[index].Trader], q.decodeBody(&envelopes[index])})
	}
	q.prefetcher.prefetchOperations(e, q.group)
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
