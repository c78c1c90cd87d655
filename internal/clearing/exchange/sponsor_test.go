package exchange

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
)

// newHarnessAtBalanceLimit gives trader 1 two new accounts. The first has 5 units, which reach the trader's limit of balances.
func newHarnessAtBalanceLimit(t *testing.T, version protocol.RulesVersion) *harness {
	const genesisBalances = 6
	h := newHarness(t, useRules(version))
	h.expectResults("ok ok", 0, setLimit(1, protocol.LimitBalances, genesisBalances+1), setLimit(2, protocol.LimitSponsoredBalances, 1))
	h.expectResults("ok ok", 1, slices.Repeat([]protocol.Operation{{Kind: protocol.OperationCreateAccount}}, 2)...)
	h.expectResults("ok", 1, transferWithID(0, 2, firstCreatedAccount, 5))
	return h
}

func TestTransferIntoABalanceThatIsEmptiedDoesNotCountAgainstItsRecipient(t *testing.T) {
	for _, c := range []struct {
		version                 protocol.RulesVersion
		debitUnits, creditUnits int64
		expected                string
	}{
		{protocol.Rules4, 5, 1, "ok"},
		{protocol.Rules4, 5, 5, "ok"}, // The batch has no posting for the balance.
		{protocol.Rules4, 4, 1, "limit_exceeded"},
		{protocol.Rules3, 5, 1, "limit_exceeded"},
	} {
		h := newHarnessAtBalanceLimit(t, c.version)
		h.submit(2, transferWithID(0, 4, firstCreatedAccount, c.creditUnits))
		h.expectResults("ok", 1, transferWithID(0, firstCreatedAccount, 2, c.debitUnits))
		h.exchange = h.restoreReplica(2)
		h.expectResults(c.expected, 1, transferWithID(0, 2, firstCreatedAccount+1, 5))
		require.Equal(t, c.expected == "ok", h.exchange.batch.Traders[2].SponsoringCount == 1, "%+v", c)
	}
}

func TestTransferKeepsNoEmptiedBalanceCountedUnderRules3(t *testing.T) {
	h := newHarnessAtBalanceLimit(t, protocol.Rules3)
	h.submit(2, transferWithID(0, 4, firstCreatedAccount, 1))
	h.expectResults("ok", 1, transferWithID(0, firstCreatedAccount, 2, 5))
	results := h.applyOperations(1, transferWithID(0, 2, firstCreatedAccount+1, 5))
	knownissue.ExpectFailure(t, 411, func(t testing.TB) { require.Equal(t, []protocol.ResultCode{protocol.ResultOK}, results) })
}

func TestSenderThatCannotSponsorCreditsOnlyARecipientBelowItsLimit(t *testing.T) {
	h := newHarnessAtBalanceLimit(t, protocol.Rules4)
	h.expectResults("ok", 2, transferWithID(0, 4, firstCreatedAccount+1, 1))
	h.exchange = h.restoreReplica(2)
	h.expectResults("limit_exceeded ok ok", 2,
		transferWithID(0, 4, firstCreatedAccount, 1), transferWithID(0, 4, firstCreatedAccount+1, 1), transferWithID(0, 4, 6, 1))
	h.expectResults("ok", 0, setLimit(1, protocol.LimitBalances, 0))
	h.expectResults("ok", 2, transferWithID(0, 4, firstCreatedAccount, 1))
}

// Trader 1 has room for one more balance, and empties another. So it should have room for two.
func TestSenderThatCannotSponsorDoesNotKeepAnEmptiedBalanceCounted(t *testing.T) {
	const raisedLimit = 8
	h := newHarnessAtBalanceLimit(t, protocol.Rules4)
	h.expectResults("ok", 0, setLimit(1, protocol.LimitBalances, raisedLimit))
	h.expectResults("ok ok", 1, slices.Repeat([]protocol.Operation{{Kind: protocol.OperationCreateAccount}}, 2)...)
	h.expectResults("ok", 2, transferWithID(0, 4, firstCreatedAccount+1, 1))
	h.submit(2, transferWithID(0, 4, firstCreatedAccount, 1))
	h.expectResults("ok", 1, transferWithID(0, firstCreatedAccount, 2, 5))
	h.expectResults("ok", 1, transferWithID(0, 2, firstCreatedAccount+2, 5))
	last := h.submit(1, transferWithID(0, 2, firstCreatedAccount+3, 5))
	h.clearBatch()
	require.Equal(t, []protocol.ResultCode{protocol.ResultOK}, h.observer.outcomes[last.Nonce].Results)
}

func TestExemptBalancesAreBoundedByTheOwnersLimitAndEndAtZero(t *testing.T) {
	const raisedLimit = 8
	h := newHarnessAtBalanceLimit(t, protocol.Rules4)
	h.expectResults("ok", 0, setLimit(1, protocol.LimitBalances, raisedLimit))
	h.expectResults("ok", 1, protocol.Operation{Kind: protocol.OperationCreateAccount})
	h.expectResults("ok", 2, transferWithID(0, 4, firstCreatedAccount+1, 1))
	h.submit(2, transferWithID(0, 4, firstCreatedAccount, 1))
	h.expectResults("ok", 1, transferWithID(0, firstCreatedAccount, 2, 5))
	h.exchange = h.restoreReplica(2)
	require.Equal(t, 1, h.exchange.batch.Traders[2].SponsoringCount)

	h.expectResults("ok", 1, transferWithID(0, 2, firstCreatedAccount+2, 5))
	h.expectResults("limit_exceeded", 2, transferWithID(0, 4, firstCreatedAccount+2, 1))
	h.expectResults("ok", 1, transferWithID(0, firstCreatedAccount, 2, 1))
	h.expectResults("ok", 2, transferWithID(0, 4, firstCreatedAccount+2, 1))
}
