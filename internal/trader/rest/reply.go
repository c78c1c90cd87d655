package rest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"kiwara.example/kiwara/client"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	batchHeader     = "Kiwara-Batch"
	nextBatchHeader = "Kiwara-Next-Batch"
	// maxBufferedBytes is the output after which a reply starts, so that an error can no longer change its status.
	maxBufferedBytes = 64 << 10
)

func (k replyKind) getContentType() string {
	if k == replyLines {
		return "application/x-ndjson"
	}
	return "application/json"
}

// replyWriter implements cli.Output.
type replyWriter struct {
	response   http.ResponseWriter
	buffer     bytes.Buffer
	hasStarted bool
}

func (w *replyWriter) ReportBatch(batch uint64) {
	w.response.Header().Set(batchHeader, fmt.Sprint(batch))
}

func (w *replyWriter) ReportNextBatch(batch uint64) {
	w.response.Header().Set(nextBatchHeader, fmt.Sprint(batch))
}

func (w *replyWriter) Write(data []byte) (_ int, err error) {
	if w.buffer.Write(data); w.buffer.Len() > maxBufferedBytes {
		w.hasStarted = true
		_, err = w.buffer.WriteTo(w.response)
	}
	return len(data), err
}

// finishReply sends the output, or err. It aborts a reply that has started, so that it does not look complete.
func (w *replyWriter) finishReply(err error) {
	switch {
	case err == nil:
		_, _ = w.buffer.WriteTo(w.response) // The caller may have left.
	case w.hasStarted:
		panic(http.ErrAbortHandler)
	default:
		describeError(err).writeTo(w.response)
	}
}

type errorReply struct {
	status  int
	Code    string        `json:"code"`
	Message string        `json:"message"`
	Handle  client.Handle `json:"handle,omitempty"`
}

func (e errorReply) writeTo(response http.ResponseWriter) {
	response.Header().Set("Content-Type", replyObject.getContentType())
	response.WriteHeader(e.status)
	_ = json.NewEncoder(response).Encode(e) // The caller may have left.
}

func describeError(err error) errorReply {
	if rejection, isRejection := errors.AsType[*client.OperationError](err); isRejection {
		return errorReply{http.StatusUnprocessableEntity, rejection.Code.String(), err.Error(), ""}
	}
	if failure, isFailure := errors.AsType[*client.EnvelopeError](err); isFailure && failure.Status == client.StatusUnknown {
		return errorReply{http.StatusGatewayTimeout, "unknown", "the request may still take effect; resolve its handle before a retry", failure.Handle}
	} else if isFailure {
		return errorReply{http.StatusServiceUnavailable, failure.Status.String(), err.Error(), ""}
	}
	refusal, _ := errors.AsType[*client.Error](err)
	switch code := refusal.GetCode(); {
	case code == kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, code == kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, code == kiwarav1.ErrorCode_ERROR_CODE_INTERNAL,
		errors.Is(err, context.DeadlineExceeded), errors.Is(err, client.ErrClosed):
		return errorReply{http.StatusServiceUnavailable, "unavailable", err.Error(), ""}
	case code == kiwarav1.ErrorCode_ERROR_CODE_NOT_FOUND:
		return errorReply{http.StatusNotFound, "not_found", refusal.Message, ""}
	default:
		return errorReply{http.StatusBadRequest, "invalid_request", renameArguments(err.Error()), ""}
	}
}

var argumentPattern = regexp.MustCompile(`(^| )(--[a-z-]+|<[a-z]+>)`)

// renameArguments gives the flags and positional arguments in a command's error the names of their fields.
func renameArguments(message string) string {
	return argumentPattern.ReplaceAllStringFunc(message, strings.NewReplacer("--", "", "-", "_", "<", "", ">", "").Replace)
}
