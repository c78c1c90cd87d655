package storage_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

func newPreparingOptions(seed uint64) storage.LogOptions {
	options := newOptions(seed)
	options.SkipDamage = true
	return options
}

func countFiles(t *testing.T, disk *memoryfs.Disk, suffix string) int {
	names, err := disk.Root().List()
	require.NoError(t, err)
	return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) }))
}

func TestPreparedSegmentStartsWithOneSync(t *testing.T) {
	disk := memoryfs.New()
	log, _, _ := openSummarized(t, disk, newPreparingOptions(0))
	for segment := range uint64(3) {
		require.True(t, log.IsMaintenanceDue())
		require.NoError(t, log.Maintain())
		require.False(t, log.IsMaintenanceDue())
		log.Append(make([]byte, 800))
		require.NoError(t, log.Sync())
		earlierCount := disk.CountSyncs()
		require.NoError(t, log.RollOver())
		require.Equal(t, 1, disk.CountSyncs()-earlierCount)
		require.Equal(t, segment+2, log.End().Segment)
	}
}

func TestSteadyLogReusesAllButOneOfItsPrunedSegments(t *testing.T) {
	disk := memoryfs.New()
	log, _, _ := openLog(t, disk.Root(), newOptions(0))
	for _, step := range []struct{ segmentCount, expectedSpareCount int }{{40, 39}, {40, 39}, {200, 128}, {2, 16}} {
		for range step.segmentCount {
			log.Append(make([]byte, newOptions(0).SegmentBytes))
			require.NoError(t, log.Sync())
		}
		require.NoError(t, log.Prune(log.End()))
		require.Equal(t, step.expectedSpareCount, countFiles(t, disk, ".spare"))
	}
}

// concurrentAppender appends during the disk operations of Prune and Maintain, as another thread would, until a random power loss.
type concurrentAppender struct {
	log    *storage.Log
	disk   *memoryfs.Disk
	random *rand.Rand
	// Each record holds its position. synced holds those that were synced before the power loss, and are not pruned.
	synced, unsynced []storage.Position
	isAppending      bool
	crashed          *memoryfs.Disk
}

func encodePosition(position storage.Position) []byte {
	return fmt.Appendf(nil, "%*v", 20+position.Offset%200, position)
}

func (a *concurrentAppender) appendRecords() {
	a.isAppending = true
	for range a.random.IntN(8) {
		a.unsynced = append(a.unsynced, a.log.Append(encodePosition(a.log.End())))
		if a.log.Sync() == nil && a.crashed == nil {
			a.synced, a.unsynced = append(a.synced, a.unsynced...), nil
		}
		_ = a.log.RollOver() // Its errors are injected.
	}
	a.isAppending = false
}

func (a *concurrentAppender) interceptOperation(memoryfs.Operation, string) error {
	if !a.isAppending && a.random.IntN(3) == 0 {
		a.appendRecords()
	}
	if a.crashed == nil && a.random.IntN(150) == 0 {
		a.crashed = a.disk.Crash(a.random)
	}
	if a.random.IntN(30) == 0 {
		return syscall.ENOSPC
	}
	return nil
}

func (a *concurrentAppender) runUntilPowerLoss() {
	a.unsynced, a.crashed = nil, nil
	a.disk.SetHook(a.interceptOperation)
	for a.crashed == nil {
		a.appendRecords()
		_ = a.log.Maintain()
		if len(a.synced) > 0 && a.random.IntN(5) == 0 {
			a.synced = a.synced[a.random.IntN(len(a.synced)):]
			_ = a.log.Prune(a.synced[0])
		}
	}
	a.disk = a.crashed
}

func TestAppendsDuringMaintenanceSurvivePowerLossesAndWriteErrors(t *testing.T) {
	for seed := range uint64(100) {
		appender, options := &concurrentAppender{disk: memoryfs.New(), random: rand.New(rand.NewPCG(seed, 0))}, newPreparingOptions(seed)
		options.SummaryBytes = testSummaryBytes
		for range 6 {
			isVisited := map[storage.Position]bool{}
			log, err := storage.OpenLog(appender.disk.Root(), options, func(position storage.Position, _ []byte) error {
				isVisited[position] = true
				return nil
			})
			require.NoError(t, errors.Join(err, log.Corruption()), "seed %d", seed)
			for _, position := range appender.synced {
				require.True(t, isVisited[position], "seed %d, %+v", seed, position)
			}
			for position := range isVisited {
				record, err := log.Read(position)
				require.NoError(t, err, "seed %d", seed)
				require.Equal(t, encodePosition(position), record, "seed %d", seed)
			}
			appender.log = log
			appender.runUntilPowerLoss()
		}
	}
}
