package reveal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpeculationRoundsFollowRevealsAndEndWithTheResult(t *testing.T) {
	const interval = 10 * time.Millisecond
	schedule := newSpeculationSchedule(0, roundsPerWindow*interval)
	expectRound := func(expectedAt time.Duration, isResultDue bool) {
		t.Helper()
		dueAt, exists := schedule.getNextRound()
		require.True(t, exists)
		require.Equal(t, expectedAt, dueAt)
		require.Equal(t, isResultDue, schedule.startRound(dueAt))
	}
	expectNoRound := func() {
		t.Helper()
		_, exists := schedule.getNextRound()
		require.False(t, exists)
	}
	expectNoRound()
	schedule.recordReveals(interval/2, false)
	expectRound(interval, false)
	expectRound(2*interval, false)
	expectRound(resultRound*interval, true)
	expectNoRound()

	schedule = newSpeculationSchedule(0, roundsPerWindow*interval)
	schedule.recordReveals(interval/2, true)
	expectRound(interval/2, true)
}
