package objectstore

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

func openNodeStore(t *testing.T, disk *memoryfs.Disk, root string) Store {
	stores, err := OpenForNode(disk.Root(), NeverArchived, "network", nil, root)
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

func TestNodeRefusesTheMountPointOfItsStore(t *testing.T) {
	root, disk := t.TempDir(), memoryfs.New()
	store := openNodeStore(t, disk, root)
	checkContract(t, store)

	mount := unmountVolume(t, root)
	requireUnavailable(t, store)
	requireUnavailable(t, openNodeStore(t, disk, root+"/"))
	require.NoDirExists(t, filepath.Join(root, "network"))

	// A node that has never archived cannot know better. It convinces no other node, and notices its mistake after the mount.
	wipedNodeStore := openNodeStore(t, memoryfs.New(), root)
	require.NoError(t, wipedNodeStore.Put("a/9", nil))
	requireUnavailable(t, store)
	mount()
	requireUnavailable(t, wipedNodeStore)
	require.NoError(t, store.Put("a/9", nil))
}

func TestNodeThatOnlyReadsAStoreOfRelease040RefusesItsMountPoint(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, openStores(t, root)[0].Put("a/1", []byte("x")))
	store := openNodeStore(t, memoryfs.New(), root)
	_, err := store.Get("a/1")
	require.NoError(t, err)
	unmountVolume(t, root)
	requireUnavailable(t, store)
}

func TestUpgradedNodeRefusesAMountPointAtItsFirstStart(t *testing.T) {
	roots, disk := []string{t.TempDir(), t.TempDir()}, memoryfs.New()
	for _, store := range openStores(t, roots...) {
		require.NoError(t, store.Put("a/1", nil))
	}
	restartNode := func() []Store {
		stores, err := OpenForNode(disk.Root(), MayHaveArchived, "network", nil, roots...)
		require.NoError(t, err)
		return stores
	}
	mount := unmountVolume(t, roots[1])
	var stores []Store
	for range 2 {
		stores = restartNode()
		require.NoError(t, stores[0].Put("a/2", nil))
		requireUnavailable(t, stores[1])
		require.NoDirExists(t, filepath.Join(roots[1], "network"))
	}
	mount()
	require.NoError(t, stores[1].Put("a/2", nil))

	roots = append(roots, t.TempDir())
	checkContract(t, restartNode()[2])
}

func TestStoreThatIsConfiguredAfterTheFirstStartIsNew(t *testing.T) {
	disk := memoryfs.New()
	_, err := OpenForNode(disk.Root(), NeverArchived, "network", nil)
	require.NoError(t, err)
	stores, err := OpenForNode(disk.Root(), MayHaveArchived, "network", nil, t.TempDir())
	require.NoError(t, err)
	checkContract(t, stores[0])
}

func TestRefusalSaysHowToAcceptAReplacedStore(t *testing.T) {
	root := t.TempDir()
	store := openNodeStore(t, memoryfs.New(), root)
	require.NoError(t, store.Put("a/1", nil))
	unmountVolume(t, root)
	path := regexp.MustCompile("create the empty file (.*)").FindStringSubmatch(store.Put("a/1", nil).Error())[1]
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	checkContract(t, store)
}

func TestNodeWithAFullDiskUploadsAndRecordsItsStoreLater(t *testing.T) {
	root, disk := t.TempDir(), memoryfs.New()
	disk.SetCapacity(0)
	store := openNodeStore(t, disk, root)
	require.NoError(t, store.Put("a/1", nil))
	disk.SetCapacity(1 << 20)
	require.NoError(t, store.Put("a/2", nil))
	unmountVolume(t, root)
	requireUnavailable(t, openNodeStore(t, disk, root))
}

func TestReaderRefusesADirectoryWithoutAnArchive(t *testing.T) {
	root := t.TempDir()
	stores, err := OpenExisting("network", root)
	require.NoError(t, err)
	requireUnavailable(t, stores[0])
	require.NoError(t, openStores(t, root)[0].Put("a/1", nil))
	_, err = stores[0].Get("a/2")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestUnreadableRecordOfAStoreIsNotReplaced(t *testing.T) {
	root, disk := t.TempDir(), memoryfs.New()
	require.NoError(t, openNodeStore(t, disk, root).Put("a/1", nil))
	mount := unmountVolume(t, root)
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
		stores, err := OpenForNode(disk.Root(), NeverArchived, "network", map[string]string{root: "../store0"}, root)
		require.NoError(t, err)
		return stores[0]
	}
	root, movedRoot := t.TempDir(), filepath.Join(t.TempDir(), "store0")
	require.NoError(t, openResolvedStore(root).Put("a/1", nil))
	require.NoError(t, os.Rename(root, movedRoot))
	mount := unmountVolume(t, movedRoot)
	store := openResolvedStore(movedRoot)
	requireUnavailable(t, store)
	mount()
	require.NoError(t, store.Put("a/2", nil))
}

