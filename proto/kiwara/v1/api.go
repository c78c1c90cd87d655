// Package kiwarav1 holds the messages of a gateway's client API. The .proto
// files beside it are the specification; docs/api.md says how to regenerate it.
package kiwarav1

import "strings"

// Path is the URL path of the WebSocket.
const Path = "/v1/connect"

// Limits on frames and requests.
const (
	MaxClientFrameBytes    = 1 << 20
	MaxClientFrameMessages = 4096
	MaxServerFrameBytes    = 64 << 20
	// MaxCredentials bounds one Authenticate.
	MaxCredentials = 4096
	// MaxConnectionTraders bounds the traders of one connection, and the traders
	// and instruments of all of its streams together.
	MaxConnectionTraders = 1 << 16
	MaxConnectionStreams = 64
	// MaxConnectionQueries bounds one connection's unanswered queries.
	MaxConnectionQueries = 64
	MaxBalanceAccounts   = 4096
	// MaxPageLimit bounds the limit field of a query.
	MaxPageLimit       = 10_000
	MaxOpenOrdersLimit = MaxPageLimit
)

// Error formats the code and the message, so that an *Error is a Go error.
func (x *Error) Error() string {
	return strings.ToLower(strings.TrimPrefix(x.GetCode().String(), "ERROR_CODE_")) + ": " + x.GetMessage()
}

// IsTransient reports whether a later attempt may succeed. It is false for nil.
func (x *Error) IsTransient() bool {
	code := x.GetCode()
	return code == ErrorCode_ERROR_CODE_UNAVAILABLE || code == ErrorCode_ERROR_CODE_OVERLOADED || code == ErrorCode_ERROR_CODE_INTERNAL
}
