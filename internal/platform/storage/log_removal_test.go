package storage_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

func TestPowerLossDuringARemovalLeavesNoGap(t *testing.T) {
	const recordCount, middle = 200, 150
	for name, remove := range map[string]func(*storage.Log, storage.FS, storage.Position) error{
		"Prune":    func(log *storage.Log, _ storage.FS, position storage.Position) error { return log.Prune(position) },
		"Truncate": func(log *storage.Log, _ storage.FS, position storage.Position) error { return log.Truncate(position) },
		"RemoveSegmentsBefore": func(_ *storage.Log, directory storage.FS, position storage.Position) error {
			return storage.RemoveSegmentsBefore(directory, position.Segment)
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk, random := memoryfs.New(), rand.New(rand.NewPCG(1, 0))
			log, _, _ := openLog(t, disk.Root(), newOptions(0))
			positions := appendSynced(t, log, 0, recordCount)
			var crashes []*memoryfs.Disk
			addCrashes := func(memoryfs.Operation, string) error {
				for range 5 {
					crashes = append(crashes, disk.Crash(random))
				}
				return nil
			}
			disk.SetHook(addCrashes)
			require.NoError(t, remove(log, disk.Root(), positions[middle]))
			require.NoError(t, addCrashes("", ""))
			for _, crashed := range crashes {
				scanned, err := storage.ScanLog(crashed.Root(), newOptions(1), func(storage.Position, []byte) error { return nil })
				require.NoError(t, err)
				require.NoError(t, scanned.Corruption())
				reopened, first, end := openLog(t, crashed.Root(), newOptions(1))
				require.LessOrEqual(t, first, middle)
				require.GreaterOrEqual(t, end, middle)
				// These records reuse every spare file.
				appendSynced(t, reopened, end, end+recordCount)
				reopened, _, _ = openLog(t, crashed.Root(), newOptions(2))
				require.NoError(t, reopened.Corruption())
			}
		})
	}
}
