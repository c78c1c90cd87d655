package rest

import (
	"container/list"
	"context"
	"net/http"
	"slices"
	"sync"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The SDK keeps the order of submissions, but a request can be delayed before its submission, or be submitted again after
// an overload. The sequencer extends that order to the requests' arrival:
//
//   - A request waits until the SDK has accepted every earlier one, and is not submitted again after a later one.
//   - Cancels do not wait, so that they pass an overload, and no request waits for a keyed order's search of the history.
//     In both cases the earlier request is refused if the later one conflicts with it.
//   - A keyed order also waits for the outcomes of earlier cancels and conflicting requests, because its nonce precedes theirs.
//     A later transfer does not refuse it: otherwise continuous transfers would refuse every attempt.

var errOvertaken = &client.EnvelopeError{Status: client.StatusRefused, Cause: &client.Error{
	Code:    kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE,
	Message: "a later request was sent first, and this one must not follow it; it had no effect, so send it again if it is still needed",
}}

// sequencer orders the requests that submit operations. It is safe for concurrent use, and its zero value is ready.
type sequencer struct {
	mutex        sync.Mutex
	requestCount uint64
	// unsent holds, by arrival, each *sequencedRequest other than a keyed order that the SDK has not accepted yet.
	unsent list.List
	// unanswered holds the accepted requests that are in progress, except those that only place orders.
	unanswered map[*sequencedRequest]bool
	// lastSubmission ends a log that only the requests in progress reference.
	lastSubmission *submissionRecord
}

type submissionRecord struct {
	sequence   uint64
	operations []protocol.Operation
	next       *submissionRecord
}

// sequencedRequest is a request between its arrival and its reply.
type sequencedRequest struct {
	sequencer    *sequencer
	sequence     uint64
	isKeyedOrder bool
	// precedingSubmission was the last one at the request's arrival. It is nil once the request has finished.
	precedingSubmission *submissionRecord
	// operations is nil until the SDK accepts them.
	operations []protocol.Operation
	// element is nil unless the request is in sequencer.unsent. Its removal closes dequeued.
	element            *list.Element
	dequeued, finished chan struct{}
}

// addRequest records an arrival. The caller must call finishRequest.
func (s *sequencer) addRequest(isKeyedOrder bool) *sequencedRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.requestCount++; s.lastSubmission == nil {
		s.lastSubmission, s.unanswered = &submissionRecord{}, map[*sequencedRequest]bool{}
	}
	r := &sequencedRequest{
		sequencer: s, sequence: s.requestCount, isKeyedOrder: isKeyedOrder, precedingSubmission: s.lastSubmission,
		dequeued: make(chan struct{}), finished: make(chan struct{}),
	}
	if !isKeyedOrder {
		r.element = s.unsent.PushBack(r)
	}
	return r
}

// finishingWriter finishes its request before it writes the body, which blocks while the client does not read.
type finishingWriter struct {
	http.ResponseWriter
	request *sequencedRequest
}

func (w finishingWriter) Write(body []byte) (int, error) {
	w.request.finishRequest()
	return w.ResponseWriter.Write(body)
}

// finishRequest is idempotent.
func (r *sequencedRequest) finishRequest() {
	r.sequencer.mutex.Lock()
	defer r.sequencer.mutex.Unlock()
	if r.precedingSubmission == nil {
		return
	}
	r.precedingSubmission = nil
	r.leaveQueue()
	delete(r.sequencer.unanswered, r)
	close(r.finished)
}

func (r *sequencedRequest) leaveQueue() {
	if r.element != nil {
		r.sequencer.unsent.Remove(r.element)
		r.element = nil
		close(r.dequeued)
	}
}

// submitInOrder is a clientconn.SubmitGuard.
func (r *sequencedRequest) submitInOrder(ctx context.Context, operations []protocol.Operation, submit func() error) error {
	for {
		blocker, err := r.trySubmit(operations, submit)
		if blocker == nil {
			return err
		}
		select {
		case <-blocker:
		case <-ctx.Done():
			return &client.EnvelopeError{Status: client.StatusRefused, Cause: ctx.Err()}
		}
	}
}

