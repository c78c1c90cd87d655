package gateway_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestGatewayStartsAfterItsKeyHasSignedTheLargestIncarnation(t *testing.T) {
	for _, incarnation := range []uint64{math.MaxUint64, protocol.ComputeMaxIncarnation(0)} {
		cluster := gatewaytest.StartCluster(t)
		chunk := protocol.NewCommitChunk(cluster.Network, protocoltest.DeriveKey("gateway", 0), protocol.ChunkHeader{Incarnation: incarnation}, nil)
		for matcher := range cluster.Network.Matchers {
			cluster.SendMessage(node.Gateway(0), node.Matcher(matcher), node.Message{Kind: node.KindChunk, Payload: chunk.Encoded})
		}
		cluster.RunFor(time.Second)
		cluster.WaitUntil("the limit has grown", func() bool {
			return protocol.ComputeMaxIncarnation(getDetails(cluster, 0).CutBatch) > protocol.ComputeMaxIncarnation(0)
		})
		cluster.StartGateway(0)
		client := connectClient(t, cluster, 0, 1)
		sealed := client.submitEnvelope(client.sealBuy(1))
		cluster.RunFor(2 * time.Second)
		require.Equal(t, protocol.VerdictAdmitted, client.verdicts[sealed.id].Code, "incarnation %#x", incarnation)
	}
}
