package fix

import "slices"

// maxCancelRetries exceeds the halvings that take an envelope and a bundle down to one cancel.
const maxCancelRetries = 24

// retryCancelBundles takes the IDs of each guarded bundle of an envelope that had no effect because of over_quota. It
// submits their cancels again in bundles of half the size, and returns the other IDs.
func (b *bridge) retryCancelBundles(bundleIDs [][]uint64) (failedIDs []uint64) {
	b.abandoned.mutex.Lock()
	defer b.abandoned.mutex.Unlock()
	bundles := readState(b.journal, func(s *state) (bundles []bundle) {
		for _, ids := range bundleIDs {
			groups, otherIDs := s.regroupCancels(ids)
			failedIDs = append(failedIDs, otherIDs...)
			for _, requests := range groups {
				bundles = append(bundles, s.buildBundle(requests, requests[0].ClOrdID))
			}
		}
		return bundles
	})
	for _, retried := range bundles {
		if b.client.Enqueue(b.Trader.ID, retried.getTag(), retried.operations...) != nil {
			failedIDs = retried.appendIDs(failedIDs)
		}
	}
	return failedIDs
}

// regroupCancels returns groups of consecutive requests among ids that may be submitted again, and counts that retry.
func (s *state) regroupCancels(ids []uint64) (groups [][]*request, otherIDs []uint64) {
	var previous *request
	for _, id := range ids {
		r := s.Requests[id]
		if r == nil {
			continue
		}
		if !s.mayRetryCancel(r) {
			otherIDs, previous = append(otherIDs, id), nil
			continue
		}
		r.retryCount++
		if previous == nil || previous.getLastOperationID()+1 != id || len(groups[len(groups)-1]) >= len(ids)/2 {
			groups = append(groups, nil)
		}
		groups[len(groups)-1], previous = append(groups[len(groups)-1], r), r
	}
	return groups, otherIDs
}

// mayRetryCancel is false for the cancel of a MassQuote, which belongs to its envelope, and for one that would close a later quote.
func (s *state) mayRetryCancel(r *request) bool {
	isTaken := func(targetID uint64) bool { return s.isIDTaken(s.Orders[targetID]) }
	return r.Order == nil && !r.IsRequote && r.retryCount < maxCancelRetries && !slices.ContainsFunc(r.listTargetIDs(), isTaken)
}
