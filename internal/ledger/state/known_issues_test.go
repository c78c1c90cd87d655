package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// withdrawingVisitor marks each order as withdrawn, and counts the orders.
type withdrawingVisitor struct {
	shardstate.Visitor
	orderCount *int
}

func (v withdrawingVisitor) VisitOrder(trader protocol.TraderID, order *ledgerrpc.OpenOrder) {
	changed := *order
	changed.IsWithdrawn = true
	*v.orderCount++
	v.Visitor.VisitOrder(trader, &changed)
}

func TestRootsCoverWhetherAnOrderIsWithdrawn(t *testing.T) {
	const trader = 2
	genesis := protocoltest.NewGenesis()
	generator, state := ledgertest.NewGenerator(t, genesis, 1), New(Config{Genesis: genesis, Shards: allShards})
	order := protocol.Order{ClientOrderID: 1, Account: 2 * trader, TimeInForce: protocol.GoodTillTime, ExpiryMS: 1 << 40, Price: 1, Quantity: 1}
	applyAndCheckRoots(t, generator, state, map[protocol.TraderID][]protocol.Operation{trader: {{Kind: protocol.OperationPlaceOrder, Order: order}}})
	orderCount := 0
	err := generator.CertifyState().CheckShards(allShards, func(visitor shardstate.Visitor) error {
		return state.TakeSnapshot(nil).Scan(len(allShards), withdrawingVisitor{visitor, &orderCount})
	})
	require.Equal(t, 1, orderCount)
	knownissue.ExpectFailure(t, 130, func(t testing.TB) { require.Error(t, err) })
}
