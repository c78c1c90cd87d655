package archive

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBatchesThatAnInstallationSkippedAreVerifiedLater(t *testing.T) {
	h := newHarness(t, 0)
	h.settleBatches(44)
	name := findSegment(h.Network, 1, 17).formatName()
	content, err := h.stores[0].Get(name)
	require.NoError(t, err)
	h.stores[0].Remove(name)
	h.stores[1].Remove(name)
	h.wipeDisk(10)
	require.NoError(t, h.history.Skip(41))
	require.NoError(t, h.history.Backfill(h.Entries[40:]))
	h.restart()
	require.EqualValues(t, 1, h.history.GetUnverifiedBatch())

	h.settleBatches(16)
	require.Contains(t, h.archiver.Status().Error, name)
	require.EqualValues(t, 49, h.history.FirstBatch(), "later batches are still pruned")
	h.restart()
	require.EqualValues(t, 17, h.history.GetUnverifiedBatch())

	require.NoError(t, h.stores[1].Put(name, content))
	h.settleBatches(2)
	h.restart()
	require.Zero(t, h.history.GetUnverifiedBatch())
	h.requireEveryBatch()
}
