package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

func TestProofsPrintRejectionsClosuresKeysAndLimits(t *testing.T) {
	keyPrefix := "key=" + strings.Repeat("0", 64)
	scope := &client.KeyScope{FirstAccount: 2, LastAccount: 3, Instruments: []client.InstrumentID{0, 4}, MaxOrderValue: 50000, ExpiryMS: 9000}
	for expected, record := range map[string]*client.Record{
		"order=7 operation=place_order result=would_cross ": {
			Kind: client.RecordOrderRejected, Rejection: client.OrderRejection{ClientOrderID: 7, Operation: protocol.OperationPlaceOrder, Code: client.ResultWouldCross},
		},
		"order=7 reason=expired lots=5 ": {
			Kind: client.RecordOrderClosed, Closure: client.OrderClosure{ClientOrderID: 7, Reason: protocol.CloseExpired, Remaining: 5},
		},
		"limit=unique_order_ids value=5000 ": {
			Kind: client.RecordLimitChanged, Limit: client.Limit{Kind: protocol.LimitUniqueOrderIDs, Value: 5000},
		},
		keyPrefix + " trade_only=false read_only=true ": {
			Kind: client.RecordKeyRevoked, Key: client.TraderKey{ReadOnly: true},
		},
		keyPrefix + " trade_only=true read_only=false first_account=2 last_account=3 instruments=[0 4] max_order_value_units=50000 expiry_ms=9000 ": {
			Kind: client.RecordKeyAdded, Key: client.TraderKey{TradeOnly: true, Scope: scope},
		},
	} {
		_, details := describeRecord(record)
		require.Equal(t, expected, details.String())
	}
}
