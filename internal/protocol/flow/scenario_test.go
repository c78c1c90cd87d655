package flow

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
)

// shortQueueDelay bounds the delay of forwarded envelopes once an overload has lasted for some seconds.
const shortQueueDelay = 700 * time.Millisecond

// newOrderGroup returns a group without cancels that offers workRate, in the unit of model.capacity.
func newOrderGroup(traderCount, requestOperations int, workRate float64) *senderGroup {
	group := newSenderGroup(traderCount, requestOperations, 0)
	group.cancelShare = 0
	group.setWorkRate(workRate)
	return group
}

func (g *senderGroup) setWorkRate(workRate float64) {
	g.rate = workRate * float64(g.requestOperations) / float64(modelEnvelopeWork+g.requestOperations)
}

// newMixedGroups returns a hot trader, market makers and small traders, which together offer 300,000.
func newMixedGroups() (hot, makers, small *senderGroup) {
	return newOrderGroup(1, 128, 60_000), newOrderGroup(10, 64, 60_000), newOrderGroup(5000, 1, 180_000)
}

// newScenario divides the traders between the first gatewayCount gateways.
func newScenario(t *testing.T, gatewayCount int, capacity float64, groups ...*senderGroup) *model {
	if testing.Short() {
		t.Skip("slow under the race detector")
	}
	t.Parallel()
	m, senderCount := newModel(t, *firstSeed, protocol.PresetSingleSite, capacity, groups...), 0
	for _, group := range groups {
		for _, s := range group.senders {
			s.gateway = m.gateways[senderCount%gatewayCount]
			senderCount++
		}
	}
	return m
}

func runWithAndWithoutCredit(t *testing.T, test func(t *testing.T, ignoresCredit bool)) {
	t.Parallel()
	for _, ignoresCredit := range []bool{false, true} {
		t.Run(fmt.Sprint("ignores credit ", ignoresCredit), func(t *testing.T) { test(t, ignoresCredit) })
	}
}

// The small traders ask for 62% of the capacity.
func TestTwiceTheCapacityFailsNoCancel(t *testing.T) {
	runWithAndWithoutCredit(t, func(t *testing.T, ignoresCredit bool) {
		makers, small, cancels := newOrderGroup(10, 16, 136_000), newOrderGroup(10_000, 1, 62_000), newOrderGroup(1000, 1, 2000)
		makers.ignoresCredit, small.ignoresCredit, cancels.isCancelOnly = ignoresCredit, ignoresCredit, true
		measured := newScenario(t, modelGatewayCount, 100_000, makers, small, cancels).run(30*time.Second, 1)
		require.Greater(t, measured.utilization, minUtilization)
		require.Less(t, measured.maxDelay, 2*time.Second)
		require.Less(t, small.getFailedShare(), 0.05)
		requireNoFailure(t, cancels)
	})
}

func TestOverloadBySmallTradersEndsInAShortQueue(t *testing.T) {
	t.Parallel()
	for _, loadFactor := range []float64{1.3, 2, 4} {
		t.Run(fmt.Sprint("load ", loadFactor), func(t *testing.T) {
			hot, makers, small := newMixedGroups()
			m := newScenario(t, modelGatewayCount, 300_000, hot, makers, small)
			m.run(3*time.Second, 0.5)
			require.Less(t, m.run(7*time.Second, loadFactor).maxDelay, 2*time.Second)
			require.Less(t, m.run(4*time.Second, loadFactor).maxDelay, shortQueueDelay)
		})
	}
}

func TestSuddenFloodOnSlowMatchersFailsNoSmallTraderAndNoCancel(t *testing.T) {
	runWithAndWithoutCredit(t, func(t *testing.T, ignoresCredit bool) {
		flooder, small, cancels := newOrderGroup(1, 128, 0), newOrderGroup(200, 1, 2000), newOrderGroup(20, 16, 2000)
		flooder.ignoresCredit, cancels.isCancelOnly = ignoresCredit, true
		m := newScenario(t, modelGatewayCount, 30_000, flooder, small, cancels)
		m.run(3*time.Second, 1)
		flooder.setWorkRate(300_000)
		m.run(20*time.Second, 1)
		requireNoFailure(t, small, cancels)
	})
}

