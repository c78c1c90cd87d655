package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
)

// The client reveals as soon as it has read what the outage has left in its socket.
func TestLateRevealBehindASmallBacklogOfAnOutageIsExcused(t *testing.T) {
	const backlogBytes = 400 << 10
	s := startMissScenario(t)
	s.stopSettlement(backlogBytes, time.Second)
	sealed := s.trader.submitEnvelope(s.trader.sealBuy(1))
	batch := s.trader.waitForVerdict(sealed).Batch
	s.RunFor(2 * s.Network.Parameters.RevealWindow())
	s.trader.revealEnvelope(sealed, batch)
	s.observer.waitForOutcome(sealed)
	knownissue.ExpectFailure(t, 409, func(t testing.TB) {
		require.EqualValues(t, 1, s.GetEnvironment(node.Matcher(0)).Counters["excused_misses"])
	})
}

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
