package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// No node's index selects a source at its own site.
func TestSlicesAndQueriesStayAtTheirSiteAndASilentSourceDelaysNoBatch(t *testing.T) {
	const oneWayDelay = 20 * time.Millisecond
	genesis := protocoltest.NewGenesis()
	genesis.Sites = map[node.ID]string{
		node.Ledger(0): "ams", node.Matcher(4): "ams", node.Ledger(1): "fra", node.Matcher(5): "fra",
		node.Ledger(2): "lon", node.Matcher(6): "lon", node.Gateway(0): "lon",
	}
	h := newHarnessWithGenesis(t, genesis)
	var silentNode node.ID
	remoteCounts := map[node.Kind]int{}
	h.Intercept = func(packet *nodetest.Packet) bool {
		if genesis.Sites[packet.From] != genesis.Sites[packet.To] {
			packet.Delay = oneWayDelay
			remoteCounts[packet.Kind]++
		}
		return packet.From != silentNode
	}
	requireRead := func(timeout time.Duration) {
		startedAt := h.Now()
		_, err := h.readBalances(h.client.Feed.TakenBatch(), 2, 4, 5)
		require.NoError(t, err)
		require.Less(t, h.Now()-startedAt, timeout)
	}
	// Only the announcements and one copy of each excerpt cross sites.
	h.settleBatches(5, oneWayDelay*3/2)
	requireRead(oneWayDelay)
	require.Equal(t, 5, remoteCounts[ledgerrpc.KindExcerpt])
	require.Zero(t, remoteCounts[ledgerrpc.KindQuery])

	silentNode = node.Ledger(2)
	h.settleBatches(5, oneWayDelay*3/2)
	requireRead(3 * oneWayDelay)

	silentNode = node.ID{}
	h.settleBatches(12, oneWayDelay*3/2)
	requireRead(oneWayDelay)
}
