package fix

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// newScratchFileEntry returns an entry with so many receipts that the archive writes a scratch file.
func newScratchFileEntry(s *state) *entry {
	for index := range maxSessionReceipts {
		s.Receipts[formatChainKey(uint64(index))] = receipt{}
	}
	return &entry{Receipts: map[string]receipt{strings.Repeat("x", maxBufferedBytes): {}}}
}

func TestBlockedScratchFileFailsTheJournal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, b, sendCancels := newAbandoningBridge(t)
		release := make(chan struct{})
		defer close(release)
		h.disk.SetHook(func(memoryfs.Operation, string) error {
			<-release
			return nil
		})
		b.journal.watchdog.timeout = diskTimeout
		b.journal.stageOutcome(newScratchFileEntry(b.journal.state))
		<-b.journal.failed
		require.Equal(t, []string{"cancel 1", "cancel 2"}, sendCancels(1))
		require.ErrorContains(t, b.journal.close(), "has not responded")
	})
}

func TestScannedJournalFollowsItsCancels(t *testing.T) {
	h, b, sendCancels := newAbandoningBridge(t)
	h.disk.SetHook(func(operation memoryfs.Operation, name string) error {
		require.NotContains(t, []memoryfs.Operation{memoryfs.Write, memoryfs.SyncFile, memoryfs.SyncDirectory}, operation, name)
		return nil
	})
	require.Nil(t, scanJournal(h.disk.Root(), identity{}, syscall.ENOSPC), "the journal belongs to another session")
	b.journal = scanJournal(h.disk.Root(), testIdentity, syscall.ENOSPC)
	require.Equal(t, []string{"cancel 1", "cancel 2"}, sendCancels(1))
	b.journal.stageOutcome(&entry{Batch: new(uint64(9)), Records: new(newClosure(1, protocol.CloseCancelled)).Append(nil), FailedIDs: []uint64{2}})
	require.NoError(t, b.checkOrdersClosed())
	require.ErrorIs(t, b.journal.flush(), syscall.ENOSPC)
	require.ErrorIs(t, b.journal.close(), syscall.ENOSPC)
}

func TestStartWithoutScratchFilesLoadsTheOrders(t *testing.T) {
	options := Options{Network: protocoltest.NewFixtureNetwork(), Trader: client.Trader{ID: 1}, Directory: t.TempDir()}
	j, err := options.loadJournal()
	require.NoError(t, err)
	rejected := &order{Order: client.Order{ClientOrderID: 1}, ClOrdID: strings.Repeat("x", maxBufferedBytes), OrderID: 1, FilledValue: zeroValue}
	require.NoError(t, j.commit(&entry{Requests: []*request{{ID: 1, ClOrdID: rejected.ClOrdID, Order: rejected}}, FailedIDs: []uint64{1}}))
	require.NoError(t, j.commit(&entry{BarrierID: 7}))
	require.NoError(t, j.close())
	require.NoError(t, os.Mkdir(filepath.Join(options.Directory, "archive.tmp"), 0o700))

	_, err = options.loadJournal()
	require.ErrorContains(t, err, "archive.tmp")
	options.CancelOnDisconnect = true
	j, err = options.loadJournal()
	require.NoError(t, err)
	require.EqualValues(t, 7, j.state.LastID)
	require.ErrorContains(t, j.close(), "archive.tmp")
}
