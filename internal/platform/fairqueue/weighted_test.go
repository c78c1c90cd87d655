package fairqueue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEvictionTakesTheNewestItemOfAHeavierSource(t *testing.T) {
	var set WeightedSet[string, int]
	first := set.Add("light", 1, 3)
	set.Add("heavy", 2, 4)
	newest := set.Add("heavy", 3, 4)
	_, isEvicted := set.EvictFor("light", 5)
	require.False(t, isEvicted, "both sources would weigh 8")
	value, isEvicted := set.EvictFor("light", 4)
	require.True(t, isEvicted)
	require.Equal(t, 3, value)

	set.Remove(newest)
	set.Remove(first)
	require.Equal(t, 4, set.GetTotalWeight())
	require.Len(t, set.groups, 1)
}
