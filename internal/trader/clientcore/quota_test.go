package clientcore

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// startLargeSubmission queues 40 full envelopes of operation under rules 3.
func startLargeSubmission(t *testing.T, operation protocol.Operation) *harness {
	h := newEscrowHarness(t)
	h.core.view.network = testNetwork.Clone()
	protocoltest.Amend(h.core.view.network, 20, protocol.SetParameters("rules_version", "3"))
	h.deliverMessages(newProgress(probeIDFlag, &kiwarav1.Progress{Credit: &kiwarav1.Credit{OrderUnits: 1 << 20, ValidMs: 60_000}}))
	for range 40 {
		h.submitOperations(1, slices.Repeat([]protocol.Operation{operation}, protocol.MaxBodyOperations)...)
	}
	return h
}

func (h *harness) answerQuota(slots uint32) {
	require.Len(h.t, h.core.requests.queries, 1)
	for id := range h.core.requests.queries {
		trader := &kiwarav1.Trader{Limits: []*kiwarav1.Limit{{Kind: kiwarav1.LimitKind_LIMIT_KIND_QUOTA_SLOTS, Value: slots}}}
		h.deliverMessages(&kiwarav1.ServerMessage{RequestId: id, Body: &kiwarav1.ServerMessage_Trader{Trader: trader}})
	}
}

// cutBatchWith gives every unanswered envelope the verdict code in batch, and returns their slots.
func (h *harness) cutBatchWith(batch uint64, code protocol.VerdictCode) (slots int) {
	envelopes := h.core.outbox.selectPending((*Envelope).awaitsVerdict)
	for _, envelope := range envelopes {
		slots += envelope.QuotaSlots()
	}
	h.advanceTime(100 * time.Millisecond)
	h.deliverMessages(newVerdictsUnder(h.newHeader(batch, 1), code, envelopes...))
	return slots
}

func TestLargeSubmissionFillsEachBatchUpToTheQuota(t *testing.T) {
	annotated := protocol.Operation{Kind: protocol.OperationTransfer, MovementID: 1}
	for expectedSlots, operation := range map[int]protocol.Operation{4096: newPlaceOrder(1), 3072: annotated} {
		h := startLargeSubmission(t, operation)
		h.answerQuota(5000)
		for batch := range uint64(5) {
			require.Equal(t, expectedSlots, h.cutBatchWith(startBatch+1+batch, protocol.VerdictAdmitted))
		}
	}
}

func TestChangedQuotaIsReadAgain(t *testing.T) {
	h := startLargeSubmission(t, newPlaceOrder(1))
	h.answerQuota(4096)
	h.cutBatchWith(startBatch+1, protocol.VerdictOverQuota)
	h.answerQuota(2048)
	require.Equal(t, 2048, h.cutBatchWith(startBatch+20, protocol.VerdictAdmitted))
	h.answerQuota(8192)
	require.Equal(t, 2048, h.cutBatchWith(startBatch+40, protocol.VerdictAdmitted), "verdicts may still use the lower quota")
	h.answerQuota(8192)
	require.Equal(t, 8192, h.cutBatchWith(startBatch+41, protocol.VerdictAdmitted))
}

func TestUnconfirmedExpiryHoldsNoQuota(t *testing.T) {
	h := startLargeSubmission(t, newPlaceOrder(1))
	h.answerQuota(protocol.MaxBodyOperations)
	dropped := h.core.outbox.selectPending((*Envelope).awaitsVerdict)
	require.Len(t, dropped, 1)
	h.deliverMessages(newSettledBatch(dropped[0].ExpiryBatch))
	h.advanceTime(100 * time.Millisecond)
	require.Equal(t, StatusPending, dropped[0].Status)
	require.Len(t, h.core.outbox.selectPending(h.core.outbox.needsVerdict), 1, "the next envelope has been sent")
}
