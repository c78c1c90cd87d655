package clientcore

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// withdrawal is a submission that left an unsealed envelope, which other submissions share.
// The indexes that Submit returns count the withdrawn operations, so they never change.
type withdrawal struct {
	operations OperationRange
	cause      error
}

func (r OperationRange) count() int { return r.EndIndex - r.FirstIndex }

// LocateOperations takes the indexes that Submit returned, and returns those in e.
// If the operations were withdrawn, it returns the cause of their refusal instead.
func (e *Envelope) LocateOperations(submitted OperationRange) (located OperationRange, refusal error) {
	removedCount := 0
	for _, withdrawn := range e.withdrawals {
		if withdrawn.operations == submitted {
			return OperationRange{}, withdrawn.cause
		}
		if withdrawn.operations.FirstIndex < submitted.FirstIndex {
			removedCount += withdrawn.operations.count()
		}
	}
	return OperationRange{submitted.FirstIndex - removedCount, submitted.EndIndex - removedCount}, nil
}

func (e *Envelope) countWithdrawnOperations() (count int) {
	for _, withdrawn := range e.withdrawals {
		count += withdrawn.operations.count()
	}
	return count
}

// withdrawOperations refuses one submission in an unsealed envelope with cause, and keeps the others.
func (q *queue) withdrawOperations(envelope *Envelope, submitted OperationRange, cause error) {
	located, refusal := envelope.LocateOperations(submitted)
	if refusal != nil {
		return
	}
	if located.count() == len(envelope.Tags) {
		q.finisher.abandonEnvelope(envelope, cause)
		return
	}
	kept := slices.Delete(envelope.AppendOperations(nil), located.FirstIndex, located.EndIndex)
	envelope.Body, envelope.Tags = protocol.AppendBody(nil, kept...), slices.Delete(envelope.Tags, located.FirstIndex, located.EndIndex)
	envelope.CancelOnly, envelope.hasLongKind = classifyOperations(kept)
	envelope.withdrawals = append(envelope.withdrawals, withdrawal{submitted, cause})
	releasedUnits := max(envelope.queuedUnits-computeCreditUnits(len(kept)), 0)
	envelope.queuedUnits -= releasedUnits
	envelope.sender.credit.queuedUnits -= releasedUnits
	q.finisher.pendingOperationCount -= located.count()
}
