package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestTraderListMatchesAMap(t *testing.T) {
	const idCount = 53
	var list traderList
	expected := map[protocol.TraderID]*Trader{}
	for step := range protocol.TraderID(2 * idCount) {
		added := &Trader{ID: step * 17 % idCount}
		list.putTrader(added)
		expected[added.ID] = added
		require.Len(t, list, len(expected))
		for id := range protocol.TraderID(idCount + 1) {
			require.Same(t, expected[id], list.findTrader(id))
		}
	}
}
