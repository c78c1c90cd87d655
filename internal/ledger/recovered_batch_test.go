package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestRecoveredHostsAwaitNoOldHostUntilTheNetworkResumes(t *testing.T) {
	for _, laterBatchCount := range []int{0, 1} {
		h := newMovingHarness(t, 2, 3, 4)
		protocoltest.Amend(h.Network, 8, h.Network.NewPlacementChange(nil, nil, []int{0, 1}))
		h.stopLedgers(3, 4)
		h.settleBatches(20, recoveryTimeout)
		recoveredBatch := uint64(len(h.Entries))
		h.settleBatches(laterBatchCount, recoveryTimeout)
		h.stopMatchers()
		h.stopLedgers(0, 1)
		h.RunFor(batchInterval)
		for _, index := range []int{3, 4} {
			disk := memoryfs.New()
			directory, err := OpenGroupDirectory(disk.Root(), ledgerrpc.Assignment{PlacementIndex: 1})
			require.NoError(t, err)
			require.NoError(t, RecordRecoveredBatch(directory, recoveredBatch, false))
			h.startLedger(index, disk)
		}
		require.Equal(t, laterBatchCount == 0, h.RunUntil(recoveredTakeoverDelay+2*recoveryTimeout, h.startSurvey().IsComplete))

		directory, err := OpenGroupDirectory(h.disks[3].Root(), ledgerrpc.Assignment{PlacementIndex: 1})
		require.NoError(t, err)
		_, isFenced := ReadTakeoverState(directory)
		require.False(t, isFenced)
	}
}

func TestIsolatedRecoveredHostsDoNotHideWhatTheOldHostsSettled(t *testing.T) {
	h := newMovingHarness(t, 2, 3, 4)
	h.Intercept = func(packet *nodetest.Packet) bool { return packet.Kind != ledgerrpc.KindHandover }
	h.settleBatches(10, recoveryTimeout)
	h.stopLedgers(3, 4)
	for _, index := range []int{3, 4} {
		directory, err := OpenGroupDirectory(h.disks[index].Root(), ledgerrpc.Assignment{PlacementIndex: 1})
		require.NoError(t, err)
		require.NoError(t, RecordRecoveredBatch(directory, uint64(len(h.Entries)), true))
	}
	h.stopLedgers(0, 1, 2)
	for index, disk := range h.disks {
		require.NoError(t, RecordRecoveredFences(disk.Root(), h.Network, index, uint64(len(h.Entries))))
	}
	h.restartLedgers(0, 1, 2)
	h.publishBatches(2)
	h.RunFor(recoveryTimeout)
	settledBatch := h.reader.Watermark()
	require.Zero(t, slices.Max(h.nodes[0].replicas.buildTakeover().Fences), "a recovered fence is no bound of the settled batches")
	h.stopMatchers()
	h.stopLedgers(0, 1, 2)
	h.RunFor(batchInterval)
	h.Intercept = nil
	h.restartLedgers(3, 4)
	survey := h.startSurvey()
	require.True(t, h.RunUntil(recoveredTakeoverDelay+2*recoveryTimeout, survey.IsComplete))
	require.GreaterOrEqual(t, survey.CertifiedBatch(), settledBatch)

	h.restartLedgers(2)
	require.True(t, h.RunUntil(recoveryTimeout, h.isSettled), "the new placement settles the later batches")
}
