package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// An operator deletes the previous process's data once the new one is ready.
func TestProcessWithAReplacementKeyIsReadyOnlyWithItsHistory(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(120, promptTimeout)
	key := h.replaceLedgerKey(0, 122)
	h.settleBatches(4, promptTimeout)
	h.Intercept = func(packet *nodetest.Packet) bool {
		fetch, err := ledgerrpc.DecodeFetch(packet.Payload)
		return packet.From != node.Ledger(0) || packet.Kind != ledgerrpc.KindFetch || err != nil || fetch.Batch != 10
	}
	h.startLedgerWithKey(0, newInitializedDisk(t, key), key)
	for range 2 {
		h.RunFor(recoveryTimeout)
		require.EqualValues(t, 124, h.nodes[0].Status().Batch, h.nodes[0].Status().Reason)
		require.Contains(t, h.nodes[0].Status().Reason, "waiting for the history")
		require.False(t, h.nodes[0].Status().Ready)
		require.EqualValues(t, 10, h.nodes[0].Status().Details.(Details).AwaitedHistoryBatch)
		require.EqualValues(t, 9, h.nodes[0].collectDetails().GaplessBatch)
		h.startLedgerWithKey(0, h.disks[0], key)
	}
	h.Intercept = nil
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return h.nodes[0].Status().Ready }))
	require.Empty(t, h.nodes[0].replicas.groups[0].history.ListGaps())
	require.EqualValues(t, 124, h.nodes[0].collectDetails().GaplessBatch)
}

// The successor cannot reach its effective batch before the survey ends, and the previous process has passed it.
func TestReplacedProcessDoesNotEndTheSurveyWithEmptySiblings(t *testing.T) {
	h, _ := startKeyReplacement(t)
	h.publishBatches(5)
	h.stopMatchers()
	h.RunFor(batchInterval)
	h.Intercept = func(packet *nodetest.Packet) bool {
		return packet.From.Role != node.RoleLedger || packet.To.Role != node.RoleLedger
	}
	h.startLedger(1, memoryfs.New())
	h.startLedger(2, memoryfs.New())
	require.False(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
}

func TestRecoveryDoesNotMakeAReplacementKeyReadyWithoutItsHistory(t *testing.T) {
	t.Run("without an archive", func(t *testing.T) { checkReadinessAfterRecovery(t, archive.Policy{}) })
	t.Run("with an archive", func(t *testing.T) {
		checkReadinessAfterRecovery(t, archive.Policy{Stores: []objectstore.Store{&memorystore.Store{}}, IsSequential: true})
	})
}

func checkReadinessAfterRecovery(t *testing.T, policy archive.Policy) {
	h := newHarness(t)
	h.archivePolicy = policy
	h.startLedgerWithKey(0, h.disks[0], protocoltest.DeriveKey("ledger", 0))
	h.settleBatches(120, promptTimeout)
	h.RunFor(recoveryTimeout)
	key := h.replaceLedgerKey(0, 122)
	h.settleBatches(4, promptTimeout)
	h.Intercept = func(packet *nodetest.Packet) bool {
		fetch, err := ledgerrpc.DecodeFetch(packet.Payload)
		return packet.From != node.Ledger(0) || packet.Kind != ledgerrpc.KindFetch || err != nil || fetch.Batch != 10
	}
	h.startLedgerWithKey(0, newInitializedDisk(t, key), key)
	h.RunFor(recoveryTimeout)
	header := h.Entries[123].Certificate.Header
	protocoltest.Amend(h.Network, 125, protocol.Recovery{LastBatch: 124, ResultDigest: header.Digest(h.Network), TimeMS: header.TimeMS}.Change())
	require.Contains(t, h.nodes[0].Status().Reason, "waiting for the history")
	h.Intercept = nil
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return h.nodes[0].Status().Ready }))
}

// The recovery makes ledger 1's key take effect early. Ledger 0's is replaced afterwards, but before the batch for which that one was scheduled.
func TestKeysStartAtTheBatchesThatARecoveryLeaves(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(120, promptTimeout)
	earlyKey := h.replaceLedgerKey(1, 50_000)
	header := h.Entries[119].Certificate.Header
	protocoltest.Amend(h.Network, 121, protocol.Recovery{LastBatch: 120, ResultDigest: header.Digest(h.Network), TimeMS: header.TimeMS}.Change())
	laterKey := h.replaceLedgerKey(0, 122)
	h.Intercept = func(packet *nodetest.Packet) bool {
		fetch, err := ledgerrpc.DecodeFetch(packet.Payload)
		return packet.Kind != ledgerrpc.KindFetch || err != nil || fetch.Batch != 10
	}
	h.startLedgerWithKey(0, newInitializedDisk(t, laterKey), laterKey)
	h.startLedgerWithKey(1, newInitializedDisk(t, earlyKey), earlyKey)
	h.RunFor(recoveryTimeout)
	for index, expectedBatch := range []uint64{122, 121} {
		awaitedBatch, reason := h.nodes[index].describeMissingHistory()
		require.NotZero(t, awaitedBatch, "ledger %d awaits no history", index)
		require.Contains(t, reason, fmt.Sprintf("held until batch %d:", expectedBatch))
		require.Equal(t, expectedBatch, ledgerrpc.FindUnheardKeyBatch(h.Network, index, 120, 50_000), "the batch that a survey requests")
	}
}

func TestBackfillPassesBatchesThatNoSiblingSupplies(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(160, promptTimeout)
	lost := []history.Gap{{FirstBatch: 1, Count: 70}, {FirstBatch: 75, Count: 1}, {FirstBatch: 120, Count: 10}}
	h.Intercept = func(packet *nodetest.Packet) bool {
		fetch, err := ledgerrpc.DecodeFetch(packet.Payload)
		isLost := slices.ContainsFunc(lost, func(gap history.Gap) bool { return gap.Contains(fetch.Batch) })
		return packet.Kind != ledgerrpc.KindFetch || err != nil || len(fetch.Shards) == 0 || !isLost
	}
	h.startLedger(0, memoryfs.New())
	for range 2 {
		h.RunFor(3 * recoveryTimeout)
		require.Equal(t, lost, h.nodes[0].replicas.groups[0].history.ListGaps())
		require.Zero(t, *h.nodes[0].collectDetails().HeldBatch)
		h.startLedger(0, h.disks[0])
	}
	h.RunFor(recoveryTimeout)
	h.Intercept = nil
	h.waitUntilCurrent(0)
	h.requireHistory(0)
}

func TestReplacementKeyBecomesReadyWithoutABatchThatEveryReplicaHasLost(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(120, promptTimeout)
	h.Intercept = func(packet *nodetest.Packet) bool {
		fetch, err := ledgerrpc.DecodeFetch(packet.Payload)
		return packet.Kind != ledgerrpc.KindFetch || err != nil || fetch.Batch != 10
	}
	for index := range h.nodes {
		h.startLedger(index, memoryfs.New())
		h.RunFor(2 * recoveryTimeout)
		require.Equal(t, []history.Gap{{FirstBatch: 10, Count: 1}}, h.nodes[index].replicas.groups[0].history.ListGaps())
	}
	h.Intercept = nil
	key := h.replaceLedgerKey(0, 122)
	h.settleBatches(4, recoveryTimeout)
	h.startLedgerWithKey(0, newInitializedDisk(t, key), key)
	h.RunFor(3 * recoveryTimeout)
	require.EqualValues(t, 1, h.nodes[0].collectDetails().MissingCount)
	knownissue.ExpectFailure(t, 961, func(t testing.TB) { require.True(t, h.nodes[0].Status().Ready) })
}
