package fix

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/quickfixgo/enum"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/platform/storage"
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

func TestDamagedJournalCancelsTheOrdersOfItsIntactEntries(t *testing.T) {
	options := Options{Network: protocoltest.NewFixtureNetwork(), Trader: client.Trader{ID: 1}, Directory: t.TempDir(), CancelOnDisconnect: true}
	j, err := options.loadJournal()
	require.NoError(t, err)
	for index, clOrdID := range []string{"intact", "damaged", "later"} {
		id := uint64(index + 1)
		o := &order{Order: client.Order{ClientOrderID: id}, ClOrdID: clOrdID, OrderID: id, FilledValue: zeroValue, Status: enum.OrdStatus_PENDING_NEW}
		require.NoError(t, j.commit(&entry{Requests: []*request{{ID: id, ClOrdID: clOrdID, Order: o}}}))
	}
	replacement := &order{Order: client.Order{ClientOrderID: 4}, ClOrdID: "replacement", OrderID: 2, FilledValue: zeroValue, Status: enum.OrdStatus_PENDING_NEW}
	require.NoError(t, j.commit(&entry{Requests: []*request{{ID: 4, Order: replacement, TargetID: 2}, {ID: 5, TargetID: 2}}}))
	require.NoError(t, j.close())
	paths, err := filepath.Glob(filepath.Join(options.Directory, "*.log"))
	require.NoError(t, err)
	for _, path := range paths {
		stored, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(stored, []byte("damaged"), []byte("DAMAGED")), 0o600))
	}

	j, err = options.loadJournal()
	require.NoError(t, err)
	var abandoned abandonedOrders
	abandoned.lastID.Store(j.state.LastID)
	var clOrdIDs []string
	for _, o := range abandoned.listOrders(j.state) {
		clOrdIDs = append(clOrdIDs, o.ClOrdID)
	}
	require.Equal(t, []string{"intact", "later", "replacement"}, clOrdIDs)
	require.ErrorIs(t, j.flush(), storage.ErrCorrupt)
	require.ErrorContains(t, j.close(), "kiwara order cancel")
	knownissue.ExpectFailure(t, 750, func(t testing.TB) { require.NotNil(t, j.state.findChain("damaged")) })
}
