package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// A trader should get the outcome list that confirms its expiry, however many lists a few other traders request.
func TestOutcomeListsOfAFewTradersRefuseNoOtherTrader(t *testing.T) {
	const heavyTraderCount, queriesPerTrader = 6, 8
	cluster := gatewaytest.StartCluster(t)
	light := connectClient(t, cluster, 0, 1)
	lastBatch := light.settleOperations(1, newOrder(1, 1, protocol.SideBuy))
	var heavyClients []*testClient
	for index := range uint32(heavyTraderCount) {
		heavyClients = append(heavyClients, connectClient(t, cluster, 0, 2+index))
	}
	for index, heavy := range heavyClients {
		for range queriesPerTrader {
			heavy.sendRequest(&kiwarav1.GetHistory{Trader: uint32(2 + index), LastBatch: lastBatch, SignedOutcomes: true})
		}
	}
	reply := light.callGateway(&kiwarav1.GetHistory{Trader: 1, LastBatch: lastBatch, SignedOutcomes: true})
	knownissue.ExpectFailure(t, 1219, func(t testing.TB) {
		require.NotEmpty(t, reply.GetHistory().GetOutcomeLists(), "the reply is %v", reply)
	})
}
