package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIncludedChunkVoidsOnlyAMuchLongerLead(t *testing.T) {
	const interval, queueLead = 200 * time.Millisecond, 150 * time.Millisecond
	for includedLead, expectedLead := range map[time.Duration]time.Duration{110 * time.Millisecond: queueLead, 30 * time.Millisecond: interval / 8} {
		var schedule cutSchedule
		schedule.recordCut(interval.Milliseconds(), interval, nil, &pendingChunk{sentAt: interval - queueLead}, interval)
		noticeAt := 2 * interval
		deadline := schedule.recordCut(noticeAt.Milliseconds(), noticeAt, []*pendingChunk{{sentAt: noticeAt - includedLead}}, nil, interval)
		require.Equal(t, expectedLead, noticeAt-deadline, "lead of the included chunk %s", includedLead)
	}
}
