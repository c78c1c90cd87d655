package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// recordRestrictedHistory draws account flags and the operations of a restricted asset. With an odd seed, its allowlist holds five accounts.
func recordRestrictedHistory(t testing.TB, seed uint64) *recorder {
	r := newRecorder(t, protocoltest.NewGenesis(), seed)
	limit := protocol.Operation{Kind: protocol.OperationSetLimit, Limit: protocol.Limit{Kind: protocol.LimitSponsoredBalances, Value: uint32(5 * (seed % 2))}}
	r.recordBatch([]history.Envelope{r.sealEnvelope(0, append(protocoltest.ListRestrictedAsset(), limit))})
	r.drawsAccountControls = true
	for range 150 {
		r.recordBatch(r.drawEnvelopes())
	}
	return r
}

func TestRestrictedHistoriesHaveNoViolation(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		require.Empty(t, recordRestrictedHistory(t, seed).check().Violations, "seed %d", seed)
	}
}

func TestEachRecordOfTheAccountControlsIsChecked(t *testing.T) {
	t.Parallel()
	for kind, edit := range map[protocol.RecordKind]recordEdit{
		protocol.RecordAccountStatusChanged: func(r *protocol.Record) bool {
			r.AccountStatus.Blocked = !r.AccountStatus.Blocked
			return true
		},
		protocol.RecordHolderChanged: func(r *protocol.Record) bool {
			r.Holder.Allowed = !r.Holder.Allowed
			return true
		},
		protocol.RecordOrderClosed: falsifyClosure(protocol.CloseSuspended),
		protocol.RecordMovement: func(r *protocol.Record) bool {
			return incrementIf(r.Movement.Reference == "court order", &r.Movement.Amount)
		},
	} {
		r := recordRestrictedHistory(t, 0)
		require.True(t, slices.ContainsFunc(r.segments, func(segment *history.Segment) bool { return editMatchingRecord(segment, kind, edit) }), kind)
		requireFirstViolation(t, r.check(), findPromise(kind), kind.String())
	}
}
