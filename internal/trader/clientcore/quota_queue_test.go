package clientcore

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

var ampleCredit = &kiwarav1.Credit{OrderUnits: 1 << 20, ValidMs: 60_000}

// cutBatchWithin admits the unanswered envelopes as a cut with quotaSlots does, and returns the others.
func (h *harness) cutBatchWithin(batch uint64, quotaSlots int) (rejected []*Envelope) {
	for _, envelope := range h.core.outbox.selectPending((*Envelope).awaitsVerdict) {
		code := protocol.VerdictAdmitted
		if envelope.QuotaSlots() > quotaSlots {
			code, rejected = protocol.VerdictOverQuota, append(rejected, envelope)
		} else {
			quotaSlots -= envelope.QuotaSlots()
		}
		h.deliverMessages(newVerdictsUnder(h.newHeader(batch, 1), code, envelope))
	}
	h.grantCredit()
	return rejected
}

func TestCancelsFitAQuotaThatNoGatewayReports(t *testing.T) {
	const reportedSlots, actualSlots, cancelCount = 8192, 32, 300
	h := newQuotaHarness(t, reportedSlots)
	h.core.queue.schedule.minInterval = 5 * time.Millisecond
	batch, dueCount := uint64(startBatch), cancelCount
	for range 30 {
		for range dueCount {
			h.submitOperations(1, newCancelOrder(1))
		}
		h.advanceTime(100 * time.Millisecond)
		batch, dueCount = batch+1, 0
		for _, rejected := range h.cutBatchWithin(batch, actualSlots) {
			dueCount += len(rejected.Tags)
		}
		if len(h.core.requests.queries) > 0 {
			h.answerQuota(reportedSlots)
		}
	}
	admittedCount := 0
	for _, envelope := range h.core.outbox.selectPending((*Envelope).isAcknowledged) {
		admittedCount += len(envelope.Tags)
	}
	require.Equal(t, cancelCount, admittedCount)
	h.core.view.cutBatch += 50
	require.Equal(t, reportedSlots, h.core.queue.quotas.getQuota(&h.core.roster.findTrader(1).quota), "the throttle may have ended")
}

func TestCancelDoesNotWaitBehindOrdersWithoutQuota(t *testing.T) {
	const quotaSlots = 32
	for queuedCount, expectedRefusedCount := range map[int]int{1: 0, 20: 19} {
		h := newQuotaHarness(t, quotaSlots)
		h.core.queue.holdsDuringOverload = true
		h.submitOperations(1, slices.Repeat([]protocol.Operation{newPlaceOrder(1)}, quotaSlots)...)
		h.advanceTime(100 * time.Millisecond)
		h.core.queue.maxOperations = quotaSlots / 2
		var queued []*Envelope
		for range queuedCount {
			queued = append(queued, h.submitOperations(1, slices.Repeat([]protocol.Operation{newPlaceOrder(2)}, quotaSlots/2)...))
		}
		cancel := h.submitOperations(1, newCancelOrder(1))
		h.cutBatchWith(startBatch+1, protocol.VerdictAdmitted)
		require.Equal(t, 1, h.countCopies(cancel))
		require.Equal(t, 1, h.countCopies(queued[0]), "it leaves together with the cancel")
		require.Len(t, slices.DeleteFunc(queued, func(envelope *Envelope) bool { return envelope.Status != StatusRefused }), expectedRefusedCount)
	}
}

func TestHeldCancelsWaitWhileTheQuotaAdmitsEarlierOnes(t *testing.T) {
	const quotaSlots, envelopeCount = 32, 80
	h := newQuotaHarness(t, quotaSlots)
	h.core.queue.holdsDuringOverload = true
	var last *Envelope
	for range envelopeCount {
		last = h.submitOperations(1, slices.Repeat([]protocol.Operation{newCancelOrder(1)}, quotaSlots)...)
	}
	order := h.submitOperations(1, newPlaceOrder(1))
	for batch := range uint64(envelopeCount - 10) {
		h.cutBatchWith(startBatch+1+batch, protocol.VerdictAdmitted)
	}
	require.NoError(t, last.Err)
	require.Equal(t, StatusRefused, order.Status, "it has waited for deliveryTimeout")
	h.advanceWithCuts(deliveryTimeout+time.Second, ampleCredit)
	require.Equal(t, StatusRefused, last.Status, "no envelope has left for deliveryTimeout")
}

