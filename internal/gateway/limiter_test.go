package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

// senderGroup is a set of traders that share an offered load, in rotation.
type senderGroup struct {
	traders                     []usage
	envelope                    protocol.Envelope
	envelopesPerMS              int
	offeredCount, acceptedCount int
}

func newSenderGroup(traderCount int, sizeClass uint8, envelopesPerMS int) *senderGroup {
	return &senderGroup{traders: make([]usage, traderCount), envelope: protocol.Envelope{SizeClass: sizeClass}, envelopesPerMS: envelopesPerMS}
}

func (s *senderGroup) offerEnvelopes(subject *limiter, open *batchCharges) {
	for range s.envelopesPerMS {
		s.offeredCount++
		if trader := &s.traders[s.offeredCount%len(s.traders)]; subject.tryAccept(trader, &s.envelope) {
			s.acceptedCount++
			open.charges = append(open.charges, charge{trader, getUsage(&s.envelope)})
		}
	}
}

// runPipeline offers 30 s of load to a model that does workPerMS, one batch at a
// time. A slot is one unit of work, and an envelope signatureWork units.
// It returns the model's utilization and the longest settlement delay.
func runPipeline(workPerMS, signatureWork int, groups ...*senderGroup) (utilization float64, maxDelay time.Duration) {
	const duration = 30 * time.Second
	parameters := protocol.DefaultParameters()
	subject, open := newLimiter(&parameters), batchCharges{batch: 1}
	var settlementTimes []time.Duration
	var settledBatch uint64
	var idleAt, busyTime time.Duration
	for now := time.Millisecond; now <= duration; now += time.Millisecond {
		subject.updateCongestion(now)
		for _, group := range groups {
			group.offerEnvelopes(&subject, &open)
		}
		if now%parameters.BatchInterval() == 0 {
			work := subject.pendingCost + (signatureWork-1)*subject.pendingEnvelopes
			clearTime := time.Duration(work) * time.Millisecond / time.Duration(workPerMS)
			idleAt, busyTime = max(idleAt, now+parameters.RevealWindow())+clearTime, busyTime+clearTime
			settlementTimes, maxDelay = append(settlementTimes, idleAt), max(maxDelay, idleAt-now+parameters.BatchInterval())
			open.sentAt = now
			subject.recordCut(open, now)
			open = batchCharges{batch: open.batch + 1}
		}
		for ; len(settlementTimes) > 0 && settlementTimes[0] <= now; settlementTimes = settlementTimes[1:] {
			settledBatch++
			subject.recordSettlement(settledBatch, now)
		}
	}
	return float64(busyTime) / float64(max(idleAt, duration)), maxDelay
}

func TestLimiterRefusesNothingBelowCapacity(t *testing.T) {
	makers, small := newSenderGroup(10, 4, 3), newSenderGroup(10_000, 0, 20)
	runPipeline(100, 1, makers, small)
	require.Equal(t, makers.offeredCount+small.offeredCount, makers.acceptedCount+small.acceptedCount)
}

func TestLimiterAtTwiceCapacityRefusesTheHeaviestSenders(t *testing.T) {
	makers, small, cancels := newSenderGroup(10, 4, 8), newSenderGroup(10_000, 0, 31), newSenderGroup(1000, 0, 1)
	cancels.envelope.CancelOnly = true
	utilization, maxDelay := runPipeline(100, 1, makers, small, cancels)
	require.Greater(t, utilization, 0.9)
	require.Less(t, maxDelay, 2*time.Second)
	// The small traders ask for 62% of the capacity, which is more than bundles must leave.
	require.Greater(t, float64(small.acceptedCount), 0.8*float64(small.offeredCount))
	require.Less(t, float64(makers.acceptedCount), 0.45*float64(makers.offeredCount))
	require.GreaterOrEqual(t, cancels.acceptedCount*31, small.acceptedCount)
}

func TestLimiterKeepsThroughputWhenSignaturesDominate(t *testing.T) {
	const signatureWork, sustainedSlotsPerMS = 3, 9*16 + 56
	makers, small := newSenderGroup(10, 4, 2*9), newSenderGroup(10_000, 0, 2*56)
	runPipeline(sustainedSlotsPerMS+signatureWork*(9+56), signatureWork, makers, small)
	acceptedSlotsPerMS := float64(16*makers.acceptedCount+small.acceptedCount) / 30_000
	require.Greater(t, acceptedSlotsPerMS, 0.8*sustainedSlotsPerMS)
	require.Greater(t, 2*small.acceptedCount, small.offeredCount)
}

func TestLimiterProtectsLargeTradersFromAFlood(t *testing.T) {
	flooder, makers := newSenderGroup(1, 6, 3), newSenderGroup(10, 4, 2)
	utilization, _ := runPipeline(100, 1, flooder, makers)
	require.Greater(t, utilization, 0.8)
	require.Greater(t, float64(makers.acceptedCount), 0.93*float64(makers.offeredCount))
}

