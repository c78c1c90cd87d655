package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestPresetsOfNearbyNodesHaveDeadlines(t *testing.T) {
	for preset, isExpected := range map[protocol.Preset]bool{protocol.PresetSingleSite: true, protocol.PresetLowLatency: true, protocol.PresetMultiSite: false} {
		parameters, err := preset.BuildParameters()
		require.NoError(t, err)
		require.Equal(t, isExpected, hasReliableDeadlines(parameters.ViewTimeout(), parameters.BatchInterval()), preset)
	}
	require.False(t, hasReliableDeadlines(100*time.Millisecond, 20*time.Millisecond))
}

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
