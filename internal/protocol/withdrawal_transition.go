package protocol

import "sort"

// No ledger node knows which orders were withdrawn under rules 2, so the state roots cover the withdrawal of an order from before
// rules 3 only once all of those have closed. During a transition, each batch first closes the withdrawn orders from before rules 3.

// WithdrawalTransitionBatches is twice the time in which mass closes end the 2^24 orders that a trader can have under rules 2.
const WithdrawalTransitionBatches = 2048

// FindFirstRulesBatch returns the first batch with rules or later ones, or lastBatch + 1.
func (s *Schedule) FindFirstRulesBatch(rules RulesVersion, lastBatch uint64) uint64 {
	return uint64(sort.Search(int(lastBatch)+1, func(batch int) bool { return s.RulesAt(uint64(batch)) >= rules }))
}

// FindLastResumeBatch returns the resume batch of the last recovery that skips batch or an earlier one, or 0.
func (s *Schedule) FindLastResumeBatch(batch uint64) (resumeBatch uint64) {
	for _, recovery := range s.ListRecoveries() {
		if recovery.LastBatch < batch {
			resumeBatch = max(resumeBatch, recovery.ResumeBatch)
		}
	}
	return resumeBatch
}

// IsWithdrawalTransition reports whether batch has rules 4, and fewer than WithdrawalTransitionBatches have been cleared
// before it since their start or the last recovery.
func (s *Schedule) IsWithdrawalTransition(batch uint64) bool {
	firstBatch := s.FindFirstRulesBatch(Rules4, batch)
	return firstBatch <= batch && batch < max(firstBatch, s.FindLastResumeBatch(batch))+WithdrawalTransitionBatches
}