func TestSaturationNeedsLateRevealsAndSlowAcknowledgments(t *testing.T) {
	const window, fast, slow = 150 * time.Millisecond, 5 * time.Millisecond, 50 * time.Millisecond
	var detector saturationDetector
	// recordCuts returns the result of the last of cutCount equal cuts.
	recordCuts := func(cutCount, lateCount int, acknowledgmentTime time.Duration) (latePercent int) {
		for range cutCount {
			detector.recordReveals(lateCount, true)
			detector.recordReveals(100-lateCount, false)
			latePercent = detector.recordCut(acknowledgmentTime, window, false)
		}
		return latePercent
	}
	require.Zero(t, recordCuts(20, 100, fast), "late traders alone")
	require.Zero(t, recordCuts(1, 100, slow), "late traders and one slow cut")
	require.Zero(t, recordCuts(20, 1, slow), "slow cuts alone")
	require.Zero(t, recordCuts(1, 20, slow), "one late cut")
	require.Zero(t, recordCuts(5, 0, fast))
	require.Equal(t, 30, recordCuts(1, 30, fast))
}

func TestBurstIsBoundedByRecentBatches(t *testing.T) {
	parameters := protocol.DefaultParameters()
	subject, senders := newLimiter(&parameters), newSenderGroup(10_000, 0, 200_000)
	var first, second batchCharges
	senders.offerEnvelopes(&subject, &first)
	require.Less(t, subject.pendingCost, subject.pendingCapacity/3)
	subject.recordCut(first, 0)
	senders.offerEnvelopes(&subject, &second)
	require.InEpsilon(t, subject.pendingCapacity, subject.pendingCost, 0.1)
}

func TestSlowCutBarelyRaisesTheBurstLimit(t *testing.T) {
	parameters := protocol.DefaultParameters()
	subject, senders := newLimiter(&parameters), newSenderGroup(10_000, 0, 200_000)
	var first, second batchCharges
	senders.offerEnvelopes(&subject, &first)
	firstCost := subject.pendingCost
	subject.recordCut(first, 2*parameters.BatchInterval())
	senders.offerEnvelopes(&subject, &second)
	require.Greater(t, subject.pendingCost, firstCost)
	require.InEpsilon(t, firstCost, subject.pendingCost, 0.1)
}

// ceilingModel offers a cost of 40,000 to each batch, which settles at once.
type ceilingModel struct {
	subject limiter
	senders *senderGroup
	batch   uint64
}

func newCeilingModel(traderCount int) *ceilingModel {
	parameters := protocol.DefaultParameters()
	return &ceilingModel{subject: newLimiter(&parameters), senders: newSenderGroup(traderCount, 0, 20_000)}
}

// runBatches returns the mean accepted cost of 30 batches.
func (m *ceilingModel) runBatches(getLatePercent func(acceptedCost int) int) int {
	totalCost := 0
	for range 30 {
		m.batch++
		now := time.Duration(m.batch) * m.subject.batchInterval
		open := batchCharges{batch: m.batch, sentAt: now}
		m.senders.offerEnvelopes(&m.subject, &open)
		totalCost += m.subject.pendingCost
		m.subject.ceiling.recordCut(getLatePercent(m.subject.pendingCost), m.subject.windowCost)
		m.subject.recordCut(open, now)
		m.subject.recordSettlement(m.batch, now)
	}
	return totalCost / 30
}

func saturateAbove(capacityCost int) func(acceptedCost int) int {
	return func(acceptedCost int) int { return max(0, 100-100*capacityCost/acceptedCost) }
}

func TestCeilingFindsTheCapacityAndIsLifted(t *testing.T) {
	model := newCeilingModel(1000)
	model.runBatches(saturateAbove(20_000))
	require.InDelta(t, 20_000, model.runBatches(saturateAbove(20_000)), 1000)
	model.runBatches(saturateAbove(100_000))
	require.Equal(t, 40_000, model.runBatches(saturateAbove(100_000)))
	require.False(t, model.subject.congested)
}

func TestOccasionalStallsRefuseAlmostNothing(t *testing.T) {
	model := newCeilingModel(10)
	stallEveryTenthBatch := func(int) int { return 60 * int(model.batch%10/9) }
	model.runBatches(stallEveryTenthBatch)
	require.InEpsilon(t, 40_000, model.runBatches(stallEveryTenthBatch), 0.001)
}

func TestRequiredCapacityInvertsTheFairLimit(t *testing.T) {
	for _, traderCost := range []int{0, 2, 700, 100_000} {
		require.InDelta(t, 100_001, getFairLimit(getRequiredCapacity(100_000, traderCost), traderCost, false), 1, traderCost)
	}
}
