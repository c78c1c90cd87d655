package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// Only a later record proves that earlier bytes were durable, so damage to the last sync passes for a torn write.
func TestDamagedSyncIsReportedAsAGap(t *testing.T) {
	const syncCount = 5
	isLossReported := func(damagedIndex int) bool {
		disk, options, gapCount := memoryfs.New(), newOptions(0), 0
		options.SegmentBytes, options.OnGap = 1<<20, func() { gapCount++ }
		log, _, _ := openLog(t, disk.Root(), options)
		positions := append(appendSynced(t, log, 0, syncCount), log.End())
		file, err := disk.Root().Open(firstSegmentName)
		require.NoError(t, err)
		start, end := positions[damagedIndex].Offset, positions[damagedIndex+1].Offset
		_, err = file.WriteAt(make([]byte, end-start), start)
		require.NoError(t, err)
		_, err = storage.OpenLog(disk.Root(), options, func(storage.Position, []byte) error { return nil })
		require.NoError(t, err)
		return gapCount > 0
	}
	require.True(t, isLossReported(syncCount-2))
	isLastReported := isLossReported(syncCount - 1)
	knownissue.ExpectFailure(t, 127, func(t testing.TB) { require.True(t, isLastReported) })
}
