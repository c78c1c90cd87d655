package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

type synchronousQueue struct{}

func (synchronousQueue) Run(work, done func()) {
	work()
	done()
}

func TestBackfillClosesAGapThatStartsInPrunedBatches(t *testing.T) {
	generator, disk := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 1), memoryfs.New()
	openStore := func() *history.Store {
		store, err := history.Open(disk.Root(), history.Options{FillRandom: func([]byte) {}, Archive: struct{ history.Archive }{}})
		require.NoError(t, err)
		return store
	}
	store := openStore()
	var entries []*ledgerrpc.Entry
	for index := range 60 {
		entries = append(entries, generator.GenerateBatch().SelectShards([]int{0}))
		store.Append(entries[index])
	}
	require.NoError(t, store.Sync())
	require.NoError(t, store.Prune(41))
	disk.UnreadablePrefix = "000000000001.log"
	store = openStore()
	require.NoError(t, store.StartVolume(51))

	var replies []func()
	_, environment := ledgertest.NewEnvironment(t)
	backfiller := NewBackfiller(environment, store, synchronousQueue{}, func(batch uint64, done func(*ledgerrpc.Entry)) bool {
		replies = append(replies, func() { done(entries[batch-1]) })
		return true
	}, func(uint64) {})
	for range 5 {
		backfiller.Advance()
		for _, reply := range replies {
			reply()
		}
		replies = nil
	}
	require.Empty(t, store.ListGaps())
	require.Empty(t, backfiller.entries)

	disk.UnreadablePrefix = ""
	store = openStore()
	for _, expected := range entries[40:] {
		actual, err := store.Read(expected.Batch())
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
