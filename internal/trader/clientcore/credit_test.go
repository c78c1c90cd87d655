package clientcore

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// announceCut acknowledges a new envelope of trader 2, with credit and a deadline in 180 ms.
func (h *harness) announceCut(credit *kiwarav1.Credit) {
	h.core.view.cutBatch++
	message := newVerdicts(101, protocol.VerdictAdmitted, h.submitOperations(2, newPlaceOrder(1)))
	body := message.GetAcknowledgments()
	body.Credit, body.NextCut = credit, &kiwarav1.NextCut{Batch: 102, DeadlineUs: 180_000, IntervalUs: 200_000}
	h.deliverMessages(message)
}

func TestOperationsAreHeldOnlyWhileThatKeepsTheirBatch(t *testing.T) {
	for offset := 5 * time.Millisecond; offset < 1500*time.Millisecond; offset += 7 * time.Millisecond {
		h := newHarness(t, Config{})
		h.announceCut(nil)
		firstDeadline := h.now.Add(180 * time.Millisecond)
		h.advanceTime(offset)
		submittedAt, envelope := h.now, h.submitOperations(1, newPlaceOrder(1))
		h.advanceTime(200 * time.Millisecond)
		untilDeadline := (firstDeadline.Sub(submittedAt) + time.Hour) % (200 * time.Millisecond)
		holdTime := envelope.SealedAt.Sub(submittedAt)
		if offset > 1180*time.Millisecond || untilDeadline <= 20*time.Millisecond || untilDeadline > 190*time.Millisecond {
			require.Zero(t, holdTime, "offset %s", offset)
		} else {
			require.Positive(t, holdTime, "offset %s", offset)
			require.LessOrEqual(t, holdTime, untilDeadline-20*time.Millisecond, "offset %s", offset)
		}
	}
}

func TestDelayedAnnouncementHoldsNothingPastEitherDeadline(t *testing.T) {
	var schedule cutSchedule
	for index, receivedAtMS := range []int64{0, 250} {
		schedule.observeAnnouncement(&kiwarav1.NextCut{Batch: uint64(1 + index), DeadlineUs: 180_000, IntervalUs: 200_000}, time.UnixMilli(receivedAtMS), 0)
	}
	for nowMS, expectedSlackMS := range map[int64]int64{300: 32, 370: 0, 425: 0, 450: 67} {
		require.Equal(t, expectedSlackMS, schedule.computeSlack(time.UnixMilli(nowMS)).Milliseconds(), nowMS)
	}
}

func (h *harness) requireLocalRefusal(operation protocol.Operation, expected string) {
	_, _, err := h.core.Submit(1, 0, operation)
	require.ErrorContains(h.t, err, "overloaded: "+expected)
}

func TestStallIsNamedAndAllowsCancels(t *testing.T) {
	h := newHarness(t, Config{})
	h.announceCut(&kiwarav1.Credit{CancelUnits: 100, ValidMs: 200})
	h.requireLocalRefusal(newPlaceOrder(1), stallMessage)
	cancels := h.submitOperations(1, newCancelOrder(1), newCancelOrder(2), newCancelOrder(3))
	h.requireLocalRefusal(newPlaceOrder(1), stallMessage)
	h.advanceTime(200 * time.Millisecond)
	require.Equal(t, 1, h.countCopies(cancels))
	h.submitOperations(1, newPlaceOrder(1))
}

func (h *harness) submitFullEnvelopes(count int, operation protocol.Operation) (envelopes []*Envelope) {
	for range count {
		envelopes = append(envelopes, h.submitOperations(1, slices.Repeat([]protocol.Operation{operation}, flushOperationCount)...))
	}
	return envelopes
}

func countSealed(envelopes []*Envelope) int {
	return len(slices.DeleteFunc(slices.Clone(envelopes), func(envelope *Envelope) bool { return !envelope.isSealed() }))
}

