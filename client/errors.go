package client

import (
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// ErrClosed is the cause of every failure after Client.Close.
var ErrClosed = clientconn.ErrClosed

// Error is a refused request or envelope. Its Code is stable, and RetryAfterMs accompanies overload.
type Error = kiwarav1.Error

// EnvelopeError reports an envelope with a status other than StatusApplied. Unless Status is
// StatusUnknown, none of its operations took effect, and it is safe to submit them again.
type EnvelopeError struct {
	Status Status
	// Batch decided Status. It is 0 for StatusRefused and StatusUnknown.
	Batch uint64
	// Cause may be nil. For a gateway's refusal it is an *Error.
	Cause error
	// Handle is set for StatusUnknown. Client.Resolve turns it into a definite outcome.
	Handle Handle
}

func (e *EnvelopeError) Error() string {
	message := "envelope status is " + e.Status.String()
	if e.Batch != 0 {
		message += fmt.Sprintf(" in batch %d", e.Batch)
	}
	if e.Handle != "" {
		message += " (handle " + string(e.Handle) + ")"
	}
	if e.Cause != nil {
		message += ": " + e.Cause.Error()
	}
	return message
}

func (e *EnvelopeError) Unwrap() error { return e.Cause }

// IsOverloaded reports whether err is a refusal because of overload. It had no effect, and a later attempt may succeed.
func IsOverloaded(err error) bool {
	failure, _ := errors.AsType[*EnvelopeError](err)
	refusal, _ := errors.AsType[*Error](err)
	return failure != nil && failure.Status == StatusRefused && refusal.GetCode() == kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED
}

// OperationError reports the first operation of a submission that clearing rejected.
type OperationError struct {
	// Index is the operation's index in the submission.
	Index int
	Kind  OperationKind
	Code  ResultCode
	Batch uint64
}

func (e *OperationError) Error() string {
	return fmt.Sprintf("operation %d (%s) was rejected in batch %d: %s", e.Index, e.Kind, e.Batch, e.Code)
}
