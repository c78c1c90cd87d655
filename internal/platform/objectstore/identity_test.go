package objectstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

func openNodeStore(t *testing.T, disk *memoryfs.Disk, root string) Store {
	stores, err := OpenForNode(disk.Root(), "network", nil, root)
	require.NoError(t, err)
	return stores[0]
}

// unmountVolume leaves an empty directory at root, and returns the function that reverts that.
func unmountVolume(t *testing.T, root string) (mount func()) {
	volume := filepath.Join(t.TempDir(), "volume")
	require.NoError(t, os.Rename(root, volume))
	require.NoError(t, os.Mkdir(root, 0o700))
	return func() {
		require.NoError(t, os.RemoveAll(root))
		require.NoError(t, os.Rename(volume, root))
	}
}

func createDirectory(t *testing.T, root string) string {
	_, err := CreateDirectory("network", root, "")
	require.NoError(t, err)
	return root
}

func requireEmptyDirectory(t *testing.T, path string) {
	entries, err := os.ReadDir(path)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestNoNodeOrReaderCreatesAStore(t *testing.T) {
	root := t.TempDir()
	stores := []Store{openStores(t, root)[0], openNodeStore(t, memoryfs.New(), root)}
	for _, store := range stores {
		requireUnavailable(t, store)
		require.ErrorContains(t, store.Put("a/1", nil), "kiwara archive init "+root)
	}
	requireEmptyDirectory(t, root)
	createDirectory(t, root)
	checkContract(t, stores[1])
	_, err := stores[0].Get("a/1")
	require.NoError(t, err)
}

// The volume is unmounted between the check that precedes a write and that write.
func TestWriteNeverCreatesTheNamespace(t *testing.T) {
	root := t.TempDir()
	require.ErrorIs(t, storage.CreateSharedSubdirectories(filepath.Join(root, "network"), "a/b"), fs.ErrNotExist)
	requireEmptyDirectory(t, root)
}

func TestNodeRefusesTheMountPointOfItsStore(t *testing.T) {
	root, disk := createDirectory(t, t.TempDir()), memoryfs.New()
	store := openNodeStore(t, disk, root)
	checkContract(t, store)

	mount := unmountVolume(t, root)
	requireUnavailable(t, store)
	requireUnavailable(t, openNodeStore(t, memoryfs.New(), root))
	requireEmptyDirectory(t, root)

	createDirectory(t, root)
	requireUnavailable(t, store)
	requireUnavailable(t, openNodeStore(t, disk, root+"/"))
	mount()
	require.NoError(t, store.Put("a/9", nil))
}

func TestStoreOfRelease040NeedsNoMarker(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(root, "network"), 0o700))
	store := openNodeStore(t, memoryfs.New(), root)
	checkContract(t, store)
	require.NoDirExists(t, filepath.Join(root, "network", markerDirectory))
	mount := unmountVolume(t, root)
	requireUnavailable(t, store)
	mount()

	createDirectory(t, root)
	_, err := store.Get("a/1")
	require.NoError(t, err)
	unmountVolume(t, root)
	require.NoError(t, os.Mkdir(filepath.Join(root, "network"), 0o700))
	requireUnavailable(t, store)
}

func TestCreateDirectoryKeepsTheMarkerAndCreatesNoRoot(t *testing.T) {
	root := t.TempDir()
	firstMarker, firstErr := CreateDirectory("network", root, "")
	secondMarker, secondErr := CreateDirectory("network", root, "")
	require.NoError(t, errors.Join(firstErr, secondErr))
	require.Equal(t, firstMarker, secondMarker)
	_, err := CreateDirectory("network", filepath.Join(root, "absent"), "")
	require.ErrorIs(t, err, fs.ErrNotExist)
	_, err = CreateDirectory("network", root, "../name")
	require.ErrorContains(t, err, `marker is "../name"`)
}

func TestRefusalSaysHowToAcceptAReplacedStore(t *testing.T) {
	root := createDirectory(t, t.TempDir())
	store := openNodeStore(t, memoryfs.New(), root)
	require.NoError(t, store.Put("a/1", nil))
	unmountVolume(t, root)
	createDirectory(t, root)
	marker := regexp.MustCompile(`--marker (\w+)`).FindStringSubmatch(store.Put("a/1", nil).Error())[1]
	_, err := CreateDirectory("network", root, marker)
	require.NoError(t, err)
	checkContract(t, store)
}

func TestNodeWithAFullDiskUploadsAndRecordsItsStoreLater(t *testing.T) {
	root, disk := createDirectory(t, t.TempDir()), memoryfs.New()
	disk.SetCapacity(0)
	store := openNodeStore(t, disk, root)
	require.NoError(t, store.Put("a/1", nil))
	disk.SetCapacity(1 << 20)
	require.NoError(t, store.Put("a/2", nil))
	unmountVolume(t, root)
	requireUnavailable(t, openNodeStore(t, disk, createDirectory(t, root)))
}

func TestUnreadableRecordOfAStoreIsNotReplaced(t *testing.T) {
	root, disk := createDirectory(t, t.TempDir()), memoryfs.New()
	require.NoError(t, openNodeStore(t, disk, root).Put("a/1", nil))
	mount := unmountVolume(t, root)
	createDirectory(t, root)
	disk.UnreadablePrefix = recordDirectory
	store := openNodeStore(t, disk, root)
	requireUnavailable(t, store)
	disk.UnreadablePrefix = ""
	requireUnavailable(t, store)
	mount()
	require.NoError(t, store.Put("a/2", nil))
}

func TestRelativeStoreKeepsItsRecordUnderAnotherResolvedPath(t *testing.T) {
	disk := memoryfs.New()
	openResolvedStore := func(root string) Store {
		stores, err := OpenForNode(disk.Root(), "network", map[string]string{root: "../store0"}, root)
		require.NoError(t, err)
		return stores[0]
	}
	root, movedRoot := createDirectory(t, t.TempDir()), filepath.Join(t.TempDir(), "store0")
	require.NoError(t, openResolvedStore(root).Put("a/1", nil))
	require.NoError(t, os.Rename(root, movedRoot))
	mount := unmountVolume(t, movedRoot)
	store := openResolvedStore(createDirectory(t, movedRoot))
	requireUnavailable(t, store)
	mount()
	require.NoError(t, store.Put("a/2", nil))
}

func TestNodeWithACorruptRecordRefusesAMountPoint(t *testing.T) {
	root, disk := createDirectory(t, t.TempDir()), memoryfs.New()
	require.NoError(t, openNodeStore(t, disk, root).Put("a/1", nil))
	directory, err := disk.Root().Sub(recordDirectory)
	require.NoError(t, err)
	file, err := directory.Open(formatRecordName(root))
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("corrupt"), 8)
	require.NoError(t, err)
	mount := unmountVolume(t, root)
	store := openNodeStore(t, disk, root)
	requireUnavailable(t, store)
	mount()
	require.NoError(t, store.Put("a/2", nil))
}
