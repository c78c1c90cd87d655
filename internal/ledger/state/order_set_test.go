package state

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

func TestOrderSetAgreesWithAMapAndFreesItsMemory(t *testing.T) {
	set, expected, random := newOrderSet(1), map[uint64]int64{}, rand.New(rand.NewPCG(1, 2))
	removeOrder := func(id uint64) {
		tableIndex := set.findTableIndex(id)
		set.removeOrder(tableIndex, set.tables[tableIndex].findIndex(id))
		delete(expected, id)
	}
	for step := range int64(200_000) {
		id := random.Uint64N(9000)
		require.Equal(t, expected[id], set.getOrder(id).Remaining)
		if isShrinking := step/40_000%2 == 1; expected[id] != 0 && (isShrinking || step%4 != 0) {
			removeOrder(id)
		} else if !isShrinking {
			expected[id] = 1 + step
			set.putOrder(&ledgerrpc.OpenOrder{Order: protocol.Order{ClientOrderID: id}, Remaining: expected[id]})
		}
	}
	var ids []uint64
	for order := range set.iterateFrom(0) {
		ids = append(ids, order.ClientOrderID)
	}
	require.Equal(t, slices.Sorted(maps.Keys(expected)), ids)
	require.Len(t, ids, set.countOrders())
	require.Greater(t, len(set.tables), 4)
	for _, id := range ids {
		removeOrder(id)
	}
	require.Len(t, set.tables, 1)
	require.Len(t, set.tables[0].slots, minShrunkOrderSlots)
}
