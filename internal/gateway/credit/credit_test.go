package credit

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

// newReferenceModel has the mix of the reference workload, and is saturated at a load factor of 1.
func newReferenceModel() *model {
	return newModel(300, newSenderGroup(10, 6, 150), newSenderGroup(10_000, 0, 150))
}

func requireNoRefusal(t *testing.T, m *model) {
	t.Helper()
	for _, group := range m.groups {
		require.Equal(t, group.offeredCount, group.acceptedCount)
	}
}

func TestNothingIsRefusedBelowCapacity(t *testing.T) {
	m := newReferenceModel()
	for _, loadFactor := range []float64{0.9, 0.01, 0.95} {
		m.run(5*time.Second, loadFactor)
		requireNoRefusal(t, m)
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
			requireNoRefusal(t, m)
		})
	}
}

// The small traders ask for 62% of the capacity.
func TestTwiceTheCapacityRefusesOnlyTheHeaviestSenders(t *testing.T) {
	makers, small, cancels := newSenderGroup(10, 4, 136), newSenderGroup(10_000, 0, 62), newSenderGroup(1000, 0, 2)
	cancels.envelope.CancelOnly = true
	measured := newModel(100, makers, small, cancels).run(30*time.Second, 1)
	t.Log(measured, small.getAcceptedShare(), makers.getAcceptedShare())
	require.Greater(t, measured.utilization, 0.9)
	require.Less(t, measured.maxDelay, 2*time.Second)
	require.Greater(t, small.getAcceptedShare(), 0.95)
	require.Less(t, makers.getAcceptedShare(), 0.45)
	require.Equal(t, cancels.offeredCount, cancels.acceptedCount)
}

func TestOverloadKeepsTheThroughputAndAShortQueue(t *testing.T) {
	if testing.Short() {
		t.Skip("slow under the race detector")
	}
	for advertisedShare, maxOnsetDelay := range map[float64]time.Duration{0: 3 * time.Second, 1.5: 2 * time.Second} {
		for _, loadFactor := range []float64{1.3, 2, 4} {
			m := newReferenceModel()
			m.advertisedShare = advertisedShare
			m.run(3*time.Second, 0.5)
			onset, steady := m.run(7*time.Second, loadFactor), m.run(4*time.Second, loadFactor)
			t.Log(advertisedShare, loadFactor, onset, steady, m.groups[1].getAcceptedShare())
			assert.Less(t, onset.maxDelay, maxOnsetDelay)
			assert.Less(t, steady.maxDelay, 700*time.Millisecond)
			assert.Greater(t, steady.utilization, 0.9)
			assert.Less(t, m.run(time.Second, 0.5).lastDelay, 400*time.Millisecond)
			m.run(2*time.Second, 0.5)
			requireNoRefusal(t, m)
		}
	}
}

// Work before the cut adds no delay until it saturates, so a short delay implies no spare capacity.
func TestOverloadBySignaturesDoesNotOscillate(t *testing.T) {
	for _, verifyShare := range []float64{0.5, 0.9} {
		for _, loadFactor := range []float64{2, 4} {
			m := newModel(100, newSenderGroup(10, 6, 70), newSenderGroup(10_000, 0, 30))
			m.verifyShare = verifyShare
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
	m.run(10*time.Second, 0.8)
	measured := m.run(10*time.Second, 0.8)
	require.Less(t, measured.maxDelay, time.Second)
	require.Greater(t, measured.utilization, 0.9)
}

func TestFloodTakesNothingFromOtherLargeTraders(t *testing.T) {
	flooder, makers := newSenderGroup(1, 6, 195), newSenderGroup(10, 4, 34)
	require.Greater(t, newModel(100, flooder, makers).run(30*time.Second, 1).utilization, 0.9)
	require.Equal(t, makers.offeredCount, makers.acceptedCount)
}

// The small traders ask for 80% of the capacity.
func TestOneFloodDoesNotDisplaceSmallTraders(t *testing.T) {
	flooder, small := newSenderGroup(1, 6, 120), newSenderGroup(20_000, 0, 80)
	m := newModel(100, flooder, small)
	m.run(5*time.Second, 1)
	require.Greater(t, m.run(5*time.Second, 1).utilization, 0.9)
	require.Equal(t, small.offeredCount, small.acceptedCount)
}

func TestTraderWithoutOrderCreditCanCancel(t *testing.T) {
	allocator, account := NewAllocator(1<<18, modelInterval), NewAccount()
	allocator.DivideBudget(0, modelInterval, 1, false)
	order, cancel := &protocol.Envelope{SizeClass: protocol.MaxSizeClass}, &protocol.Envelope{SizeClass: protocol.MaxSizeClass, CancelOnly: true}
	require.True(t, allocator.TryCharge(0, account, order), "an idle trader may send an envelope of any size")
	require.False(t, allocator.TryCharge(0, account, order))
	require.True(t, allocator.TryCharge(0, account, cancel))
	require.False(t, allocator.TryCharge(0, account, cancel))
}

func TestFaultyMatchersCannotSetTheBudget(t *testing.T) {
	for _, lie := range []uint64{1, math.MaxUint64} {
		estimator := NewEstimator(7, 5)
		for matcher, units := range []uint64{lie, lie, 50_000, 50_001, 50_002, 50_003, 50_004} {
			estimator.RecordCapacity(0, matcher, units)
		}
		require.InDelta(t, 50_002, estimator.UpdateBudget(0, Pipeline{BatchInterval: modelInterval}), 2)
	}
}

// A trader proves a high rate with cheap operations, and then sends ones that cost five times as much.
func TestExpensiveOperationsAtAProvenRateEndInAShortQueue(t *testing.T) {
	m := newModel(500, newSenderGroup(1, 8, 400), newSenderGroup(1000, 0, 10))
	m.run(3*time.Second, 1)
	m.capacity /= 5
	t.Log(m.run(20*time.Second, 1))
	require.Equal(t, m.groups[1].offeredCount, m.groups[1].acceptedCount)
	require.Less(t, m.run(5*time.Second, 1).maxDelay, 700*time.Millisecond)
}

func TestBudgetFollowsARecoveryWithinTwoSeconds(t *testing.T) {
	m := newReferenceModel()
	m.capacity /= 15
	m.run(5*time.Second, 0.1)
	m.capacity *= 15
	m.run(2*time.Second, 0.5)
	m.run(2*time.Second, 0.5)
	requireNoRefusal(t, m)
}

// Each small trader sends less than one envelope per batch, so no level can limit them.
func TestManySmallTradersLeaveCapacityForBundles(t *testing.T) {
	makers, small, cancels := newSenderGroup(10, 6, 20), newSenderGroup(13_000, 0, 17), newSenderGroup(13_000, 0, 3)
	cancels.envelope.CancelOnly = true
	m := newModel(40, makers, small, cancels)
	m.run(5*time.Second, 0.9)
	sustainedSlots := 64*makers.acceptedCount + small.acceptedCount + cancels.acceptedCount
	m.run(8*time.Second, 4)
	measured := m.run(5*time.Second, 4)
	share := float64(64*makers.acceptedCount+small.acceptedCount+cancels.acceptedCount) / float64(sustainedSlots)
	t.Log(measured, share, small.getAcceptedShare())
	require.Less(t, measured.maxDelay, 700*time.Millisecond)
	require.Greater(t, share, 0.8)
	require.Equal(t, cancels.offeredCount, cancels.acceptedCount)
}
