package modelexchange

import (
	"context"
	"fmt"
	"slices"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

// Submission follows the operations of one call.
type Submission struct {
	exchange *Exchange
	envelope *envelope
	// firstIndex is that of operations[0] in envelope.
	firstIndex int
	operations []client.Operation
}

// WaitSettled waits for the final status, like client.Submission.WaitSettled.
func (s *Submission) WaitSettled(ctx context.Context) (*client.Result, error) {
	endIndex := s.firstIndex + len(s.operations)
	handle := client.Handle(fmt.Sprintf("%s:%d-%d", s.envelope.formatHandle(), s.firstIndex, endIndex))
	err := s.exchange.waitUntil(ctx, func() bool { return s.envelope.final != nil })
	if err != nil {
		return nil, &client.EnvelopeError{Status: client.StatusUnknown, Cause: err, Handle: handle}
	}
	final := s.envelope.final
	if final.Status != client.StatusUnknown {
		handle = ""
	}
	if final.Status != client.StatusApplied {
		return nil, &client.EnvelopeError{Status: final.Status, Batch: final.Batch, Cause: final.Err, Handle: handle}
	}
	result := &client.Result{Batch: final.Batch}
	result.Codes, result.Creations = s.envelope.selectResults(s.firstIndex, endIndex)
	s.collectOrderEvents(result)
	index := slices.IndexFunc(result.Codes, func(code client.ResultCode) bool { return !isSuccess(code) })
	if index >= 0 {
		return result, &client.OperationError{Index: index, Kind: s.operations[index].Kind, Code: result.Codes[index], Batch: result.Batch}
	}
	return result, nil
}

// selectResults returns the results of a range of operations, with indexes relative to it.
func (e *envelope) selectResults(firstIndex, endIndex int) (codes []client.ResultCode, creations []client.Creation) {
	for _, creation := range e.Creations {
		if creation.Index >= firstIndex && creation.Index < endIndex {
			creation.Index -= firstIndex
			creations = append(creations, creation)
		}
	}
	return e.Results[min(firstIndex, endIndex):endIndex], creations
}

// listOwnOpenings reports, for each opening of the trader in the batch of s, whether s caused it.
func (s *Submission) listOwnOpenings() (isOwn []bool) {
	s.exchange.mutex.Lock()
	defer s.exchange.mutex.Unlock()
	for record := range s.envelope.Settled.All() {
		if record.Kind != client.RecordOutcome {
			continue
		}
		applied := s.exchange.envelopes[record.Outcome.Nonce]
		operations, _ := protocol.DecodeBody(nil, applied.Body) // submitOperations has checked it.
		for index, code := range applied.Results {
			if code == client.ResultOK && operations[index].Kind.OpensOrder() {
				isOwn = append(isOwn, applied == s.envelope && index >= s.firstIndex && index < s.firstIndex+len(s.operations))
			}
		}
	}
	return isOwn
}

func (s *Submission) collectOrderEvents(result *client.Result) {
	result.Orders, result.FirstBatches, result.Closures = map[uint64]client.Order{}, map[uint64]uint64{}, map[uint64]client.OrderClosure{}
	isOwnOpening, isOwnByID, firstBatches := s.listOwnOpenings(), map[uint64]bool{}, map[uint64]uint64{}
	for record := range s.envelope.Settled.All() {
		switch {
		case record.Kind == client.RecordOrderIDUsed:
			firstBatches[record.UsedID.ClientOrderID] = record.UsedID.FirstBatch
		case record.Kind == client.RecordOrderOpened:
			id := record.Order.ClientOrderID
			isOwnByID[id], isOwnOpening = isOwnOpening[0], isOwnOpening[1:]
			if isOwnByID[id] {
				result.Orders[id] = record.Order
				delete(result.Closures, id)
			}
		case record.Kind == client.RecordOrderClosed && isOwnByID[record.Closure.ClientOrderID]:
			result.Closures[record.Closure.ClientOrderID] = record.Closure
		case record.Kind == client.RecordFill && isOwnByID[record.Fill.ClientOrderID]:
			result.Fills = append(result.Fills, record.Fill)
		}
	}
	for index, operation := range s.operations {
		if operation.Kind == protocol.OperationPlaceUniqueOrder && isSuccess(result.Codes[index]) {
			result.FirstBatches[operation.Order.ClientOrderID] = firstBatches[operation.Order.ClientOrderID]
		}
	}
}
