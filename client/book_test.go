package client

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestLevelChangesInsertUpdateAndRemove(t *testing.T) {
	bids := []Level{{Price: 9, Quantity: 1}, {Price: 7, Quantity: 2}, {Price: 5, Quantity: 3}, {Price: 3, Quantity: 4}}
	original := slices.Clone(bids)
	sums, changed, err := applyLevelChanges(Buy, bids, []*kiwarav1.LevelChange{{Price: 8, AddedQuantity: 5}, {Price: 7, AddedQuantity: -2}, {Price: 5, AddedQuantity: 1}})
	require.NoError(t, err)
	require.Equal(t, []Level{{Price: 9, Quantity: 1}, {Price: 8, Quantity: 5}, {Price: 5, Quantity: 4}, {Price: 3, Quantity: 4}}, sums)
	require.Equal(t, []Level{{Price: 8, Quantity: 5}, {Price: 7}, {Price: 5, Quantity: 4}}, changed)
	require.Equal(t, original, bids)

	_, _, err = applyLevelChanges(Buy, bids, []*kiwarav1.LevelChange{{Price: 7, AddedQuantity: -3}})
	require.ErrorContains(t, err, "the buy level at 7 ticks has -1 lots")
	_, _, err = applyLevelChanges(Sell, nil, []*kiwarav1.LevelChange{{Price: 7, AddedQuantity: 1}, {Price: 6, AddedQuantity: 1}})
	require.ErrorContains(t, err, "the sell price 6 follows 7")
}
