package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
)

// The closure is of an order whose opening the key did not get.
func TestTradeOnlyKeyGetsNoClosureOfAnotherAccount(t *testing.T) {
	key := &protocol.TraderKey{TradeOnly: true, Scope: &protocol.KeyScope{FirstAccount: 3, LastAccount: 3}}
	var selected Selection
	require.False(t, selected.selectsAccount(&protocol.Record{Kind: protocol.RecordOrderOpened, Order: protocol.Order{ClientOrderID: 7, Account: 2}}, key))
	closure := &protocol.Record{Kind: protocol.RecordOrderClosed, Closure: protocol.OrderClosure{ClientOrderID: 7}}
	knownissue.ExpectFailure(t, 3208, func(t testing.TB) { require.False(t, selected.selectsAccount(closure, key)) })
}