func TestWithdrawOrdersRefusesOnlyUnsentOrdersUpToItsTag(t *testing.T) {
	h, cause := newQuotaHarness(t, 4), errors.New("withdrawn")
	submit := func(tag int64, operations ...protocol.Operation) *Envelope {
		envelope, _, err := h.core.Submit(1, tag, operations...)
		require.NoError(t, err)
		return envelope
	}
	sent := submit(1, slices.Repeat([]protocol.Operation{newPlaceOrder(1)}, 4)...)
	shared := submit(2, newPlaceOrder(2))
	require.Same(t, shared, submit(3, newCancelOrder(1)))
	require.Same(t, shared, submit(5, newPlaceOrder(3)))
	h.core.WithdrawOrders(1, 4, cause)
	h.cutBatchWith(startBatch+1, protocol.VerdictAdmitted)
	require.True(t, sent.isAcknowledged())
	require.Equal(t, []int64{3, 5}, shared.Tags)
	require.Equal(t, 1, h.countCopies(shared))

	h.cutBatchWith(startBatch+2, protocol.VerdictAdmitted)
	h.HandleDisconnect(io.EOF)
	sealed := submit(6, newPlaceOrder(4))
	require.True(t, sealed.isSealed())
	h.core.WithdrawOrders(1, 6, cause)
	h.advanceTime(100 * time.Millisecond)
	h.acceptConnection()
	require.Equal(t, StatusRefused, sealed.Status)
	require.Zero(t, h.countCopies(sealed))
}

func TestDeadManRenewalDoesNotDisplaceOrders(t *testing.T) {
	const quotaSlots, envelopeCount = 32, 10
	h := newQuotaHarness(t, quotaSlots)
	var queued []*Envelope
	for range envelopeCount {
		queued = append(queued, h.submitOperations(1, slices.Repeat([]protocol.Operation{newPlaceOrder(1)}, quotaSlots)...))
	}
	queued = append(queued, h.submitOperations(1, protocol.Operation{Kind: protocol.OperationSetDeadManSwitch}))
	for batch := range uint64(envelopeCount) {
		h.cutBatchWith(startBatch+1+batch, protocol.VerdictAdmitted)
	}
	for _, envelope := range queued {
		require.NoError(t, envelope.Err)
		require.Equal(t, 1, h.countCopies(envelope))
	}
}

func TestCollisionsLeaveALightSenderItsRate(t *testing.T) {
	const quotaSlots, slotsPerBatch = 256, 4
	var estimate quotaEstimate
	for batch := uint64(startBatch); batch < startBatch+60; batch += 2 {
		estimate.observeAdmission(1, batch)
		estimate.observeRejection(1, batch+1)
		require.GreaterOrEqual(t, estimate.limitQuota(quotaSlots, batch+1), slotsPerBatch)
	}
	require.Equal(t, quotaSlots, estimate.limitQuota(quotaSlots, startBatch+72))
}

func TestRepeatedRejectionsLowerTheEstimateToOneSlot(t *testing.T) {
	var estimate quotaEstimate
	estimate.observeAdmission(256, startBatch)
	for batch := uint64(startBatch + 1); batch < startBatch+7; batch++ {
		estimate.observeAdmission(1, batch)
		estimate.observeRejection(2, batch)
	}
	require.Equal(t, 1, estimate.limitQuota(256, startBatch+7))
}

func TestCancelsThatTheEstimateDelaysAreNotRefused(t *testing.T) {
	const cancelCount = 100
	h := newQuotaHarness(t, 256)
	estimate := &h.core.roster.findTrader(1).quota.estimate
	for batch := uint64(startBatch - 8); batch <= startBatch; batch++ {
		estimate.observeRejection(1, batch)
	}
	var queued []*Envelope
	for range cancelCount {
		queued = append(queued, h.submitOperations(1, newCancelOrder(1)))
	}
	for batch := range uint64(20) {
		h.advanceTime(500 * time.Millisecond)
		h.cutBatchWith(startBatch+1+batch, protocol.VerdictAdmitted)
	}
	for _, envelope := range queued {
		require.NoError(t, envelope.Err)
		require.True(t, envelope.isAcknowledged())
	}
}

func TestCancelDisplacesOnlyTheOrdersThatOutlastTheHoldTimeout(t *testing.T) {
	const quotaSlots, holdBatches = 32, 10
	for envelopeCount, isDisplaced := range map[int]bool{4: false, 40: true} {
		h := newQuotaHarness(t, quotaSlots)
		var last *Envelope
		for range envelopeCount {
			last = h.submitOperations(1, slices.Repeat([]protocol.Operation{newPlaceOrder(1)}, quotaSlots)...)
		}
		cancel := h.submitOperations(1, newCancelOrder(1))
		for batch := range uint64(holdBatches + 2) {
			h.cutBatchWith(startBatch+1+batch, protocol.VerdictAdmitted)
		}
		require.True(t, cancel.isAcknowledged())
		require.Equal(t, isDisplaced, last.Status == StatusRefused)
	}
}
