package ordering

import (
	"slices"

	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
)

// inputSyncer makes the finalization and the chunks of each batch durable while it is opened and cleared.
type inputSyncer struct {
	store *store.Store
	// durableClosedBatch is the last batch whose close has a synced finalization. The sync of syncingClosedBatch has started.
	durableClosedBatch, syncingClosedBatch uint64
	// decisions holds the finalized ones that syncInput has not found durable.
	decisions []sequencer.Decision
}

// addDecisions starts a sync only if this matcher has not voted for them.
func (s *inputSyncer) addDecisions(decisions []sequencer.Decision) {
	s.decisions = append(s.decisions, decisions...)
	for _, decision := range decisions {
		s.syncChunks(decision)
	}
}

// syncChunks reports whether the stored chunks of decision are durable.
func (s *inputSyncer) syncChunks(decision sequencer.Decision) bool {
	isDurable := true
	for _, chunk := range decision.Chunks {
		if s.store.Chunks.Contains(chunk) && !s.store.Chunks.IsDurable(chunk) {
			s.store.Chunks.FlushChunk(chunk)
			isDurable = false
		}
	}
	return isDurable
}

// syncFinalization must follow the append of the records that finalize closedBatch.
// The next marker is then furthest away, so the logs also start their new segments.
func (s *inputSyncer) syncFinalization(closedBatch uint64) {
	if closedBatch <= s.syncingClosedBatch {
		return
	}
	s.syncingClosedBatch = closedBatch
	s.store.Chunks.RollOver()
	s.store.Votes.SyncFirstCopy(func() {
		s.durableClosedBatch = closedBatch
		s.store.Votes.RollOver()
	})
}

func (s *inputSyncer) syncInput(batch uint64) bool {
	s.decisions = slices.DeleteFunc(s.decisions, func(decision sequencer.Decision) bool { return decision.Batch <= batch && s.syncChunks(decision) })
	lacksChunk := slices.ContainsFunc(s.decisions, func(decision sequencer.Decision) bool { return decision.Batch <= batch })
	return batch <= s.durableClosedBatch && !lacksChunk
}
