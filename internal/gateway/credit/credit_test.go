package credit

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

// newReferenceModel has the mix of the reference workload, and is saturated at a load factor of 1.
func newReferenceModel(others ...*senderGroup) *model {
	hot, makers, small := newSenderGroup(1, 128, 60), newSenderGroup(10, 64, 60), newSenderGroup(5000, 1, 180)
	return newModel(300, append([]*senderGroup{hot, makers, small}, others...)...)
}

func requireNoRefusal(t *testing.T, groups ...*senderGroup) {
	t.Helper()
	for index, group := range groups {
		require.Zero(t, group.refusedCount, "group %d", index)
	}
}

func TestNothingIsRefusedBelowCapacity(t *testing.T) {
	for _, scale := range []float64{1, 4} {
		m := newReferenceModel()
		m.capacity *= scale
		for _, loadFactor := range []float64{0.9, 0.01, 0.95, 0.2, 0.3, 0.4, 0.5, 0.9} {
			m.run(5*time.Second, scale*loadFactor)
			requireNoRefusal(t, m.groups...)
		}
	}
}

func TestFaultsWithoutASurgeRefuseNothing(t *testing.T) {
	for name, injectFault := range map[string]func(*model){
		"gap of one second": func(m *model) { m.idleAt = m.now + time.Second },
		"slow network":      func(m *model) { m.extraLatency = 600 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			m := newReferenceModel()
			m.run(3*time.Second, 0.5)
			injectFault(m)
			m.run(10*time.Second, 0.5)
			requireNoRefusal(t, m.groups...)
		})
	}
}

// The small traders ask for 62% of the capacity.
func TestTwiceTheCapacityRefusesOnlyTheHeaviestSenders(t *testing.T) {
	for _, ignoresCredit := range []bool{false, true} {
		makers, small, cancels := newSenderGroup(10, 16, 136), newSenderGroup(10_000, 1, 62), newSenderGroup(1000, 1, 2)
		makers.ignoresCredit, small.ignoresCredit, cancels.isCancel = ignoresCredit, ignoresCredit, true
		measured := newModel(100, makers, small, cancels).run(30*time.Second, 1)
		t.Log(measured, small.getAcceptedShare(), makers.getAcceptedShare())
		require.Greater(t, measured.utilization, 0.9)
		require.Less(t, measured.maxDelay, 2*time.Second)
		require.Greater(t, small.getAcceptedShare(), 0.95)
		require.Less(t, makers.getAcceptedShare(), 0.45)
		requireNoRefusal(t, cancels)
	}
}

func TestOverloadKeepsTheThroughputAndAShortQueue(t *testing.T) {
	if testing.Short() {
		t.Skip("slow under the race detector")
	}
	for advertisedShare, maxOnsetDelay := range map[float64]time.Duration{0: 3 * time.Second, 1.5: 2 * time.Second, 3: 2 * time.Second} {
		for _, loadFactor := range []float64{1.3, 2, 4} {
			m := newReferenceModel()
			m.advertisedShare = advertisedShare
			m.run(3*time.Second, 0.5)
			onset, steady := m.run(7*time.Second, loadFactor), m.run(4*time.Second, loadFactor)
			t.Log(advertisedShare, loadFactor, onset, steady, m.groups[2].getAcceptedShare())
			assert.Less(t, onset.maxDelay, maxOnsetDelay)
			assert.Less(t, steady.maxDelay, 700*time.Millisecond)
			// Bundling can make the whole load fit.
			if slices.ContainsFunc(m.groups, func(group *senderGroup) bool { return group.refusedCount > 0 }) {
				assert.Greater(t, steady.utilization, 0.9)
			}
			assert.Less(t, m.run(time.Second, 0.5).lastDelay, 400*time.Millisecond)
			m.run(2*time.Second, 0.5)
			assert.Zero(t, m.controller.GetGrant().BundleBatches)
			requireNoRefusal(t, m.groups...)
		}
	}
}

// Work before the cut adds no delay until it saturates, so a short delay implies no spare capacity.
func TestOverloadBySignaturesDoesNotOscillate(t *testing.T) {
	for _, verifyShare := range []float64{0.5, 0.9} {
		for _, loadFactor := range []float64{2, 4} {
			m := newModel(100, newSenderGroup(10, 64, 70), newSenderGroup(10_000, 1, 30))
			m.verifyShare, m.advertisedShare = verifyShare, 3
			m.run(3*time.Second, 0.5)
			m.run(4*time.Second, loadFactor)
			measured := m.run(6*time.Second, loadFactor)
			t.Log(verifyShare, loadFactor, measured, m.groups[1].getAcceptedShare())
			assert.Less(t, measured.maxDelay, 700*time.Millisecond)
			assert.Greater(t, measured.utilization, 0.9)
		}
	}
}

