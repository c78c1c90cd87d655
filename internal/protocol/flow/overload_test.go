package flow

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
)

var modelSeed = flag.Uint64("seed", 0, "seed of each test of the model")

const (
	// The reference model sustains referenceRate operations per second, which is a load factor of 1.
	referenceRate, referenceCapacity = 50_000, 145_000
	baseLoad                         = 0.6
	minUtilization                   = 0.9
)

// referenceModel has the mix of the reference workload, and an idle flooder.
type referenceModel struct {
	*model
	hot, makers, small, flooder *senderGroup
	interval                    time.Duration
}

func runReferenceModels(t *testing.T, name string, test func(*testing.T, *referenceModel)) {
	if testing.Short() {
		t.Skip("slow under the race detector")
	}
	for _, preset := range []protocol.Preset{protocol.PresetSingleSite, protocol.PresetLowLatency} {
		t.Run(fmt.Sprintf("%s/%s", name, preset), func(t *testing.T) {
			t.Parallel()
			m := &referenceModel{
				hot: newSenderGroup(1, 32, 0.3*referenceRate), makers: newSenderGroup(8, 8, 0.42*referenceRate),
				small: newSenderGroup(3200, 1, 0.28*referenceRate), flooder: newSenderGroup(1, 128, 0),
			}
			m.small.isSkewed = true
			m.model = newModel(t, *modelSeed, preset, referenceCapacity, m.hot, m.makers, m.small, m.flooder)
			m.interval = m.parameters.BatchInterval()
			test(t, m)
		})
	}
}

func requireNoFailure(t testing.TB, groups ...*senderGroup) {
	t.Helper()
	for index, group := range groups {
		require.Zero(t, group.failedCount, "group %d: %s", index, group)
	}
}

// requireRecovery requires that nothing fails after recoveryTime, and that p99 is within 20% of normalP99.
func (m *referenceModel) requireRecovery(t testing.TB, recoveryTime, normalP99 time.Duration) {
	t.Helper()
	m.run(recoveryTime, baseLoad)
	m.run(2*time.Second, baseLoad)
	requireNoFailure(t, m.groups...)
	require.Less(t, m.small.computeP99(), normalP99*6/5)
	for _, gateway := range m.gateways {
		require.False(t, gateway.GetGrant().IsLimited)
	}
}

func (m *referenceModel) measureNormalP99() time.Duration {
	m.run(3*time.Second, baseLoad)
	m.run(2*time.Second, baseLoad)
	return m.small.computeP99()
}

func (m *referenceModel) pauseExchange(duration time.Duration, loadFactor float64) {
	capacity := m.capacity
	m.capacity = 0
	m.run(duration, loadFactor)
	m.capacity = capacity
}

func TestNothingFailsBelowCapacity(t *testing.T) {
	for _, scale := range []float64{1, 4} {
		runReferenceModels(t, fmt.Sprint("scale ", scale), func(t *testing.T, m *referenceModel) {
			m.capacity *= scale // The matchers' assumed capacity does not follow.
			for _, loadFactor := range []float64{0.9, 0.01, 0.95, 0.2, 0.3, 0.4, 0.5, 0.9} {
				m.run(3*time.Second, scale*loadFactor)
				requireNoFailure(t, m.groups...)
			}
		})
	}
}

// Bug 1820.
func TestStepBelowCapacityDelaysNothing(t *testing.T) {
	for _, firstLoadFactor := range []float64{0, 0.02, 0.1, 0.3} {
		runReferenceModels(t, fmt.Sprint("from load ", firstLoadFactor), func(t *testing.T, m *referenceModel) {
			const scale = 4
			m.setCapacity(scale * referenceCapacity)
			m.run(2*time.Second, scale*firstLoadFactor)
			m.run(1500*time.Millisecond, scale*baseLoad)
			requireNoFailure(t, m.groups...)
			stepDelays := []time.Duration{m.hot.computeP99(), m.makers.computeP99(), m.small.computeP99()}
			m.run(1500*time.Millisecond, scale*baseLoad)
			for index, delay := range stepDelays {
				assert.Less(t, delay, m.groups[index].computeP99()*6/5, "group %d", index)
			}
		})
	}
}

