package rest

import (
	"context"
	"iter"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/trading"
)

// A replacement repeats the terms of its target, which only a placement of that ID can change. So its target is either the
// settled order or one of the earlier placements that the read may lack. If all of them have the same terms, their outcomes
// do not matter. Only otherwise does the replacement, and with it every later order, wait for a settlement.

// placement is an order that the SDK has accepted.
type placement struct {
	order *protocol.Order
	// resolved is closed once the order's request has finished and its envelope's status is final.
	resolved chan struct{}
}

func (p placement) getTerms() trading.TargetTerms {
	return trading.TargetTerms{
		Account: p.order.Account, Instrument: p.order.Instrument, Side: p.order.Side, TimeInForce: p.order.TimeInForce, ExpiryMS: p.order.ExpiryMS,
	}
}

func (r *sequencedRequest) iteratePlacedOrders() iter.Seq[*protocol.Order] {
	return func(yield func(*protocol.Order) bool) {
		for i := range r.operations.list {
			if operation := &r.operations.list[i]; operation.Kind == protocol.OperationPlaceOrder && !yield(&operation.Order) {
				return
			}
		}
	}
}

// registerPlacements is idempotent, and requires the sequencer's mutex.
func (r *sequencedRequest) registerPlacements() {
	if r.placementsResolved != nil {
		return
	}
	r.placementsResolved = make(chan struct{})
	placements := r.sequencer.placements
	for order := range r.iteratePlacedOrders() {
		placements[order.ClientOrderID] = append(placements[order.ClientOrderID], placement{order, r.placementsResolved})
	}
}

// releasePlacements requires the sequencer's mutex. The envelope outlives a request that has timed out or lost its connection.
func (r *sequencedRequest) releasePlacements() {
	if r.placementsResolved == nil {
		return
	}
	select {
	case <-r.envelopeDone:
		r.deletePlacements()
	default:
		go func() {
			<-r.envelopeDone
			r.sequencer.mutex.Lock()
			defer r.sequencer.mutex.Unlock()
			r.deletePlacements()
		}()
	}
}

func (r *sequencedRequest) deletePlacements() {
	placements := r.sequencer.placements
	for order := range r.iteratePlacedOrders() {
		if others := slices.DeleteFunc(placements[order.ClientOrderID], func(p placement) bool { return p.order == order }); len(others) > 0 {
			placements[order.ClientOrderID] = others
		} else {
			delete(placements, order.ClientOrderID)
		}
	}
	delete(r.sequencer.unanswered, r)
	close(r.placementsResolved)
}

// ResolveTargets implements trading.TargetGuard. The reads of several requests overlap, because each precedes the wait for earlier ones.
func (r *sequencedRequest) ResolveTargets(ctx context.Context, ids []uint64, read func() (trading.Targets, error)) (trading.Targets, error) {
	isTarget := make(map[uint64]bool, len(ids))
	for _, id := range ids {
		isTarget[id] = true
	}
	candidates, record := r.sequencer.listPlacements(isTarget)
	targets, err := read()
	if err != nil {
		return targets, err
	}
	lastRecord, err := r.waitForEarlierSubmissions(ctx)
	if err != nil {
		return targets, err
	}
	for record != lastRecord { // The log up to lastRecord no longer changes.
		record = record.next
		for order := range record.request.iteratePlacedOrders() {
			if isTarget[order.ClientOrderID] {
				candidates = append(candidates, placement{order, record.request.placementsResolved})
			}
		}
	}
	if mergeTerms(targets.Terms, candidates) {
		return targets, r.checkMissingTargets(ids, targets)
	}
	for _, candidate := range candidates {
		if err := waitForSignal(ctx, candidate.resolved); err != nil {
			return targets, err
		}
	}
	if targets, err = read(); err != nil {
		return targets, err
	}
	return targets, r.checkMissingTargets(ids, targets)
}

// checkMissingTargets refuses r if targets lacks one of ids that a later request may have cancelled before the read.
// The account and market of a missing target are unknown, so only a cancel-all without a filter counts.
func (r *sequencedRequest) checkMissingTargets(ids []uint64, targets trading.Targets) error {
	isMissing := map[uint64]bool{}
	for _, id := range ids {
		if _, isOpen := targets.Terms[id]; !isOpen {
			isMissing[id] = true
		}
	}
	if len(isMissing) == 0 {
		return nil
	}
	mayCancelTarget := func(operation protocol.Operation) bool {
		isUnfiltered := !operation.FilterByAccount && !operation.FilterByInstrument
		return operation.Kind == protocol.OperationCancelAll && isUnfiltered || operation.Kind == protocol.OperationCancelOrder && isMissing[operation.TargetOrderID]
	}
	r.sequencer.mutex.Lock()
	defer r.sequencer.mutex.Unlock()
	for record := r.precedingSubmission; record != nil && record.next != nil; record = record.next {
		if later := record.next.request; later.sequence > r.sequence && slices.ContainsFunc(later.operations.list, mayCancelTarget) {
			return errOvertaken
		}
	}
	return nil
}

// AbandonSubmission implements trading.TargetGuard.
func (r *sequencedRequest) AbandonSubmission() { r.finishRequest() }

// listPlacements returns the current placements of ids, and the end of the log.
func (s *sequencer) listPlacements(ids map[uint64]bool) (placements []placement, lastRecord *submissionRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := range ids {
		placements = append(placements, s.placements[id]...)
	}
	return placements, s.lastSubmission
}

// waitForEarlierSubmissions returns the end of the log once no earlier request is in sequencer.unsent.
func (r *sequencedRequest) waitForEarlierSubmissions(ctx context.Context) (*submissionRecord, error) {
	for {
		r.sequencer.mutex.Lock()
		earlier, lastRecord := r.findEarlierUnsent(), r.sequencer.lastSubmission
		r.sequencer.mutex.Unlock()
		if earlier == nil {
			return lastRecord, nil
		}
		if err := waitForSignal(ctx, earlier.dequeued); err != nil {
			return nil, err
		}
	}
}

// mergeTerms adds the terms of candidates to termsByID. It returns false if an ID has several different ones.
func mergeTerms(termsByID map[uint64]trading.TargetTerms, candidates []placement) bool {
	for _, candidate := range candidates {
		id, terms := candidate.order.ClientOrderID, candidate.getTerms()
		if known, isKnown := termsByID[id]; isKnown && known != terms {
			return false
		}
		termsByID[id] = terms
	}
	return true
}