func TestOrdersWaitForCreditForASecondAndThenNotUntilTheBucketIsFull(t *testing.T) {
	h := newHarness(t, Config{StallTimeout: time.Hour, MaxOperationsPerEnvelope: flushOperationCount})
	h.announceCut(&kiwarav1.Credit{UnitsPerSecond: 5 * fullEnvelopeUnits, OrderUnits: 1, CancelUnits: 100, ValidMs: 60_000})
	envelopes := h.submitFullEnvelopes(20, newPlaceOrder(1))
	require.Equal(t, 2, countSealed(envelopes))
	h.advanceTime(900 * time.Millisecond)
	require.Equal(t, 6, countSealed(envelopes))
	require.Empty(t, h.finished)

	h.advanceTime(130 * time.Millisecond)
	require.Equal(t, envelopes[7:], h.finished)
	require.Equal(t, StatusRefused, envelopes[7].Status)
	require.Zero(t, envelopes[0].sender.credit.queuedUnits)
	h.requireLocalRefusal(newPlaceOrder(2), noCreditMessage)
	h.submitOperations(1, newCancelOrder(1))
	h.submitOperations(2, newPlaceOrder(1))

	h.advanceTime(500 * time.Millisecond)
	h.submitFullEnvelopes(4, newPlaceOrder(1))
}

func TestTimeBeforeTheLackOfCreditIsNoWaitForCredit(t *testing.T) {
	h := newHarness(t, Config{StallTimeout: time.Hour, MaxOperationsPerEnvelope: flushOperationCount})
	h.announceCut(&kiwarav1.Credit{UnitsPerSecond: 5 * fullEnvelopeUnits, OrderUnits: 1, ValidMs: 60_000})
	envelopes := h.submitFullEnvelopes(5, newPlaceOrder(1))
	require.Equal(t, 2, countSealed(envelopes))
	// The process is paused, so every timer is late, and the bucket fills.
	const pause = 1500 * time.Millisecond
	for index := range h.timers {
		h.timers[index].deadline = h.timers[index].deadline.Add(pause)
	}
	h.now = h.now.Add(pause)
	h.advanceTime(500 * time.Millisecond)
	require.Empty(t, h.finished)
	require.Equal(t, len(envelopes), countSealed(envelopes))
}

func TestWindowBoundsTheUnacknowledgedOrdersAndTheReserveTheCancelsBeyondIt(t *testing.T) {
	h := newHarness(t, Config{StallTimeout: time.Hour, MaxOperationsPerEnvelope: flushOperationCount})
	credit := &kiwarav1.Credit{UnitsPerSecond: 1000, OrderUnits: 1, WindowMs: 300, CancelUnits: 2 * fullEnvelopeUnits, ValidMs: 60_000}
	h.announceCut(credit)
	orders, cancels := h.submitFullEnvelopes(5, newPlaceOrder(1)), h.submitFullEnvelopes(5, newCancelOrder(1))
	h.advanceTime(2 * time.Second)
	require.Equal(t, []int{3, 2}, []int{countSealed(orders), countSealed(cancels)})
	require.Equal(t, orders[3:], h.finished, "a cancel is never refused for credit")

	message := newVerdicts(102, protocol.VerdictAdmitted, cancels[:2]...)
	message.GetAcknowledgments().Credit = credit
	h.deliverMessages(message)
	require.Equal(t, 4, countSealed(cancels))
}

func TestSmallEnvelopesLeaveOncePerBundlePeriodAndLargeOnesAtOnce(t *testing.T) {
	h := newHarness(t, Config{StallTimeout: time.Hour})
	h.announceCut(&kiwarav1.Credit{OrderUnits: 100_000, ValidMs: 5000, BundleMs: 500})
	envelopes := map[*Envelope]bool{}
	for range 450 {
		envelopes[h.submitOperations(1, newPlaceOrder(1))] = true
		h.submitOperations(2, newPlaceOrder(1), newPlaceOrder(2), newPlaceOrder(3), newPlaceOrder(4))
		h.advanceTime(10 * time.Millisecond)
	}
	require.InDelta(t, 10, len(envelopes), 1)
	require.True(t, h.submitOperations(1, slices.Repeat([]protocol.Operation{newPlaceOrder(1)}, flushOperationCount)...).isSealed())
	h.advanceTime(time.Second)
	require.True(t, h.submitOperations(1, newPlaceOrder(1)).isSealed(), "the Credit has expired")
}

