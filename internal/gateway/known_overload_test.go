package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/lab/knownissue"
)

// Beyond its packet rate, a gateway takes ever longer to serve its sockets while its processors are idle.
func TestGatewayWhoseSocketsFallBehindLimitsItsTraders(t *testing.T) {
	const batchCount = 20
	cluster := gatewaytest.StartCluster(t)
	client, interval := connectClient(t, cluster, 0, 1), cluster.Network.Parameters.BatchInterval()
	for range batchCount {
		client.writeDelay += interval
		client.readDelay += interval
		sealed := client.submitEnvelope(client.sealBuy(1))
		client.revealEnvelope(sealed, client.waitForVerdict(sealed).Batch)
	}
	knownissue.ExpectFailure(t, 407, func(t testing.TB) { require.True(t, getDetails(cluster, 0).Congested) })
}
