package storage_test

import (
	"bytes"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

func newOptions(seed uint64) storage.LogOptions {
	source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
	return storage.LogOptions{SegmentBytes: 1000, FillRandom: func(buffer []byte) { _, _ = source.Read(buffer) }}
}

// newRecord returns the record that the tests store at index.
func newRecord(index int) []byte {
	return bytes.Repeat([]byte{byte(index >> 8), byte(index)}, 1+index*37%150)
}

// openLog checks that the visited records are consecutive and returns their range.
func openLog(t *testing.T, directory storage.FS, options storage.LogOptions) (log *storage.Log, first, end int) {
	t.Helper()
	log, err := storage.OpenLog(directory, options, func(_ storage.Position, record []byte) error {
		if end == 0 {
			first = int(record[0])<<8 | int(record[1])
			end = first
		}
		require.Equal(t, newRecord(end), record)
		end++
		return nil
	})
	require.NoError(t, err)
	return log, first, end
}

func appendSynced(t *testing.T, log *storage.Log, first, end int) (positions []storage.Position) {
	t.Helper()
	for index := first; index < end; index++ {
		positions = append(positions, log.Append(newRecord(index)))
		require.NoError(t, log.Sync())
	}
	return positions
}

func TestLogReadsPrunesAndTruncatesOnTheOperatingSystem(t *testing.T) {
	directory, err := storage.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	options := newOptions(1)
	log, _, _ := openLog(t, directory, options)
	positions := appendSynced(t, log, 0, 30)
	require.NoError(t, log.Prune(positions[20]))
	positions = append(positions, appendSynced(t, log, 30, 60)...)
	for index := 20; index < 60; index++ {
		record, err := log.Read(positions[index])
		require.NoError(t, err)
		require.Equal(t, newRecord(index), record)
	}
	_, err = log.Read(positions[0])
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, log.Truncate(positions[40]))
	appendSynced(t, log, 40, 42)
	require.NoError(t, log.Close())

	options.Start = positions[33]
	log, first, end := openLog(t, directory, options)
	require.Equal(t, []int{33, 42}, []int{first, end})
	require.NoError(t, log.Corruption())
	require.NoError(t, log.Close())
}

func TestPowerLossKeepsEverySyncedRecord(t *testing.T) {
	for seed := range uint64(300) {
		random, options, disk := rand.New(rand.NewPCG(seed, 0)), newOptions(seed), memoryfs.New()
		if seed >= 200 {
			options.OnGap = func() { t.Errorf("seed %d: a torn write was reported as a gap", seed) }
		}
		syncedEnd, retainedFrom := 0, 0
		for range 8 {
			log, first, end := openLog(t, disk.Root(), options)
			require.NoError(t, log.Corruption(), "seed %d", seed)
			require.GreaterOrEqual(t, end, syncedEnd, "seed %d", seed)
			require.LessOrEqual(t, first, retainedFrom, "seed %d", seed)
			var crashed *memoryfs.Disk
			disk.SetHook(func(memoryfs.Operation, string) error {
				if crashed == nil && random.IntN(30) == 0 {
					crashed = disk.Crash(random)
				}
				return nil
			})
			for crashed == nil {
				syncedEnd = end
				position := log.End()
				for range 1 + random.IntN(3) {
					log.Append(newRecord(end))
					end++
				}
				require.NoError(t, log.Sync())
				if crashed == nil && random.IntN(10) == 0 {
					require.NoError(t, log.Prune(position))
					retainedFrom = syncedEnd
				}
			}
			disk = crashed
		}
	}
}

func TestFlippedBitIsReportedUnlessItHitsTheLastSync(t *testing.T) {
	original := memoryfs.New()
	log, _, _ := openLog(t, original.Root(), newOptions(0))
	appendSynced(t, log, 0, 20)
	for seed := range uint64(1000) {
		disk := original.Clone()
		disk.FlipBit(rand.New(rand.NewPCG(seed, 0)))
		log, _, end := openLog(t, disk.Root(), newOptions(seed+1))
		require.Less(t, end, 20, "seed %d", seed)
		if end < 19 {
			require.ErrorIs(t, log.Corruption(), storage.ErrCorrupt, "seed %d", seed)
		}
		appendSynced(t, log, end, 20)
		log, _, end = openLog(t, disk.Root(), newOptions(seed+2))
		require.NoError(t, log.Corruption())
		require.Equal(t, 20, end)
	}
}

func TestFullDiskLosesNothingAndRecovers(t *testing.T) {
	disk := memoryfs.New()
	log, _, _ := openLog(t, disk.Root(), newOptions(0))
	appendSynced(t, log, 0, 3)
	require.NoError(t, storage.WriteFile(disk.Root(), "snapshot", []byte("old")))

	disk.SetCapacity(disk.UsedBytes() + 30)
	log.Append(newRecord(3))
	require.ErrorIs(t, log.Sync(), syscall.ENOSPC)
	require.ErrorIs(t, storage.WriteFile(disk.Root(), "snapshot", []byte("new")), syscall.ENOSPC)
	content, err := storage.ReadFile(disk.Root(), "snapshot")
	require.NoError(t, err)
	require.Equal(t, "old", string(content))

	disk.SetCapacity(math.MaxInt)
	require.NoError(t, log.Sync())
	_, _, end := openLog(t, disk.Crash(nil).Root(), newOptions(1))
	require.Equal(t, 4, end)
}

