package flow

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const minModelUtilization = 0.9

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
	t.Parallel()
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
		assert.Greater(t, measured.utilization, minModelUtilization)
		assert.Less(t, measured.maxDelay, 2*time.Second)
		assert.Greater(t, small.getAcceptedShare(), 0.95)
		assert.Less(t, makers.getAcceptedShare(), 0.45)
		requireNoRefusal(t, cancels)
	}
}

func TestOverloadKeepsTheThroughputAndAShortQueue(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("slow under the race detector")
	}
	for _, loadFactor := range []float64{1.3, 2, 4} {
		m := newReferenceModel()
		m.run(3*time.Second, 0.5)
		onset, steady := m.run(7*time.Second, loadFactor), m.run(4*time.Second, loadFactor)
		t.Log(loadFactor, onset, steady, m.groups[2].getAcceptedShare())
		assert.Less(t, onset.maxDelay, 2*time.Second)
		assert.Less(t, steady.maxDelay, 700*time.Millisecond)
		// Bundling can make the whole load fit.
		if slices.ContainsFunc(m.groups, func(group *senderGroup) bool { return group.refusedCount > 0 }) {
			assert.Greater(t, steady.utilization, minModelUtilization)
		}
		assert.Less(t, m.run(time.Second, 0.5).lastDelay, 400*time.Millisecond)
		m.run(2*time.Second, 0.5)
		assert.Equal(t, StateOpen, m.controller.GetGrant().State)
		requireNoRefusal(t, m.groups...)
	}
}

// No Meter sees a link, so the controller reacts only to the growing delay. Without it, that would reach 9 s.
func TestSaturatedLinkKeepsABoundedQueue(t *testing.T) {
	m := newReferenceModel()
	m.meteredShare = 0
	m.run(3*time.Second, 0.5)
	measured := m.run(30*time.Second, 1.3)
	t.Log(measured)
	require.Less(t, measured.maxDelay, 900*time.Millisecond)
	require.Greater(t, measured.utilization, minModelUtilization)
}

// Work before the cut adds no delay until it saturates, so a short delay implies no spare capacity.
func TestOverloadBySignaturesDoesNotOscillate(t *testing.T) {
	for _, verifyShare := range []float64{0.5, 0.9} {
		for _, loadFactor := range []float64{2, 4} {
			m := newModel(100, newSenderGroup(10, 64, 70), newSenderGroup(10_000, 1, 30))
			m.verifyShare = verifyShare
			m.run(3*time.Second, 0.5)
			m.run(4*time.Second, loadFactor)
			measured := m.run(6*time.Second, loadFactor)
			t.Log(verifyShare, loadFactor, measured, m.groups[1].getAcceptedShare())
			assert.Less(t, measured.maxDelay, 700*time.Millisecond)
			assert.Greater(t, measured.utilization, minModelUtilization)
		}
	}
}

func TestLossOfCapacityEndsInAShortQueue(t *testing.T) {
	m := newReferenceModel()
	m.run(3*time.Second, 0.8)
	m.capacity *= 0.6
	t.Log(m.run(10*time.Second, 0.8))
	measured := m.run(10*time.Second, 0.8)
	assert.Less(t, measured.maxDelay, time.Second)
	assert.Greater(t, measured.utilization, minModelUtilization)
}

func TestFloodTakesNothingFromOtherLargeTraders(t *testing.T) {
	for _, ignoresCredit := range []bool{false, true} {
		flooder, makers := newSenderGroup(1, 64, 195), newSenderGroup(10, 16, 34)
		flooder.ignoresCredit = ignoresCredit
		m := newModel(100, flooder, makers)
		flooder.unitsPerMS = 0
		m.run(2*time.Second, 1)
		flooder.unitsPerMS = 195
		assert.Greater(t, m.run(30*time.Second, 1).utilization, minModelUtilization)
		requireNoRefusal(t, makers)
	}
}

func TestFloodsLeaveSmallTradersTheirOrdersAndAShortQueue(t *testing.T) {
	t.Parallel()
	for _, flooderCount := range []int{1, 64} {
		for name, step := range map[string]func(flooder *senderGroup, second int){
			"sudden":      func(flooder *senderGroup, _ int) { flooder.unitsPerMS, flooder.costFactor = 800, 3 },
			"slow growth": func(flooder *senderGroup, second int) { flooder.unitsPerMS, flooder.costFactor = 80*float64(second), 3 },
			"cheap, then expensive": func(flooder *senderGroup, second int) {
				flooder.unitsPerMS, flooder.costFactor = 800, 0.2+4.8*float64(min(second/5, 1))
			},
			"cancels": func(flooder *senderGroup, _ int) { flooder.unitsPerMS, flooder.isCancel = 3000, true },
		} {
			t.Run(fmt.Sprint(name, " from ", flooderCount), func(t *testing.T) {
				flooder := newSenderGroup(flooderCount, 128, 0)
				m := newReferenceModel(flooder)
				m.capacity *= 4
				m.run(2*time.Second, 1)
				for second := range 12 {
					step(flooder, second)
					m.run(time.Second, 1)
					requireNoRefusal(t, m.groups[2])
				}
				measured := m.run(5*time.Second, 1)
				t.Log(measured)
				requireNoRefusal(t, m.groups[2])
				assert.Less(t, measured.maxDelay, 700*time.Millisecond)
			})
		}
	}
}

