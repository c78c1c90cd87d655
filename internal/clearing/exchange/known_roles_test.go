package exchange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestHoldersOperationUnderATradeOnlyKeyIsLogged(t *testing.T) {
	h := newRoleHarness(t, protocol.RoleOperations)
	h.expectResults("ok", 1, protocol.Operation{Kind: protocol.OperationAddKey, Key: scopedKey, TradeOnly: true})
	h.expectScopedResults("not_authorized", setHalt(true))
	actions := h.listAdminActions()
	knownissue.ExpectFailure(t, 3502, func(t testing.TB) {
		require.Equal(t, []string{"1 set_halt not_authorized 0"}, actions)
	})
}

func TestAmendmentOfTheAdministratorsKeyWithdrawsApprovalsUnderInitialRoles(t *testing.T) {
	const effectiveBatch = 4
	h, role := newHarness(t), protocol.RoleGovernance
	h.expectResults("ok ok", 0, setRole(3, role, true), setThreshold(role, 2))
	h.expectResults("approval_pending approval_pending", 0, buildProposal(hourMS, setRole(3, protocol.RoleCompliance, true))...)
	restoration := buildProposal(hourMS, setThreshold(role, 1), setRole(3, role, false))
	h.submit(0, restoration...)
	h.expectResults("ok ok ok", 3, restoration...)
	require.True(t, h.exchange.batch.Roles.IsInitial(0))

	protocoltest.Amend(h.exchange.batch.Network, effectiveBatch, protocol.ReplaceTraderKey("0", protocoltest.DeriveKey("spare", 0).PublicKey().String()))
	h.clearBatch()
	require.EqualValues(t, effectiveBatch, h.exchange.Header().Batch)
	knownissue.ExpectFailure(t, 3503, func(t testing.TB) {
		for id, proposal := range h.exchange.batch.Proposals {
			require.True(t, proposal.IsExecuted, "proposal %s is pending with the approvers %v", id, proposal.Approvers)
		}
	})
}