func TestFileIsAtomicDurableAndChecksummed(t *testing.T) {
	disk, random := memoryfs.New(), rand.New(rand.NewPCG(1, 0))
	large := bytes.Repeat([]byte("0123456789"), 500_000)
	require.NoError(t, storage.WriteFile(disk.Root(), "snapshot", []byte("old")))
	disk.SetHook(func(memoryfs.Operation, string) error {
		content, err := storage.ReadFile(disk.Crash(random).Root(), "snapshot")
		require.True(t, string(content) == "old" || bytes.Equal(content, large))
		return err
	})
	require.NoError(t, storage.WriteFile(disk.Root(), "snapshot", large[:7], large[7:]))
	content, err := storage.ReadFile(disk.Crash(nil).Root(), "snapshot")
	require.NoError(t, err)
	require.Equal(t, large, content)

	disk.FlipBit(random)
	_, err = storage.ReadFile(disk.Root(), "snapshot")
	require.ErrorIs(t, err, storage.ErrCorrupt)
}

func TestOverwrittenFileIsOldNewOrReportedCorrupt(t *testing.T) {
	disk, random := memoryfs.New(), rand.New(rand.NewPCG(1, 0))
	previous, next := bytes.Repeat([]byte{1}, 1000), bytes.Repeat([]byte{2}, 600)
	require.NoError(t, storage.OverwriteFile(disk.Root(), "file", slices.Chunk(previous, 100)))
	disk.SetHook(func(memoryfs.Operation, string) error {
		content, err := storage.ReadFile(disk.Crash(random).Root(), "file")
		if !bytes.Equal(content, previous) && !bytes.Equal(content, next) {
			require.ErrorIs(t, err, storage.ErrCorrupt)
		}
		return nil
	})
	require.NoError(t, storage.OverwriteFile(disk.Root(), "file", slices.Chunk(next, 100)))
	content, err := storage.ReadFile(disk.Crash(nil).Root(), "file")
	require.NoError(t, err)
	require.Equal(t, next, content)
}

func TestExchangedFileSurvivesAPowerLossDuringItsWrite(t *testing.T) {
	disk, random := memoryfs.New(), rand.New(rand.NewPCG(1, 0))
	for version := range byte(4) {
		require.NoError(t, storage.ExchangeFile(disk.Root(), "file", func(yield func([]byte) bool) {
			for range 3 {
				yield(bytes.Repeat([]byte{version}, 1<<20))
				if content, err := storage.ReadFile(disk.Crash(random).Root(), "file"); version > 0 {
					require.NoError(t, err)
					require.Equal(t, version-1, content[0])
				}
			}
		}))
	}
	names, err := disk.Crash(nil).Root().List()
	require.NoError(t, err)
	require.Equal(t, []string{"file", "file.next"}, names)
}

func TestCrashDropsUnsyncedWrites(t *testing.T) {
	disk := memoryfs.New()
	file, err := disk.Root().Create("file")
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("synced"), 0)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	_, err = disk.Crash(nil).Root().Open("file")
	require.ErrorIs(t, err, fs.ErrNotExist)

	require.NoError(t, disk.Root().Sync())
	_, err = file.WriteAt([]byte("overwritten"), 2)
	require.NoError(t, err)
	require.Equal(t, "synced", string(readRaw(t, disk.Crash(nil), "file")))
	require.Equal(t, "syoverwritten", string(readRaw(t, disk.Clone(), "file")))
}

func readRaw(t testing.TB, disk *memoryfs.Disk, name string) []byte {
	t.Helper()
	file, err := disk.Root().Open(name)
	require.NoError(t, err)
	size, err := file.Size()
	require.NoError(t, err)
	content := make([]byte, size)
	_, err = file.ReadAt(content, 0)
	require.NoError(t, err)
	return content
}

const firstSegmentName = "000000000001.log"

func buildSegment(t testing.TB) []byte {
	t.Helper()
	disk := memoryfs.New()
	log, err := storage.OpenLog(disk.Root(), newOptions(0), nil)
	require.NoError(t, err)
	log.Append([]byte("first"))
	log.Append([]byte("sec"), []byte("ond"))
	require.NoError(t, log.Sync())
	return readRaw(t, disk, firstSegmentName)
}

func TestStoredFormatsMatchFixtures(t *testing.T) {
	fixture.CheckBytes(t, "segment", buildSegment(t))
	disk := memoryfs.New()
	require.NoError(t, storage.WriteFile(disk.Root(), "file", []byte("content")))
	fixture.CheckBytes(t, "file", readRaw(t, disk, "file"))
}

func FuzzOpenLog(f *testing.F) {
	f.Add(buildSegment(f))
	f.Fuzz(func(t *testing.T, segment []byte) {
		directory := memoryfs.New().Root()
		file, err := directory.Create(firstSegmentName)
		require.NoError(t, err)
		_, err = file.WriteAt(segment, 0)
		require.NoError(t, err)
		log, err := storage.OpenLog(directory, newOptions(1), func(_ storage.Position, record []byte) error {
			require.True(t, bytes.Contains(segment, record))
			return nil
		})
		if err != nil {
			require.ErrorContains(t, err, "version")
			return
		}
		appendSynced(t, log, 0, 1)
	})
}

func TestOverlappingWritesOfDifferentFilesKeepTheirContent(t *testing.T) {
	directory, err := storage.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, storage.WriteFileFrom(directory, "7.snapshot", func(yield func([]byte) bool) {
		yield([]byte("7.snapshot"))
		require.NoError(t, storage.WriteFile(directory, "failure", []byte("failure")))
	}))
	for _, name := range []string{"7.snapshot", "failure"} {
		content, err := storage.ReadFile(directory, name)
		require.NoError(t, err)
		require.Equal(t, name, string(content))
	}
}
