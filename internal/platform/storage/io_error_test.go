package storage_test

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

func failNextSync(disk *memoryfs.Disk) {
	disk.SetHook(func(operation memoryfs.Operation, _ string) error {
		if operation != memoryfs.SyncFile {
			return nil
		}
		disk.SetHook(nil)
		return syscall.EIO
	})
}

func TestFailedSyncLeavesReadableBytesThatAreNotOnDisk(t *testing.T) {
	disk := memoryfs.New()
	file, err := disk.Root().Create("file")
	require.NoError(t, err)
	require.NoError(t, disk.Root().Sync())
	_, err = file.WriteAt([]byte("lost"), 0)
	require.NoError(t, err)
	failNextSync(disk)
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	require.NoError(t, file.Sync())
	require.Equal(t, "lost", string(readRaw(t, disk, "file")))
	require.Equal(t, make([]byte, 4), readRaw(t, disk.Crash(nil), "file"))
	require.NoError(t, file.DropCache())
	require.Equal(t, make([]byte, 4), readRaw(t, disk, "file"))
}

func TestVisitedAndSyncedRecordsAreDurableAfterFailedSyncs(t *testing.T) {
	for seed := range uint64(50) {
		random, options, disk := rand.New(rand.NewPCG(seed, 0)), newOptions(seed), memoryfs.New()
		log, _, end := openLog(t, disk.Root(), options)
		for range 20 {
			log.Append(newRecord(end))
			failNextSync(disk)
			require.ErrorIs(t, log.Sync(), syscall.EIO)
			if isRestarted := random.IntN(2) == 0; isRestarted {
				syncedEnd := end
				log, _, end = openLog(t, disk.Root(), options)
				require.GreaterOrEqual(t, end, syncedEnd, "seed %d", seed)
			} else {
				require.NoError(t, log.Sync())
				end++
			}
			recovered, _, durableEnd := openLog(t, disk.Crash(random).Root(), options)
			require.NoError(t, recovered.Corruption(), "seed %d", seed)
			require.Equal(t, end, durableEnd, "seed %d", seed)
		}
	}
}

func TestUnreadablePageLosesOnlyItsOwnRecords(t *testing.T) {
	const recordCount = 200
	options, original := newOptions(0), memoryfs.New()
	options.SegmentBytes = 14_000
	log, _, _ := openLog(t, original.Root(), options)
	positions := appendSynced(t, log, 0, recordCount)
	for seed := range uint64(100) {
		disk, options, gapCount := original.Clone(), options, 0
		name := disk.MakePageUnreadable(rand.New(rand.NewPCG(seed, 0)))
		if options.SkipDamage = seed%2 == 0; !options.SkipDamage {
			options.OnGap = func() { gapCount++ }
		}
		visited := map[storage.Position][]byte{}
		visit := func(position storage.Position, record []byte) error {
			visited[position] = record
			return nil
		}
		log, err := storage.OpenLog(disk.Root(), options, visit)
		require.NoError(t, err, "seed %d", seed)
		require.ErrorIs(t, log.Corruption(), storage.ErrCorrupt)
		require.Equal(t, options.SkipDamage, gapCount == 0)
		for _, position := range positions {
			record, err := log.Read(position)
			require.Equal(t, record, visited[position], "seed %d", seed)
			if record == nil {
				require.ErrorIs(t, err, storage.ErrCorrupt)
				require.ErrorIs(t, err, syscall.EIO, "the error may be transient, so %s must keep the page", name)
			}
		}
		appended := appendSynced(t, log, recordCount, recordCount+1)[0]
		_, err = storage.OpenLog(disk.Crash(nil).Root(), options, visit)
		require.NoError(t, err)
		require.Equal(t, newRecord(recordCount), visited[appended], "seed %d", seed)
	}
}

func TestUnreadableFileIsCorrupt(t *testing.T) {
	disk := memoryfs.New()
	require.NoError(t, storage.WriteFile(disk.Root(), "file", []byte("content")))
	disk.MakePageUnreadable(rand.New(rand.NewPCG(1, 0)))
	_, err := storage.ReadFile(disk.Root(), "file")
	require.ErrorIs(t, err, storage.ErrCorrupt)
}

func TestRefusedDamageIsRefusedAtEveryOpen(t *testing.T) {
	disk, options := memoryfs.New(), newOptions(0)
	options.RefuseDamage = true
	log, _, _ := openLog(t, disk.Root(), options)
	appendSynced(t, log, 0, 3)
	disk.MakePageUnreadable(rand.New(rand.NewPCG(1, 0)))
	for range 2 {
		_, err := storage.OpenLog(disk.Root(), options, nil)
		require.ErrorIs(t, err, storage.ErrCorrupt)
	}
}

func TestUnreadablePageInASpareSegmentFailsNoSync(t *testing.T) {
	options := newOptions(0)
	options.SegmentBytes = 14_000
	for seed := range uint64(20) {
		disk := memoryfs.New()
		require.NoError(t, storage.WriteFile(disk.Root(), firstSegmentName+".spare", make([]byte, options.SegmentBytes)))
		disk.MakePageUnreadable(rand.New(rand.NewPCG(seed, 0)))
		log, _, _ := openLog(t, disk.Root(), options)
		appendSynced(t, log, 0, 100)
		_, _, end := openLog(t, disk.Crash(nil).Root(), options)
		require.Equal(t, 100, end, "seed %d", seed)
	}
}
