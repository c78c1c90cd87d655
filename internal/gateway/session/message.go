package session

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The field numbers of ServerFrame.messages and ServerMessage.request_id.
const messagesField, requestIDField = 1, 1

// RetryDelay is the retry_after_ms of an OVERLOADED error that does not concern credit.
const RetryDelay = 200 * time.Millisecond

// EncodeMessage returns the protobuf encoding of a generated message.
func EncodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", message, err))
	}
	return encoded
}

// EncodeFrame returns the ServerFrame in which message answers requestID.
func EncodeFrame(requestID uint64, message *kiwarav1.ServerMessage) []byte {
	message.RequestId = requestID
	length := message.SizeVT()
	frame := protowire.AppendTag(make([]byte, 0, protowire.SizeTag(messagesField)+protowire.SizeBytes(length)), messagesField, protowire.BytesType)
	frame = protowire.AppendVarint(frame, uint64(length))
	frame = frame[:len(frame)+length]
	if _, err := message.MarshalToSizedBufferVT(frame); err != nil {
		panic(fmt.Errorf("encode %T: %w", message.Body, err))
	}
	return frame
}

// WrapBody is EncodeFrame for a body that is already encoded. It copies body.
func WrapBody(requestID uint64, bodyField protowire.Number, body []byte) []byte {
	return wrapBodyParts(requestID, bodyField, 0, body)
}

// wrapBodyParts is WrapBody for the concatenation of parts. The result has room for spareBytes more.
func wrapBodyParts(requestID uint64, bodyField protowire.Number, spareBytes int, parts ...[]byte) []byte {
	const maxHeaderBytes = 32
	bodyBytes := 0
	for _, part := range parts {
		bodyBytes += len(part)
	}
	header := protowire.AppendVarint(protowire.AppendTag(make([]byte, 0, maxHeaderBytes), requestIDField, protowire.VarintType), requestID)
	header = protowire.AppendVarint(protowire.AppendTag(header, bodyField, protowire.BytesType), uint64(bodyBytes))
	frame := protowire.AppendTag(make([]byte, 0, maxHeaderBytes+bodyBytes+spareBytes), messagesField, protowire.BytesType)
	frame = append(protowire.AppendVarint(frame, uint64(len(header)+bodyBytes)), header...)
	for _, part := range parts {
		frame = append(frame, part...)
	}
	return frame
}

// EncodeError returns the ServerFrame that ends requestID with failure.
func EncodeError(requestID uint64, failure *kiwarav1.Error) []byte {
	return EncodeFrame(requestID, &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Error{Error: failure}})
}

// NewError returns an Error with a formatted message.
func NewError(code kiwarav1.ErrorCode, format string, arguments ...any) *kiwarav1.Error {
	return &kiwarav1.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewOverloadedError returns an OVERLOADED error that allows a retry after retryDelay.
func NewOverloadedError(retryDelay time.Duration, format string, arguments ...any) *kiwarav1.Error {
	failure := NewError(kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, format, arguments...)
	failure.RetryAfterMs = uint32(retryDelay.Milliseconds())
	return failure
}

// CheckArgument returns an INVALID_ARGUMENT error unless value is in [minimum, maximum].
func CheckArgument[T int | uint32 | uint64](field string, value, minimum, maximum T) *kiwarav1.Error {
	if err := protocol.CheckRange(field, value, minimum, maximum); err != nil {
		return NewError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%v", err)
	}
	return nil
}
