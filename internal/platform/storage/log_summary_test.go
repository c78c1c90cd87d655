package storage_test

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

const testSummaryBytes = 2

// openSummarized checks that the visited records are consecutive and readable. It also counts those that came from a summary.
func openSummarized(t *testing.T, disk *memoryfs.Disk, options storage.LogOptions) (log *storage.Log, end, prefixCount int) {
	options.SummaryBytes = testSummaryBytes
	indexes := map[storage.Position]int{}
	log, err := storage.OpenLog(disk.Root(), options, func(position storage.Position, record []byte) error {
		index := int(record[0])<<8 | int(record[1])
		require.True(t, len(indexes) == 0 || index == end, "record %d follows record %d", index, end-1)
		indexes[position], end = index, index+1
		if len(record) < len(newRecord(index)) {
			prefixCount++
		}
		return nil
	})
	require.NoError(t, err)
	for position, index := range indexes {
		record, err := log.Read(position)
		require.NoError(t, err)
		require.Equal(t, newRecord(index), record)
	}
	return log, end, prefixCount
}

func TestSummariesReplaceTheScanOfFullSegments(t *testing.T) {
	disk := memoryfs.New()
	log, _, _ := openSummarized(t, disk, newOptions(0))
	positions := appendSynced(t, log, 0, 100)
	require.NoError(t, log.Maintain())
	fixture.CheckBytes(t, "summary", readRaw(t, disk, firstSegmentName+".summary"))
	_, end, prefixCount := openSummarized(t, disk.Crash(nil), newOptions(1))
	require.Equal(t, 100, end)
	require.Greater(t, prefixCount, 85)

	// A damaged summary, and one of another log, cost only a scan.
	otherDisk := memoryfs.New()
	otherLog, _, _ := openSummarized(t, otherDisk, newOptions(2))
	appendSynced(t, otherLog, 50, 100)
	require.NoError(t, otherLog.Maintain())
	for _, content := range [][]byte{[]byte("damaged"), readRaw(t, otherDisk, firstSegmentName+".summary")} {
		damaged := disk.Clone()
		file, err := damaged.Root().Create(firstSegmentName + ".summary")
		require.NoError(t, err)
		_, err = file.WriteAt(content, 0)
		require.NoError(t, err)
		_, end, remainingCount := openSummarized(t, damaged, newOptions(1))
		require.Equal(t, 100, end)
		require.Less(t, remainingCount, prefixCount)
	}

	require.NoError(t, log.Prune(positions[99]))
	names, err := disk.Root().List()
	require.NoError(t, err)
	require.NotContains(t, names, firstSegmentName+".summary")
}

func TestSummariesHideNoSyncedRecordAfterPowerLossesAndWriteErrors(t *testing.T) {
	for seed := range uint64(200) {
		random, options, disk, syncedEnd := rand.New(rand.NewPCG(seed, 0)), newOptions(seed), memoryfs.New(), 0
		for range 8 {
			log, end, _ := openSummarized(t, disk, options)
			require.GreaterOrEqual(t, end, syncedEnd, "seed %d", seed)
			var crashed *memoryfs.Disk
			disk.SetHook(func(memoryfs.Operation, string) error {
				if crashed == nil && random.IntN(40) == 0 {
					crashed = disk.Crash(random)
				}
				if random.IntN(20) == 0 {
					return syscall.ENOSPC
				}
				return nil
			})
			for crashed == nil {
				log.Append(newRecord(end))
				end++
				if log.Sync() == nil && crashed == nil {
					syncedEnd = end
				}
				_ = log.Maintain() // Its errors are injected.
			}
			disk = crashed
		}
	}
}
