package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// The last settled batch should stay readable after a restart, although the node's newest snapshot is of a later batch.
func TestNodeThatRestartsInAStallReadsTheLastSettledBatch(t *testing.T) {
	const settledBatch, storedBatch, unsettledSnapshotName = 37, 45, "000000000040.snapshot"
	h := newHarness(t)
	h.settleBatches(settledBatch, promptTimeout)
	// Node 0 remains the only replica of shard 0, which has trader 0.
	h.StopNode(node.Ledger(1))
	h.StopNode(node.Ledger(2))
	for range storedBatch - settledBatch {
		h.publishBatch(h.GenerateBatch())
		h.RunFor(batchInterval)
		h.publishStateIfDue()
	}
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return slices.Contains(listSnapshots(t, h.disks[0]), unsettledSnapshotName) }))
	require.EqualValues(t, settledBatch, h.client.Reader.Watermark())
	readTrader := func() error {
		_, err := awaitRead(h, func(done func(ledgerrpc.Trader, error)) { h.client.Reader.ReadTrader(settledBatch, 0, done) })
		return err
	}
	require.NoError(t, readTrader())

	h.startLedger(0, h.disks[0])
	h.RunFor(recoveryTimeout)
	require.EqualValues(t, storedBatch, h.getAppliedBatch(0))
	err := readTrader()
	knownissue.ExpectFailure(t, 3014, func(t testing.TB) { require.NoError(t, err) })
}