func TestClientWithoutCreditAsksForMoreOnceItsCreditExpires(t *testing.T) {
	h := newHarness(t, Config{StallTimeout: time.Hour, MaxOperationsPerEnvelope: flushOperationCount, DisableStandby: true})
	h.announceCut(&kiwarav1.Credit{OrderUnits: 1, ValidMs: 300})
	envelopes := h.submitFullEnvelopes(2, newPlaceOrder(1))
	probeCount := len(collectSent(h, (*kiwarav1.ClientMessage).GetGetProgress))
	h.advanceTime(250 * time.Millisecond)
	require.Len(t, collectSent(h, (*kiwarav1.ClientMessage).GetGetProgress), probeCount)
	h.advanceTime(100 * time.Millisecond)
	require.Len(t, collectSent(h, (*kiwarav1.ClientMessage).GetGetProgress), probeCount+1)
	require.False(t, envelopes[1].isSealed(), "an expired Credit must not become the default")
}

func TestLargeBacklogOfOrdersIsRefusedAfterASecondWithoutAConnection(t *testing.T) {
	h := newHarness(t, Config{StallTimeout: time.Hour, MaxOperationsPerEnvelope: flushOperationCount, DisableStandby: true})
	h.HandleDisconnect(io.EOF)
	small, envelopes := h.submitOperations(2, newPlaceOrder(1)), h.submitFullEnvelopes(40, newPlaceOrder(1))
	h.advanceTime(900 * time.Millisecond)
	require.Empty(t, h.finished)
	h.advanceTime(200 * time.Millisecond)
	require.Equal(t, envelopes[maxOfflineUnits/flushOperationCount-1:], h.finished)
	require.ErrorIs(t, h.finished[0].Err, errOfflineBacklog)
	require.NoError(t, small.Err)
}

func TestDefaultExpiryLastsFiveSecondsAndACutOneUnderEachPreset(t *testing.T) {
	for _, preset := range []protocol.Preset{protocol.PresetSingleSite, protocol.PresetLowLatency} {
		parameters, err := preset.BuildParameters()
		require.NoError(t, err)
		genesis := protocoltest.NewGenesis()
		genesis.Parameters = parameters
		view := chainView{network: protocoltest.NewNetwork(genesis), currentAt: time.Unix(1, 0), probedAt: time.Unix(1, 0)}
		view.expiryBatches = GetDefaultExpiryBatches(view.network)
		require.Equal(t, 5*time.Second, time.Duration(view.expiryBatches)*parameters.BatchInterval())
		require.False(t, view.isCutStale(view.currentAt.Add(900*time.Millisecond)))
		require.True(t, view.isCutStale(view.currentAt.Add(1100*time.Millisecond)))
	}
}

func TestCancelFollowsItsOrdersWithoutWaitingForCredit(t *testing.T) {
	h := newHarness(t, Config{StallTimeout: time.Hour})
	h.announceCut(&kiwarav1.Credit{OrderUnits: 300, CancelUnits: 2048, ValidMs: 10_000})
	orders := slices.Repeat([]protocol.Operation{newPlaceOrder(1)}, protocol.MaxBodyOperations)
	h.submitOperations(1, orders...)
	waiting := h.submitOperations(1, orders...)
	cancel := h.submitOperations(1, newCancelOrder(1))
	for !waiting.isSealed() {
		require.False(t, cancel.isSealed(), "a cancel must not overtake its order")
		h.core.view.cutBatch++
		h.advanceTime(time.Millisecond)
	}
	require.Equal(t, waiting.SealedAt, cancel.SealedAt)
	require.Zero(t, cancel.sender.credit.queuedUnits)
}
