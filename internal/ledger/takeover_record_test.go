package ledger

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

func TestOnlyATakeoverWithFencesIsRecorded(t *testing.T) {
	for _, canFence := range []bool{true, false} {
		h := newMovingHarness(t, 3, 4, 5)
		h.Intercept = func(packet *nodetest.Packet) bool {
			if !canFence && packet.Kind == ledgerrpc.KindHandover && !isAddedHost(packet.From) {
				// The old hosts answer as release 0.4.0 does.
				message, err := ledgerrpc.DecodeHandover(packet.Payload)
				require.NoError(t, err)
				message.HeldBatch, message.Takeover = 0, nil
				packet.Payload = message.Message().Payload
			}
			return true
		}
		h.settleBatches(10, recoveryTimeout)
		h.RunFor(recoveryTimeout)
		directory, err := OpenGroupDirectory(h.disks[3].Root(), ledgerrpc.Assignment{PlacementIndex: 1})
		require.NoError(t, err)
		isJoining, isFenced := ReadTakeoverState(directory)
		require.False(t, isJoining)
		require.Equal(t, canFence, isFenced)
	}
}

func TestTakeoverEndsOnlyOnceItIsRecorded(t *testing.T) {
	h, isFailing := newMovingHarness(t, 3, 4, 5), true
	// storage.WriteFile writes under this name.
	h.disks[3].SetHook(func(_ memoryfs.Operation, name string) error {
		if isFailing && strings.HasSuffix(name, "write.tmp") {
			return syscall.ENOSPC
		}
		return nil
	})
	h.settleBatches(10, recoveryTimeout)
	h.RunFor(recoveryTimeout)
	isFailing = false
	h.RunFor(recoveryTimeout)
	directory, err := OpenGroupDirectory(h.disks[3].Root(), ledgerrpc.Assignment{PlacementIndex: 1})
	require.NoError(t, err)
	_, isFenced := ReadTakeoverState(directory)
	require.True(t, isFenced)
}

func TestASiblingsTakeoverIsRecordedOnlyIfItWasFenced(t *testing.T) {
	for _, canFence := range []bool{true, false} {
		h := newMovingHarness(t, 3, 4, 5)
		h.stopLedgers(5)
		h.Intercept = func(packet *nodetest.Packet) bool { return canFence || packet.Kind != ledgerrpc.KindHandover }
		h.settleBatches(10, recoveryTimeout)
		h.RunFor(recoveryTimeout)
		h.stopLedgers(0, 1, 2, 3, 4)
		h.RunFor(batchInterval)
		if !canFence {
			directory, err := OpenGroupDirectory(h.disks[3].Root(), ledgerrpc.Assignment{PlacementIndex: 1})
			require.NoError(t, err)
			require.NoError(t, RecordRecoveredBatch(directory, uint64(len(h.Entries)), true))
		}
		h.Intercept = nil
		h.restartLedgers(3, 4, 5)
		h.RunFor(recoveredTakeoverDelay + 2*recoveryTimeout)
		directory, err := OpenGroupDirectory(h.disks[5].Root(), ledgerrpc.Assignment{PlacementIndex: 1})
		require.NoError(t, err)
		isJoining, isFenced := ReadTakeoverState(directory)
		require.False(t, isJoining)
		require.Equal(t, canFence, isFenced)
	}
}
