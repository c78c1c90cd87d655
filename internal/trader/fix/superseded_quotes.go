package fix

import (
	"maps"
	"slices"

	"github.com/quickfixgo/enum"
)

// supersededQuotes are those that a MassQuote has not cancelled, because it relied on the pending cancel of an earlier request.
// If that cancel is lost, the bridge sends another.
type supersededQuotes struct {
	// cancelRepeater.mutex also guards the other fields.
	cancelRepeater
	orderIDs map[uint64]bool
	// appliedID is the highest ID of a request in an applied envelope.
	appliedID uint64
}

// addQuotes must not be called under the journal's lock.
func (q *supersededQuotes) addQuotes(orderIDs []uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.orderIDs == nil {
		q.orderIDs = map[uint64]bool{}
	}
	for _, id := range orderIDs {
		q.orderIDs[id] = true
	}
}

// sendCancels takes 0 or the ID of an applied request whose batch the state includes.
func (q *supersededQuotes) sendCancels(j *journal, appliedID, settledBatch uint64, enqueue enqueueFunc) {
	q.sendDueCancels(j, func(s *state) []*order {
		q.appliedID = max(q.appliedID, appliedID)
		return q.listUncancelled(s)
	}, settledBatch, enqueue)
}

// listUncancelled returns the open quotes whose cancels have all failed or been overtaken, and forgets the closed ones.
func (q *supersededQuotes) listUncancelled(s *state) (quotes []*order) {
	for _, id := range slices.Sorted(maps.Keys(q.orderIDs)) {
		switch o := s.getUnarchivedChain(id); {
		case o == nil || !o.isActive():
			delete(q.orderIDs, id)
		case o.Status == enum.OrdStatus_PENDING_NEW:
		case len(o.PendingCancels) == 0 || slices.Max(o.PendingCancels) < q.appliedID:
			quotes = append(quotes, o)
		}
	}
	return quotes
}

// cancelSupersededQuotes may be called before Dial has returned, when there is no such quote.
func (b *bridge) cancelSupersededQuotes(appliedID uint64) {
	settledBatch := readState(b.journal, func(s *state) uint64 {
		if s.Batch == nil {
			return 0
		}
		return *s.Batch
	})
	b.superseded.sendCancels(b.journal, appliedID, settledBatch, b.enqueueOperations)
}
