package exchange

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const assetShare = protocoltest.RestrictedAsset

func setFlag(account protocol.AccountID, flag protocol.AccountFlag, isSet bool) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationSetAccountStatus, Account: account, Flag: flag, Enabled: isSet}
}

func freezeAccount(account protocol.AccountID) protocol.Operation {
	return setFlag(account, protocol.AccountFrozen, true)
}

func setHolder(account protocol.AccountID, isAllowed bool) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationSetHolder, Asset: assetShare, Account: account, Enabled: isAllowed}
}

func moveShares(kind protocol.OperationKind, source, destination protocol.AccountID, amount int64) protocol.Operation {
	return protocol.Operation{Kind: kind, Account: source, Destination: destination, Asset: assetShare, Amount: amount, Reference: "reason"}
}

func forceShares(source, destination protocol.AccountID, amount int64) protocol.Operation {
	return moveShares(protocol.OperationForceTransfer, source, destination, amount)
}

func placeShareOrder(id uint64, account protocol.AccountID, side protocol.Side, quantity int64) protocol.Operation {
	return setInstrument(protocoltest.RestrictedInstrument, placeOrder(id, account, side, quantity, 100))
}

// newRestrictedHarness lists the accounts 2 and 4, and gives 100 shares to the first.
func newRestrictedHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.expectResults("ok ok invalid_definition ok ok", 0, append(protocoltest.ListRestrictedAsset(), setHolder(2, true), setHolder(4, true))...)
	h.expectResults("ok not_authorized", 0, moveShares(protocol.OperationIssue, 0, 2, 100), moveShares(protocol.OperationIssue, 0, 3, 100))
	return h
}

func TestBlockAndFreezeAreIndependent(t *testing.T) {
	h := newHarness(t)
	h.expectResults("ok ok unknown_account not_authorized", 1,
		placeOrder(1, 2, buy, 1, 100), placeOrder(2, 3, buy, 1, 100), setFlag(4, protocol.AccountBlocked, true), freezeAccount(2))
	h.expectResults("ok ok", 1, setFlag(2, protocol.AccountBlocked, true), placeOrder(3, 2, buy, 1, 100))

	// The blocked account's orders close before the next auction, also after a restart.
	h.exchange = h.restoreReplica(2)
	h.expectResults("ok", 2, placeOrder(9, 4, sell, 3, 100))
	require.Equal(t, []uint64{9}, h.listOpenOrderIDs())
	require.EqualValues(t, protocoltest.InitialBalance, h.getBalance(2, assetAAA))
	h.expectResults("trader_suspended ok", 1, placeOrder(4, 2, buy, 1, 90), moveUSD(protocol.OperationTransfer, 2, 3, 1))

	h.expectResults("ok", 0, freezeAccount(2))
	h.expectResults("ok not_authorized", 1, setFlag(2, protocol.AccountBlocked, false), setFlag(2, protocol.AccountFrozen, false))
	h.expectResults("trader_suspended trader_suspended trader_suspended ok", 1,
		placeOrder(4, 2, buy, 1, 90), moveUSD(protocol.OperationTransfer, 2, 3, 1), moveUSD(protocol.OperationRedeem, 2, 0, 1), moveUSD(protocol.OperationTransfer, 3, 2, 1))
	h.expectResults("ok", 0, setFlag(2, protocol.AccountFrozen, false))
	h.expectResults("ok", 1, placeOrder(4, 2, buy, 1, 90))
}

func TestTraderBlocksALimitedNumberOfAccounts(t *testing.T) {
	h := newHarness(t, func(genesis *protocol.Genesis) {
		genesis.Traders[protocoltest.TraderCount-1].AccountCount = protocol.MaxBlockedAccounts + 1
	})
	const trader, firstAccount = protocoltest.TraderCount - 1, (protocoltest.TraderCount - 1) * protocoltest.AccountsPerTrader
	for offset := range protocol.AccountID(protocol.MaxBlockedAccounts) {
		h.submit(trader, setFlag(firstAccount+offset, protocol.AccountBlocked, true))
	}
	h.clearBatch()
	last := setFlag(firstAccount+protocol.MaxBlockedAccounts, protocol.AccountBlocked, true)
	h.expectResults("limit_exceeded ok ok", trader, last, setFlag(firstAccount, protocol.AccountBlocked, false), last)
}

func TestOneHolderFreezesAndTwoUnfreeze(t *testing.T) {
	h, unfreeze := newRoleHarness(t, protocol.RoleCompliance), setFlag(8, protocol.AccountFrozen, false)
	h.expectResults("ok not_authorized approval_pending approval_pending", 1, append([]protocol.Operation{freezeAccount(8), unfreeze}, buildProposal(hourMS, unfreeze)...)...)
	h.expectResults("trader_suspended", 4, placeOrder(1, 8, buy, 1, 90))
	h.expectResults("ok ok", 2, buildProposal(hourMS, unfreeze)...)
	h.expectResults("ok", 4, placeOrder(1, 8, buy, 1, 90))
}

