package idtable

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableHoldsSparseIDs(t *testing.T) {
	var table Table[uint32, int]
	expected := map[uint32]*int{0: new(1), pageLength - 1: new(2), 5 * pageLength: new(3)}
	for id, value := range expected {
		table.Set(id, value)
		require.Same(t, value, table.Get(id))
	}
	table.Set(7, new(4))
	table.Set(7, nil)
	require.Equal(t, expected, maps.Collect(table.All()))
	for _, id := range []uint32{7, pageLength, 6 * pageLength} {
		require.Nil(t, table.Get(id))
	}
}
