package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// recordAdministeredHistory draws the operations of the role holders beside others. An amendment restores the administrator's roles in batch 60.
func recordAdministeredHistory(t testing.TB, seed uint64) *recorder {
	genesis := protocoltest.NewGenesis()
	r := newRecorder(t, genesis, seed)
	protocoltest.Amend(r.network, 60, protocol.ReplaceTraderKey("0", genesis.Traders[0].Key.String()))
	r.drawsAdministration = true
	for range 120 {
		r.recordBatch(r.drawEnvelopes())
	}
	return r
}

func TestAdministeredHistoriesHaveNoViolation(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		require.Empty(t, recordAdministeredHistory(t, seed).check().Violations, "seed %d", seed)
	}
}

func TestEachFieldOfAnAdminActionIsChecked(t *testing.T) {
	t.Parallel()
	for _, edit := range []func(*protocol.AdminAction){
		func(action *protocol.AdminAction) { action.Sender++ },
		func(action *protocol.AdminAction) { action.ApprovalCount++ },
		func(action *protocol.AdminAction) { action.ProposalID[0]++ },
		func(action *protocol.AdminAction) { action.Result = protocol.ResultOK },
	} {
		r := recordAdministeredHistory(t, 0)
		require.True(t, slices.ContainsFunc(r.segments, func(segment *history.Segment) bool {
			return editMatchingRecord(segment, protocol.RecordAdminAction, func(record *protocol.Record) bool {
				isPending := record.Action.Result == protocol.ResultApprovalPending
				edit(&record.Action)
				return isPending
			})
		}))
		requireFirstViolation(t, r.check(), PromiseClearingRule, "admin_action")
	}
}
