package matcher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
)

func TestSpeculatedRevealThatNoReportListsHasNoEffect(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	order := c.gateways[0].placeOrder()
	order.isWithheld = true
	c.waitUntilAcknowledged(order)
	// Only matcher 0 receives the reveal, and no peer hears from it until the batch has settled.
	c.dropPackets(func(packet *nodetest.Packet) bool {
		return isMatcherIn(packet.From, 0) || (packet.Kind == node.KindChunk && !isMatcherIn(packet.To, 0))
	})
	c.gateways[0].revealOrder(order)
	require.False(t, c.waitUntilSettled(order))

	c.Intercept = nil
	c.requireInService(0)
	require.False(t, c.placedOrderIDs[order.envelope.Nonce])
}
