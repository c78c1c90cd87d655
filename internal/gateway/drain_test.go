package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
)

func TestDrainCompletesAcceptedEnvelopesAndIgnoresNewOnes(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client, draining := connectClient(t, cluster, 0, 1), cluster.Gateways[0]
	accepted := client.submitEnvelope(client.sealBuy(1))
	isDrained := false
	draining.Drain(func() { isDrained = true })
	client.submitEnvelope(client.sealBuy(1))
	require.Equal(t, 1, getDetails(cluster, 0).PendingEnvelopes)
	require.False(t, draining.Status().Ready)

	client.revealEnvelope(accepted, client.waitForVerdict(accepted).Batch)
	require.False(t, isDrained)
	client.requireApplied(accepted)
	cluster.RunFor(time.Second)
	require.True(t, isDrained)
	require.True(t, client.session.IsClosed())
}
