package storage_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// A log that has met a full disk frees the space of its pruned segments, so that another file, such as a snapshot, fits.
func TestPruningFreesSpaceOnAFullDisk(t *testing.T) {
	const segmentCount = 12
	disk := memoryfs.New()
	options := newOptions(0)
	log, _, _ := openLog(t, disk.Root(), options)
	record := make([]byte, options.SegmentBytes)
	for range segmentCount {
		log.Append(record)
		require.NoError(t, log.Sync())
	}
	end := log.End()
	capacityBytes := disk.UsedBytes()
	disk.SetCapacity(capacityBytes)
	log.Append(record)
	require.ErrorIs(t, log.Sync(), syscall.ENOSPC)

	require.NoError(t, log.Prune(end))
	spareCount := countFiles(t, disk, ".spare")
	knownissue.ExpectFailure(t, 3305, func(t testing.TB) {
		require.GreaterOrEqual(t, capacityBytes-disk.UsedBytes(), len(record), "free bytes beside %d spares", spareCount)
	})
}
