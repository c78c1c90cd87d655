package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestStatusNamesOnlyMatchersThatACorrectOneDisputes(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	sendDispute := func(matcher int, dissenters ...uint8) {
		cluster.GetEnvironment(node.Matcher(matcher)).Send(node.Gateway(0), node.Message{Kind: node.KindDispute, Payload: protocol.Dispute{Dissenters: dissenters}.Encode()})
		cluster.RunFor(10 * time.Millisecond)
	}
	listDissenters := func() []uint32 {
		return client.callGateway(&kiwarav1.GetNetworkStatus{}).GetNetworkStatus().DisagreeingMatchers
	}
	fixture.CheckBytes(t, "dispute", protocol.Dispute{Dissenters: []uint8{3, 4}}.Encode())
	sendDispute(0, 3, 3, 3, 4, 255)
	sendDispute(1, 3, 4, 255)
	require.Empty(t, listDissenters())
	sendDispute(2, 3, 255)
	require.Equal(t, []uint32{3}, listDissenters())
	cluster.RunFor(time.Second)
	require.Empty(t, listDissenters())
}

func TestStatusNamesOnlyMatchersThatACorrectOneHasProvenFaulty(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	accuse := func(matcher int, accused ...uint8) *kiwarav1.NetworkStatus {
		payload := protocol.Dispute{Dissenters: accused, IsProven: true}.Encode()
		cluster.GetEnvironment(node.Matcher(matcher)).Send(node.Gateway(0), node.Message{Kind: node.KindDispute, Payload: payload})
		cluster.RunFor(time.Second)
		return client.callGateway(&kiwarav1.GetNetworkStatus{}).GetNetworkStatus()
	}
	accuse(0, 3, 3, 4)
	accuse(0, 3, 4)
	require.Empty(t, accuse(1, 3, 4).FaultyMatchers)
	status := accuse(2, 3)
	require.Equal(t, []uint32{3}, status.FaultyMatchers)
	require.Empty(t, status.DisagreeingMatchers)
	cluster.RunFor(10 * time.Second)
	require.Empty(t, accuse(2, 3).FaultyMatchers)
}
