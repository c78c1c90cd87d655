package state

import (
	"fmt"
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

// checkFalseWithdrawal places an order under firstRules, and checks a state that marks it as withdrawn after batchCount batches under lastRules.
func checkFalseWithdrawal(t *testing.T, firstRules, lastRules protocol.RulesVersion, batchCount int) error {
	const trader = 2
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RulesVersion = firstRules
	generator, state := ledgertest.NewGenerator(t, genesis, 1), New(Config{Genesis: genesis, Shards: allShards})
	protocoltest.Amend(generator.Network, 3, protocol.SetParameters("rules_version", fmt.Sprint(lastRules)))
	order := protocol.Order{ClientOrderID: 1, Account: 2 * trader, TimeInForce: protocol.GoodTillTime, ExpiryMS: 1 << 40, Price: 1, Quantity: 1}
	applyAndCheckRoots(t, generator, state, map[protocol.TraderID][]protocol.Operation{trader: {{Kind: protocol.OperationPlaceOrder, Order: order}}})
	for range batchCount {
		require.NoError(t, state.Apply(generator.ClearOperations(nil)))
	}
	applyAndCheckRoots(t, generator, state, nil)
	orderCount := 0
	err := generator.CertifyState().CheckShards(generator.Network, allShards, func(visitor shardstate.Visitor) error {
		return state.TakeSnapshot(nil).Scan(len(allShards), withdrawingVisitor{visitor, &orderCount})
	})
	require.Equal(t, 1, orderCount)
	return err
}

func TestRootsCoverWhetherAnOrderIsWithdrawn(t *testing.T) {
	require.ErrorIs(t, checkFalseWithdrawal(t, protocol.Rules4, protocol.Rules4, 1), shardstate.ErrMismatch)
	require.ErrorIs(t, checkFalseWithdrawal(t, protocol.Rules3, protocol.Rules4, 1), shardstate.ErrMismatch)
	require.NoError(t, checkFalseWithdrawal(t, protocol.Rules3, protocol.Rules3, 1), "the roots of rules 3 never change")
}

func TestRootsCoverWhetherAnOrderOfRules2IsWithdrawnAfterTheTransition(t *testing.T) {
	require.ErrorIs(t, checkFalseWithdrawal(t, protocol.Rules2, protocol.Rules4, protocol.WithdrawalTransitionBatches+1), shardstate.ErrMismatch)
}

func TestRootsCoverWhetherAnOrderOfRules2IsWithdrawn(t *testing.T) {
	err := checkFalseWithdrawal(t, protocol.Rules2, protocol.Rules4, 1)
	knownissue.ExpectFailure(t, 130, func(t testing.TB) { require.Error(t, err) })
}