func TestFaultsBelowCapacityFailNothing(t *testing.T) {
	for name, injectFault := range map[string]func(*referenceModel){
		"pause of one second": func(m *referenceModel) { m.pauseExchange(time.Second, 0.5) },
		"slow network":        func(m *referenceModel) { m.extraLatency = 600 * time.Millisecond },
		"two slow leaders":    func(m *referenceModel) { m.slowLeaderLatency = 250 * time.Millisecond },
	} {
		runReferenceModels(t, name, func(t *testing.T, m *referenceModel) {
			m.run(3*time.Second, 0.5)
			injectFault(m)
			m.run(10*time.Second, 0.5)
			requireNoFailure(t, m.groups...)
		})
	}
}

func TestTwiceTheCapacityFailsOnlyLargeTraders(t *testing.T) {
	runReferenceModels(t, "load 2", func(t *testing.T, m *referenceModel) {
		normalP99 := m.measureNormalP99()
		measured := m.run(15*time.Second, 2)
		t.Log(measured, m.groups)
		assert.Greater(t, measured.operationRate, minUtilization*referenceRate)
		assert.Less(t, m.small.getFailedShare(), 0.001)
		assert.Less(t, m.getFailedCancelShare(), 0.001)
		assert.LessOrEqual(t, m.small.computeP99(), time.Second)
		m.requireRecovery(t, 2*time.Second, normalP99)
	})
}

func TestSlowLeadersDoNotCollapseAnOverload(t *testing.T) {
	runReferenceModels(t, "load 2", func(t *testing.T, m *referenceModel) {
		m.slowLeaderLatency = 100 * time.Millisecond
		m.run(3*time.Second, baseLoad)
		measured := m.run(15*time.Second, 2)
		t.Log(measured, m.groups)
		assert.Greater(t, measured.operationRate, minUtilization*referenceRate)
		assert.Less(t, m.small.getFailedShare(), 0.02)
	})
}

func TestOverloadKeepsTheThroughputAndAShortQueue(t *testing.T) {
	for loadFactor, recoveryTime := range map[float64]time.Duration{1.3: 2 * time.Second, 3: 2 * time.Second, 4: 3 * time.Second, 10: 3 * time.Second} {
		runReferenceModels(t, fmt.Sprint("load ", loadFactor), func(t *testing.T, m *referenceModel) {
			normalP99 := m.measureNormalP99()
			onset, steady := m.run(5*time.Second, loadFactor), m.run(5*time.Second, loadFactor)
			t.Log(onset, steady, m.groups)
			assert.Less(t, onset.maxDelay, 2*time.Second)
			assert.Zero(t, onset.expiredCount+steady.expiredCount)
			assert.Less(t, max(onset.maxGap, steady.maxGap), m.interval+500*time.Millisecond)
			assert.Less(t, steady.maxDelay, 750*time.Millisecond)
			assert.Greater(t, steady.operationRate, minUtilization*referenceRate)
			assert.Less(t, m.getFailedCancelShare(), 0.03)
			assert.LessOrEqual(t, m.small.getFailedShare(), m.makers.getFailedShare())
			m.requireRecovery(t, recoveryTime, normalP99)
		})
	}
}

// Work before the cut adds no delay until it saturates, so a short delay implies no spare capacity.
func TestOverloadBySignaturesDoesNotOscillate(t *testing.T) {
	runReferenceModels(t, "load 4", func(t *testing.T, m *referenceModel) {
		m.verifyShare = 0.9
		m.run(3*time.Second, baseLoad)
		m.run(5*time.Second, 4)
		measured := m.run(6*time.Second, 4)
		assert.Less(t, measured.maxDelay, 700*time.Millisecond)
		assert.Greater(t, measured.utilization, minUtilization)
	})
}

// The matchers have four times the ledger's capacity. These are the bounds of TestOverloadKeepsTheThroughputAndAShortQueue.
func TestOverloadOfTheLedgerKeepsTheThroughputAndAShortQueue(t *testing.T) {
	for loadFactor, recoveryTime := range map[float64]time.Duration{1.3: 2 * time.Second, 2: 2 * time.Second, 10: 3 * time.Second} {
		runReferenceModels(t, fmt.Sprint("load ", loadFactor), func(t *testing.T, m *referenceModel) {
			m.ledgerCapacity = referenceCapacity
			m.setCapacity(4 * referenceCapacity)
			normalP99 := m.measureNormalP99()
			requireNoFailure(t, m.groups...)
			onset, steady := m.run(5*time.Second, loadFactor), m.run(5*time.Second, loadFactor)
			t.Log(onset, onset.maxApplyDelay, steady, steady.maxApplyDelay, m.groups)
			assert.Less(t, onset.maxDelay+onset.maxApplyDelay, 2*time.Second)
			assert.Zero(t, onset.expiredCount+steady.expiredCount)
			assert.Less(t, max(onset.maxGap, steady.maxGap), m.interval+500*time.Millisecond)
			assert.Less(t, steady.maxDelay+steady.maxApplyDelay, 750*time.Millisecond)
			assert.Greater(t, steady.operationRate, minUtilization*referenceRate)
			assert.Less(t, m.getFailedCancelShare(), 0.03)
			assert.LessOrEqual(t, m.small.getFailedShare(), m.makers.getFailedShare())
			m.requireRecovery(t, recoveryTime, normalP99)
		})
	}
}

