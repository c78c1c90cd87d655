package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// Release 0.4.0 has appended later batches to void ones, which cannot be truncated then.
func TestVoidRecordIsReadAsItsPlaceholder(t *testing.T) {
	generator, shards := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 1), []int{0, 2}
	findPlaceholder := func(batch uint64) *ledgerrpc.Entry { return ledgerrpc.FindPlaceholder(generator.Network, batch) }
	store, err := Open(memoryfs.New().Root(), Options{FillRandom: func([]byte) {}, FindPlaceholder: findPlaceholder})
	require.NoError(t, err)
	for range 2 {
		store.Append(generator.GenerateBatch().SelectShards(shards))
	}
	require.NoError(t, store.Sync())
	protocoltest.Amend(generator.Network, 10, protocol.Recovery{LastBatch: 1}.Change())
	require.False(t, store.EndsWithPlaceholder())
	store.Append(findPlaceholder(3).SelectShards(shards))
	require.NoError(t, store.Sync())
	require.True(t, store.EndsWithPlaceholder())
	for batch, expected := range map[uint64]*ledgerrpc.Entry{1: generator.Entries[0], 2: findPlaceholder(2)} {
		entry, err := store.Read(batch)
		require.NoError(t, err)
		require.Equal(t, expected.SelectShards(shards), entry)
	}
}

func TestScanPassesSkippedBatchesInOnePage(t *testing.T) {
	const resumeBatch = 4 * maxPageReads
	generator := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 1)
	store, err := Open(memoryfs.New().Root(), Options{FillRandom: func([]byte) {}, FindRecovery: generator.Network.FindRecovery})
	require.NoError(t, err)
	store.Append(generator.GenerateBatch())
	protocoltest.Amend(generator.Network, resumeBatch, protocol.Recovery{LastBatch: 1}.Change())
	for batch := uint64(2); batch < resumeBatch; batch++ {
		store.Append(ledgerrpc.FindPlaceholder(generator.Network, batch))
	}
	require.NoError(t, store.Sync())
	for _, query := range []ledgerrpc.Query{
		{Kind: ledgerrpc.QueryHistory, Traders: []protocol.TraderID{1}, FirstBatch: 2, Batch: resumeBatch - 1},
		{Kind: ledgerrpc.QueryHistory, AllInstruments: true, FirstBatch: 1, Batch: resumeBatch - 1, NewestFirst: true},
	} {
		reply, err := store.ScanHistory(&query)
		require.NoError(t, err)
		require.EqualValues(t, resumeBatch-2, reply.ScannedCount)
		require.Empty(t, reply.Entries)
	}
}
