package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const deepCallCount, callAskPrice = 200, 100

// startDeepCalls lists markets in a call, whose crossed bids exceed the published levels.
func startDeepCalls(t *testing.T) *gatewaytest.Cluster {
	const administrator, trader, genesisInstrumentCount = 0, 1, 2
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, administrator, trader)
	var listings, orders []protocol.Operation
	for index := range deepCallCount {
		instrument := protocol.InstrumentID(genesisInstrumentCount + index)
		definition := protocol.Instrument{Symbol: fmt.Sprint("M", index), Base: 1, LotUnits: 1, TickUnits: 1}
		listings = append(listings, protocol.Operation{Kind: protocol.OperationListInstrument, NewInstrument: &definition},
			protocol.Operation{Kind: protocol.OperationSetMarket, Instrument: instrument, Setting: protocol.SettingCallUntilMS, Amount: 1 << 42})
		for level := range int64(1 + protocol.MaxDepthLevels) {
			operation := newOrder(trader, uint64(len(orders)), protocol.SideBuy)
			order := &operation.Order
			order.Instrument, order.Price, order.Quantity, order.TimeInForce = instrument, callAskPrice+level, 1, protocol.GoodTillCancelled
			if level == 0 {
				order.Side, order.Account = protocol.SideSell, order.Account+1
			}
			orders = append(orders, operation)
		}
	}
	client.settleOperations(administrator, listings...)
	for part := range slices.Chunk(orders, protocol.MaxBodyOperations) {
		client.settleOperations(trader, part...)
	}
	return cluster
}

func requireIndicativePrices(t *testing.T, reply *kiwarav1.ServerMessage) {
	priceCount := 0
	for _, market := range reply.GetMarkets().GetMarkets() {
		if market.Indicative.GetVolume() == 1 {
			priceCount++
		}
	}
	require.Equal(t, deepCallCount, priceCount, reply.GetError())
}

// Bug 3304.
func TestSharedReadOfAllMarketsIsNotChargedToItsFirstReader(t *testing.T) {
	cluster := startDeepCalls(t)
	for _, traders := range [][]uint32{{2}, nil} {
		client := connectClient(t, cluster, 0, traders...)
		for range 3 {
			cluster.RunFor(cluster.Network.Parameters.BatchInterval())
			requireIndicativePrices(t, client.callGateway(&kiwarav1.GetMarkets{}))
		}
		require.Zero(t, getCounter(cluster, "budget_waits"), "traders %v", traders)
	}
}

func TestSlowReadOfAllMarketsRunsAloneAndDelaysNoOtherQuery(t *testing.T) {
	const requestCount, levelDelay = 40, 100 * time.Millisecond
	cluster := startDeepCalls(t)
	client := connectClient(t, cluster, 0, 2)
	readBatches := map[uint64]bool{}
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if query, err := ledgerrpc.DecodeQuery(packet.Payload); packet.Kind == ledgerrpc.KindQuery && err == nil && query.Kind == ledgerrpc.QueryLevels {
			readBatches[query.Batch] = true
			packet.Delay += levelDelay
		}
		return true
	}
	minBatches := map[uint64]uint64{}
	for range requestCount {
		startTime := cluster.Now()
		batch := client.callGateway(&kiwarav1.GetMarket{}).GetMarket().GetBatch()
		require.Less(t, cluster.Now()-startTime, levelDelay)
		minBatches[client.sendRequest(&kiwarav1.GetMarkets{})] = batch
		cluster.RunFor(levelDelay / 5)
	}
	for requestID, minBatch := range minBatches {
		reply := client.waitForReply(requestID)
		requireIndicativePrices(t, reply)
		require.GreaterOrEqual(t, reply.GetMarkets().Batch, minBatch)
	}
	require.Len(t, readBatches, 2, "the requests that arrive during the first read share the second")
}
