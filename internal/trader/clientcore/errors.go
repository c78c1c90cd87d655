package clientcore

import (
	"fmt"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

var errNoGateway = newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "no gateway was available for %s", deliveryTimeout)

func newError(code kiwarav1.ErrorCode, format string, arguments ...any) *kiwarav1.Error {
	return &kiwarav1.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}
