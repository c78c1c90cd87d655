package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
)

// The matchers stay connected, but no marker is finalized, while a client keeps sending cancels.
func TestChunksAndResendsStayBoundedThroughAStall(t *testing.T) {
	t.Parallel()
	const periodCount, period, maxChunkCount, maxCopiesPerSecond = 6, 10 * time.Second, 64, 24
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	client.settleOperations(1, newOrder(1, 1, protocol.SideBuy))
	isSent, copyCount := map[string]bool{}, 0
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == node.KindChunk && packet.From == node.Gateway(0) && packet.To == node.Matcher(0) {
			if isSent[string(packet.Payload)] {
				copyCount++
			}
			isSent[string(packet.Payload)] = true
		}
		return packet.From.Role != node.RoleMatcher || packet.To.Role != node.RoleMatcher
	}
	first := client.submitEnvelope(client.sealOperations(1, newCancel(1)))
	for range periodCount {
		copyCount = 0
		for end := cluster.Now() + period; cluster.Now() < end; cluster.RunFor(5 * time.Millisecond) {
			client.submitEnvelope(client.sealOperations(1, newCancel(1)))
		}
		require.LessOrEqual(t, copyCount, maxCopiesPerSecond*int(period/time.Second))
	}
	require.LessOrEqual(t, len(isSent), maxChunkCount)
	require.Positive(t, copyCount)
	require.GreaterOrEqual(t, cluster.GetEnvironment(node.Matcher(0)).Counters["duplicate_chunks"], uint64(copyCount))

	cluster.Intercept = nil
	require.Equal(t, protocol.VerdictAdmitted, client.waitForVerdict(first).Code)
}
