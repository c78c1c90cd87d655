package exchange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestUsedOrderIDPrecedesTheNotionalOfTheScope(t *testing.T) {
	for rules, expected := range map[protocol.RulesVersion]string{protocol.Rules5: "not_authorized", protocol.Rules6: "already_applied"} {
		h := newHarness(t, useRules(rules))
		h.expectResults("ok", 1, addScopedKey(protocol.KeyScope{FirstAccount: 2, LastAccount: 2, MaxOrderValue: 1000 * h.genesis.Instruments[0].TickUnits}))
		h.expectScopedResults("ok", placeUniqueOrder(7, 10))
		h.expectScopedResults(expected, placeUniqueOrder(7, 11))
		require.Equal(t, rules == protocol.Rules5, len(h.observer.records[protocol.RecordOrderRejected]) > 0)

		otherAccount := placeUniqueOrder(7, 10)
		otherAccount.Order.Account = 3
		h.expectScopedResults("not_authorized not_authorized", placeUniqueOrder(8, 11), otherAccount)
	}
}

func TestUsedMovementIDPrecedesTheLimitPerBatch(t *testing.T) {
	for rules, expected := range map[protocol.RulesVersion]string{protocol.Rules5: "limit_exceeded limit_exceeded", protocol.Rules6: "already_applied movement_id_conflict"} {
		h := newHarness(t, useRules(rules))
		h.expectResults("ok", 0, setLimit(1, protocol.LimitHistoryRate, 1))
		paid, plain := transferWithID(5, 2, 4, 10), moveUSD(protocol.OperationTransfer, 2, 3, 1)
		h.expectResults("ok ok ok ok limit_exceeded limit_exceeded "+expected, 1,
			paid, plain, plain, plain, plain, transferWithID(6, 2, 4, 10), paid, transferWithID(5, 2, 4, 11))
	}
}
