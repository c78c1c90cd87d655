package state

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// applyAndCheckRoots compares the ledger's state with the exchange's after each batch. A difference
// that a trader could cause would stop every ledger node.
func applyAndCheckRoots(t *testing.T, generator *ledgertest.Generator, state *State, operations map[protocol.TraderID][]protocol.Operation) {
	require.NoError(t, state.Apply(generator.ClearOperations(operations)))
	scan := func(visitor shardstate.Visitor) error { return state.TakeSnapshot(nil).Scan(len(allShards), visitor) }
	require.NoError(t, generator.CertifyState().CheckShards(allShards, scan))
}

func TestRandomOperationsGiveTheRootsOfTheExchange(t *testing.T) {
	for seed := range uint64(4) {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.RulesVersion = protocol.Rules1
		generator, state := ledgertest.NewGenerator(t, genesis, seed), New(Config{Genesis: genesis, Shards: allShards})
		protocoltest.Amend(generator.Network, 1+20*seed, protocol.SetParameters("rules_version", "2"))
		protocoltest.Amend(generator.Network, 100, protocol.SetParameters("rules_version", "3"))
		source := protocoltest.OperationSource{Random: rand.New(rand.NewPCG(seed, 1))}
		for batch := range 150 {
			operations := map[protocol.TraderID][]protocol.Operation{}
			for trader := range protocol.TraderID(protocoltest.TraderCount) {
				count := source.Random.IntN(12)
				if batch%25 == int(trader) {
					count = 5000 // These events need parts.
				}
				for range count {
					operations[trader] = append(operations[trader], source.DrawOperation(trader, int64(200*batch)))
				}
				if generator.Network.RulesAt(uint64(batch)) >= protocol.Rules2 {
					operations[trader] = append(operations[trader], source.DrawRules2Operation(trader))
				}
			}
			applyAndCheckRoots(t, generator, state, operations)
		}
	}
}

func TestMassCloseOverSeveralBatchesGivesTheRootsOfTheExchange(t *testing.T) {
	const trader, orderCount = 2, 60_000
	genesis := protocoltest.NewGenesis()
	generator, state := ledgertest.NewGenerator(t, genesis, 1), New(Config{Genesis: genesis, Shards: allShards})
	var orders []protocol.Operation
	for id := range uint64(orderCount) {
		order := protocol.Order{ClientOrderID: id, Account: 2 * trader, TimeInForce: protocol.GoodTillTime, ExpiryMS: 1 << 40, Price: 1, Quantity: 1}
		orders = append(orders, protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: order})
	}
	cancelAll := []protocol.Operation{{Kind: protocol.OperationCancelAll}}
	var orderCounts []int
	for _, operations := range [][]protocol.Operation{orders, cancelAll, orders[orderCount-100:], orders[:100], cancelAll, nil, nil} {
		applyAndCheckRoots(t, generator, state, map[protocol.TraderID][]protocol.Operation{trader: operations})
		orderCounts = append(orderCounts, state.orders.findSet(trader).countOrders())
	}
	require.Equal(t, orderCount, orderCounts[0])
	require.Positive(t, orderCounts[1])
	require.Zero(t, orderCounts[6])
}
