package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestSeenBatchOutlivesARewriteOfTheNetworkFile(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	path, network := filepath.Join(t.TempDir(), "network.json"), protocoltest.NewFixtureNetwork()
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	store, err := openSeenBatchStore(path, network)
	require.NoError(t, err)
	require.NoError(t, store.writeBatch(100, client.SeenCut{Batch: 101, TimeMS: 5000}))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	store, err = openSeenBatchStore(path, network)
	require.NoError(t, err)
	batch, err := store.readBatch()
	require.NoError(t, err)
	require.EqualValues(t, 100, batch)
	require.Equal(t, client.SeenCut{Batch: 101, TimeMS: 5000}, store.readCut(batch))
}
