package ledger

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// eraseLogRange overwrites the log with zeros from firstPermille to endPermille of its length.
func eraseLogRange(t *testing.T, disk *memoryfs.Disk, firstPermille, endPermille int64) {
	file, err := disk.Root().Open(logName)
	require.NoError(t, err)
	size, err := file.Size()
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, size*(endPermille-firstPermille)/1000), size*firstPermille/1000)
	require.NoError(t, err)
}

func (h *harness) hasUnreadableBatch(index int) bool {
	return slices.ContainsFunc(h.Entries, func(entry *ledgerrpc.Entry) bool {
		_, err := h.nodes[index].replicas.groups[0].history.Read(entry.Batch())
		return err != nil
	})
}

func TestDamagedLogIsRepairedAndNeverReportedComplete(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.settleBatches(2*longHistoryBatches, promptTimeout)
	intactDisk := h.disks[0].Clone()
	t.Run("the count of missing batches is 0 only after the last repair", func(t *testing.T) {
		disk := intactDisk.Clone()
		eraseLogRange(t, disk, 50, 300)
		h.startLedger(0, disk)
		require.True(t, h.RunUntil(recoveryTimeout, func() bool { return h.nodes[0].collectDetails().MissingCount == 0 }))
		require.False(t, h.hasUnreadableBatch(0))
	})
	t.Run("the index and the scrub find damage together", func(t *testing.T) {
		disk := intactDisk.Clone()
		eraseLogRange(t, disk, 50, 750)
		h.startLedger(0, disk)
		h.RunFor(2 * recoveryTimeout)
		require.False(t, h.hasUnreadableBatch(0))
	})
	t.Run("a repair that cannot be written is repeated", func(t *testing.T) {
		disk := intactDisk.Clone()
		eraseLogRange(t, disk, 50, 60)
		h.startLedger(0, disk)
		disk.SetHook(func(_ memoryfs.Operation, name string) error {
			if strings.HasSuffix(name, "write.tmp") {
				return syscall.ENOSPC
			}
			return nil
		})
		h.RunFor(2 * recoveryTimeout)
		require.True(t, h.hasUnreadableBatch(0))
		require.NotZero(t, h.nodes[0].collectDetails().MissingCount)
		disk.SetHook(nil)
		h.RunFor(recoveryTimeout)
		require.False(t, h.hasUnreadableBatch(0))
		require.Zero(t, h.nodes[0].collectDetails().MissingCount)
	})
}
