package state

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

func TestOrderTableAgreesWithAMap(t *testing.T) {
	table, expected, random := newOrderTable(), map[uint64]int64{}, rand.New(rand.NewPCG(1, 2))
	for step := range int64(100_000) {
		id := random.Uint64N(3000)
		index := table.findIndex(id)
		require.Equal(t, expected[id], table.slots[index].Remaining)
		if expected[id] != 0 && step%4 != 0 {
			table.removeAt(index)
			delete(expected, id)
		} else {
			expected[id] = 1 + step
			table.putOrder(&ledgerrpc.OpenOrder{Order: protocol.Order{ClientOrderID: id}, Remaining: expected[id]})
		}
	}
	require.Len(t, expected, table.count)
	require.Len(t, slices.Collect(table.iterateOrders), table.count)
}
