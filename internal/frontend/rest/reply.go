package rest

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	batchHeader     = "Kiwara-Batch"
	nextBatchHeader = "Kiwara-Next-Batch"
)

// replyFormat is a content type.
type replyFormat string

const (
	formatJSON replyFormat = "application/json"
	// formatLines has one object per line.
	formatLines replyFormat = "application/x-ndjson"
	// formatEvents has one array per server-sent event.
	formatEvents replyFormat = "text/event-stream"
)

func writeJSON(response http.ResponseWriter, status int, body any) {
	response.Header().Set("Content-Type", string(formatJSON))
	response.WriteHeader(status)
	_ = json.NewEncoder(response).Encode(body) // The caller may have left.
}

// disableProxyBuffering makes nginx forward each write at once.
func disableProxyBuffering(response http.ResponseWriter) {
	response.Header().Set("X-Accel-Buffering", "no")
}

// setBatchHeaders omits a nextBatch of 0.
func (c *call) setBatchHeaders(batch, nextBatch uint64) {
	c.response.Header().Set(batchHeader, strconv.FormatUint(batch, 10))
	if nextBatch != 0 {
		c.response.Header().Set(nextBatchHeader, strconv.FormatUint(nextBatch, 10))
	}
}

type errorReply struct {
	status  int
	Code    string        `json:"code"`
	Message string        `json:"message"`
	Handle  client.Handle `json:"handle,omitempty"`
}

func (e *errorReply) Error() string { return e.Message }

func (e *errorReply) writeTo(response http.ResponseWriter) { writeJSON(response, e.status, e) }

var (
	unavailable      = errorReply{status: http.StatusServiceUnavailable, Code: "unavailable"}
	permissionDenied = errorReply{status: http.StatusForbidden, Code: "permission_denied"}

	// gatewayErrors has the codes that are not the request's fault.
	gatewayErrors = map[kiwarav1.ErrorCode]errorReply{
		kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED:        unavailable,
		kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE:       unavailable,
		kiwarav1.ErrorCode_ERROR_CODE_INTERNAL:          unavailable,
		kiwarav1.ErrorCode_ERROR_CODE_PERMISSION_DENIED: permissionDenied,
		kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED:   permissionDenied,
		kiwarav1.ErrorCode_ERROR_CODE_NOT_FOUND:         {status: http.StatusNotFound, Code: "not_found"},
		kiwarav1.ErrorCode_ERROR_CODE_BATCH_LOST:        {status: http.StatusGone, Code: "batch_lost"},
	}
)

func (e errorReply) withMessage(message string) *errorReply {
	e.Message = message
	return &e
}

func describeError(err error) *errorReply {
	if reply, isReply := errors.AsType[*errorReply](err); isReply {
		return reply
	}
	if rejection, isRejection := errors.AsType[*client.OperationError](err); isRejection {
		return &errorReply{http.StatusUnprocessableEntity, rejection.Code.String(), err.Error(), ""}
	}
	if _, isIncomplete := errors.AsType[*trading.IncompleteResultError](err); isIncomplete {
		return &errorReply{http.StatusGatewayTimeout, "unknown", err.Error(), ""}
	}
	refusal, _ := errors.AsType[*client.Error](err)
	reply, isGatewayError := gatewayErrors[refusal.GetCode()]
	failure, isFailure := errors.AsType[*client.EnvelopeError](err)
	switch {
	case isFailure && failure.Status == client.StatusUnknown:
		return &errorReply{http.StatusGatewayTimeout, "unknown", "the request may still take effect; resolve its handle before a retry", failure.Handle}
	case isFailure && (failure.Status == client.StatusKeyRevoked || refusal.GetCode() == kiwarav1.ErrorCode_ERROR_CODE_PERMISSION_DENIED):
		return permissionDenied.withMessage(err.Error())
	case isFailure:
		return &errorReply{http.StatusServiceUnavailable, failure.Status.String(), err.Error(), ""}
	case isGatewayError:
		return reply.withMessage(err.Error())
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled), errors.Is(err, client.ErrClosed):
		return unavailable.withMessage(err.Error())
	default:
		return &errorReply{http.StatusBadRequest, "invalid_request", err.Error(), ""}
	}
}
