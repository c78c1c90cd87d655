package reveal

import (
	"time"
)

const (
	// roundsPerWindow divides the reveal window to give the interval between rounds of speculation. The interval
	// exceeds that of a gateway's reveal chunks, so that a round without new reveals of a trader means a pause.
	roundsPerWindow = 12
	// resultRound is the number of intervals after which the result is speculated. The rest of the window and the
	// ordering of the close leave the time to compute it, and few reveals can still invalidate it.
	resultRound = 10
	// roundsPerReveal covers the round that sees a reveal and the one that sees the pause after it.
	roundsPerReveal = 2
)

// speculationSchedule decides when an admitted, open batch is passed to exchange.Speculate.
type speculationSchedule struct {
	interval              time.Duration
	nextRoundAt, resultAt time.Duration
	// pendingRoundCount is the number of rounds that the reveals so far call for.
	pendingRoundCount int
	// needsResultRound is set until a round has started at or after resultAt.
	needsResultRound, isFullyRevealed bool
}

func newSpeculationSchedule(admittedAt, revealWindow time.Duration) speculationSchedule {
	interval := revealWindow / roundsPerWindow
	return speculationSchedule{interval: interval, nextRoundAt: admittedAt + interval, resultAt: admittedAt + resultRound*interval}
}

// recordReveals notes new reveals. Those that complete the batch make its result due at once, because it closes early.
func (s *speculationSchedule) recordReveals(now time.Duration, isFullyRevealed bool) {
	s.pendingRoundCount, s.needsResultRound = roundsPerReveal, true
	if isFullyRevealed && !s.isFullyRevealed {
		s.nextRoundAt, s.resultAt, s.isFullyRevealed = now, now, true
	}
}

func (s *speculationSchedule) getNextRound() (dueAt time.Duration, exists bool) {
	if s.pendingRoundCount > 0 {
		return s.nextRoundAt, true
	}
	return s.resultAt, s.needsResultRound
}

func (s *speculationSchedule) startRound(now time.Duration) (isResultDue bool) {
	s.nextRoundAt, s.pendingRoundCount, s.needsResultRound = now+s.interval, max(0, s.pendingRoundCount-1), now < s.resultAt
	return !s.needsResultRound
}
