package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestBatchThatWasUnreadableWhenItWasIndexedIsFound(t *testing.T) {
	generator, disk := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 1), memoryfs.New()
	options := Options{FillRandom: func([]byte) {}, SegmentBytes: 1}
	store, err := Open(disk.Root(), options)
	require.NoError(t, err)
	for range 3 {
		store.Append(generator.GenerateBatch())
		require.NoError(t, store.Sync())
	}
	disk.UnreadablePrefix = "000000000002.log"
	store, err = Open(disk.Root(), options)
	require.NoError(t, err)
	disk.UnreadablePrefix = ""
	entry, err := store.Read(2)
	require.NoError(t, err)
	require.Equal(t, generator.Entries[1].Certificate, entry.Certificate)
}
