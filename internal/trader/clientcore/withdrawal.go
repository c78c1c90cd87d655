package clientcore

import (
	"errors"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

var errResealedWithoutOperations = errors.New("the reveal mode or epoch changed after a wait for the operations had ended, and their envelope was sealed again without them")

// withdrawal is a submission, or several adjacent ones, that left an unsealed envelope, or a later version of one, which other submissions share.
type withdrawal struct {
	operations OperationRange
	cause      error
}

func (r OperationRange) count() int { return r.EndIndex - r.FirstIndex }

func (r OperationRange) containsIndex(index int) bool {
	return r.FirstIndex <= index && index < r.EndIndex
}

// LocateOperations takes the indexes that Submit returned, and returns those in e.
// If the operations were withdrawn, it returns the cause of their refusal instead.
func (e *Envelope) LocateOperations(submitted OperationRange) (located OperationRange, refusal error) {
	if cause := e.submissions.withdrawals.findCause(submitted.FirstIndex); cause != nil {
		return OperationRange{}, cause
	}
	return e.submissions.withdrawals.locateRange(submitted), nil
}

// GetSubmittedRange returns the indexes that Submit has returned for e.
func (e *Envelope) GetSubmittedRange() OperationRange {
	return OperationRange{0, len(e.Tags) + e.submissions.withdrawals.countOperations()}
}

func (e *Envelope) hasUnexportedOperation() bool {
	return len(e.Tags) > e.submissions.countExportedOperations()
}

// withdrawExportedOperations precedes a new seal, which the handles so far do not list.
func (e *Envelope) withdrawExportedOperations() {
	for _, exported := range e.submissions.exportedRanges {
		if _, refusal := e.LocateOperations(exported); refusal == nil {
			e.removeOperations(withdrawal{exported, errResealedWithoutOperations})
		}
	}
}

// removeOperations modifies no slice, because other versions share them.
func (e *Envelope) removeOperations(removed withdrawal) {
	located := e.submissions.withdrawals.locateRange(removed.operations)
	kept := slices.Delete(e.AppendOperations(nil), located.FirstIndex, located.EndIndex)
	e.setOperations(kept, slices.Concat(e.Tags[:located.FirstIndex], e.Tags[located.EndIndex:]))
	e.submissions.recordWithdrawals(removed)
}

func (e *Envelope) setOperations(operations []protocol.Operation, tags []int64) {
	e.Body, e.Tags = protocol.AppendBody(nil, operations...), tags
	e.CancelOnly, e.hasLongKind = classifyOperations(operations)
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
	envelope.removeOperations(withdrawal{submitted, cause})
	envelope.releaseWithdrawnUnits()
	q.finisher.pendingOperationCount -= located.count()
}

func (e *Envelope) releaseWithdrawnUnits() {
	e.charges.setQueuedUnits(&e.sender.credit, min(e.charges.queuedUnits, computeCreditUnits(len(e.Tags))))
}
