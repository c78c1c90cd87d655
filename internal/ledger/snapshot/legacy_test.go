package snapshot

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestRemoveAfterCoversTheLegacySnapshot(t *testing.T) {
	config := state.Config{Genesis: protocoltest.NewGenesis(), Shards: []int{0}}
	generator, current := ledgertest.NewGenerator(t, config.Genesis, 1), state.New(config)
	require.NoError(t, current.Apply(generator.GenerateBatch().SelectShards(config.Shards)))
	disk := memoryfs.New()
	files := Files{Directory: disk.Root(), Network: generator.Network}
	require.NoError(t, storage.WriteFile(files.Directory, legacyName, files.Network.ID[:], current.TakeSnapshot(nil).Data))
	disk.OpenError = syscall.EMFILE
	require.ErrorIs(t, files.RemoveAfter(0), syscall.EMFILE)
	disk.OpenError = nil
	for _, lastBatch := range []uint64{1, 0} {
		require.NoError(t, files.RemoveAfter(lastBatch))
		restored, err := files.Restore(config, 100, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.Equal(t, lastBatch, restored.Batch())
	}
}