// With a learned baseline, the short delays made the later distance look like a queue for minutes.
func TestDistanceLimitsNobodyAfterAnOutage(t *testing.T) {
	m := newReferenceModel()
	m.capacity *= 4
	m.run(time.Second, 0)
	m.extraLatency, m.idleAt = 350*time.Millisecond, m.now+1500*time.Millisecond
	m.run(time.Second, 2)
	m.run(20*modelInterval, 0.7)
	require.Equal(t, m.controller.newOpenGrant(), *m.controller.GetGrant())
	requireNoRefusal(t, m.groups...)
}

// The small traders ask for 80% of the capacity.
func TestOneFloodDoesNotDisplaceSmallTraders(t *testing.T) {
	flooder, small := newSenderGroup(1, 64, 0), newSenderGroup(20_000, 1, 80)
	m := newModel(100, flooder, small)
	m.run(2*time.Second, 1)
	flooder.unitsPerMS = 120
	m.run(5*time.Second, 1)
	requireNoRefusal(t, small)
	assert.Greater(t, m.run(5*time.Second, 1).utilization, minModelUtilization)
	requireNoRefusal(t, small)
}

func TestHotTraderKeepsItsRateAtAFailoverThatAddsDelay(t *testing.T) {
	t.Parallel()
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
	controller, account := newTestController(), &Account{}
	controller.issued.enforcedShare = 2000
	controller.SetBacklog(0)
	countAccepted := func(envelope *protocol.Envelope) (count int) {
		for controller.TryCharge(0, account, envelope) {
			count++
		}
		return count
	}
	require.Equal(t, 5, countAccepted(&protocol.Envelope{SizeClass: protocol.MaxSizeClass}))
	require.Equal(t, 2, countAccepted(&protocol.Envelope{SizeClass: protocol.MaxSizeClass, CancelOnly: true}))
}

func TestFaultyNodesCannotSetTheUtilization(t *testing.T) {
	for _, lie := range []Report{{}, {1, math.MaxUint32}} {
		controller := newTestController()
		for matcher, report := range []Report{lie, lie, {0.5, 500}, {0.51, 501}, {0.52, 502}, {0.53, 503}, {0.54, 504}} {
			controller.RecordReport(0, node.Matcher(matcher), report.Encode())
		}
		controller.RecordReport(0, node.Ledger(0), Report{Utilization: 1}.Encode())
		utilization, cutUnits := controller.takeReports(0, 1)
		require.InEpsilonSlice(t, []float64{0.52, 502}, []float64{utilization, cutUnits}, 0.05)
		controller.RecordReport(0, node.Ledger(1), Report{Utilization: 0.8}.Encode())
		utilization, _ = controller.takeReports(0, 1)
		require.InDelta(t, 0.8, utilization, 0.01)
		utilization, _ = controller.takeReports(time.Second, 1)
		assert.Zero(t, utilization)
	}
}

func TestReportFormat(t *testing.T) {
	require.Equal(t, []byte{1, 0x7f, 0, 1, 0xe2, 0x40}, Report{0.5, 123_456}.Encode())
	controller := newTestController()
	controller.RecordReport(0, node.Matcher(0), append(make([]byte, 16), 90))
	require.Empty(t, controller.reports, "the format of release 0.3.0")
}

// A trader proves a high rate with cheap operations, and then sends ones that cost five times as much.
func TestExpensiveOperationsAtAProvenRateEndInAShortQueue(t *testing.T) {
	heavy, small := newSenderGroup(1, 128, 400), newSenderGroup(1000, 1, 10)
	m := newModel(500, heavy, small)
	m.run(3*time.Second, 1)
	heavy.costFactor = 5
	t.Log(m.run(20*time.Second, 1))
	requireNoRefusal(t, small)
	assert.Less(t, m.run(5*time.Second, 1).maxDelay, 700*time.Millisecond)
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
		assert.Greater(t, measured.utilization, 0.85)
		assert.Zero(t, cancels.refusedCount)
	}
}

func TestFloodBeyondTheQuotaIsLimitedUntilTheQuotaRises(t *testing.T) {
	controller, account, order := newTestController(), &Account{}, &protocol.Envelope{SizeClass: 6}
	// The second interval passes 1.2 times the quota, rounded up to whole envelopes.
	for batch, step := range []struct{ quotaSlots, expectedSlots int }{{1024, 2*1024 + minBurstUnits}, {1024, 1280}, {8192, 2*8192 + minBurstUnits}} {
		account.QuotaSlots.Store(int64(step.quotaSlots))
		slotCount := 0
		for controller.TryCharge(time.Duration(batch)*modelInterval, account, order) {
			slotCount += order.Slots()
		}
		require.Equal(t, step.expectedSlots, slotCount)
	}
}

func TestTraderAtItsQuotaIsNotRefusedWhenTwoCutsShareAnInterval(t *testing.T) {
	const quotaSlots = 1 << 15
	controller, account, order := newTestController(), &Account{}, &protocol.Envelope{SizeClass: protocol.MaxSizeClass}
	account.QuotaSlots.Store(quotaSlots)
	for batch := range 50 {
		for range quotaSlots / order.Slots() {
			require.True(t, controller.TryCharge(time.Duration(batch/2*2)*modelInterval, account, order), "batch %d", batch)
			controller.ReleasePending(1, order.CreditUnits())
		}
	}
}
