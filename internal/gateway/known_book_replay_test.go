package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// A book stream that is behind should make the ledger read each batch about once, and not all later ones for each page.
func TestBookReplayReadsEachBatchOnce(t *testing.T) {
	const changeCount = 24
	cluster := gatewaytest.StartCluster(t)
	trader, lastBatch := connectClient(t, cluster, 0, 1), uint64(0)
	for orderID := range uint64(changeCount) {
		lastBatch = trader.settleOperations(1, newOrder(1, orderID+1, protocol.SideBuy))
	}
	cluster.StartGateway(1)
	readBatchCount := 0
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == ledgerrpc.KindReply && packet.To == node.Gateway(1) {
			reply, err := ledgerrpc.DecodeReply(packet.Payload)
			require.NoError(t, err)
			readBatchCount += len(reply.Entries)
		}
		return true
	}
	subscriber := connectClient(t, cluster, 1)
	streamID := subscriber.sendRequest(newBookSubscription(0))
	require.NotNil(t, subscriber.waitForReply(streamID).GetSubscribed())
	cluster.WaitUntil("the stream has caught up", func() bool {
		replies := subscriber.replies[streamID]
		return replies[len(replies)-1].GetSettledBatch().GetBatch() >= lastBatch
	})
	knownissue.ExpectFailure(t, 3302, func(t testing.TB) { require.LessOrEqual(t, readBatchCount, changeCount*5/4) })
}
