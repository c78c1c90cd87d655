package exchange

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

// normalizeState removes the differences that no result shows: the order of holdings, empty holdings, and pending mass closes.
func normalizeState(e *Exchange) []byte {
	for id := range e.traders {
		balances, orders := &e.traders[id].balances, e.traders[id].orders.slots.first
		used := slices.DeleteFunc(balances.holdings[1:], func(h holding) bool { return h.balance == 0 })
		slices.SortFunc(used, func(a, b holding) int { return cmp.Compare(a.key, b.key) })
		balances.holdings = balances.holdings[:1+len(used)]
		for slot := range orders {
			orders[slot].withdrawalReason = 0
		}
	}
	state, _ := NewRebuilder(e).Finish(e.header)
	return state.Append(nil)
}

func TestRebuiltStateEqualsTheClearedOne(t *testing.T) {
	for seed := range uint64(48) {
		random, h := rand.New(rand.NewPCG(seed, 5)), newScarceHarness(t, seed)
		h.upgradeRulesAt(1 + seed)
		var rebuilder *Rebuilder
		for batch := range uint64(40) {
			if batch == seed%8 {
				rebuilder = NewRebuilder(h.restoreReplica(seed))
			}
			h.submitRandomBatch(random)
			h.submitRules2Operations(random)
			if h.clearBatch(); rebuilder != nil {
				require.NoError(t, rebuilder.ApplyResult(h.result.Header, h.result.Slices), "seed %d", seed)
			}
		}
		cleared := h.exchange
		state, _ := rebuilder.Finish(cleared.header)
		var err error
		h.exchange, err = Restore(h.genesis, cleared.network, state.Append(nil), seed)
		require.NoError(t, err)
		require.Equal(t, normalizeState(cleared), normalizeState(h.restoreReplica(seed)), "seed %d", seed)

		h.clearBatch()
		for id := range protocol.TraderID(len(h.exchange.traders)) {
			require.Zero(t, h.exchange.traders[id].orders.countOrders(), "seed %d", seed)
		}
	}
}
