package fairqueue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSourcesTakeTurnsAndTheLongestIsEvicted(t *testing.T) {
	var queue Queue[byte, string]
	items := map[string]*Item[byte, string]{}
	for _, value := range []string{"b1", "a1", "a2", "a3", "a4", "a5", "b2", "c1"} {
		items[value] = queue.Push(value[0], value)
	}
	require.Equal(t, "a1", queue.Evict())
	require.True(t, queue.Remove(items["a3"]))
	require.False(t, queue.Remove(items["a1"]))
	var actual []string
	for queue.Len() > 0 {
		actual = append(actual, queue.Pop())
	}
	require.Equal(t, []string{"b1", "a2", "c1", "b2", "a4", "a5"}, actual)
	require.Empty(t, queue.flows)
	require.Empty(t, queue.byLength)
}