func TestSlightlySlowerLedgerKeepsABoundedLag(t *testing.T) {
	for _, matcherFactor := range []float64{1.2, 1.6} {
		runReferenceModels(t, fmt.Sprint("matchers ", matcherFactor), func(t *testing.T, m *referenceModel) {
			m.ledgerCapacity = referenceCapacity
			m.setCapacity(matcherFactor * referenceCapacity)
			normalP99 := m.measureNormalP99()
			measured := m.run(15*time.Second, 2)
			t.Log(measured, measured.maxApplyDelay, m.groups)
			assert.Less(t, measured.maxApplyDelay, 1200*time.Millisecond)
			assert.Greater(t, measured.operationRate, minUtilization*referenceRate)
			assert.Less(t, m.getFailedCancelShare(), 0.001)
			m.requireRecovery(t, 2*time.Second, normalP99)
		})
	}
}

// The matchers report four times the capacity of a link or of a disk.
func TestOverloadOfAnUnreportedStageKeepsTheThroughput(t *testing.T) {
	for _, loadFactor := range []float64{2, 10} {
		runReferenceModels(t, fmt.Sprint("load ", loadFactor), func(t *testing.T, m *referenceModel) {
			m.unreportedShare = 0.75
			normalP99 := m.measureNormalP99()
			onset, steady := m.run(6*time.Second, loadFactor), m.run(5*time.Second, loadFactor)
			t.Log(onset, steady, m.groups)
			assert.Less(t, steady.maxDelay, 1600*time.Millisecond)
			assert.Greater(t, steady.operationRate, minUtilization*referenceRate)
			assert.Less(t, m.getFailedCancelShare(), 0.1)
			m.requireRecovery(t, 4*time.Second, normalP99)
		})
	}
}

// These are the bounds of TestOverloadKeepsTheThroughputAndAShortQueue, which covered every stage until only matchers reported.
func TestOverloadOfAnUnreportedStageKeepsAShortQueue(t *testing.T) {
	for loadFactor, recoveryTime := range map[float64]time.Duration{2: 2 * time.Second, 10: 3 * time.Second} {
		runReferenceModels(t, fmt.Sprint("load ", loadFactor), func(t *testing.T, m *referenceModel) {
			m.unreportedShare = 0.75
			checkBound := func(isKnownFailure bool, check func(testing.TB)) {
				if isKnownFailure {
					knownissue.ExpectFailure(t, 502, check)
				} else {
					check(t)
				}
			}
			isHeavy, isSingleSite := loadFactor == 10, m.interval == testInterval
			normalP99 := m.measureNormalP99()
			onset, steady := m.run(5*time.Second, loadFactor), m.run(5*time.Second, loadFactor)
			assert.Less(t, onset.maxDelay, 2*time.Second)
			assert.Greater(t, steady.operationRate, minUtilization*referenceRate)
			assert.LessOrEqual(t, m.small.getFailedShare(), m.makers.getFailedShare())
			checkBound(true, func(t testing.TB) { assert.Less(t, steady.maxDelay, 750*time.Millisecond) })
			checkBound(isHeavy, func(t testing.TB) { assert.Less(t, max(onset.maxGap, steady.maxGap), m.interval+500*time.Millisecond) })
			checkBound(isHeavy, func(t testing.TB) { assert.Less(t, m.getFailedCancelShare(), 0.03) })
			checkBound(isHeavy && isSingleSite, func(t testing.TB) { m.requireRecovery(t, recoveryTime, normalP99) })
		})
	}
}

