package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestOnlyRecentSyncedBatchesAreServedFromMemory(t *testing.T) {
	const recentCount, batchCount = 3, 6
	disk, generator := memoryfs.New(), ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 1)
	store, err := Open(disk.Root(), Options{FillRandom: func([]byte) {}, RecentBatchCount: recentCount})
	require.NoError(t, err)
	for range batchCount - 1 {
		store.Append(generator.GenerateBatch())
	}
	require.NoError(t, store.Sync())
	store.Append(generator.GenerateBatch())
	disk.UnreadablePrefix = "0"
	for index, expected := range generator.Entries {
		batch, isServed := expected.Batch(), index >= batchCount-recentCount && index < batchCount-1
		entry, err := store.ReadShards(batch, []int{1})
		require.Equal(t, isServed, err == nil, "batch %d", batch)
		_, err = store.ScanHistory(&ledgerrpc.Query{Kind: ledgerrpc.QueryOutcomeList, FirstBatch: batch, Batch: batch})
		require.Equal(t, isServed, err == nil, "batch %d", batch)
		if isServed {
			require.Equal(t, expected.SelectShards([]int{1}), entry)
		}
		// A scrub must find the damage.
		_, err = store.Read(batch)
		require.Error(t, err)
	}
}

func TestRecentBatchesAreBoundedInBytesAndEndAtAGap(t *testing.T) {
	recent, data := recentBatches{maxCount: 10}, make([]byte, 1<<20)
	addEntry := func(batch uint64) {
		entry := &ledgerrpc.Entry{}
		entry.Certificate.Header.Batch = batch
		for range maxRecentBytes / 2 / len(data) {
			entry.Slices = append(entry.Slices, ledgerrpc.Slice{Data: data})
		}
		recent.addEntry(entry)
	}
	for _, batch := range []uint64{1, 2, 3} {
		addEntry(batch)
	}
	require.Nil(t, recent.findEntry(1))
	require.EqualValues(t, 2, recent.findEntry(2).Batch())
	addEntry(7)
	require.Nil(t, recent.findEntry(3))
	require.Nil(t, recent.findEntry(4))
	require.EqualValues(t, 7, recent.findEntry(7).Batch())
}