func TestNodeWithACorruptRecordRefusesAMountPoint(t *testing.T) {
	root, disk := t.TempDir(), memoryfs.New()
	require.NoError(t, openNodeStore(t, disk, root).Put("a/1", nil))
	directory, err := disk.Root().Sub(recordDirectory)
	require.NoError(t, err)
	file, err := directory.Open(directoryStore{root: root}.formatRecordName(nil))
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("corrupt"), 8)
	require.NoError(t, err)
	mount := unmountVolume(t, root)
	store := openNodeStore(t, disk, root)
	requireUnavailable(t, store)
	mount()
	require.NoError(t, store.Put("a/2", nil))
}

func openNodeStores(t *testing.T, disk *memoryfs.Disk, priorUse PriorUse, roots ...string) []Store {
	stores, err := OpenForNode(disk.Root(), priorUse, "network", nil, roots...)
	require.NoError(t, err)
	return stores
}

func TestNodeWithAnEmptyDataDirectoryRefusesAMountPoint(t *testing.T) {
	root, disk := t.TempDir(), memoryfs.New()
	require.NoError(t, openNodeStore(t, memoryfs.New(), root).Put("a/1", nil))
	mount := unmountVolume(t, root)
	stores := openNodeStores(t, disk, EmptyDataDirectory, root)
	require.Error(t, stores[0].Put("a/2", nil))
	require.NoError(t, ResolveFirstStart(stores, false))
	requireUnavailable(t, stores[0])
	requireUnavailable(t, openNodeStore(t, disk, root))
	require.NoDirExists(t, filepath.Join(root, "network"))
	mount()
	require.NoError(t, stores[0].Put("a/2", nil))
}

func TestFirstStartOfANetworkCreatesItsStores(t *testing.T) {
	roots, disk := []string{t.TempDir(), filepath.Join(t.TempDir(), "late")}, memoryfs.New()
	stores := openNodeStores(t, disk, EmptyDataDirectory, roots...)
	_, err := stores[0].Get("a/1")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.ErrorContains(t, ResolveFirstStart(stores, true), "late does not exist")

	lateNodeStores := openNodeStores(t, memoryfs.New(), EmptyDataDirectory, roots[0])
	require.NoError(t, ResolveFirstStart(lateNodeStores, false))
	checkContract(t, lateNodeStores[0])
	require.NoError(t, os.Mkdir(roots[1], 0o700))
	checkContract(t, openNodeStores(t, disk, MayHaveArchived, roots...)[1])
}

func TestEditedPathOfAStoreIsNoNewStore(t *testing.T) {
	root, editedRoot, disk := t.TempDir(), filepath.Join(t.TempDir(), "store"), memoryfs.New()
	require.NoError(t, openNodeStore(t, disk, root).Put("a/1", nil))
	require.NoError(t, os.Rename(root, editedRoot))
	mount := unmountVolume(t, editedRoot)
	requireUnavailable(t, openNodeStore(t, disk, editedRoot))
	mount()
	require.NoError(t, openNodeStore(t, disk, editedRoot).Put("a/2", nil))

	replacement := openNodeStore(t, disk, t.TempDir())
	path := regexp.MustCompile("create the directory (.*)").FindStringSubmatch(replacement.Put("a/1", nil).Error())[1]
	require.NoError(t, os.Mkdir(path, 0o700))
	checkContract(t, replacement)
}

// Nothing tells the mount point of a volume that no node has used from that volume.
func TestAddedStoreIsNotCreatedInAMountPoint(t *testing.T) {
	root, addedRoot, disk := t.TempDir(), t.TempDir(), memoryfs.New()
	require.NoError(t, openNodeStore(t, disk, root).Put("a/1", nil))
	unmountVolume(t, addedRoot)
	err := openNodeStores(t, disk, MayHaveArchived, root, addedRoot)[1].Put("a/1", nil)
	knownissue.ExpectFailure(t, 104, func(t testing.TB) { require.Error(t, err) })
}
