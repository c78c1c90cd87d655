package matcher

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

func TestReplayRecomputesTheCertifiedResultsWithoutWriting(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.tradeForBatches(2 * testSnapshotInterval)
	c.waitUntilStable(2 * testSnapshotInterval)
	c.disks[0].SetHook(func(memoryfs.Operation, string) error { return errors.New("the disk is read-only") })
	opened, err := replay.OpenDirectory(c.genesis, c.network, c.disks[0].Root())
	require.NoError(t, err)
	require.Equal(t, c.results[testSnapshotInterval], opened.Start)
	for batch := opened.Start.Batch + 1; batch <= c.settledBatch; batch++ {
		result, err := opened.ClearNextBatch()
		require.NoError(t, err)
		require.Equal(t, c.results[batch], result.Header)
	}
	_, err = opened.ClearNextBatch()
	require.ErrorIs(t, err, io.EOF)
}

func TestReplayRejectsAnAlteredSnapshot(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.waitUntilStable(testSnapshotInterval)
	require.NoError(t, c.matchers[0].store.Snapshots.WriteContent(testSnapshotInterval, slices.Values([][]byte{[]byte("altered")})))
	_, err := replay.OpenDirectory(c.genesis, c.network, c.disks[0].Root())
	require.ErrorContains(t, err, "does not match its certificate")
}
