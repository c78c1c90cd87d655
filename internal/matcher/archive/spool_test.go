package archive

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// idleCore only provides an environment.
type idleCore struct{ node.Core }

func (idleCore) Start() {}

func openTestSpool(t *testing.T, disk *memoryfs.Disk) (*spool, *nodetest.Cluster) {
	cluster := nodetest.NewCluster(t)
	cluster.StartNode(node.Matcher(0), func(*nodetest.Environment) node.Core { return idleCore{} })
	s, err := openSpool(&Config{
		Policy:      Policy{Stores: make([]objectstore.Store, 1), MaxSpoolBytes: 1 << 10},
		Environment: cluster.GetEnvironment(node.Matcher(0)), Network: protocoltest.NewNetwork(protocoltest.NewGenesis()), FS: disk.Root(),
	})
	require.NoError(t, err)
	return s, cluster
}

func TestSpooledFileOutlastsATransientReadError(t *testing.T) {
	disk := memoryfs.New()
	directory, err := disk.Root().Sub(spoolDirectory)
	require.NoError(t, err)
	require.NoError(t, storage.WriteFile(directory, formatFileName(formatName(inputDirectory, 1)), []byte("inputs")))
	s, cluster := openTestSpool(t, disk)
	spooled := s.findUpload(0)
	disk.UnreadablePrefix = spoolDirectory
	_, err = spooled.object.GetVerifiedContent()
	require.Error(t, err)
	s.handleResult(spooled, errors.Join(objectstore.ErrNoSource, err))
	require.Nil(t, s.findUpload(0), "later uploads go first")

	disk.UnreadablePrefix = ""
	cluster.RunFor(time.Second)
	require.Same(t, spooled, s.findUpload(0))
	content, err := spooled.object.GetVerifiedContent()
	require.NoError(t, err)
	require.Equal(t, "inputs", string(content))
}

func TestFullSpoolKeepsInputsThatNoStoreHas(t *testing.T) {
	s, cluster := openTestSpool(t, memoryfs.New())
	addObject := func(directory string, batch uint64, isStored ...bool) string {
		added := &upload{object: s.newObject(formatName(directory, batch), make([]byte, s.config.MaxSpoolBytes+1)), isStored: isStored}
		if directory == inputDirectory {
			added.inputs = FindSegment(s.config.Network, batch)
		}
		s.addUpload(added, 0, func(err error) { require.NoError(t, err) })
		cluster.RunFor(time.Second)
		return added.object.Name
	}
	unstoredName := addObject(inputDirectory, 1, false, false)
	require.False(t, s.hasObject(addObject(inputDirectory, 1000, true, false)))
	require.False(t, s.hasObject(addObject(snapshotDirectory, 1000, false, false)))
	require.True(t, s.hasObject(unstoredName))

	archiver := &Archiver{config: *s.config, spool: s}
	require.Equal(t, 1, archiver.Status().UnstoredCount)
	s.uploads[0].isStored[1] = true
	require.Zero(t, archiver.Status().UnstoredCount)
}

func TestFullDiskLeavesInputsThatNoStoreHasInTheLogs(t *testing.T) {
	for _, isStored := range []bool{false, true} {
		disk := memoryfs.New()
		s, cluster := openTestSpool(t, disk)
		disk.SetHook(func(memoryfs.Operation, string) error { return syscall.ENOSPC })
		added := &upload{object: s.newObject(formatName(inputDirectory, 1), []byte("inputs")), inputs: FindSegment(s.config.Network, 1), isStored: []bool{isStored, false}}
		isRefused := false
		s.addUpload(added, 0, func(err error) { isRefused = err != nil })
		cluster.RunFor(time.Second)
		require.Equal(t, !isStored, isRefused)
		require.Empty(t, s.uploads, "no gap is recorded")
	}
}

func TestUploadThatSucceedsAfterSpoolingLeavesTheSpool(t *testing.T) {
	s, cluster := openTestSpool(t, memoryfs.New())
	s.config.Stores = []objectstore.Store{&memorystore.Store{}}
	archiver, err := Open(*s.config, ordering.Position{})
	require.NoError(t, err)
	segment := FindSegment(s.config.Network, 1)
	archiver.settledBatch = segment.LastBatch
	archiver.addUpload(&upload{object: s.newObject(formatName(inputDirectory, 1), []byte("inputs")), inputs: segment})
	cluster.RunFor(archiver.getSpoolDelay())

	// The tasks complete in the order of these calls.
	archiver.spoolOverdue()
	archiver.startUploads()
	cluster.RunFor(time.Second)
	require.Equal(t, segment.LastBatch, archiver.Status().ArchivedBatch)
	fileNames, err := archiver.spool.directory.List()
	require.NoError(t, err)
	require.Empty(t, fileNames)
}

func TestSeveralMatchersArchiveAReplacementSnapshot(t *testing.T) {
	s, _ := openTestSpool(t, memoryfs.New())
	period := DefaultSnapshotStride * s.config.Network.Parameters.SnapshotIntervalBatches
	replacementBatch := period + s.config.Network.Parameters.SnapshotIntervalBatches
	isArchived := func(stableBatches ...uint64) bool {
		archiver, err := Open(*s.config, ordering.Position{})
		require.NoError(t, err)
		archiver.workers = nil
		for _, batch := range stableBatches {
			archiver.Advance(batch, batch)
		}
		return slices.ContainsFunc(archiver.pending, func(u *upload) bool { return u.object.Name == formatName(snapshotDirectory, replacementBatch) })
	}
	isArchivedAfterSkip, isArchivedByOthers := isArchived(replacementBatch), isArchived(period, replacementBatch)
	knownissue.ExpectFailure(t, 126, func(t testing.TB) { require.Equal(t, isArchivedAfterSkip, isArchivedByOthers) })
}
