package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestLongScansWaitAtTheGatewayAndShortOnesDoNot(t *testing.T) {
	t.Parallel()
	const scansPerTrader, maxRunningScans, ledgerDelay = 2, 8, 2 * time.Second
	cluster := gatewaytest.StartCluster(t)
	cluster.RunFor(2 * ledgerrpc.RecentHistoryBatches * cluster.Network.Parameters.BatchInterval())
	sentFirstBatches := map[uint64]bool{}
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if query, err := ledgerrpc.DecodeQuery(packet.Payload); packet.Kind == ledgerrpc.KindQuery && err == nil && query.Kind.IsHistory() && query.BatchCount() > ledgerrpc.RecentHistoryBatches {
			sentFirstBatches[query.FirstBatch], packet.Delay = true, ledgerDelay
		}
		return true
	}
	var waitForReplies []func()
	for trader := range uint32(protocoltest.TraderCount - 1) {
		client := connectClient(t, cluster, 0, trader)
		for range scansPerTrader {
			requestID := client.sendRequest(&kiwarav1.GetHistory{Trader: trader, FirstBatch: uint64(len(waitForReplies) + 1)})
			waitForReplies = append(waitForReplies, func() { require.NotNil(t, client.waitForReply(requestID).GetHistory()) })
		}
	}
	const lastTrader = protocoltest.TraderCount - 1
	short := &kiwarav1.GetHistory{Trader: lastTrader, FirstBatch: 1, LastBatch: ledgerrpc.RecentHistoryBatches}
	require.NotNil(t, connectClient(t, cluster, 0, lastTrader).callGateway(short).GetHistory())
	require.Len(t, sentFirstBatches, maxRunningScans)
	for _, waitForReply := range waitForReplies {
		waitForReply()
	}
}

func TestLongScanDoesNotWaitForAnotherTradersBacklog(t *testing.T) {
	const backlogCount, ledgerDelay = 32, 100 * time.Millisecond
	cluster := gatewaytest.StartCluster(t)
	cluster.RunFor(2 * ledgerrpc.RecentHistoryBatches * cluster.Network.Parameters.BatchInterval())
	var startedScans []uint64
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if query, err := ledgerrpc.DecodeQuery(packet.Payload); packet.Kind == ledgerrpc.KindQuery && err == nil && query.Kind.IsHistory() && query.BatchCount() > ledgerrpc.RecentHistoryBatches {
			if packet.Delay = ledgerDelay; !slices.Contains(startedScans, query.FirstBatch) {
				startedScans = append(startedScans, query.FirstBatch)
			}
		}
		return true
	}
	other := connectClient(t, cluster, 0, 2)
	var clients []*testClient
	for range backlogCount {
		clients = append(clients, connectClient(t, cluster, 0, 1))
	}
	for index, client := range clients {
		client.sendRequest(&kiwarav1.GetHistory{Trader: 1, FirstBatch: uint64(index + 2)})
	}
	cluster.RunFor(ledgerDelay / 2)
	require.NotNil(t, other.callGateway(&kiwarav1.GetHistory{Trader: 2, FirstBatch: 1}).GetHistory())
	const maxRunningScans, clientCount = 8, 2
	require.Less(t, slices.Index(startedScans, 1), maxRunningScans+clientCount)
}
