package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
)

func TestPhaseRecordsAreChecked(t *testing.T) {
	t.Parallel()
	for kind, edit := range map[protocol.RecordKind]func(*protocol.Record) bool{
		protocol.RecordCallEnded: func(r *protocol.Record) bool { return incrementIf(r.CallEnd.IsOfficialClose, &r.CallEnd.Price) },
		protocol.RecordSettingsChanged: func(r *protocol.Record) bool {
			return incrementIf(r.Settings.Phase == protocol.PhaseCall, &r.Settings.PhaseEndMS)
		},
		protocol.RecordPhaseScheduled: func(r *protocol.Record) bool { return incrementIf(true, &r.Transition.TimeMS) },
	} {
		var r *recorder
		for seed, isEdited := uint64(0), false; !isEdited; seed++ {
			require.Less(t, seed, uint64(40), "no history has the record %s", kind)
			r = recordRequestHistory(t, seed)
			isEdited = slices.ContainsFunc(r.segments, func(segment *history.Segment) bool { return editMatchingRecord(segment, kind, edit) })
		}
		requireFirstViolation(t, r.check(), PromiseClearingRule, kind.String())
	}
}
