package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestSaturatedGatewayRefusesNewClientsAndServesItsOwn(t *testing.T) {
	cluster, isSaturated := gatewaytest.StartCluster(t), false
	cluster.Gateways[0].MonitorSaturation(func() bool { return isSaturated })
	own, standby, promoted := connectClient(t, cluster, 0, 1), connectClient(t, cluster, 0), connectClient(t, cluster, 0)
	for _, client := range []*testClient{standby, promoted} {
		client.callGateway(cluster.NewAuthenticate(client.hello, 2, gatewaytest.DeriveTraderKey(2)).GetAuthenticate())
	}

	cluster.RunFor(cluster.Network.Parameters.BatchInterval())
	isSaturated = true
	probeFailure, refused := standby.callGateway(&kiwarav1.GetProgress{}).GetError(), connectClient(t, cluster, 0)
	require.True(t, refused.closed)
	for _, failure := range []*kiwarav1.Error{probeFailure, refused.replies[0][len(refused.replies[0])-1].GetError()} {
		require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, failure.GetCode())
		require.Positive(t, failure.RetryAfterMs)
	}
	sealed := own.submitEnvelope(own.sealBuy(1))
	own.revealEnvelope(sealed, own.waitForVerdict(sealed).Batch)
	own.waitForOutcome(sealed)
	promoted.sendRequest(&kiwarav1.Subscribe{Traders: []uint32{2}})
	for _, served := range []*testClient{promoted, own} {
		require.NotNil(t, served.callGateway(&kiwarav1.GetProgress{}).GetProgress())
	}

	isSaturated = false
	require.NotNil(t, standby.callGateway(&kiwarav1.GetProgress{}).GetProgress(), "the standby needs no new handshake")
	require.False(t, connectClient(t, cluster, 0, 2).closed)
}

func TestAnonymousSessionStopsLoggingInAtItsFirstReadOrFifthMessage(t *testing.T) {
	const freeRequestCount = 4
	cluster := gatewaytest.StartCluster(t)
	prober, reader := connectClient(t, cluster, 0), connectClient(t, cluster, 0)
	for range freeRequestCount {
		prober.callGateway(&kiwarav1.GetProgress{})
	}
	require.True(t, prober.session.MayBeLoggingIn())
	prober.callGateway(&kiwarav1.GetProgress{})
	require.False(t, prober.session.MayBeLoggingIn())
	reader.callGateway(&kiwarav1.Subscribe{Tickers: true})
	require.False(t, reader.session.MayBeLoggingIn())
}
