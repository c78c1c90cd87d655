package clientcore

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// newQuotaHarness returns a harness under rules 3 whose trader 1 has quotaSlots.
func newQuotaHarness(t *testing.T, quotaSlots uint32) *harness {
	h := newEscrowHarness(t)
	h.core.view.network = testNetwork.Clone()
	protocoltest.Amend(h.core.view.network, 20, protocol.SetParameters("rules_version", "3"))
	h.grantCredit()
	authenticated := &kiwarav1.Authenticated{Quotas: []*kiwarav1.TraderQuota{{Trader: 1, QuotaSlots: quotaSlots}}}
	h.deliverMessages(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Authenticated{Authenticated: authenticated}})
	return h
}

func (h *harness) grantCredit() {
	h.deliverMessages(newProgress(probeIDFlag, &kiwarav1.Progress{Credit: &kiwarav1.Credit{OrderUnits: 1 << 20, ValidMs: 60_000}}))
}

// startLargeSubmission queues 40 full envelopes of operation.
func startLargeSubmission(t *testing.T, quotaSlots uint32, operation protocol.Operation) *harness {
	h := newQuotaHarness(t, quotaSlots)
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
		h := startLargeSubmission(t, 5000, operation)
		for batch := range uint64(5) {
			require.Equal(t, expectedSlots, h.cutBatchWith(startBatch+1+batch, protocol.VerdictAdmitted))
		}
	}
}

func TestChangedQuotaIsReadAgain(t *testing.T) {
	h := startLargeSubmission(t, 4096, newPlaceOrder(1))
	h.answerQuota(4096)
	h.cutBatchWith(startBatch+1, protocol.VerdictOverQuota)
	h.answerQuota(2048)
	require.Equal(t, 2048, h.cutBatchWith(startBatch+20, protocol.VerdictAdmitted))
	h.answerQuota(8192)
	require.Equal(t, 2048, h.cutBatchWith(startBatch+40, protocol.VerdictAdmitted), "verdicts may still use the lower quota")
	h.answerQuota(8192)
	require.Equal(t, 8192, h.cutBatchWith(startBatch+41, protocol.VerdictAdmitted))
}

func TestLoweredQuotaAppliesBeforeAVerdictShowsIt(t *testing.T) {
	for recordedSlots, expectedSlots := range map[uint32]int{2048: 2048, 8192: 4096} {
		h := startLargeSubmission(t, 4096, newPlaceOrder(1))
		record := protocol.Record{Kind: protocol.RecordLimitChanged, Limit: protocol.Limit{Kind: protocol.LimitQuotaSlots, Value: recordedSlots}}
		settled := newSettledBatch(startBatch + 1)
		settled.GetSettledBatch().Traders = []*kiwarav1.TraderRecords{{Trader: 1, CanonicalRecords: record.Append(nil)}}
		h.deliverMessages(settled)
		h.cutBatchWith(startBatch+2, protocol.VerdictAdmitted)
		require.Equal(t, expectedSlots, h.cutBatchWith(startBatch+3, protocol.VerdictAdmitted))
	}
}

func TestUnconfirmedExpiryHoldsNoQuota(t *testing.T) {
	h := startLargeSubmission(t, protocol.MaxBodyOperations, newPlaceOrder(1))
	dropped := h.core.outbox.selectPending((*Envelope).awaitsVerdict)
	require.Len(t, dropped, 1)
	h.deliverMessages(newSettledBatch(dropped[0].ExpiryBatch))
	h.advanceTime(100 * time.Millisecond)
	require.Equal(t, StatusPending, dropped[0].Status)
	require.Len(t, h.core.outbox.selectPending(h.core.outbox.needsVerdict), 1, "the next envelope has been sent")
}

// fillQuota fills a quota of one envelope, with another envelope queued, and returns the first.
func fillQuota(t *testing.T) (*harness, *Envelope) {
	h := startLargeSubmission(t, protocol.MaxBodyOperations, newPlaceOrder(1))
	return h, h.core.outbox.pending[0].envelope
}

