package matcher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
)

// No matcher gets both branches from the gateway. With isFetchDelayed, none can fetch the other branch before the cut is finalized.
func TestForkedChunkChainIsRecordedAsEvidence(t *testing.T) {
	t.Parallel()
	for _, isFetchDelayed := range []bool{false, true} {
		c := newTestCluster(t)
		c.requireTrading()
		gateway, proposedCut := c.gateways[1], c.matchers[0].orderer.ProposedCut()
		otherBranch := protocol.NewCommitChunk(c.network, gateway.key, gateway.header, nil)
		c.dropPackets(func(packet *nodetest.Packet) bool {
			if packet.From == node.Gateway(1) && packet.Kind == node.KindChunk && packet.To.Index >= 5 {
				packet.Payload = otherBranch.Encoded
			}
			return isFetchDelayed && packet.Kind == peers.KindChunkRequest && c.matchers[0].orderer.Finalized().CutBatch <= proposedCut
		})
		gateway.placeOrder()
		c.settleBatches(3)

		c.restartMatchers(6)
		evidence := c.matchers[6].collectDetails().Evidence
		require.Len(t, evidence, 1)
		require.Equal(t, node.Gateway(1), evidence[0].Node)
		require.Equal(t, "signed two commit chunks at sequence 0 of incarnation 1", evidence[0].Description)
		audited, err := replay.OpenDirectory(c.genesis, c.network, c.disks[6].Root())
		require.NoError(t, err)
		require.Equal(t, []certify.Evidence{evidence[0]}, audited.Evidence)
	}
}