func TestLossOfCapacityEndsInAShortQueue(t *testing.T) {
	m := newReferenceModel()
	m.run(3*time.Second, 0.8)
	m.capacity *= 0.6
	t.Log(m.run(10*time.Second, 0.8))
	measured := m.run(10*time.Second, 0.8)
	require.Less(t, measured.maxDelay, time.Second)
	require.Greater(t, measured.utilization, 0.9)
}

func TestFloodTakesNothingFromOtherLargeTraders(t *testing.T) {
	for _, ignoresCredit := range []bool{false, true} {
		flooder, makers := newSenderGroup(1, 64, 195), newSenderGroup(10, 16, 34)
		flooder.ignoresCredit = ignoresCredit
		m := newModel(100, flooder, makers)
		flooder.unitsPerMS = 0
		m.run(2*time.Second, 1)
		flooder.unitsPerMS = 195
		require.Greater(t, m.run(30*time.Second, 1).utilization, 0.9)
		requireNoRefusal(t, makers)
	}
}

// The flood's operations cost three times as much as the hot trader's, so it must get a lower rate.
func TestFloodAddsLittleDelay(t *testing.T) {
	for _, ignoresCredit := range []bool{false, true} {
		flooder := newSenderGroup(1, 128, 0)
		m := newReferenceModel(flooder)
		m.capacity *= 5
		normal := m.run(3*time.Second, 1)
		flooder.unitsPerMS, flooder.costFactor, flooder.ignoresCredit = 2000, 3, ignoresCredit
		t.Log(normal, m.run(3*time.Second, 1))
		requireNoRefusal(t, m.groups[:3]...)
		flooded := m.run(time.Minute, 1)
		requireNoRefusal(t, m.groups[:3]...)
		require.Less(t, flooded.maxDelay, normal.maxDelay+60*time.Millisecond)
		require.Greater(t, flooded.utilization, normal.utilization+0.1, "the flood gets what causes little delay")
	}
}

// The small traders ask for 80% of the capacity.
func TestOneFloodDoesNotDisplaceSmallTraders(t *testing.T) {
	flooder, small := newSenderGroup(1, 64, 0), newSenderGroup(20_000, 1, 80)
	m := newModel(100, flooder, small)
	m.run(2*time.Second, 1)
	flooder.unitsPerMS = 120
	m.run(5*time.Second, 1)
	requireNoRefusal(t, small)
	require.Greater(t, m.run(5*time.Second, 1).utilization, 0.9)
	requireNoRefusal(t, small)
}

func TestHotTraderKeepsItsRateAtAFailoverThatAddsDelay(t *testing.T) {
	m := newReferenceModel()
	m.capacity, m.groups[0].isRemote = 6*m.capacity, true
	m.run(3*time.Second, 4)
	m.extraLatency, m.groups[0].isRemote = 150*time.Millisecond, false
	m.run(10*time.Second, 4)
	requireNoRefusal(t, m.groups...)
}

func TestOnlyTraderReachesTheCapacity(t *testing.T) {
	m := newModel(1000, newSenderGroup(1, 128, 600))
	m.run(time.Second, 1)
	m.run(3*time.Second, 1)
	requireNoRefusal(t, m.groups...)
}

func TestTraderWithoutOrderCreditCanCancel(t *testing.T) {
	controller, account := NewController(1, 1, 1<<20, modelInterval), NewAccount(1)
	countAccepted := func(envelope *protocol.Envelope) (count int) {
		for controller.TryCharge(0, account, envelope) {
			count++
		}
		return count
	}
	require.Equal(t, 64, countAccepted(&protocol.Envelope{SizeClass: protocol.MaxSizeClass}))
	require.Equal(t, 8, countAccepted(&protocol.Envelope{SizeClass: protocol.MaxSizeClass, CancelOnly: true}))
}

func TestOnlyASurgeBeyondTheClearingCapacityPausesUntilTheNextCut(t *testing.T) {
	m := newReferenceModel()
	m.advertisedShare = 3
	m.run(3*time.Second, 0.5)
	m.controller.pendingUnits.Store(70_000)
	require.False(t, m.controller.TryPause(0))
	m.controller.pendingUnits.Store(120_000)
	require.False(t, m.controller.TryPause(4*modelInterval), "the usual rate during a gap")
	require.True(t, m.controller.TryPause(modelInterval))
	require.True(t, m.controller.GetGrant().IsPaused)
	m.cutBatch()
	require.False(t, m.controller.GetGrant().IsPaused)
}