func (h *harness) failOver() {
	h.HandleDisconnect(io.EOF)
	h.advanceTime(100 * time.Millisecond)
	h.acceptConnection()
	h.grantCredit()
}

// refuseCopies refuses envelope, and its one retry if there is one.
func (h *harness) refuseCopies(envelope *Envelope) {
	for h.deliverMessages(newRefusal(kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, envelope)); !envelope.delivery.retryAt.IsZero(); {
		h.advanceTime(maxHeartbeatInterval)
		h.deliverMessages(newRefusal(kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, envelope))
	}
	h.advanceTime(100 * time.Millisecond)
}

func TestRefusalKeepsTheSlotsOfACopyAtALostGateway(t *testing.T) {
	h, first := fillQuota(t)
	h.failOver()
	h.refuseCopies(first)
	require.Len(t, h.core.outbox.pending, 1, "the first gateway's copy can still be cut")
	h.deliverMessages(newVerdictsUnder(h.newHeader(startBatch+1, 1), protocol.VerdictAdmitted, first))
	require.Len(t, h.core.outbox.pending, 2)
}

func TestFailoverResendsNoRefusedEnvelopeBeyondTheQuota(t *testing.T) {
	h, first := fillQuota(t)
	h.refuseCopies(first)
	require.Len(t, h.core.outbox.pending, 2, "every copy has been refused")
	h.failOver()
	require.Equal(t, []int{0, 1}, []int{h.countCopies(first), h.countCopies(h.core.outbox.pending[1].envelope)})
}

func TestInvalidCopyHoldsNoQuota(t *testing.T) {
	h, first := fillQuota(t)
	h.deliverMessages(newVerdictsUnder(h.newHeader(startBatch+1, 1), protocol.VerdictBadSignature, first))
	require.Len(t, h.core.outbox.pending, 2)
}

func TestBundlesFitASmallQuota(t *testing.T) {
	annotated := protocol.Operation{Kind: protocol.OperationTransfer, MovementID: 1}
	for expectedSlots, operation := range map[int]protocol.Operation{64: newPlaceOrder(1), 96: annotated} {
		h := newQuotaHarness(t, 100)
		for range 1000 {
			h.submitOperations(1, operation)
		}
		require.LessOrEqual(t, h.cutBatchWith(startBatch+1, protocol.VerdictAdmitted), 100)
		for batch := range uint64(5) {
			require.Equal(t, expectedSlots, h.cutBatchWith(startBatch+2+batch, protocol.VerdictAdmitted))
		}
	}
}

func TestOverdueEnvelopeNamesTheQuotaThatDelayedIt(t *testing.T) {
	h := newQuotaHarness(t, protocol.MaxBodyOperations)
	operations := slices.Repeat([]protocol.Operation{newPlaceOrder(1)}, protocol.MaxBodyOperations)
	first, second := h.submitOperations(1, operations...), h.submitOperations(1, operations...)
	h.advanceTime(100 * time.Millisecond)
	h.now = h.now.Add(deliveryTimeout)
	h.deliverMessages(newVerdictsUnder(h.newHeader(startBatch+1, 1), protocol.VerdictAdmitted, first))
	h.advanceTime(100 * time.Millisecond)
	require.Equal(t, StatusRefused, second.Status)
	require.ErrorIs(t, second.Err, errNoQuota)
}

// Each client gets the same messages as if it were its trader's only one.
func TestTwoClientsTogetherStayWithinTheirTradersQuota(t *testing.T) {
	const quotaSlots = 2048
	slots := 0
	for range 2 {
		slots += startLargeSubmission(t, quotaSlots, newPlaceOrder(1)).cutBatchWith(startBatch+1, protocol.VerdictAdmitted)
	}
	knownissue.ExpectFailure(t, 333, func(t testing.TB) { require.LessOrEqual(t, slots, quotaSlots) })
}
