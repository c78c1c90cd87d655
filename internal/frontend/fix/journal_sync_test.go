package fix

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestRestartAfterAFailedSyncRecoversOnlyDurableEntries(t *testing.T) {
	h := newHarness(t)
	h.disk.SetHook(func(operation memoryfs.Operation, _ string) error {
		if operation == memoryfs.SyncFile {
			return syscall.EIO
		}
		return nil
	})
	require.ErrorIs(t, h.journal.commit(&entry{NextTargetSequence: 9}), syscall.EIO)
	h.disk.SetHook(nil)
	restarted, err := openJournal(h.disk.Root(), testIdentity, &diskWatchdog{})
	require.NoError(t, err)
	h.crashAndRecover()
	require.Equal(t, h.journal.state.NextTargetSequence, restarted.state.NextTargetSequence)
}

// The bridge has no client, so a submission would panic.
func TestRequestIsNotSubmittedUnlessItIsDurable(t *testing.T) {
	h := newHarness(t)
	request := translator{state: h.journal.state, catalog: h.catalog, message: parseRequest(newOrderA), nextID: 1}
	require.Nil(t, request.translate())
	require.NoError(t, h.journal.stageEntry(func(*state) *entry { return &request.entry }))
	h.disk.SetHook(func(memoryfs.Operation, string) error { return syscall.ENOSPC })
	require.ErrorIs(t, (&application{bridge: &bridge{journal: h.journal}, stagedBundles: request.listBundles(time.Now())}).PrepareFlush()(), syscall.ENOSPC)
}

func TestJournalWithoutItsFirstSegmentIsRefused(t *testing.T) {
	h := newHarness(t)
	require.NoError(t, h.journal.commit(&entry{Message: make([]byte, journalSegmentBytes)}))
	require.NoError(t, h.journal.commit(&entry{NextTargetSequence: 9}))
	require.NoError(t, h.journal.close())
	names, err := h.disk.Root().List()
	require.NoError(t, err)
	require.NoError(t, h.disk.Root().Remove(slices.Min(slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) != ".log" }))))
	for range 2 {
		_, err = openJournal(h.disk.Root(), testIdentity, &diskWatchdog{})
		require.ErrorContains(t, err, "starts in segment 2 and has no checkpoint")
	}
}

func TestSentMessageIsReplayedFromItsRecord(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA + "40=3")
	message := h.journal.state.Outbox[0].appendFields(nil, h.catalog).Encode()
	require.NoError(t, h.journal.stageMessage(1, message))
	require.NoError(t, h.journal.flush())
	h.crashAndRecover()
	require.Empty(t, h.journal.state.Outbox)
	require.Len(t, h.journal.state.unconfirmed, 1)
	require.Equal(t, 2, h.journal.state.NextSenderSequence)
	stored, err := h.journal.readMessage(1)
	require.NoError(t, err)
	require.Equal(t, message, stored)

	var lastRecord []byte
	_, err = storage.ScanLog(h.disk.Root(), storage.LogOptions{}, func(_ storage.Position, record []byte) error {
		lastRecord = record
		return nil
	})
	require.NoError(t, err)
	fixture.CheckBytes(t, "message-record", lastRecord)
}

// A goroutine that waits for a mutex stops virtual time, so this test uses real time.
func TestSettlementsAreAppliedDuringASync(t *testing.T) {
	t.Parallel()
	m := newModel(t, protocoltest.NewGenesis(), 0)
	m.waitUntilIdle = func() {}
	p := m.startListening(memoryfs.New())
	require.Nil(t, p.send(modelOrder+"A"))
	p.disk.SetHook(func(operation memoryfs.Operation, _ string) error {
		if operation == memoryfs.SyncFile {
			<-t.Context().Done()
		}
		return nil
	})
	for filledLots := range int64(3) {
		require.Eventually(t, func() bool {
			return readState(p.bridge.journal, func(s *state) bool { return s.findChain("A").wasOpened() && s.findChain("A").FilledLots == filledLots })
		}, time.Minute, retryInterval)
		m.trade(0, client.Sell, 90, 1)
	}
}
