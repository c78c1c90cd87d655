package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func openTestStore(t *testing.T, disk *memoryfs.Disk) *Store {
	store, err := Open(disk.Root(), Options{FillRandom: func([]byte) {}})
	require.NoError(t, err)
	return store
}

func storeEntries(t *testing.T, store *Store, entries []*ledgerrpc.Entry) {
	for _, entry := range entries {
		store.Append(entry)
		require.NoError(t, store.Sync())
		store.IndexEntry(CollectIndexInput(entry))
	}
	require.NoError(t, store.WriteIndexes())
}

// openWithUnreadableLog stores all but the last of batchCount entries, and opens the store while its log gives EIO.
func openWithUnreadableLog(t *testing.T, batchCount int) (*Store, *memoryfs.Disk, []*ledgerrpc.Entry) {
	generator, disk := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 1), memoryfs.New()
	var entries []*ledgerrpc.Entry
	for range batchCount {
		entries = append(entries, generator.GenerateBatch().SelectShards([]int{0}))
	}
	storeEntries(t, openTestStore(t, disk), entries[:batchCount-1])
	disk.UnreadablePrefix = "000000000001.log"
	store := openTestStore(t, disk)
	disk.UnreadablePrefix = ""
	require.Zero(t, store.LastBatch())
	return store, disk, entries
}

// requireRecovery checks that the store on disk has all but the last of entries, and that it keeps that one after an append.
func requireRecovery(t *testing.T, disk *memoryfs.Disk, entries []*ledgerrpc.Entry) {
	require.EqualValues(t, len(entries)-1, openTestStore(t, disk).LastBatch())
	storeEntries(t, openTestStore(t, disk), entries[len(entries)-1:])
	store := openTestStore(t, disk)
	require.Empty(t, store.ListGaps())
	require.False(t, store.NeedsRescan())
	for _, expected := range entries {
		actual, err := store.Read(expected.Batch())
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestLaterVolumesHideNoBatchOfALogThatWasUnreadable(t *testing.T) {
	store, disk, entries := openWithUnreadableLog(t, 50)
	require.NoError(t, store.StartVolume(11))
	require.NoError(t, store.StartVolume(21))
	storeEntries(t, store, entries[20:23])
	requireRecovery(t, disk, entries)
}

func TestIndexOfRefetchedBatchesHidesNoBatchOfALogThatWasUnreadable(t *testing.T) {
	store, disk, entries := openWithUnreadableLog(t, 2*blockBatches+10)
	storeEntries(t, store, entries[:2*blockBatches+1])
	requireRecovery(t, disk, entries)
}

func TestLogThatWasUnreadableIsNotPrunedUntilTheRescanIsCanceled(t *testing.T) {
	store, disk, entries := openWithUnreadableLog(t, 30)
	require.NoError(t, store.StartVolume(21))
	require.ErrorContains(t, store.Prune(10), "read errors")
	requireRecovery(t, disk.Clone(), entries)
	require.NoError(t, store.CancelRescan())
	require.NoError(t, store.Prune(10))
}

func TestDiscardedBatchesAreNotCopiedBackFromAnEarlierVolume(t *testing.T) {
	store, disk, _ := openWithUnreadableLog(t, 30)
	require.NoError(t, store.StartVolume(21))
	require.NoError(t, openTestStore(t, disk).DiscardAfter(24))
	require.EqualValues(t, 24, openTestStore(t, disk).LastBatch())
}