func TestOnlyListedAccountsReceiveARestrictedAsset(t *testing.T) {
	h := newRestrictedHarness(t)
	h.expectResults("not_authorized not_authorized ok ok", 1,
		setHolder(3, true), moveShares(protocol.OperationTransfer, 2, 3, 1), moveShares(protocol.OperationTransfer, 2, 4, 10), moveShares(protocol.OperationRedeem, 2, 0, 10))
	h.expectResults("not_authorized ok ok", 2, placeShareOrder(1, 5, buy, 5), placeShareOrder(2, 4, buy, 5), placeOrder(3, 4, buy, 1, 90))

	h.expectResults("ok", 0, setHolder(4, false))
	h.expectResults("ok", 1, placeShareOrder(4, 2, sell, 5))
	require.Equal(t, []uint64{3, 4}, h.listOpenOrderIDs(), "the removal closes only the orders in the asset's markets")
	h.expectResults("not_authorized ok", 2, placeShareOrder(5, 4, buy, 1), placeShareOrder(6, 4, sell, 10))
	require.EqualValues(t, 10, h.getBalance(4, assetShare))
}

func TestAllowlistEntriesAreLimitedPerIssuer(t *testing.T) {
	h := newRestrictedHarness(t)
	h.expectResults("ok", 0, setLimit(0, protocol.LimitSponsoredBalances, 2))
	h.exchange = h.restoreReplica(2)
	h.expectResults("limit_exceeded ok ok ok", 0, setHolder(6, true), setHolder(4, true), setHolder(4, false), setHolder(6, true))
}

func TestForcedTransferNeedsAnEarlierFreezeAndFunds(t *testing.T) {
	h := newRestrictedHarness(t)
	h.submit(1, placeShareOrder(1, 2, sell, 100))
	h.submit(2, placeShareOrder(2, 4, buy, 30))
	h.expectResults("not_authorized ok not_authorized", 0, forceShares(2, 4, 1), freezeAccount(2), forceShares(2, 4, 1))

	// The freeze has released the reservation of the remaining 70 shares. A credit of this batch does not count.
	usd := forceShares(2, 4, 1)
	usd.Asset = assetUSD
	h.expectResults("not_authorized not_authorized ok ok insufficient_funds ok", 0,
		usd, forceShares(2, 6, 1), moveShares(protocol.OperationIssue, 0, 2, 5), forceShares(2, 4, 60), forceShares(2, 4, 11), forceShares(2, 4, 10))
	require.EqualValues(t, 5, h.getBalance(2, assetShare))
	require.EqualValues(t, 100, h.getBalance(4, assetShare))
	h.expectResults("not_authorized", 2, forceShares(2, 4, 1))
}

func TestForcedTransferSparesTheReservationsOfWithdrawnOrders(t *testing.T) {
	h := newRestrictedHarness(t)
	h.exchange.batch.Thresholds.MassCloseOrders = 1
	h.expectResults("ok ok ok", 1, placeShareOrder(1, 2, sell, 10), placeShareOrder(2, 2, sell, 20), placeShareOrder(3, 2, sell, 30))
	h.expectResults("ok", 0, freezeAccount(2))
	h.expectResults("insufficient_funds ok", 0, forceShares(2, 4, 51), forceShares(2, 4, 50))
	h.expectResults("insufficient_funds ok", 0, forceShares(2, 4, 21), forceShares(2, 4, 20))
}

func TestAccountControlsAgreeUnderSpeculationRestartsAndRebuilding(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		random, h := rand.New(rand.NewPCG(seed, 11)), newRestrictedHarness(t)
		h.exchange.batch.Thresholds.MassCloseOrders = 2
		source := protocoltest.OperationSource{Random: random}
		speculating, rebuilder := h.restoreReplica(seed), NewRebuilder(h.restoreReplica(seed))
		for range 60 {
			for range []int{0, 5, 60}[random.IntN(3)] {
				trader := protocol.TraderID(random.IntN(4))
				h.submit(trader, source.DrawAccountControl(trader, h.exchange.Header().TimeMS))
			}
			pending := h.exchange.Snapshot()
			expected := h.exchange.Snapshot().Append(nil)
			h.clearOnReplicas(speculating, rebuilder, random)
			require.Equal(t, expected, pending.Append(nil), "seed %d", seed)
		}
		rebuilt := h.finishRebuilding(rebuilder)
		require.Equal(t, h.restoreReplica(seed).batch.ControlsByTrader, rebuilt.batch.ControlsByTrader, "seed %d", seed)
		require.Equal(t, h.exchange.batch.HolderCounts[0], rebuilt.batch.HolderCounts[0], "seed %d", seed)
	}
}
