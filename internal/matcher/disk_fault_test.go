package matcher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
)

func TestTransientReadErrorsLoseNothing(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{"votes", "chunks", "snapshots"} {
		t.Run(directory, func(t *testing.T) {
			t.Parallel()
			c, faulty := newTestCluster(t), []int{0, 1, 2, 3, 4}
			c.waitUntilStable(2 * testSnapshotInterval)
			order := c.gateways[0].placeOrder()
			c.waitUntilAcknowledged(order)
			for range 2 {
				c.stopMatchers(faulty...)
				for _, index := range faulty {
					disk := c.disks[index].Crash(nil)
					disk.UnreadablePrefix = directory
					c.startMatcher(index, disk)
				}
				c.RunFor(3 * time.Second)
			}
			c.restartMatchers(faulty...)
			c.waitUntilSettled(order)
			c.settleBatches(2)
			c.requireInService(0)
		})
	}
}

func TestMatcherWithoutTheLedgerIsNotReady(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.dropPackets(func(packet *nodetest.Packet) bool {
		return packet.From.Role == node.RoleLedger && isMatcherIn(packet.To, 6)
	})
	c.settleBatches(c.network.Parameters.MaxUnsettledBatches + maxWatermarkLag + 2)
	c.waitUntil("a reason", func() bool { return c.matchers[6].Status().Batch >= c.settledBatch })
	require.Contains(t, c.matchers[6].Status().Reason, "no cut")
	require.True(t, c.matchers[5].Status().Ready)
	c.Intercept = nil
	c.requireInService(6)
}
