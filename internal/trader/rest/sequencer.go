package rest

import (
	"container/list"
	"context"
	"net/http"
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
//   - A keyed order also waits for the outcomes of earlier cancels, replaces and conflicting requests, because its nonce precedes theirs.
//     A later transfer does not refuse it: otherwise continuous transfers would refuse every attempt.
//   - A request arrives when its body has been read, so that no other waits for an upload. It is refused if a cancel that
//     selects one of its orders has started and arrived during the upload.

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
	// unanswered holds the accepted requests that can still take effect, except those that only place orders.
	unanswered map[*sequencedRequest]bool
	// placements has, by order ID, the accepted placements that can still take effect.
	placements map[uint64][]placement
	// lastSubmission ends a log that only the requests in progress reference.
	lastSubmission *submissionRecord
}

type submissionRecord struct {
	request *sequencedRequest
	next    *submissionRecord
}

// sequencedRequest is a request between its header and its reply.
type sequencedRequest struct {
	sequencer *sequencer
	// headerSequence numbers the start of the request, and sequence its arrival.
	headerSequence, sequence uint64
	isKeyedOrder             bool
	// precedingSubmission is the last one that is known not to overtake the request. It is nil once the request has finished.
	precedingSubmission *submissionRecord
	// operations is nil until the first attempt to submit them. Every attempt has the same.
	operations *operationSet
	// envelopeDone is that of the last accepted submission, or nil.
	envelopeDone <-chan struct{}
	// placementsResolved is nil until a submission is accepted. The removal from sequencer.placements and sequencer.unanswered closes it.
	placementsResolved chan struct{}
	// element is nil unless the request is in sequencer.unsent. Its removal closes dequeued.
	element  *list.Element
	dequeued chan struct{}
}

// startRequest records a header. The caller must call enterQueue before a submission, and finishRequest in any case.
func (s *sequencer) startRequest(isKeyedOrder bool) *sequencedRequest {
	r := &sequencedRequest{sequencer: s, isKeyedOrder: isKeyedOrder, dequeued: make(chan struct{})}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.requestCount++; s.lastSubmission == nil {
		s.lastSubmission, s.unanswered, s.placements = &submissionRecord{}, map[*sequencedRequest]bool{}, map[uint64][]placement{}
	}
	r.headerSequence, r.precedingSubmission = s.requestCount, s.lastSubmission
	return r
}

// enterQueue records the arrival.
func (r *sequencedRequest) enterQueue() {
	s := r.sequencer
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestCount++
	r.sequence = s.requestCount
	if !r.isKeyedOrder {
		r.element = s.unsent.PushBack(r)
	}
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
	r.releasePlacements()
}

func (r *sequencedRequest) leaveQueue() {
	if r.element != nil {
		r.sequencer.unsent.Remove(r.element)
		r.element = nil
		close(r.dequeued)
	}
}

// submitInOrder is a clientconn.SubmitGuard.
func (r *sequencedRequest) submitInOrder(ctx context.Context, operations []protocol.Operation, submit func() (<-chan struct{}, error)) error {
	for {
		blocker, err := r.trySubmit(operations, submit)
		if blocker == nil {
			return err
		}
		if err := waitForSignal(ctx, blocker); err != nil {
			return err
		}
	}
}

// waitForSignal precedes a submission, so its error is a refusal.
func waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return &client.EnvelopeError{Status: client.StatusRefused, Cause: ctx.Err()}
	}
}

// trySubmit returns a channel to wait for, or else the outcome of the submission.
func (r *sequencedRequest) trySubmit(operations []protocol.Operation, submit func() (<-chan struct{}, error)) (blocker <-chan struct{}, err error) {
	s := r.sequencer
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if r.operations == nil {
		r.operations = newOperationSet(operations)
	}
	if r.precedingSubmission == nil || r.isOvertaken() {
		return nil, errOvertaken
	}
	if blocker := r.findBlocker(); blocker != nil {
		return blocker, nil
	}
	envelopeDone, err := submit()
	if err != nil {
		return nil, err
	}
	r.envelopeDone = envelopeDone
	r.leaveQueue()
	r.registerPlacements()
	if !r.operations.isPlacementOnly {
		s.unanswered[r] = true
	}
	s.lastSubmission.next = &submissionRecord{request: r}
	s.lastSubmission = s.lastSubmission.next
	return nil, nil
}

// findBlocker returns nil if r need not wait.
func (r *sequencedRequest) findBlocker() <-chan struct{} {
	if r.operations.isCancelOnly {
		return nil
	}
	if earlier := r.findEarlierUnsent(); earlier != nil {
		return earlier.dequeued
	}
	if r.isKeyedOrder {
		for earlier := range r.sequencer.unanswered {
			if earlier.sequence < r.sequence && (earlier.operations.closesOrders || hasConflict(earlier.operations, r.operations)) {
				return earlier.placementsResolved
			}
		}
	}
	return nil
}

// findEarlierUnsent returns nil if sequencer.unsent has no earlier request.
func (r *sequencedRequest) findEarlierUnsent() *sequencedRequest {
	element := r.element
	if element == nil {
		element = r.sequencer.unsent.Back()
	}
	for ; element != nil; element = element.Prev() {
		if earlier := element.Value.(*sequencedRequest); earlier.sequence < r.sequence {
			return earlier
		}
	}
	return nil
}

// isOvertaken advances precedingSubmission, so that each submission is compared once.
func (r *sequencedRequest) isOvertaken() bool {
	for ; r.precedingSubmission.next != nil; r.precedingSubmission = r.precedingSubmission.next {
		if r.isOvertakenBy(r.precedingSubmission.next.request) {
			return true
		}
	}
	return false
}

func (r *sequencedRequest) isOvertakenBy(other *sequencedRequest) bool {
	switch {
	case other.sequence <= r.sequence:
		return other.headerSequence > r.headerSequence && other.operations.cancelsOrderOf(r.operations)
	case r.isKeyedOrder:
		return hasSharedKey(other.operations, roleCancels|roleAffects, r.operations, roleAffected)
	case !r.operations.isCancelOnly && !other.operations.isCancelOnly:
		return true
	default:
		return hasConflict(r.operations, other.operations)
	}
}
