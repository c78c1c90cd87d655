package matcher

import (
	"errors"
	"io/fs"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
)

// newCheckpointingCluster returns a cluster in which matcher i checkpoints the batches i mod 7.
func newCheckpointingCluster(t *testing.T, minOperationCount int) *testCluster {
	c := newTestCluster(t)
	for index, disk := range c.disks {
		c.startMatcher(index, disk, func(config *Config) {
			config.Checkpoints = snapshot.CheckpointPolicy{Interval: time.Duration(len(c.disks)) * c.network.Parameters.BatchInterval(), MinOperationCount: minOperationCount}
		})
	}
	return c
}

func (c *testCluster) readStoredBatch(index int) uint64 {
	stored, err := snapshot.ReadStoredState(c.genesis, c.network, c.matchers[index].store.Snapshots, 0)
	require.NoError(c.t, err)
	return stored.Position.State.CutBatch
}

func TestMatchersRestartFromDifferentCheckpoints(t *testing.T) {
	t.Parallel()
	c := newCheckpointingCluster(t, 0)
	original := c.gateways[0].placeOrder()
	c.settleBatches(11 - c.settledBatch)
	c.RunFor(50 * time.Millisecond)
	c.restartMatchers(0, 1, 2, 3, 4, 5, 6)
	for index, expected := range []uint64{8, 8, 9, 10, 11, 8, 8} {
		require.Equal(t, expected, c.matchers[index].pipeline.ClearedBatch(), "matcher %d", index)
	}
	duplicate := c.gateways[1].commitEnvelope(original.envelope, original.reveal)
	c.waitUntilAcknowledged(duplicate)
	require.Equal(t, original.verdict, duplicate.verdict)
	c.requireInService(4)
}

func TestRestartedMatchersServeTheBlocksBeforeTheirCheckpoints(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	for index, disk := range c.disks {
		c.startMatcher(index, disk, func(config *Config) { config.Checkpoints.Interval = 1 * c.network.Parameters.BatchInterval() })
	}
	c.stopMatchers(6)
	c.settleBatches(2)
	c.RunFor(50 * time.Millisecond)
	c.stopMatchers(4, 5)
	c.restartMatchers(0, 1, 2, 3, 6)
	require.EqualValues(t, 3, c.matchers[0].pipeline.ClearedBatch())
	c.requireTrading()
}

func TestUnsettledBatchIsNotCheckpointed(t *testing.T) {
	t.Parallel()
	c := newCheckpointingCluster(t, 0)
	c.waitUntil("ready matchers", func() bool {
		return !slices.ContainsFunc(c.matchers, func(m *Matcher) bool { return !m.Status().Ready })
	})
	c.dropPackets(func(packet *nodetest.Packet) bool { return packet.From.Role == node.RoleLedger })
	c.RunFor(3 * time.Second)
	require.Greater(t, c.matchers[3].pipeline.ClearedBatch(), uint64(3))
	require.Zero(t, c.readStoredBatch(3))
}

func TestIdleMatcherWritesNoCheckpoint(t *testing.T) {
	t.Parallel()
	c := newCheckpointingCluster(t, 1)
	c.settleBatches(3)
	_, err := c.matchers[3].store.Snapshots.ReadCheckpoint()
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestInvalidCheckpointIsSkipped(t *testing.T) {
	t.Parallel()
	c := newCheckpointingCluster(t, 0)
	c.settleBatches(6 - c.settledBatch)
	files := c.matchers[5].store.Snapshots
	content, err := files.ReadCheckpoint()
	require.NoError(t, err)
	require.NoError(t, files.WriteCheckpoint(slices.Values([][]byte{content[:len(content)-1]})))
	c.restartMatchers(5)
	c.requireInService(5)
}

func TestCheckpointIsRestoredAgainOnlyAfterACompleteReplay(t *testing.T) {
	t.Parallel()
	c := newCheckpointingCluster(t, 0)
	c.settleBatches(6 - c.settledBatch)
	c.restartMatchers(5)
	c.settleBatches(1)
	c.RunFor(50 * time.Millisecond)
	c.restartMatchers(5)
	require.EqualValues(t, 5, c.matchers[5].pipeline.ClearedBatch())
	c.restartMatchers(5)
	require.EqualValues(t, testSnapshotInterval, c.matchers[5].pipeline.ClearedBatch())
	c.requireInService(5)
}

type failureRecorder struct {
	node.Environment
	err error
}

func (r *failureRecorder) Fail(err error) { r.err = err }

func TestDivergedMatcherDiscardsItsCheckpoint(t *testing.T) {
	t.Parallel()
	c := newCheckpointingCluster(t, 0)
	c.settleBatches(6 - c.settledBatch)
	require.EqualValues(t, 5, c.readStoredBatch(5))
	diverged := c.matchers[5]
	recorder := &failureRecorder{Environment: diverged.environment.Environment}
	diverged.environment.Environment = recorder
	diverged.guard.ReportDivergence(6, errors.New("diverged"))
	c.waitUntil("a failure", func() bool { return recorder.err != nil })
	require.EqualValues(t, testSnapshotInterval, c.readStoredBatch(5))
}

func TestCheckpointIsAPatchOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.startMatcher(0, c.disks[0], func(config *Config) { config.Checkpoints.Interval = 1 * c.network.Parameters.BatchInterval() })
	c.settleBatches(testSnapshotInterval - 1 - c.settledBatch)
	c.RunFor(50 * time.Millisecond)
	files := c.matchers[0].store.Snapshots
	whole, err := files.ReadCheckpoint()
	require.NoError(t, err)
	encoded, err := files.ReadCheckpointPatch()
	require.NoError(t, err)
	require.Less(t, len(encoded), len(whole))
	latestBatch := c.readStoredBatch(0)
	require.Equal(t, c.settledBatch, latestBatch)

	require.NoError(t, files.WriteCheckpointPatch(slices.Values([][]byte{encoded[:len(encoded)-1]})))
	require.Less(t, c.readStoredBatch(0), latestBatch)
	require.Positive(t, c.readStoredBatch(0), "a damaged patch leaves the whole checkpoint")
	require.NoError(t, files.WriteCheckpointPatch(slices.Values([][]byte{encoded})))
	c.restartMatchers(0)
	require.Equal(t, latestBatch, c.matchers[0].pipeline.ClearedBatch())
	c.requireInService(0)
}
