package clientcore

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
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

func TestCreditRefusesOrdersBeforeCancels(t *testing.T) {
	h := newHarness(t, Config{})
	h.announceCut(&kiwarav1.Credit{OrderUnits: 1, CancelUnits: 2, ValidMs: 1000, BundleBatches: 1, Overloaded: true})
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.requireLocalRefusal(newPlaceOrder(2), noCreditMessage)
	require.Same(t, envelope, h.submitOperations(1, newCancelOrder(1)))
	h.requireLocalRefusal(newCancelOrder(8), noCreditMessage)
	require.Equal(t, 3, h.core.CountPendingOperations())

	h.advanceTime(160 * time.Millisecond)
	require.Equal(t, 1, h.countCopies(envelope))
	h.announceCut(nil)
	for id := range uint64(20) {
		h.submitOperations(1, newPlaceOrder(id))
	}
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

func TestOperationsWaitForCreditUntilAnOverload(t *testing.T) {
	const envelopeUnits = flushOperationCount + protocol.EnvelopeCreditUnits
	h := newHarness(t, Config{StallTimeout: time.Hour, MaxOperationsPerEnvelope: flushOperationCount})
	credit := &kiwarav1.Credit{OrderUnits: 10_000, ValidMs: 1000, TraderCredits: []*kiwarav1.TraderCredit{{Trader: 1, OrderUnits: envelopeUnits}}}
	h.announceCut(credit)
	var envelopes []*Envelope
	for range 20 {
		envelopes = append(envelopes, h.submitOperations(1, slices.Repeat([]protocol.Operation{newPlaceOrder(1)}, flushOperationCount)...))
	}
	for _, expectedCount := range []int{2, 3} {
		h.core.view.cutBatch++
		require.Equal(t, expectedCount, slices.IndexFunc(envelopes, func(envelope *Envelope) bool { return !envelope.isSealed() }))
		h.advanceTime(200 * time.Millisecond)
	}
	credit.Overloaded = true
	h.announceCut(credit)
	h.advanceTime(200 * time.Millisecond)
	require.True(t, envelopes[4].isSealed(), "one batch's credit covers it")
	require.Equal(t, envelopes[5:], h.finished)
	require.Equal(t, StatusRefused, envelopes[5].Status)
	require.Zero(t, envelopes[0].sender.credit.queuedUnits)
}

func TestCreditBundlesBatchesAtItsRate(t *testing.T) {
	const batchCount, orderUnits = 100, 5
	for _, bundleBatches := range []uint32{1, 2} {
		h := newHarness(t, Config{StallTimeout: time.Hour})
		envelopes, credit := map[*Envelope]bool{}, &kiwarav1.Credit{OrderUnits: orderUnits, ValidMs: 1000, BundleBatches: bundleBatches, Overloaded: true}
		for batch := range uint64(batchCount) {
			h.announceCut(credit)
			h.core.queue.schedule.cuts.batch += batch
			for range 200 {
				if envelope, _, err := h.core.Submit(1, 0, newPlaceOrder(1)); err == nil {
					envelopes[envelope] = true
				}
				h.advanceTime(time.Millisecond)
			}
		}
		unitCount := 0
		for envelope := range envelopes {
			unitCount += envelope.CreditUnits()
		}
		require.InDelta(t, batchCount/bundleBatches, len(envelopes), 2)
		require.InEpsilon(t, batchCount*orderUnits, unitCount, 0.05)
	}
}

func TestLargeEnvelopesAreNotHeldForAWholeBatch(t *testing.T) {
	const batchCount = 20
	h := newHarness(t, Config{StallTimeout: time.Hour})
	envelopes := map[*Envelope]bool{}
	for range batchCount {
		h.announceCut(&kiwarav1.Credit{OrderUnits: 100_000, ValidMs: 1000, BundleBatches: 1})
		for range 200 {
			envelopes[h.submitOperations(1, newPlaceOrder(1), newPlaceOrder(2))] = true
			h.advanceTime(time.Millisecond)
		}
	}
	require.Greater(t, len(envelopes), batchCount*3/2)
}

func TestLimitedClientFlushesOncePerBatchWhileCutsAreOverdue(t *testing.T) {
	h := newHarness(t, Config{StallTimeout: time.Hour})
	message := newVerdicts(101, protocol.VerdictAdmitted, h.submitOperations(2, newPlaceOrder(1)))
	message.GetAcknowledgments().Credit = &kiwarav1.Credit{OrderUnits: 100, ValidMs: 2000, BundleBatches: 1}
	h.deliverMessages(message)
	envelopes := map[*Envelope]bool{}
	for range 100 {
		envelopes[h.submitOperations(1, newPlaceOrder(1))] = true
		h.advanceTime(10 * time.Millisecond)
	}
	require.Len(t, envelopes, 5)
}

func TestCancelFollowsItsOrdersWithoutWaitingForCredit(t *testing.T) {
	h := newHarness(t, Config{StallTimeout: time.Hour})
	h.announceCut(&kiwarav1.Credit{OrderUnits: 100, CancelUnits: 2048, ValidMs: 10_000})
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

func TestTraderEarnsTwoIntervalsAndKeepsItsOverloadWhileItAwaitsACut(t *testing.T) {
	const envelopeUnits = flushOperationCount + protocol.EnvelopeCreditUnits
	h := newHarness(t, Config{StallTimeout: time.Hour, MaxOperationsPerEnvelope: flushOperationCount})
	h.announceCut(&kiwarav1.Credit{OrderUnits: envelopeUnits, ValidMs: 300, Overloaded: true})
	orders := slices.Repeat([]protocol.Operation{newPlaceOrder(1)}, flushOperationCount)
	countAccepted := func(duration time.Duration) (count int) {
		for end := h.now.Add(duration); h.now.Before(end); h.advanceTime(10 * time.Millisecond) {
			if _, _, err := h.core.Submit(1, 0, orders...); err == nil {
				count++
			}
		}
		return count
	}
	require.Equal(t, 2+maxIntervalsPerCut, countAccepted(900*time.Millisecond))
	h.core.view.cutBatch++
	require.Equal(t, 1, countAccepted(200*time.Millisecond))
}

func TestLimitedTraderRefusesItsOrdersAfterAnOutageOfEightIntervals(t *testing.T) {
	const envelopeUnits = flushOperationCount + protocol.EnvelopeCreditUnits
	h := newHarness(t, Config{StallTimeout: time.Hour, MaxOperationsPerEnvelope: flushOperationCount})
	h.announceCut(&kiwarav1.Credit{OrderUnits: envelopeUnits, CancelUnits: 100, ValidMs: 1600})
	var held *Envelope
	for range 20 {
		held = h.submitOperations(1, slices.Repeat([]protocol.Operation{newPlaceOrder(1)}, flushOperationCount)...)
	}
	cancel := h.submitOperations(1, newCancelOrder(9))
	h.advanceTime(1500 * time.Millisecond)
	small := h.submitOperations(2, newPlaceOrder(1))
	require.Empty(t, h.finished)

	h.advanceTime(200 * time.Millisecond)
	require.ErrorContains(t, held.Err, outageMessage)
	require.False(t, held.isSealed())
	h.requireLocalRefusal(newPlaceOrder(2), outageMessage)
	require.NoError(t, errors.Join(cancel.Err, small.Err))
	h.submitOperations(1, newCancelOrder(8))
	h.submitOperations(2, newPlaceOrder(2))

	h.core.observeCredit(h.core.failover.primary, &kiwarav1.Credit{OrderUnits: envelopeUnits, ValidMs: 1600})
	h.submitOperations(1, newPlaceOrder(2))
}
