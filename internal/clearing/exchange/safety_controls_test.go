package exchange

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func blockAccount(account protocol.AccountID) protocol.Operation {
	return setFlag(account, protocol.AccountBlocked, true)
}

func TestBlockClosesOrdersBeforeItsOwnAuction(t *testing.T) {
	h := newHarness(t)
	h.expectResults("ok ok", 1, placeOrder(1, 2, buy, 1, 100), placeOrder(2, 3, buy, 1, 90))
	h.submit(2, placeOrder(9, 4, sell, 1, 100))
	h.expectResults("ok ok", 1, placeOrder(3, 2, buy, 1, 100), blockAccount(2))
	require.Zero(t, h.result.FillCount)
	require.Equal(t, []uint64{2, 9}, h.listOpenOrderIDs())
}

func TestRefusedBlockClosesNoOrder(t *testing.T) {
	const trader, firstAccount = protocoltest.TraderCount - 1, (protocoltest.TraderCount - 1) * protocoltest.AccountsPerTrader
	h := newHarness(t, func(genesis *protocol.Genesis) {
		genesis.Traders[trader].AccountCount = protocol.MaxBlockedAccounts + 1
	})
	h.expectResults("ok ok", 1, placeOrder(1, 2, buy, 1, 90), addScopedKey(protocol.KeyScope{LastAccount: 3}))
	h.expectScopedResults("not_authorized", blockAccount(2))
	h.submit(trader, placeOrder(2, firstAccount, buy, 1, 90))
	for offset := range protocol.AccountID(protocol.MaxBlockedAccounts) {
		h.submit(trader, blockAccount(firstAccount+1+offset))
	}
	h.expectResults("limit_exceeded unknown_account ok", trader, blockAccount(firstAccount), blockAccount(2), blockAccount(firstAccount+1))
	h.clearBatch()
	require.Equal(t, []uint64{1, 2}, h.listOpenOrderIDs())
}

func TestLimitPerBatchSparesSafetyControls(t *testing.T) {
	h := newRoleHarness(t, protocol.RoleOperations)
	h.expectResults("ok ok", 0, setLimit(1, protocol.LimitHistoryRate, 1), setLimit(4, protocol.LimitHistoryRate, 1))
	proposal := buildProposal(hourMS, slices.Repeat([]protocol.Operation{setHalt(false)}, 4)...)
	for range 4 {
		h.submit(1, moveUSD(protocol.OperationTransfer, 2, 3, 1))
	}
	h.submit(1, blockAccount(3))
	h.expectResults("limit_exceeded ok ok"+strings.Repeat(" approval_pending", len(proposal)), 1,
		append([]protocol.Operation{setFlag(3, protocol.AccountBlocked, false), blockAccount(2), setHalt(true)}, proposal...)...)
	h.expectResults(strings.TrimSpace(strings.Repeat("limit_exceeded ", len(proposal))), 4, proposal...)
}

// getLastQuota returns the quota that the last batch has given trader, or 0.
func (h *harness) getLastQuota(trader protocol.TraderID) (quotaSlots uint32) {
	for _, update := range h.result.AdmissionUpdates {
		if update.Kind == protocol.AdmissionSetQuota && update.Trader == trader {
			quotaSlots = update.QuotaSlots
		}
	}
	return quotaSlots
}

func TestApproverHasAQuotaForTheLargestProposal(t *testing.T) {
	largest := protocol.Envelope{SizeClass: protocol.MaxSizeClass, SlotBytes: protocol.MaxBodyBytesPerSlot}
	h := newRoleHarness(t, protocol.RoleOperations, useRules(protocol.Rules5))
	protocoltest.Amend(h.exchange.batch.Network, 3, protocol.SetParameters("rules_version", "6"))
	h.expectResults("ok", 0, setLimit(1, protocol.LimitQuotaSlots, 1))
	require.EqualValues(t, 1, h.getLastQuota(1))
	h.clearBatch()
	require.EqualValues(t, largest.QuotaSlots(), h.getLastQuota(1))
	h.expectResults("ok ok", 0, setLimit(2, protocol.LimitQuotaSlots, 1), setLimit(4, protocol.LimitQuotaSlots, 1))
	require.EqualValues(t, largest.QuotaSlots(), h.getLastQuota(2))
	require.EqualValues(t, 1, h.getLastQuota(4))

	h.expectResults("ok ok", 0, setRole(4, protocol.RoleOperations, true), setRole(1, protocol.RoleOperations, false))
	require.EqualValues(t, largest.QuotaSlots(), h.getLastQuota(4))
	require.EqualValues(t, 1, h.getLastQuota(1))

	// The limit is set while trader 5 is an approver, which it is neither before nor after the batch.
	h.expectResults("ok ok ok", 0, setRole(5, protocol.RoleOperations, true), setLimit(5, protocol.LimitQuotaSlots, 1), setRole(5, protocol.RoleOperations, false))
	require.EqualValues(t, 1, h.getLastQuota(5))
}
