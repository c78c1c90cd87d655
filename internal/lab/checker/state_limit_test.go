package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// With a state limit of 1 MiB, a default limit allows 64 KiB beyond its guaranteed value.
const (
	guaranteedOrders, shareOrders       = 64, 128
	guaranteedMovements, shareMovements = 64, 512
	guaranteedUniqueIDs, shareUniqueIDs = 256, 819
)

func newRecorderWithSmallState(t *testing.T, changeGenesis func(*protocol.Genesis)) *recorder {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.StateLimitMiB = 1
	changeGenesis(genesis)
	return newRecorder(t, genesis, 0)
}

// countAccepted sends a full envelope of the operations that build returns for new IDs, and counts those that succeed.
func (r *recorder) countAccepted(trader protocol.TraderID, build func(id uint64, account protocol.AccountID) protocol.Operation) int {
	operations := make([]protocol.Operation, protocol.MaxBodyOperations)
	for i := range operations {
		operations[i] = build(r.nonce<<16+uint64(i)+1, protocol.AccountID(2*trader))
	}
	results := r.applyOperations(trader, operations...)
	require.Subset(r.t, []protocol.ResultCode{protocol.ResultOK, protocol.ResultLimitExceeded}, results)
	return len(slices.DeleteFunc(slices.Clone(results), func(code protocol.ResultCode) bool { return code != protocol.ResultOK }))
}

func buildRestingOrder(id uint64, account protocol.AccountID) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
		ClientOrderID: id, Account: account, TimeInForce: protocol.GoodTillCancelled, Price: 1, Quantity: 1,
	}}
}

func buildUniqueOrder(id uint64, account protocol.AccountID) protocol.Operation {
	operation := buildRestingOrder(id, account)
	operation.Kind, operation.Order.TimeInForce = protocol.OperationPlaceUniqueOrder, protocol.OneBatch
	return operation
}

func buildTransfer(id uint64, account protocol.AccountID) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationTransfer, Account: account, Destination: account + 1, Amount: 1, MovementID: id}
}

func buildIssuance(id uint64, _ protocol.AccountID) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationIssue, Destination: readAccount, Amount: 1, MovementID: id}
}

func TestOneTradersStateLowersNoOtherLimit(t *testing.T) {
	r := newRecorderWithSmallState(t, func(*protocol.Genesis) {})
	for trader := protocol.TraderID(1); trader <= 2; trader++ {
		var uniqueCount, movementCount, orderCount int
		for range 10 {
			uniqueCount += r.countAccepted(trader, buildUniqueOrder)
			movementCount += r.countAccepted(trader, buildTransfer)
		}
		for range 3 {
			orderCount += r.countAccepted(trader, buildRestingOrder)
		}
		require.Equal(t, guaranteedUniqueIDs+shareUniqueIDs, uniqueCount, "trader %d", trader)
		require.Equal(t, guaranteedMovements+shareMovements, movementCount, "trader %d", trader)
		require.Equal(t, guaranteedOrders+shareOrders, orderCount, "trader %d", trader)
	}
	require.Empty(t, r.check().Violations)
}

func TestProvisionedStateLowersNoDefaultLimit(t *testing.T) {
	const provisionedLimit, envelopeCount = 1 << 20, 16
	r := newRecorderWithSmallState(t, func(genesis *protocol.Genesis) { genesis.Traders[1].OpenOrders = provisionedLimit })
	setLimit := func(kind protocol.LimitKind, value uint32) {
		r.applyOperations(0, protocol.Operation{Kind: protocol.OperationSetLimit, Trader: 1, Limit: protocol.Limit{Kind: kind, Value: value}})
	}
	setLimit(protocol.LimitUniqueOrderIDs, provisionedLimit)
	setLimit(protocol.LimitMovementIDs, provisionedLimit)
	for range envelopeCount {
		accepted := []int{
			r.countAccepted(1, buildRestingOrder), r.countAccepted(1, buildUniqueOrder), r.countAccepted(1, buildTransfer), r.countAccepted(0, buildIssuance),
		}
		require.Equal(t, slices.Repeat([]int{protocol.MaxBodyOperations}, len(accepted)), accepted)
	}
	require.Equal(t, guaranteedOrders+shareOrders, r.countAccepted(2, buildRestingOrder))

	setLimit(protocol.LimitOpenOrders, 0)
	require.Equal(t, guaranteedOrders, r.countAccepted(3, buildRestingOrder), "the orders count once their limit is the default again")
	require.Empty(t, r.check().Violations)
}

// Each trader takes all that its limits allow, which at first is a quarter of the state limit.
func TestLimitsFallAsManyTradersFillTheState(t *testing.T) {
	r := newRecorderWithSmallState(t, func(*protocol.Genesis) {})
	var movementCounts []int
	for trader := protocol.TraderID(1); trader < protocoltest.TraderCount; trader++ {
		movementCounts = append(movementCounts, r.countAccepted(trader, buildTransfer))
		for range 6 {
			r.countAccepted(trader, buildUniqueOrder)
		}
		r.countAccepted(trader, buildRestingOrder)
	}
	require.Equal(t, slices.Repeat([]int{guaranteedMovements + shareMovements}, 4), movementCounts[:4])
	require.Equal(t, guaranteedMovements, movementCounts[len(movementCounts)-1])
	require.Empty(t, r.check().Violations)
}
