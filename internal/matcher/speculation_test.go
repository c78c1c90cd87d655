package matcher

import (
	"testing"
	"time"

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

func TestSpeculationRoundsFollowRevealsAndEndWithTheResult(t *testing.T) {
	const interval = 10 * time.Millisecond
	schedule := newSpeculationSchedule(0, roundsPerWindow*interval)
	expectRound := func(expectedAt time.Duration, isResultDue bool) {
		t.Helper()
		dueAt, exists := schedule.getNextRound()
		require.True(t, exists)
		require.Equal(t, expectedAt, dueAt)
		require.Equal(t, isResultDue, schedule.startRound(dueAt))
	}
	expectNoRound := func() {
		t.Helper()
		_, exists := schedule.getNextRound()
		require.False(t, exists)
	}
	expectNoRound()
	schedule.recordReveals(interval/2, false)
	expectRound(interval, false)
	expectRound(2*interval, false)
	expectRound(resultRound*interval, true)
	expectNoRound()

	schedule = newSpeculationSchedule(0, roundsPerWindow*interval)
	schedule.recordReveals(interval/2, true)
	expectRound(interval/2, true)
}