func TestFlowIsNormalSoonAfterADisturbance(t *testing.T) {
	for name, disturb := range map[string]func(*referenceModel) (recoveryTime time.Duration){
		"spike": func(m *referenceModel) time.Duration {
			m.run(700*time.Millisecond, 4.3)
			return 3 * time.Second
		},
		"outage": func(m *referenceModel) time.Duration {
			m.pauseExchange(6*time.Second, baseLoad)
			return 2500 * time.Millisecond // Settlement resumes once the first batch is cleared.
		},
		"capacity drop": func(m *referenceModel) time.Duration {
			m.capacity /= 4
			m.run(10*time.Second, baseLoad)
			m.capacity *= 4
			return 4 * time.Second
		},
	} {
		runReferenceModels(t, name, func(t *testing.T, m *referenceModel) {
			normalP99 := m.measureNormalP99()
			m.requireRecovery(t, disturb(m), normalP99)
		})
	}
}

func TestLossOfCapacityEndsInAShortQueue(t *testing.T) {
	runReferenceModels(t, "40%", func(t *testing.T, m *referenceModel) {
		m.run(3*time.Second, 0.8)
		m.capacity *= 0.6
		m.run(5*time.Second, 0.8)
		measured := m.run(10*time.Second, 0.8)
		assert.Less(t, measured.maxDelay, time.Second)
		assert.Greater(t, measured.utilization, minUtilization)
	})
}

func TestFloodFailsNothingOfOtherTraders(t *testing.T) {
	const loadFactor, floodRate, costJump = 0.4, 20 * referenceRate, "cheap, then expensive"
	for name, step := range map[string]func(flooder *senderGroup, second int){
		"sudden": func(flooder *senderGroup, _ int) { flooder.rate = floodRate },
		"slow growth": func(flooder *senderGroup, second int) {
			flooder.rate, flooder.costFactor = floodRate*float64(second)/50, 3
		},
		costJump: func(flooder *senderGroup, second int) {
			flooder.rate, flooder.costFactor = floodRate, 0.5+2.5*float64(min(second/5, 1))
		},
		"cancels": func(flooder *senderGroup, _ int) { flooder.rate, flooder.isCancelOnly = floodRate, true },
	} {
		for _, ignoresCredit := range []bool{false, true} {
			runReferenceModels(t, fmt.Sprint(name, "/ignores credit ", ignoresCredit), func(t *testing.T, m *referenceModel) {
				m.flooder.ignoresCredit, m.small.isSkewed = ignoresCredit, name != costJump
				m.run(3*time.Second, loadFactor)
				maxFailedShare := 0.0
				for second := range 12 {
					step(m.flooder, second)
					m.run(time.Second, loadFactor)
					maxFailedShare = max(maxFailedShare, m.small.getFailedShare())
					if name != costJump { // A full window then takes six times as long, and the other traders fill their own.
						requireNoFailure(t, m.hot, m.makers, m.small)
					}
				}
				assert.Less(t, maxFailedShare, 0.001)
				measured := m.run(5*time.Second, loadFactor)
				t.Log(measured, m.groups)
				requireNoFailure(t, m.small)
				assert.Less(t, measured.maxDelay, 700*time.Millisecond)
				if name != costJump {
					requireNoFailure(t, m.hot, m.makers)
					assert.Less(t, m.small.computeP99(), m.interval+400*time.Millisecond)
				}
			})
		}
	}
}

// A light load does not show the capacity, so only the initial rate bounds the first batches.
func TestFloodFarAboveCapacityFailsNoSmallTrader(t *testing.T) {
	for _, flooderCount := range []int{1, 64} {
		flooder, small := newSenderGroup(flooderCount, 128, 0), newSenderGroup(200, 1, 500)
		m := newModel(t, 1, protocol.PresetSingleSite, 10_000, flooder, small)
		for _, s := range flooder.senders {
			s.gateway = m.gateways[0]
		}
		m.run(3*time.Second, 1)
		flooder.rate = 3_000_000
		t.Log(m.run(20*time.Second, 1), small)
		requireNoFailure(t, small)
	}
}

func TestOnlyTraderReachesTheCapacity(t *testing.T) {
	trader := newSenderGroup(1, 128, 600_000)
	m := newModel(t, 1, protocol.PresetSingleSite, 1_000_000, trader)
	m.run(3*time.Second, 1)
	m.run(3*time.Second, 1)
	requireNoFailure(t, trader)
}
