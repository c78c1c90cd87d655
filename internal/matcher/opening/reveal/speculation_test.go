package reveal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/opening"
)

func TestSpeculationRoundsFollowRevealsAndEndWithTheResult(t *testing.T) {
	const interval = 10 * time.Millisecond
	schedule := newSpeculationSchedule(0, roundsPerWindow*interval, false)
	expectRound := func(expectedAt time.Duration, expected opening.Finality) {
		t.Helper()
		dueAt, exists := schedule.getNextRound()
		require.True(t, exists)
		require.Equal(t, expectedAt, dueAt)
		require.Equal(t, expected, schedule.startRound(dueAt))
	}
	expectNoRound := func() {
		t.Helper()
		_, exists := schedule.getNextRound()
		require.False(t, exists)
	}
	expectNoRound()
	schedule.recordReveals(interval/2, false)
	expectRound(interval, opening.Partial)
	expectRound(2*interval, opening.Partial)
	expectRound(resultRound*interval, opening.Probable)
	expectNoRound()

	schedule = newSpeculationSchedule(0, roundsPerWindow*interval, false)
	schedule.recordReveals(interval/2, true)
	expectRound(interval/2, opening.Probable)

	schedule = newSpeculationSchedule(0, roundsPerWindow*interval, true)
	schedule.recordReveals(interval/2, false)
	expectRound(interval, opening.Partial)
	expectRound(2*interval, opening.Partial)
	expectRound(earlyResultRound*interval, opening.Paused)
	require.False(t, schedule.hasWastedResult)
	schedule.recordReveals((earlyResultRound+1)*interval, false)
	require.True(t, schedule.hasWastedResult)
	expectRound((earlyResultRound+1)*interval, opening.Paused)
	expectRound((earlyResultRound+2)*interval, opening.Paused)
	expectRound(resultRound*interval, opening.Probable)
	expectNoRound()
}

func TestLateRevealsWasteFewEarlyResults(t *testing.T) {
	budget, wastedCount := earlyResultBudget(maxEarlyResultBudget), 0
	for range 100 * wastedResultCost {
		if budget >= 0 {
			wastedCount++
		}
		budget.recordBatch(budget >= 0)
	}
	require.InDelta(t, 100, wastedCount, 3)
}
