package reveal

import (
	"math"
	"time"

	"kiwara.example/kiwara/internal/matcher/opening"
)

const (
	// roundsPerWindow divides the reveal window to give the interval between rounds of speculation. The interval
	// exceeds that of a gateway's reveal chunks, so that a round without new reveals of a trader means a pause.
	roundsPerWindow = 12
	// From earlyResultRound on, the result is speculated when the reveals pause. That keeps the work away from the
	// close and the next cut.
	earlyResultRound = 5
	// resultRound is the number of intervals after which the result is speculated in any case. The rest of the window and
	// the ordering of the close leave the time to compute it, and few reveals can still invalidate it.
	resultRound = 10
	// roundsPerReveal covers the round that sees a reveal and the one that sees the pause after it.
	roundsPerReveal = 2
	// Each batch adds one to an earlyResultBudget, and an early result that a reveal invalidates takes wastedResultCost.
	wastedResultCost     = 4
	maxEarlyResultBudget = 2 * wastedResultCost

	never = time.Duration(math.MaxInt64)
)

// earlyResultBudget lets late reveals waste the early result of at most one in wastedResultCost batches.
type earlyResultBudget int

func (b *earlyResultBudget) recordBatch(hasWastedResult bool) {
	if *b = min(*b+1, maxEarlyResultBudget); hasWastedResult {
		*b -= wastedResultCost
	}
}

// speculationSchedule decides when an admitted, open batch is passed to exchange.Speculate.
type speculationSchedule struct {
	interval, nextRoundAt time.Duration
	// pendingRoundCount is the number of rounds that the reveals so far call for.
	pendingRoundCount int
	// reachedAt holds the time from which a round has each level of finality, and finality is that of the last round.
	reachedAt                   [opening.Final]time.Duration
	finality                    opening.Finality
	hasReveals, hasWastedResult bool
}

func newSpeculationSchedule(admittedAt, revealWindow time.Duration, allowsEarlyResult bool) speculationSchedule {
	interval := revealWindow / roundsPerWindow
	s := speculationSchedule{interval: interval, nextRoundAt: admittedAt + interval}
	s.reachedAt = [...]time.Duration{opening.Paused: never, opening.Probable: admittedAt + resultRound*interval, opening.Corrected: never}
	if allowsEarlyResult {
		s.reachedAt[opening.Paused] = admittedAt + earlyResultRound*interval
	}
	return s
}

// recordReveals notes new reveals. Those that complete the batch make its result due at once, because it closes early.
func (s *speculationSchedule) recordReveals(now time.Duration, isFullyRevealed bool) {
	s.pendingRoundCount, s.hasReveals, s.hasWastedResult = roundsPerReveal, true, s.hasWastedResult || s.finality == opening.Paused
	s.reachedAt[opening.Paused] = max(s.reachedAt[opening.Paused], now+s.interval)
	if isFullyRevealed && now < s.reachedAt[opening.Probable] {
		s.nextRoundAt, s.reachedAt[opening.Probable] = now, now
	}
}

func (s *speculationSchedule) getNextRound() (dueAt time.Duration, exists bool) {
	if s.pendingRoundCount > 0 {
		return s.nextRoundAt, true
	}
	dueAt = never
	for _, reachedAt := range s.reachedAt[s.finality+1:] {
		dueAt = min(dueAt, reachedAt)
	}
	return dueAt, s.hasReveals && dueAt != never
}

func (s *speculationSchedule) startRound(now time.Duration) opening.Finality {
	s.nextRoundAt, s.pendingRoundCount = now+s.interval, max(0, s.pendingRoundCount-1)
	for finality := s.finality + 1; finality < opening.Final; finality++ {
		if now >= s.reachedAt[finality] {
			s.finality = finality
		}
	}
	return s.finality
}
