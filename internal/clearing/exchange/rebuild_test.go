package exchange

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/snapshot"
	"kiwara.example/kiwara/internal/protocol"
)

// normalizeState removes the differences that no result shows: the order of holdings, empty holdings, and pending mass closes.
func normalizeState(e *Exchange) []byte {
	for id := range e.batch.Traders {
		balances, orders := &e.batch.Traders[id].Balances, e.batch.Traders[id].Orders.Slots.First
		used := slices.DeleteFunc(balances.Holdings[1:], func(h portfolio.Holding) bool { return h.Balance == 0 })
		slices.SortFunc(used, func(a, b portfolio.Holding) int { return cmp.Compare(a.Key, b.Key) })
		balances.Holdings = balances.Holdings[:1+len(used)]
		for slot := range orders {
			orders[slot].WithdrawalReason = 0
		}
	}
	state, _ := NewRebuilder(e).Finish(e.Header())
	return state.Append(nil)
}

func TestRebuiltStateEqualsTheClearedOne(t *testing.T) {
	t.Parallel()
	for seed := range uint64(48) {
		random, h := rand.New(rand.NewPCG(seed, 5)), newScarceHarness(t, seed)
		h.upgradeRulesAt(1 + seed)
		var rebuilder *snapshot.Rebuilder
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
		state, _ := rebuilder.Finish(cleared.Header())
		var err error
		h.exchange, err = Restore(h.genesis, cleared.batch.Network, state.Append(nil), seed)
		require.NoError(t, err)
		require.Equal(t, normalizeState(cleared), normalizeState(h.restoreReplica(seed)), "seed %d", seed)

		h.clearBatch()
		for id := range protocol.TraderID(len(h.exchange.batch.Traders)) {
			require.Zero(t, h.exchange.batch.Traders[id].Orders.CountOrders(), "seed %d", seed)
		}
	}
}
