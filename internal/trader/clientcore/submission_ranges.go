package clientcore

import "slices"

// submissionRanges classifies the submissions that share one envelope. Its ranges have the indexes that
// Submit returned, which count the withdrawn operations and so never change.
type submissionRanges struct {
	// withdrawals does not change once the envelope is acknowledged or final.
	withdrawals withdrawalList
	// cancelRanges has the submissions that hold only cancels. Adjacent ones share a range.
	cancelRanges []OperationRange
	// orderCancelRanges has those of them with a cancel_order or a cancel_all.
	orderCancelRanges []OperationRange
	// exportedRanges has the submissions with a handle. That lists the versions so far, so no later version may have their operations.
	exportedRanges []OperationRange
	// isSplit is set once some of the submissions have been refused. The envelope then accepts no more operations.
	isSplit bool
}

// appendRange joins adjacent ranges.
func appendRange(ranges []OperationRange, next OperationRange) []OperationRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].EndIndex == next.FirstIndex {
		ranges[last].EndIndex = next.EndIndex
		return ranges
	}
	return append(ranges, next)
}

// hasOrderCancel is like hasCancel, but ignores submissions that only set the dead-man switch or use a session.
func (s *submissionRanges) hasOrderCancel() bool {
	return slices.ContainsFunc(s.orderCancelRanges, s.withdrawals.leavesOperationIn)
}

// hasCancel reports whether a submission of only cancels has not been withdrawn.
func (s *submissionRanges) hasCancel() bool {
	return slices.ContainsFunc(s.cancelRanges, s.withdrawals.leavesOperationIn)
}

func (s *submissionRanges) isExported(submitted OperationRange) bool {
	return slices.Contains(s.exportedRanges, submitted)
}

func (s *submissionRanges) recordExport(submitted OperationRange) {
	if !s.isExported(submitted) {
		s.exportedRanges = append(s.exportedRanges, submitted)
	}
}

// countExportedOperations omits the withdrawn ones.
func (s *submissionRanges) countExportedOperations() (count int) {
	for _, exported := range s.exportedRanges {
		count += s.withdrawals.locateRange(exported).count()
	}
	return count
}

// recordWithdrawals replaces the list, because other versions of the envelope share it.
func (s *submissionRanges) recordWithdrawals(added ...withdrawal) {
	s.withdrawals = slices.Concat(s.withdrawals, added)
}

func (s *submissionRanges) recordSplit(refused []withdrawal) {
	s.recordWithdrawals(refused...)
	s.isSplit = true
}

// withdrawalList holds disjoint withdrawals, and maps submitted indexes to those in one version of an envelope. It is immutable.
type withdrawalList []withdrawal

// findCause returns the cause of the withdrawal that has the submitted index, or nil.
func (l withdrawalList) findCause(index int) error {
	for _, withdrawn := range l {
		if withdrawn.operations.containsIndex(index) {
			return withdrawn.cause
		}
	}
	return nil
}

// locateRange returns the indexes of what l leaves of submitted, which covers whole submissions.
func (l withdrawalList) locateRange(submitted OperationRange) OperationRange {
	located := submitted
	for _, withdrawn := range l {
		if withdrawn.operations.FirstIndex < submitted.FirstIndex {
			located.FirstIndex -= withdrawn.operations.count()
		}
		if withdrawn.operations.FirstIndex < submitted.EndIndex {
			located.EndIndex -= withdrawn.operations.count()
		}
	}
	return located
}

func (l withdrawalList) countOperations() (count int) {
	for _, withdrawn := range l {
		count += withdrawn.operations.count()
	}
	return count
}

// leavesOperationIn reports whether one of the submitted operations has not been withdrawn.
func (l withdrawalList) leavesOperationIn(submitted OperationRange) bool {
	count := submitted.count()
	for _, withdrawn := range l {
		count -= max(min(withdrawn.operations.EndIndex, submitted.EndIndex)-max(withdrawn.operations.FirstIndex, submitted.FirstIndex), 0)
	}
	return count > 0
}
