package clientcore

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// Cancels may use a reserve of credit, so a refusal for lack of credit must spare those that share an envelope with
// orders. A submission is never divided: one with both is refused.

// hasCancelSubmission reports whether e waits with a submission of only cancels that its caller has not withdrawn.
func (e *Envelope) hasCancelSubmission() bool {
	return e.isWaiting() && e.submissions.hasCancel()
}

// refuseExceptCancels refuses an unsealed envelope that is not CancelOnly. If it has submissions of only cancels, it
// keeps those and its position in the queue, and a new envelope reports the refusal of the others.
func (q *queue) refuseExceptCancels(envelope *Envelope, cause error) {
	if !envelope.hasCancelSubmission() {
		q.refuseEnvelope(envelope, cause)
		return
	}
	q.splitEnvelope(envelope, envelope.submissions.cancelRanges, cause)
}

// splitEnvelope refuses the submissions of an unsealed envelope that are outside keptRanges. At least one must remain.
func (q *queue) splitEnvelope(envelope *Envelope, keptRanges []OperationRange, cause error) {
	var kept, refused []protocol.Operation
	var keptTags, refusedTags []int64
	var withdrawals []withdrawal
	operations, index := envelope.AppendOperations(nil), 0
	for submittedIndex := range envelope.GetSubmittedRange().EndIndex {
		submitted := OperationRange{submittedIndex, submittedIndex + 1}
		if _, refusal := envelope.LocateOperations(submitted); refusal != nil {
			continue
		}
		if slices.ContainsFunc(keptRanges, func(keptRange OperationRange) bool { return keptRange.containsIndex(submittedIndex) }) {
			kept, keptTags = append(kept, operations[index]), append(keptTags, envelope.Tags[index])
		} else {
			refused, refusedTags = append(refused, operations[index]), append(refusedTags, envelope.Tags[index])
			withdrawals = appendWithdrawal(withdrawals, withdrawal{submitted, cause})
		}
		index++
	}
	if len(refused) == 0 {
		return
	}
	envelope.setOperations(kept, keptTags)
	envelope.submissions.recordSplit(withdrawals)
	envelope.releaseWithdrawnUnits()

	remainder := &Envelope{SplitFrom: envelope, sender: envelope.sender}
	remainder.Trader = envelope.Trader
	remainder.setOperations(refused, refusedTags)
	q.finisher.refuseLater(remainder, cause)
}

// appendWithdrawal joins adjacent withdrawals, which must have one cause.
func appendWithdrawal(withdrawals []withdrawal, next withdrawal) []withdrawal {
	if last := len(withdrawals) - 1; last >= 0 && withdrawals[last].operations.EndIndex == next.operations.FirstIndex {
		withdrawals[last].operations.EndIndex = next.operations.EndIndex
		return withdrawals
	}
	return append(withdrawals, next)
}
