package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Replica 0 is paused, and the others announce an old batch: one is behind, and one was restored.
func TestRestartedGatewayWaitsWhileASettledBatchMayBeHidden(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t)
	cluster.RunFor(time.Second)
	settledBatch := connectClient(t, cluster, 0, 1).settleOperations(1, newOrder(1, 1, protocol.SideBuy))
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == ledgerrpc.KindProgress {
			packet.Message = ledgerrpc.Progress{DurableBatch: settledBatch - 4}.Message()
		}
		return packet.From != node.Ledger(0)
	}
	cluster.LaunchGateway(0)
	isReady := func() bool { return cluster.Gateways[0].Status().Ready }
	require.False(t, cluster.RunUntil(5*time.Second, isReady))
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, connectClient(t, cluster, 0).waitForClose())

	cluster.Intercept = nil
	cluster.WaitUntil("the gateway is ready", isReady)
	require.GreaterOrEqual(t, getDetails(cluster, 0).Watermark, settledBatch)
}

// restartWithStaleReplicas restarts the gateway while every replica announces the batch lagBatches before the
// watermark, as one of release 0.4.0 does after read errors at the end of its log. It reports whether the gateway becomes ready.
func restartWithStaleReplicas(cluster *gatewaytest.Cluster, lagBatches uint64) bool {
	cluster.WaitUntil("20 batches have settled", func() bool { return getDetails(cluster, 0).Watermark >= 20 })
	staleBatch := getDetails(cluster, 0).Watermark - lagBatches
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == ledgerrpc.KindProgress && packet.To == node.Gateway(0) {
			packet.Message = ledgerrpc.Progress{DurableBatch: staleBatch}.Message()
		}
		return true
	}
	cluster.LaunchGateway(0)
	return cluster.RunUntil(time.Second, func() bool { return cluster.Gateways[0].Status().Ready })
}

func TestRestartedGatewayServesNoBatchBeforeOneThatACutProvesSettled(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t)
	require.False(t, restartWithStaleReplicas(cluster, cluster.Network.Parameters.MaxUnsettledBatches+2))
	require.Contains(t, cluster.Gateways[0].Status().Reason, "has settled")

	cluster.Intercept = nil
	cluster.WaitUntil("the gateway is ready", func() bool { return cluster.Gateways[0].Status().Ready })
}

func TestOwnCutFollowsARequestOnlyWhileTheGatewayReachesTheMatchers(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0)
	for _, reachesMatchers := range []bool{true, false} {
		cluster.RunFor(time.Second)
		cluster.Intercept = func(packet *nodetest.Packet) bool { return reachesMatchers || packet.Kind != node.KindChunk }
		requestedAt := cluster.Now()
		before := client.callGateway(&kiwarav1.GetProgress{OwnCut: true}).GetProgress()
		cluster.RunFor(time.Second)
		after := client.callGateway(&kiwarav1.GetProgress{OwnCut: true}).GetProgress().OwnCut
		require.Equal(t, reachesMatchers, after.Batch > before.CutBatch)
		require.Equal(t, reachesMatchers, after.ChunkAgeUs <= uint64((cluster.Now()-requestedAt).Microseconds()))
	}
}

func TestGatewayRestartsWhileALedgerNodeIsDown(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	cluster.StopNode(node.Ledger(0))
	cluster.StartGateway(0)
	connectClient(t, cluster, 0, 1).settleOperations(1, newOrder(1, 1, protocol.SideBuy))
}

func TestGatewayIsNotReadyWhileOrdersCannotSettle(t *testing.T) {
	for name, injectFault := range map[string]func(*gatewaytest.Cluster, int){
		"ledger nodes stopped": func(cluster *gatewaytest.Cluster, index int) { cluster.StopNode(node.Ledger(index)) },
		"matchers stopped":     func(cluster *gatewaytest.Cluster, index int) { cluster.StopNode(node.Matcher(index)) },
		"all peers paused": func(cluster *gatewaytest.Cluster, _ int) {
			cluster.Intercept = func(*nodetest.Packet) bool { return false }
		},
	} {
		cluster := gatewaytest.StartCluster(t)
		client := connectClient(t, cluster, 0, 1)
		for index := range 3 {
			injectFault(cluster, index)
		}
		cluster.RunFor(3 * time.Second)
		require.False(t, cluster.Gateways[0].Status().Ready, name)
		require.False(t, client.closed, name)
		status := client.callGateway(&kiwarav1.GetNetworkStatus{}).GetNetworkStatus()
		require.Equal(t, name != "matchers stopped", status.UnreachableShard != nil, name)
	}
}

// The gateway cannot tell stopped nodes from those behind a partition.
func TestGatewayClosesSessionsOnceBatchesCanSettleWithoutIt(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	for _, id := range []node.ID{node.Ledger(0), node.Ledger(1), node.Matcher(0), node.Matcher(1), node.Matcher(2), node.Matcher(3)} {
		cluster.StopNode(id)
	}
	cluster.RunFor(3 * time.Second)
	require.False(t, client.closed, "four matchers are no quorum")
	cluster.StopNode(node.Matcher(4))
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, client.waitForClose())
	require.Contains(t, cluster.Gateways[0].Status().Reason, "may be out of date")
}

func TestNetworkStatusListsSuspendedMatchers(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0)
	cluster.StopNode(node.Matcher(1))
	cluster.GetEnvironment(node.Gateway(0)).SuspendPeer(node.Matcher(2), nil)
	require.Equal(t, []uint32{2}, client.callGateway(&kiwarav1.GetNetworkStatus{}).GetNetworkStatus().SuspendedMatchers)
}

func TestGatewayServesItsLastBatchWhileEveryMatcherIsStopped(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	settledBatch := client.settleOperations(1, newOrder(1, 1, protocol.SideBuy))
	for index := range cluster.Network.Matchers {
		cluster.StopNode(node.Matcher(index))
	}
	cluster.RunFor(time.Minute)
	require.False(t, cluster.Gateways[0].Status().Ready)
	for _, reader := range []*testClient{client, connectClient(t, cluster, 0, 1)} {
		orders := reader.callGateway(&kiwarav1.GetOpenOrders{Trader: 1}).GetOpenOrders()
		require.GreaterOrEqual(t, orders.GetBatch(), settledBatch)
		require.Len(t, orders.GetOrders(), 1)
	}
}

func TestGatewayWithoutMatchersClosesSessionsOnlyWhileBatchesSettle(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		return packet.From.Role != node.RoleMatcher || packet.To != node.Gateway(0)
	}
	for index := range cluster.Network.Matchers {
		cluster.Gateways[0].HandleConnection(node.Matcher(index), false)
	}
	cluster.RunFor(2 * cluster.Network.Parameters.BatchInterval())
	require.True(t, client.closed)

	for index := range cluster.Network.Matchers {
		cluster.StopNode(node.Matcher(index))
	}
	cluster.RunFor(3 * time.Second)
	progress := connectClient(t, cluster, 0, 1).callGateway(&kiwarav1.GetProgress{}).GetProgress()
	require.Equal(t, getDetails(cluster, 1).Watermark, progress.GetSettledBatch())
}
