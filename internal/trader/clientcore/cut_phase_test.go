package clientcore

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

type holdingResult struct {
	operationCount, messageCount int
	// delayedCount counts the operations that missed a cut which was not due within BundleInterval.
	delayedCount int
}

// runCuts submits Poisson arrivals while 200 cuts happen, each getCutDelay after its nominal time.
func runCuts(t *testing.T, operationsPerSecond float64, getCutDelay func(index int) time.Duration) (result holdingResult) {
	const acknowledgmentDelay = 50 * time.Millisecond
	h, random := newHarness(t, Config{StallTimeout: time.Hour}), rand.New(rand.NewPCG(1, 2))
	start := h.now
	var uncut []*Envelope
	interval := testNetwork.Parameters.BatchInterval()
	for index := range 200 {
		jitter := time.Duration(random.Int64N(int64(10 * time.Millisecond)))
		cutAt := start.Add(time.Duration(index+1)*interval + getCutDelay(index) + jitter)
		var early []*Envelope
		dueAt := h.now.Add(min(cutAt.Sub(h.now), interval))
		for {
			gap := time.Duration(random.ExpFloat64() / operationsPerSecond * float64(time.Second))
			if h.advanceTime(min(gap, cutAt.Sub(h.now))); !h.now.Before(cutAt) {
				break
			}
			result.operationCount++
			envelope := h.submitOperations(1, newPlaceOrder(1))
			if uncut = append(uncut, envelope); dueAt.Sub(h.now) > defaultBundleInterval {
				early = append(early, envelope)
			}
		}
		isSealed := func(envelope *Envelope) bool { return !envelope.SealedAt.IsZero() }
		result.delayedCount += len(slices.DeleteFunc(early, isSealed))
		members := slices.DeleteFunc(slices.Compact(slices.Clone(uncut)), func(envelope *Envelope) bool { return !isSealed(envelope) })
		if uncut = slices.DeleteFunc(uncut, isSealed); len(members) > 0 {
			verdicts := newVerdicts(startBatch+1+uint64(index), protocol.VerdictAdmitted, members...)
			h.After(acknowledgmentDelay, func() { h.deliverMessages(verdicts) })
		}
	}
	result.messageCount = len(collectSent(h, (*kiwarav1.ClientMessage).GetSubmit))
	t.Logf("%+v", result)
	return result
}

func TestHoldingSavesMessagesAndMissesNoPunctualCut(t *testing.T) {
	for operationsPerSecond, maxMessagesPerBatch := range map[float64]int{2: 1, 35: 5, 70: 7, 2000: 16} {
		result := runCuts(t, operationsPerSecond, func(int) time.Duration { return 0 })
		require.Zero(t, result.delayedCount)
		require.Less(t, result.messageCount, 200*maxMessagesPerBatch)
	}
}

func TestHoldingFollowsIrregularCuts(t *testing.T) {
	for name, getCutDelayMS := range map[string]func(index int) int{
		"slow timers":            func(index int) int { return 6 * index },
		"two of seven cuts late": func(index int) int { return 120 * (index % 7 / 5) },
		"outages":                func(index int) int { return 2130 * (index / 40) },
		"phase shifts":           func(index int) int { return 150 * (index / 25) },
	} {
		t.Run(name, func(t *testing.T) {
			result := runCuts(t, 70, func(index int) time.Duration { return time.Duration(getCutDelayMS(index)) * time.Millisecond })
			// A client that holds everything cannot see that a cut was late, and may miss a second late one.
			require.Less(t, result.delayedCount, result.operationCount*3/100)
		})
	}
}
