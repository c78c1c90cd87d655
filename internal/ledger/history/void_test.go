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
