package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// slowLoop runs the callback of a queue's task after delay, as a loop with long rounds does.
type slowLoop struct {
	node.Loop
	delay time.Duration
}

func (l *slowLoop) NewQueue() node.Queue { return l }

func (l *slowLoop) Run(work, done func()) { l.After(l.delay, func() { l.Loop.Run(work, done) }) }

func TestGatewayWithSlowRoundsFollowsTheCuts(t *testing.T) {
	const roundBatches, batchCount = 3, 100
	cluster := gatewaytest.StartCluster(t)
	main := &slowLoop{}
	cluster.StartNode(node.Gateway(0), func(environment *nodetest.Environment) node.Core {
		main.Loop = node.NewSharedLoop(environment)
		loops := &gateway.Loops{Main: main, Read: node.NewSharedLoop(environment), Sessions: []node.Loop{node.NewSharedLoop(environment)}}
		cluster.Gateways[0] = gateway.New(environment, gateway.Config{Network: cluster.Network, Key: protocoltest.DeriveKey("gateway", 0), Loops: loops})
		return cluster.Gateways[0]
	})
	cluster.WaitUntil("the gateway is ready", func() bool { return cluster.Gateways[0].Status().Ready })
	client, interval := connectClient(t, cluster, 0, 1), cluster.Network.Parameters.BatchInterval()
	main.delay = roundBatches * interval
	var envelopes []*sealedEnvelope
	for range batchCount {
		envelopes = append(envelopes, client.submitEnvelope(client.sealBuy(1)))
		cluster.RunFor(interval)
		details := getDetails(cluster, 0)
		require.GreaterOrEqual(t, details.CutBatch+2*roundBatches+1, details.Watermark)
	}
	for _, sealed := range envelopes {
		require.Equal(t, protocol.VerdictAdmitted, client.waitForVerdict(sealed).Code)
	}
	require.False(t, client.closed)
}
