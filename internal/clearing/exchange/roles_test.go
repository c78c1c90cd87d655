package exchange

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/snapshot"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const hourMS = 3_600_000

func setRole(trader protocol.TraderID, role protocol.Role, isHeld bool) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationSetRole, Trader: trader, Role: role, Enabled: isHeld}
}

func setThreshold(role protocol.Role, threshold int64) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationSetThreshold, Role: role, Amount: threshold}
}

func buildProposal(deadlineMS int64, operations ...protocol.Operation) []protocol.Operation {
	return append([]protocol.Operation{{Kind: protocol.OperationApprove, DeadlineMS: deadlineMS, GuardedCount: len(operations)}}, operations...)
}

func setHalt(isHalted bool) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationSetHalt, Halted: isHalted}
}

// newRoleHarness gives role to the traders 1 to 3 alone, of which two must approve.
func newRoleHarness(t *testing.T, role protocol.Role, adjustments ...func(*protocol.Genesis)) *harness {
	h := newHarness(t, adjustments...)
	changes := buildProposal(batchIntervalMS+1, setRole(1, role, true), setRole(2, role, true), setRole(3, role, true), setRole(0, role, false), setThreshold(role, 2))
	h.expectResults("ok ok ok ok ok ok", 0, changes...)
	return h
}

// listAdminActions returns the log of the last batch.
func (h *harness) listAdminActions() (actions []string) {
	for _, slice := range h.result.Slices {
		require.NoError(h.t, protocol.VisitRecords(slice, func(section *protocol.Section, record *protocol.Record) {
			if action := &record.Action; record.Kind == protocol.RecordAdminAction {
				require.EqualValues(h.t, h.genesis.Administrator, section.ID)
				actions = append(actions, fmt.Sprintf("%d %s %s %d", action.Sender, action.Operation.Kind, action.Result, action.ApprovalCount))
			}
		}))
	}
	return actions
}

func TestOneHolderHaltsAndTwoResume(t *testing.T) {
	h := newRoleHarness(t, protocol.RoleOperations)
	h.expectResults("not_authorized", 0, setHalt(true))
	require.Empty(t, h.listAdminActions(), "a trader without the role cannot fill the log")
	h.expectResults("ok not_authorized", 1, setHalt(true), setHalt(false))
	require.Equal(t, []string{"1 set_halt ok 0", "1 set_halt not_authorized 0"}, h.listAdminActions())

	resume := buildProposal(hourMS, setHalt(false))
	h.expectResults("approval_pending approval_pending", 1, resume...)
	h.expectResults("approval_pending approval_pending", 1, resume...)
	require.Equal(t, []string{"1 approve approval_pending 1", "1 set_halt approval_pending 1"}, h.listAdminActions())
	h.expectResults("not_authorized not_authorized", 4, resume...)
	h.expectResults("approval_pending approval_pending", 2, buildProposal(hourMS+1, setHalt(false))...)
	require.True(t, h.exchange.batch.Instruments[0].IsHalted)

	h.exchange = h.restoreReplica(2)
	h.expectResults("ok ok", 3, resume...)
	require.Equal(t, []string{"3 approve ok 2", "3 set_halt ok 2"}, h.listAdminActions())
	require.False(t, h.exchange.batch.Instruments[0].IsHalted)
	h.expectResults("ok already_applied already_applied", 2, append([]protocol.Operation{setHalt(true)}, resume...)...)
	require.True(t, h.exchange.batch.Instruments[0].IsHalted)
}

func TestProposalEndsAtItsDeadline(t *testing.T) {
	h := newRoleHarness(t, protocol.RoleOperations)
	h.expectResults("invalid_time invalid_time", 1, buildProposal(2*batchIntervalMS+protocol.MaxProposalLifetimeMS+1, setHalt(false))...)
	h.expectResults("approval_pending approval_pending", 1, buildProposal(3*batchIntervalMS+protocol.MaxProposalLifetimeMS, setHalt(false))...)
	resume := buildProposal(5*batchIntervalMS, setHalt(false))
	h.expectResults("approval_pending approval_pending", 1, resume...)
	h.expectResults("invalid_time invalid_time", 2, resume...)
}

func TestLostRoleWithdrawsItsApprovalsForGood(t *testing.T) {
	h, resume := newRoleHarness(t, protocol.RoleOperations), buildProposal(hourMS, setHalt(false))
	h.expectResults("approval_pending approval_pending", 1, resume...)
	h.submit(0, setRole(1, protocol.RoleOperations, false))
	h.expectResults("not_authorized", 1, setHalt(true))
	h.expectResults("ok", 0, setRole(1, protocol.RoleOperations, true))
	h.expectResults("approval_pending approval_pending", 2, resume...)
}

