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
			open.envelopeCount++
			open.charges = append(open.charges, charge{trader, getCost(&s.envelope)})
		}
	}
}

// runPipeline offers 30 s of load to a model that clears costPerMS, one batch at
// a time. It returns the model's utilization and the longest settlement delay.
func runPipeline(costPerMS int, groups ...*senderGroup) (utilization float64, maxDelay time.Duration) {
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
			clearTime := time.Duration(subject.pendingCost) * time.Millisecond / time.Duration(costPerMS)
			idleAt, busyTime = max(idleAt, now+parameters.RevealWindow())+clearTime, busyTime+clearTime
			settlementTimes, maxDelay = append(settlementTimes, idleAt), max(maxDelay, idleAt-now+parameters.BatchInterval())
			open.sentAt = now
			subject.recordCut(open)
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
	runPipeline(100, makers, small)
	require.Equal(t, makers.offeredCount+small.offeredCount, makers.acceptedCount+small.acceptedCount)
}

func TestLimiterAtTwiceCapacityRefusesTheHeaviestSenders(t *testing.T) {
	makers, small, cancels := newSenderGroup(10, 4, 8), newSenderGroup(10_000, 0, 31), newSenderGroup(1000, 0, 1)
	cancels.envelope.CancelOnly = true
	utilization, maxDelay := runPipeline(100, makers, small, cancels)
	require.Greater(t, utilization, 0.9)
	require.Less(t, maxDelay, 2*time.Second)
	require.Greater(t, float64(small.acceptedCount), 0.95*float64(small.offeredCount))
	require.GreaterOrEqual(t, cancels.acceptedCount*31, small.acceptedCount)
}

func TestLimiterProtectsLargeTradersFromAFlood(t *testing.T) {
	flooder, makers := newSenderGroup(1, 6, 3), newSenderGroup(10, 4, 2)
	utilization, _ := runPipeline(100, flooder, makers)
	require.Greater(t, utilization, 0.8)
	require.Greater(t, float64(makers.acceptedCount), 0.93*float64(makers.offeredCount))
}
