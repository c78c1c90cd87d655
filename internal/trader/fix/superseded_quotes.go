package fix

import (
	"maps"
	"slices"

	"github.com/quickfixgo/enum"
)

// supersededQuotes are those that a MassQuote has not cancelled, because it relied on the pending cancel of an earlier request.
// If that cancel is lost, the bridge sends another.
type supersededQuotes struct {
	// cancelRepeater.mutex also guards appliedID.
	cancelRepeater
	// appliedID is the highest ID of a request in an applied envelope.
	appliedID uint64
}

func (s *state) addSupersededQuotes(orderIDs []uint64) {
	for _, id := range orderIDs {
		if s.SupersededIDs == nil {
			s.SupersededIDs = map[uint64]bool{}
		}
		s.SupersededIDs[id] = true
	}
}

func (s *state) dropClosedSupersededQuotes() {
	maps.DeleteFunc(s.SupersededIDs, func(id uint64, _ bool) bool {
		o := s.getUnarchivedChain(id)
		return o == nil || !o.isActive()
	})
}

// sendCancels takes 0 or the ID of an applied request whose batch the state includes.
func (q *supersededQuotes) sendCancels(j *journal, appliedID, settledBatch uint64, enqueue enqueueFunc) {
	q.sendDueCancels(j, func(s *state) []*order {
		q.appliedID = max(q.appliedID, appliedID)
		return q.listUncancelled(s)
	}, settledBatch, enqueue)
}

// listUncancelled returns the open quotes whose cancels have all failed, been overtaken or been sent before the last start.
func (q *supersededQuotes) listUncancelled(s *state) (quotes []*order) {
	for _, id := range slices.Sorted(maps.Keys(s.SupersededIDs)) {
		switch o := s.getUnarchivedChain(id); {
		case o == nil || !o.isActive() || o.Status == enum.OrdStatus_PENDING_NEW:
		case len(o.PendingCancels) == 0 || slices.Max(o.PendingCancels) < max(q.appliedID, s.BarrierID):
			quotes = append(quotes, o)
		}
	}
	return quotes
}

// cancelSupersededQuotes has no effect before Dial has returned.
func (b *bridge) cancelSupersededQuotes(appliedID uint64) {
	if !b.isDialed.Load() {
		return
	}
	settledBatch := readState(b.journal, func(s *state) uint64 {
		if s.Batch == nil {
			return 0
		}
		return *s.Batch
	})
	b.superseded.sendCancels(b.journal, appliedID, settledBatch, b.enqueueOperations)
}
