package storage_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

func TestTransientReadErrorLeavesNoGap(t *testing.T) {
	disk, options, gapCount := memoryfs.New(), newOptions(0), 0
	options.OnGap = func() { gapCount++ }
	log, _, _ := openLog(t, disk.Root(), options)
	appendSynced(t, log, 0, 20)
	disk.UnreadablePrefix = "0"
	for range 2 {
		openLog(t, disk.Root(), options)
	}
	require.NotZero(t, gapCount)
	disk.UnreadablePrefix, gapCount = "", 0
	_, _, end := openLog(t, disk.Root(), options)
	require.Equal(t, 20, end)
	require.Zero(t, gapCount)
}

func TestStaleRecordsOfAReusedSegmentDoNotEndAGap(t *testing.T) {
	disk, options := memoryfs.New(), newOptions(0)
	options.SegmentBytes = 1 << 20
	log, _, _ := openLog(t, disk.Root(), options)
	appendSynced(t, log, 0, 50)
	require.NoError(t, disk.Root().Rename(firstSegmentName, firstSegmentName+".spare"))
	log, _, _ = openLog(t, disk.Root(), options)
	appendSynced(t, log, 0, 2)
	file, err := disk.Root().Open(firstSegmentName)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, log.End().Offset), 0)
	require.NoError(t, err)

	for range 2 {
		endsWithGap := false
		options.OnGap = func() { endsWithGap = true }
		_, err = storage.OpenLog(disk.Root(), options, func(storage.Position, []byte) error {
			endsWithGap = false
			return nil
		})
		require.NoError(t, err)
		require.True(t, endsWithGap)
	}
}

func TestUnreadableFileIsMergedOnceItIsReadable(t *testing.T) {
	disk, monitor := memoryfs.New(), &storage.ReadMonitor{}
	directory, err := monitor.Wrap(disk.Root()).Sub("directory")
	require.NoError(t, err)
	loadUnion := func() (union []byte, err error) {
		merge := func(content []byte) error {
			union = slices.Compact(slices.Sorted(slices.Values(append(union, content...))))
			return nil
		}
		err = storage.LoadFile(directory, "file", merge, func() []byte { return union })
		return union, err
	}
	disk.UnreadablePrefix = "directory"
	for value := range byte(3) {
		require.NoError(t, storage.WriteFile(directory, "file", []byte{value}))
		_, err := loadUnion()
		require.ErrorIs(t, err, storage.ErrCorrupt)
	}
	require.NoError(t, storage.WriteFile(directory, "file", []byte{3}))
	require.Empty(t, monitor.FindReadableFile())

	disk.UnreadablePrefix = ""
	require.Contains(t, monitor.FindReadableFile(), "directory/file.unreadable-")
	for range 2 {
		union, err := loadUnion()
		require.NoError(t, err)
		require.Equal(t, []byte{0, 1, 2, 3}, union)
		names, err := directory.List()
		require.NoError(t, err)
		require.Equal(t, []string{"file"}, names)
	}
	require.Empty(t, monitor.FindReadableFile())
}