// The small traders ask for 80% of the capacity.
func TestOneFloodDoesNotDisplaceSmallTraders(t *testing.T) {
	flooder, small := newOrderGroup(1, 64, 0), newOrderGroup(20_000, 1, 80_000)
	m := newScenario(t, modelGatewayCount, 100_000, flooder, small)
	m.run(2*time.Second, 1)
	flooder.setWorkRate(120_000)
	m.run(5*time.Second, 1)
	requireNoFailure(t, small)
	require.Greater(t, m.run(5*time.Second, 1).utilization, minUtilization)
	requireNoFailure(t, small)
}

// runFlood calls step before each of 12 seconds. It returns the failed operations of the small traders, and the delay in 5 more seconds.
func runFlood(t *testing.T, gatewayCount, flooderCount int, step func(flooder *senderGroup, second int)) (failedCount int, delay time.Duration) {
	hot, makers, small := newMixedGroups()
	flooder := newOrderGroup(flooderCount, 128, 0)
	m := newScenario(t, gatewayCount, 1_200_000, hot, makers, small, flooder)
	m.run(2*time.Second, 1)
	for second := range 12 {
		step(flooder, second)
		m.run(time.Second, 1)
		failedCount += small.failedCount
	}
	delay = m.run(5*time.Second, 1).maxDelay
	return failedCount + small.failedCount, delay
}

func raiseFloodCost(flooder *senderGroup, second int) {
	flooder.setWorkRate(800_000)
	flooder.costFactor = 0.2
	if second >= 5 {
		flooder.costFactor = 5
	}
}

func TestFloodOfManyTradersLeavesSmallTradersTheirOrdersAndAShortQueue(t *testing.T) {
	t.Parallel()
	for name, step := range map[string]func(flooder *senderGroup, second int){
		"sudden": func(flooder *senderGroup, _ int) {
			flooder.setWorkRate(800_000)
			flooder.costFactor = 3
		},
		"slow growth": func(flooder *senderGroup, second int) {
			flooder.setWorkRate(80_000 * float64(second))
			flooder.costFactor = 3
		},
		"cheap, then expensive": raiseFloodCost,
		"cancels": func(flooder *senderGroup, _ int) {
			flooder.setWorkRate(3_000_000)
			flooder.isCancelOnly = true
		},
	} {
		t.Run(name, func(t *testing.T) {
			failedCount, delay := runFlood(t, modelGatewayCount, 64, step)
			require.Zero(t, failedCount)
			require.Less(t, delay, shortQueueDelay)
		})
	}
}

// runWithOneAndSeveralGateways covers bug 1780, in which each gateway took the queue of the others for a base delay.
func runWithOneAndSeveralGateways(t *testing.T, test func(t *testing.T, gatewayCount int)) {
	t.Parallel()
	t.Run("one gateway", func(t *testing.T) { test(t, 1) })
	t.Run("several gateways", func(t *testing.T) { test(t, modelGatewayCount) })
}

func TestFloodThatBecomesExpensiveEndsInAShortQueue(t *testing.T) {
	runWithOneAndSeveralGateways(t, func(t *testing.T, gatewayCount int) {
		failedCount, delay := runFlood(t, gatewayCount, 1, raiseFloodCost)
		require.Less(t, delay, shortQueueDelay)
		require.Zero(t, failedCount)
	})
}

// The small traders alone exceed the capacity.
func TestManySmallTradersKeepAShortQueue(t *testing.T) {
	runWithOneAndSeveralGateways(t, func(t *testing.T, gatewayCount int) {
		makers, small, cancels := newOrderGroup(10, 64, 20_000), newOrderGroup(1500, 1, 17_000), newOrderGroup(1500, 1, 3000)
		cancels.isCancelOnly = true
		m := newScenario(t, gatewayCount, 40_000, makers, small, cancels)
		m.run(5*time.Second, 0.9)
		m.run(8*time.Second, 4)
		measured := m.run(5*time.Second, 4)
		require.Less(t, measured.maxDelay, shortQueueDelay)
		require.Greater(t, measured.utilization, 0.85)
		require.Zero(t, cancels.failedCount)
	})
}