func TestThresholdNeverExceedsTheHolders(t *testing.T) {
	h := newHarness(t)
	h.expectResults("limit_exceeded invalid_amount invalid_amount unknown_trader", 0,
		setRole(0, protocol.RoleListing, false), setThreshold(protocol.RoleListing, 2), setThreshold(protocol.RoleListing, 0), setRole(99, protocol.RoleListing, true))
	for index := range protocol.MaxRoleHolders {
		register := protocol.Operation{Kind: protocol.OperationRegisterTrader, Key: protocoltest.DeriveKey("holder", index).PublicKey()}
		expected := map[bool]string{true: "ok ok", false: "ok limit_exceeded"}[index+1 < protocol.MaxRoleHolders]
		h.expectResults(expected, 0, register, setRole(protocol.TraderID(protocoltest.TraderCount+index), protocol.RoleListing, true))
	}
}

func TestHolderHasALimitedNumberOfApprovals(t *testing.T) {
	h := newRoleHarness(t, protocol.RoleOperations)
	for index := range int64(protocol.MaxApprovalsPerHolder) {
		h.submit(1, buildProposal(hourMS+index, setHalt(false))...)
	}
	extra := buildProposal(2*hourMS, setHalt(false))
	h.expectResults("limit_exceeded limit_exceeded", 1, extra...)
	h.expectResults("approval_pending approval_pending", 1, buildProposal(hourMS, setHalt(false))...)
	h.expectResults("approval_pending approval_pending", 2, extra...)
	h.skippedMS = hourMS
	h.expectResults("ok ok", 1, extra...)
}

func TestProposalBeyondTheLimitOfABatchRunsNoOperation(t *testing.T) {
	h := newRoleHarness(t, protocol.RoleOperations, useRules(protocol.Rules5))
	h.expectResults("ok ok", 0, setThreshold(protocol.RoleOperations, 1), setLimit(1, protocol.LimitHistoryRate, 1))
	h.expectResults(strings.TrimSpace(strings.Repeat("limit_exceeded ", 5)), 1, buildProposal(hourMS, setHalt(true), setHalt(true), setHalt(true), setHalt(true))...)
	require.False(t, h.exchange.batch.Instruments[0].IsHalted)
}

func TestAmendmentOfTheAdministratorsKeyRestoresItsRoles(t *testing.T) {
	h := newRoleHarness(t, protocol.RoleGovernance)
	h.expectResults("approval_pending approval_pending", 1, buildProposal(hourMS, setThreshold(protocol.RoleGovernance, 3))...)
	protocoltest.Amend(h.exchange.batch.Network, 3, protocol.ReplaceTraderKey("0", protocoltest.DeriveKey("spare", 0).PublicKey().String()))
	h.clearBatch()
	require.Contains(t, h.listAdminActions(), "4294967295 set_role ok 0")
	require.Equal(t, protocol.NewRoleTable(0), h.exchange.batch.Roles)
	require.Empty(t, h.exchange.batch.Proposals)
	h.expectResults("not_authorized", 1, setRole(1, protocol.RoleGovernance, true))
}

// submitAdministration adds random operations of the role holders to the next batch.
func (h *harness) submitAdministration(random *rand.Rand) {
	source := protocoltest.OperationSource{Random: random}
	for range []int{0, 3, 20}[random.IntN(3)] {
		h.submit(protocol.TraderID(random.IntN(4)), source.DrawAdministration(h.exchange.Header().TimeMS)...)
	}
}

func TestRolesAgreeUnderSpeculationRestartsAndRebuilding(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		random, h := rand.New(rand.NewPCG(seed, 10)), newRequestHarness(t, seed, 4)
		protocoltest.Amend(h.exchange.batch.Network, 30+seed, protocol.ReplaceTraderKey("0", protocoltest.DeriveKey("spare", 0).PublicKey().String()))
		speculating, rebuilder := h.restoreReplica(seed), NewRebuilder(h.restoreReplica(seed))
		for range 60 {
			h.submitRandomBatch(random)
			h.submitAdministration(random)
			h.clearOnReplicas(speculating, rebuilder, random)
		}
		rebuilt := h.finishRebuilding(rebuilder)
		expected := h.restoreReplica(seed).batch
		require.Equal(t, expected.Roles, rebuilt.batch.Roles, "seed %d", seed)
		require.Equal(t, expected.Proposals, rebuilt.batch.Proposals, "seed %d", seed)
	}
}

// clearOnReplicas clears the pending envelopes, and requires the same snapshot of speculating and of a restored replica.
func (h *harness) clearOnReplicas(speculating *Exchange, rebuilder *snapshot.Rebuilder, random *rand.Rand) {
	restored, input := h.restoreReplica(random.Uint64()), h.clearBatch()
	speculateRandomly(h.t.(*testing.T), speculating, input, random)
	for _, replica := range []*Exchange{speculating, restored} {
		_, err := replica.ApplyBatch(input)
		require.NoError(h.t, err)
		require.Equal(h.t, h.exchange.Snapshot().Append(nil), replica.Snapshot().Append(nil), "batch %d", input.Batch)
	}
	require.NoError(h.t, rebuilder.ApplyResult(h.result.Header, h.result.Slices))
}

func (h *harness) finishRebuilding(rebuilder *snapshot.Rebuilder) *Exchange {
	state, _ := rebuilder.Finish(h.exchange.Header())
	rebuilt, err := Restore(h.genesis, h.exchange.batch.Network, state.Append(nil), 1)
	require.NoError(h.t, err)
	return rebuilt
}
