package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

func TestReplacementSnapshotGoesOnlyToAStoreThatNeedsIt(t *testing.T) {
	s, cluster := openTestSpool(t, memoryfs.New())
	config, interval := *s.config, s.config.Network.Parameters.SnapshotIntervalBatches
	earlier, regular, replacement := formatName(snapshotDirectory, interval), formatName(snapshotDirectory, 2*interval), formatName(snapshotDirectory, 3*interval)
	current, outdated, corrupt := &memorystore.Store{}, &memorystore.Store{}, &memorystore.Store{}
	require.NoError(t, outdated.Put(earlier, []byte("earlier")))
	require.NoError(t, current.Put(regular, []byte("regular")))
	require.NoError(t, corrupt.Put(regular, []byte("regular")))
	require.NoError(t, corrupt.Put(replacement, []byte("corrupt")))
	config.Stores = []objectstore.Store{current, outdated, corrupt}
	archiver, err := Open(config, ordering.Position{})
	require.NoError(t, err)
	archiver.addUpload(&upload{object: s.newObject(replacement, []byte("replacement"))})
	archiver.startUploads()
	cluster.RunFor(time.Second)

	require.Empty(t, archiver.pending)
	require.Equal(t, []string{regular}, current.ListAll())
	for _, store := range []*memorystore.Store{outdated, corrupt} {
		content, err := store.Get(replacement)
		require.NoError(t, err)
		require.Equal(t, "replacement", string(content))
	}
}
