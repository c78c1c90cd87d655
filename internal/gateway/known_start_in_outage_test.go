package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// A gateway that starts while only the ledger runs should serve the last settled batch.
func TestGatewayThatStartsWhileEveryMatcherIsStoppedServesReads(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	settledBatch := connectClient(t, cluster, 0, 1).settleOperations(1, newOrder(1, 1, protocol.SideBuy))
	for index := range cluster.Network.Matchers {
		cluster.StopNode(node.Matcher(index))
	}
	cluster.LaunchGateway(0)
	cluster.RunFor(10 * time.Second)
	require.GreaterOrEqual(t, getDetails(cluster, 0).Watermark, settledBatch)

	reader := connectClient(t, cluster, 0)
	knownissue.ExpectFailure(t, 1216, func(t testing.TB) {
		require.False(t, reader.closed, "the gateway has closed the session: %v", reader.replies[0])
		depth := reader.callGateway(&kiwarav1.GetDepth{}).GetDepth()
		require.GreaterOrEqual(t, depth.GetBatch(), settledBatch)
		require.Len(t, depth.GetBids(), 1)
	})
}