// The exchange is a third idle.
func TestHotTraderKeepsItsRateAtAFailoverThatAddsDelay(t *testing.T) {
	const loadFactor = 4
	hot, makers, small := newMixedGroups()
	moved := newOrderGroup(1, 128, 0)
	m := newScenario(t, modelGatewayCount, 1_800_000, hot, moved, makers, small)
	m.run(3*time.Second, loadFactor)
	m.extraLatency, moved.rate, hot.rate = 150*time.Millisecond, hot.rate, 0
	m.run(10*time.Second, loadFactor)
	requireNoFailure(t, small)
	requireNoFailure(t, moved, makers)
}

// The load after the outage is under a fifth of the capacity.
func TestDistanceLimitsNobodyAfterAnOutage(t *testing.T) {
	const capacity = 1_200_000
	hot, makers, small := newMixedGroups()
	m := newScenario(t, modelGatewayCount, capacity, hot, makers, small)
	m.extraLatency, m.capacity = 350*time.Millisecond, 0
	m.run(time.Second, 2)
	m.run(500*time.Millisecond, 0.7)
	m.capacity = capacity
	m.run(2*time.Second, 0.7) // The orders that the outage has held end meanwhile.
	m.run(2*time.Second, 0.7)
	requireNoFailure(t, hot, makers, small)
}

// Bug 1781.
func TestDistanceLimitsNobodyAfterAnOverload(t *testing.T) {
	hot, makers, small := newMixedGroups()
	m := newScenario(t, modelGatewayCount, 300_000, hot, makers, small)
	m.run(3*time.Second, 0.5)
	m.extraLatency = 150 * time.Millisecond
	m.run(3*time.Second, 0.5)
	requireNoFailure(t, hot, makers, small)
	m.run(10*time.Second, 2)
	m.run(5*time.Second, 0.5)
	m.run(3*time.Second, 0.5)
	requireNoFailure(t, hot, makers, small)
}

func TestRateFollowsARecoveryWithinTwoSeconds(t *testing.T) {
	const capacity = 300_000
	hot, makers, small := newMixedGroups()
	m := newScenario(t, modelGatewayCount, capacity/15, hot, makers, small)
	m.run(5*time.Second, 0.1)
	m.capacity = capacity
	m.run(2*time.Second, 0.5)
	m.run(2*time.Second, 0.5)
	requireNoFailure(t, m.groups...)
}

// A light load does not show the capacity, and every gateway forwards its initial window.
func TestFloodFarAboveCapacityThroughEveryGatewayFailsNoSmallTrader(t *testing.T) {
	flooder, small := newOrderGroup(64, 128, 0), newOrderGroup(200, 1, 2000)
	m := newScenario(t, modelGatewayCount, 10_000, flooder, small)
	m.run(3*time.Second, 1)
	flooder.setWorkRate(3_000_000)
	m.run(7*time.Second, 1)
	requireNoFailure(t, small)
}

func TestFloodAddsLittleDelay(t *testing.T) {
	hot, makers, small := newMixedGroups()
	flooder := newOrderGroup(1, 128, 0)
	m := newScenario(t, modelGatewayCount, 1_500_000, hot, makers, small, flooder)
	normal := m.run(3*time.Second, 1)
	flooder.setWorkRate(2_000_000)
	flooder.costFactor = 3
	m.run(3*time.Second, 1)
	requireNoFailure(t, hot, makers, small)
	flooded := m.run(10*time.Second, 1)
	requireNoFailure(t, hot, makers, small)
	knownissue.ExpectFailure(t, 502, func(t testing.TB) { require.Less(t, flooded.maxDelay, normal.maxDelay+60*time.Millisecond) })
}
