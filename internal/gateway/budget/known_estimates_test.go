package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/lab/knownissue"
)

// A book's snapshot should wait only for its fair share of the actual costs of its source's replays, whatever their estimates.
func TestUnderestimatedReplaysDoNotStarveASnapshotOfTheSameSource(t *testing.T) {
	const streamCount = 50
	const replayEstimate, replayCost, snapshotEstimate = 150 * time.Microsecond, 15 * time.Millisecond, 11 * time.Millisecond
	h := newHarness(t)
	var repeatReplay func(client *session.Session)
	repeatReplay = func(client *session.Session) {
		h.scheduler.SubmitJob(client, replayEstimate, func(finish func(time.Duration)) {
			h.Environment.After(time.Millisecond, func() {
				finish(replayCost)
				repeatReplay(client)
			})
		})
	}
	for range streamCount {
		client, _ := h.OpenSession()
		repeatReplay(client)
	}
	h.RunFor(10 * time.Second)

	reader, _ := h.OpenSession()
	submittedAt, isStarted := h.Now(), false
	h.scheduler.SubmitJob(reader, snapshotEstimate, func(finish func(time.Duration)) {
		isStarted = true
		finish(snapshotEstimate)
	})
	require.True(t, h.RunUntil(time.Hour, func() bool { return isStarted }))
	// In roundDuration, the owner's budget allows one replay of each stream.
	const roundDuration = time.Duration(streamCount * float64(replayCost) / timeShare)
	knownissue.ExpectFailure(t, 3302, func(t testing.TB) { require.Less(t, h.Now()-submittedAt, 3*roundDuration) })
}
