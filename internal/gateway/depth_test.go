package gateway_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const bidLevelCount, askLevelCount, firstAskPrice = 60, 25, 100

// placeBook gives each level one lot from each of traders 1 and 2, which are on different shards.
func (c *testClient) placeBook() (bids, asks []*kiwarav1.Level) {
	for trader := protocol.TraderID(1); trader <= 2; trader++ {
		var operations []protocol.Operation
		bids, asks = nil, nil
		for index := range int64(bidLevelCount + askLevelCount) {
			side, price, levels := protocol.SideBuy, bidLevelCount-index, &bids
			if index >= bidLevelCount {
				side, price, levels = protocol.SideSell, firstAskPrice+index, &asks
			}
			operation := newOrder(trader, uint64(index), side)
			operation.Order.Price, operation.Order.Quantity, operation.Order.TimeInForce = price, 1, protocol.GoodTillCancelled
			operations, *levels = append(operations, operation), append(*levels, &kiwarav1.Level{Price: price, Quantity: 2})
		}
		c.settleOperations(trader, operations...)
	}
	return bids, asks
}

func TestDepthPagesStartAtAnyOffset(t *testing.T) {
	for _, rules := range []protocol.RulesVersion{protocol.Rules2, protocol.Rules3} {
		client := connectClient(t, gatewaytest.StartCluster(t, func(p *protocol.Parameters) { p.RulesVersion = rules }), 0, 1, 2)
		bids, asks := client.placeBook()
		batch := client.callGateway(&kiwarav1.GetDepth{}).GetDepth().Batch
		client.settleOperations(1, protocol.Operation{Kind: protocol.OperationCancelAll})
		for _, limit := range []int{1, 9, 10, 11, 25, 60} {
			for _, start := range []int{0, 1, 9, 10, 11, 20, 24, 25, 35, 59, 60, 1 << 31} {
				selectPage := func(levels []*kiwarav1.Level) []*kiwarav1.Level {
					return levels[min(start, len(levels)):min(start+limit, len(levels))]
				}
				expected := &kiwarav1.Depth{Batch: batch, Bids: selectPage(bids), Asks: selectPage(asks)}
				if start+limit < len(bids) {
					expected.NextOffset = new(uint32(start + limit))
				}
				requireEqualMessages(t, expected, client.callGateway(&kiwarav1.GetDepth{Batch: &batch, Offset: uint32(start), Limit: uint32(limit)}).GetDepth())
			}
		}
	}
}

func TestLaterDepthPagesReadNoEarlierLevel(t *testing.T) {
	const limit = 12
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1, 2)
	client.placeBook()
	var limits []int
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if query, err := ledgerrpc.DecodeQuery(packet.Payload); packet.Kind == ledgerrpc.KindQuery && err == nil && query.Kind != ledgerrpc.QueryListings {
			require.Equal(t, ledgerrpc.QueryLevels, query.Kind)
			limits = append(limits, query.Limit)
		}
		return true
	}
	for page := client.callGateway(&kiwarav1.GetDepth{Limit: limit}).GetDepth(); page.NextOffset != nil; {
		limits = nil
		page = client.callGateway(&kiwarav1.GetDepth{Batch: &page.Batch, Offset: *page.NextOffset, Limit: limit}).GetDepth()
		require.Equal(t, []int{limit + 1}, slices.Compact(limits))
	}
}

func TestBalanceReadsDoNotLoadTheCatalog(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 0, 1, 2)
	client.placeBook()
	request := &kiwarav1.GetBalances{Trader: 1, Accounts: []uint64{2}}
	before := client.callGateway(request).GetBalances()
	require.Positive(t, before.Balances[0].Reserved)
	client.settleOperations(0, protocol.Operation{Kind: protocol.OperationSetHalt, Instrument: 1, Halted: true})
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		query, err := ledgerrpc.DecodeQuery(packet.Payload)
		return packet.Kind != ledgerrpc.KindQuery || err != nil || query.Kind != ledgerrpc.QueryListings || len(query.Instruments) > 0
	}
	after := client.callGateway(request).GetBalances()
	require.NotNil(t, after)
	before.Batch = after.Batch
	requireEqualMessages(t, before, after)
}

func TestLargeTraderGetsItsReservationsFromOneReply(t *testing.T) {
	const envelopeCount, price, lots = 30, 3, 7
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	for envelope := range uint64(envelopeCount) {
		operations := make([]protocol.Operation, protocol.MaxBodyOperations)
		for i := range operations {
			operations[i] = newOrder(1, envelope<<32+uint64(i), protocol.SideBuy)
			operations[i].Order.Price, operations[i].Order.Quantity, operations[i].Order.TimeInForce = price, lots, protocol.GoodTillCancelled
		}
		client.settleOperations(1, operations...)
	}
	queryCount := 0
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if query, err := ledgerrpc.DecodeQuery(packet.Payload); packet.Kind == ledgerrpc.KindQuery && err == nil && query.Kind == ledgerrpc.QueryAccountOrders {
			queryCount++
		}
		return true
	}
	const roundedFee = 1
	balances := client.callGateway(&kiwarav1.GetBalances{Trader: 1, Accounts: []uint64{2}}).GetBalances().Balances
	require.EqualValues(t, envelopeCount*protocol.MaxBodyOperations*(price*lots+roundedFee), balances[0].Reserved)
	require.Equal(t, 1, queryCount)
}
