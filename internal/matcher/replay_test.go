package matcher

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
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

// Each case has an older snapshot beside logs that lack one of its inputs, as a crash during the pruning can leave them.
func TestReplaySkipsASnapshotThatTheLogsDoNotFollow(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	oldBatch := (c.settledBatch/testSnapshotInterval + 1) * testSnapshotInterval
	newBatch := oldBatch + testSnapshotInterval
	c.waitUntil("the first snapshot's batch", func() bool { return c.settledBatch >= oldBatch })
	c.requireTrading()
	require.LessOrEqual(t, c.settledBatch, newBatch)
	c.waitUntilStable(newBatch)
	for _, test := range []struct {
		directories, name string
		expectedBatch     uint64
	}{
		{"", "", oldBatch},
		{"snapshots", fmt.Sprintf("%020d.snapshot", oldBatch), newBatch},
		{"votes", "000000000001.log", oldBatch},
		{"votes votes/mirror", "000000000001.log", newBatch},
		{"chunks", "000000000001.log", newBatch},
		{"keys", "000000000001.log", newBatch},
	} {
		root := c.disks[0].Clone().Root()
		for path := range strings.FieldsSeq(test.directories) {
			directory, err := root.OpenSub(path)
			require.NoError(t, err)
			require.NoError(t, directory.Remove(test.name))
		}
		opened, err := replay.OpenDirectory(c.genesis, c.network, root)
		require.NoError(t, err, test)
		require.Equal(t, c.results[test.expectedBatch], opened.Start, test)
	}
}