// trySubmit returns a channel to wait for, or else the outcome of the submission.
func (r *sequencedRequest) trySubmit(operations []protocol.Operation, submit func() error) (blocker <-chan struct{}, err error) {
	s := r.sequencer
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if r.precedingSubmission == nil || r.isOvertaken(operations) {
		return nil, errOvertaken
	}
	if blocker := r.findBlocker(operations); blocker != nil {
		return blocker, nil
	}
	if err := submit(); err != nil {
		return nil, err
	}
	r.operations = operations
	r.leaveQueue()
	if slices.ContainsFunc(operations, func(operation protocol.Operation) bool { return operation.Kind != protocol.OperationPlaceOrder }) {
		s.unanswered[r] = true
	}
	s.lastSubmission.next = &submissionRecord{sequence: r.sequence, operations: operations}
	s.lastSubmission = s.lastSubmission.next
	return nil, nil
}

// findBlocker returns nil if r need not wait.
func (r *sequencedRequest) findBlocker(operations []protocol.Operation) <-chan struct{} {
	if isCancelOnly(operations) {
		return nil
	}
	element := r.element
	if element == nil {
		element = r.sequencer.unsent.Back()
	}
	for ; element != nil; element = element.Prev() {
		if earlier := element.Value.(*sequencedRequest); earlier.sequence < r.sequence {
			return earlier.dequeued
		}
	}
	if r.isKeyedOrder {
		for earlier := range r.sequencer.unanswered {
			if earlier.sequence < r.sequence && (slices.ContainsFunc(earlier.operations, isOrderCancel) || hasConflict(earlier.operations, operations)) {
				return earlier.finished
			}
		}
	}
	return nil
}

func (r *sequencedRequest) isOvertaken(operations []protocol.Operation) bool {
	isStrict := !r.isKeyedOrder && !isCancelOnly(operations)
	for record := r.precedingSubmission.next; record != nil; record = record.next {
		if r.isKeyedOrder && !slices.ContainsFunc(record.operations, func(operation protocol.Operation) bool { return operation.Kind != protocol.OperationTransfer }) {
			continue
		}
		if record.sequence > r.sequence && (isStrict && !isCancelOnly(record.operations) || hasConflict(operations, record.operations)) {
			return true
		}
	}
	return false
}

func isOrderCancel(operation protocol.Operation) bool {
	return operation.Kind == protocol.OperationCancelOrder || operation.Kind == protocol.OperationCancelAll
}

func isCancelOnly(operations []protocol.Operation) bool {
	return !slices.ContainsFunc(operations, func(operation protocol.Operation) bool { return !operation.Kind.IsCancel() })
}

// hasConflict reports whether an operation of either list changes the effect of one of the other.
func hasConflict(first, second []protocol.Operation) bool {
	for i := range first {
		for j := range second {
			if affectsOperation(&first[i], &second[j]) || affectsOperation(&second[j], &first[i]) {
				return true
			}
		}
	}
	return false
}

func affectsOperation(operation, other *protocol.Operation) bool {
	opensOrder := other.Kind == protocol.OperationPlaceOrder || other.Kind == protocol.OperationReplaceOrder
	switch operation.Kind {
	case protocol.OperationCancelOrder, protocol.OperationCancelAll:
		return opensOrder && operation.CancelsOrder(&other.Order)
	case protocol.OperationPlaceOrder, protocol.OperationReplaceOrder:
		return opensOrder && operation.Order.ClientOrderID == other.Order.ClientOrderID
	case protocol.OperationTransfer:
		return opensOrder && (operation.Account == other.Order.Account || operation.Destination == other.Order.Account)
	default:
		return operation.Kind == other.Kind
	}
}