func TestFaultyMatchersCannotSetTheAdvertisement(t *testing.T) {
	for _, lie := range []float64{1, math.MaxUint64} {
		controller := NewController(7, 5, 1<<20, modelInterval)
		for matcher, units := range []float64{lie, lie, 50_000, 50_001, 50_002, 50_003, 50_004} {
			controller.RecordAdvertisement(matcher, Advertisement{CapacityUnits: units, CutUnits: units, BusyPercent: max(2-float64(matcher), 0)})
		}
		combined := controller.combineAdvertisements(0, modelInterval)
		require.InDeltaSlice(t, []float64{50_002, 50_002}, []float64{combined.CapacityUnits, combined.CutUnits}, 2)
		require.False(t, combined.isBusy())
		controller.RecordAdvertisement(2, Advertisement{BusyPercent: 80})
		require.True(t, controller.combineAdvertisements(time.Second, modelInterval).isBusy())
		require.False(t, controller.combineAdvertisements(time.Minute, modelInterval).isBusy())
	}
}

// A trader proves a high rate with cheap operations, and then sends ones that cost five times as much.
func TestExpensiveOperationsAtAProvenRateEndInAShortQueue(t *testing.T) {
	heavy, small := newSenderGroup(1, 128, 400), newSenderGroup(1000, 1, 10)
	m := newModel(500, heavy, small)
	m.run(3*time.Second, 1)
	heavy.costFactor = 5
	t.Log(m.run(20*time.Second, 1))
	requireNoRefusal(t, small)
	require.Less(t, m.run(5*time.Second, 1).maxDelay, 700*time.Millisecond)
}

func TestBudgetFollowsARecoveryWithinTwoSeconds(t *testing.T) {
	m := newReferenceModel()
	m.capacity /= 15
	m.run(5*time.Second, 0.1)
	m.capacity *= 15
	m.run(2*time.Second, 0.5)
	m.run(2*time.Second, 0.5)
	requireNoRefusal(t, m.groups...)
}

// The small traders alone exceed the capacity. The larger population sends too rarely to bundle, or for a level to limit it.
func TestManySmallTradersKeepAShortQueue(t *testing.T) {
	for _, traderCount := range []int{1500, 13_000} {
		makers, small, cancels := newSenderGroup(10, 64, 20), newSenderGroup(traderCount, 1, 17), newSenderGroup(traderCount, 1, 3)
		cancels.isCancel = true
		m := newModel(40, makers, small, cancels)
		m.run(5*time.Second, 0.9)
		m.run(8*time.Second, 4)
		measured := m.run(5*time.Second, 4)
		t.Log(measured, small.getAcceptedShare())
		assert.Less(t, measured.maxDelay, 700*time.Millisecond)
		assert.Greater(t, measured.utilization, 0.8)
		assert.Zero(t, cancels.refusedCount)
	}
}

func TestFloodBeyondTheQuotaIsLimitedUntilTheQuotaRises(t *testing.T) {
	const quotaUnits, batchCount = 2000, 50
	controller, account, order := NewController(1, 1, 1<<20, modelInterval), NewAccount(1), &protocol.Envelope{SizeClass: 6}
	var now time.Duration
	floodBatch := func(quotaUnits int) (units int) {
		for float64(units) < controller.GetGrant().getRate(1) {
			verdict := protocol.VerdictAdmitted
			if units += order.CreditUnits(); units > quotaUnits {
				verdict = protocol.VerdictOverQuota
			}
			controller.RecordEnvelope(account, order, verdict)
		}
		now += modelInterval
		controller.RecordCut(now, Cut{TimeMS: now.Milliseconds(), ClosedAt: now, Interval: modelInterval, GatewayCount: 1})
		controller.RecordSettlement(now, 0)
		return units
	}
	floodUnits, totalUnits := floodBatch(quotaUnits), 0
	for range batchCount {
		totalUnits += floodBatch(quotaUnits)
	}
	require.InEpsilon(t, batchCount*quotaUnits*6/5, totalUnits, 0.15)
	for range 15 {
		floodBatch(math.MaxInt)
	}
	require.GreaterOrEqual(t, floodBatch(math.MaxInt), floodUnits)
}
