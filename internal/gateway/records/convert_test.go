package records

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

type canonicalEnum interface {
	~uint8
	fmt.Stringer
}

// requireEqualEnums compares the schema's names with the defined values of Enum up to last.
func requireEqualEnums[Enum canonicalEnum](t *testing.T, prefix string, names map[int32]string, last Enum) {
	t.Helper()
	for value := range int32(last) + 1 {
		if name := Enum(value).String(); !strings.Contains(name, "(") {
			require.Equal(t, prefix+strings.ToUpper(name), names[value])
		}
	}
}

// The conversions cast enum values, so the schema must number them as package protocol does.
func TestSchemaEnumsEqualCanonicalEnums(t *testing.T) {
	requireEqualEnums[protocol.ResultCode](t, "RESULT_CODE_", kiwarav1.ResultCode_name, 255)
	requireEqualEnums[protocol.OutcomeStatus](t, "OUTCOME_STATUS_", kiwarav1.OutcomeStatus_name, 255)
	requireEqualEnums[protocol.CloseReason](t, "CLOSE_REASON_", kiwarav1.CloseReason_name, 255)
	requireEqualEnums[protocol.Side](t, "SIDE_", kiwarav1.Side_name, 255)
	requireEqualEnums[protocol.TimeInForce](t, "TIME_IN_FORCE_", kiwarav1.TimeInForce_name, 255)
	requireEqualEnums[protocol.VerdictCode](t, "VERDICT_", kiwarav1.Verdict_name, 255)
	requireEqualEnums(t, "RECORD_KIND_", kiwarav1.RecordKind_name, protocol.RecordAssetRegistered-1)
	require.EqualValues(t, protocol.OperationPlaceOrder, kiwarav1.OrderOperation_ORDER_OPERATION_PLACE)
	require.EqualValues(t, protocol.OperationCancelOrder, kiwarav1.OrderOperation_ORDER_OPERATION_CANCEL)
	require.EqualValues(t, protocol.OperationReplaceOrder, kiwarav1.OrderOperation_ORDER_OPERATION_REPLACE)
}
