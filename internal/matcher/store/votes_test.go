package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// syncVotes syncs count records one by one, and returns the log's end before the first and after each.
func (s *testStore) syncVotes(count int) []storage.Position {
	positions := []storage.Position{s.Votes.writer.log.End()}
	for index := range count {
		s.Votes.Append([][]byte{{byte(index), 1, 2, 3}})
		s.Votes.Sync(nil)
		s.completeWork()
		positions = append(positions, s.Votes.writer.log.End())
	}
	return positions
}

func openVoteFile(t *testing.T, disk *memoryfs.Disk, name string) storage.File {
	directory, err := disk.Root().OpenSub(voteDirectory)
	require.NoError(t, err)
	file, err := directory.Open(name)
	require.NoError(t, err)
	return file
}

func hasVoteGap(t *testing.T, disk *memoryfs.Disk) bool {
	return slices.ContainsFunc(openTestStore(t, disk).Votes.TakeRecovered(), func(record []byte) bool { return record == nil })
}

func TestDamagedSyncIsReportedAsAGap(t *testing.T) {
	const syncCount = 5
	for damagedIndex := range syncCount {
		disk := memoryfs.New()
		positions := openTestStore(t, disk).syncVotes(syncCount)
		disk = disk.Crash(nil)
		require.False(t, hasVoteGap(t, disk))
		start, end := positions[damagedIndex].Offset, positions[damagedIndex+1].Offset
		_, err := openVoteFile(t, disk, "000000000001.log").WriteAt(make([]byte, end-start), start)
		require.NoError(t, err)
		require.True(t, hasVoteGap(t, disk), "sync %d", damagedIndex)
		require.True(t, hasVoteGap(t, disk), "sync %d, after a second start", damagedIndex)
	}
}

// Otherwise a power loss on every matcher would make all of them abstain.
func TestPowerLossDuringASyncIsNoGap(t *testing.T) {
	disk, random := memoryfs.New(), rand.New(rand.NewPCG(1, 2))
	s := openTestStore(t, disk)
	var crashedDisks []*memoryfs.Disk
	disk.SetHook(func(memoryfs.Operation, string) error {
		crashedDisks = append(crashedDisks, disk.Crash(nil), disk.Crash(random), disk.Crash(random))
		return nil
	})
	s.syncVotes(2)
	s.Votes.Append([][]byte{make([]byte, voteSegmentBytes)})
	s.syncVotes(2)
	require.NotEmpty(t, crashedDisks)
	for index, crashed := range crashedDisks {
		require.False(t, hasVoteGap(t, crashed), "disk %d", index)
	}
}

func TestSyncMarkerFormat(t *testing.T) {
	disk, content := memoryfs.New(), make([]byte, 24)
	openTestStore(t, disk).syncVotes(2)
	_, err := openVoteFile(t, disk, "synced.position").ReadAt(content, 0)
	require.NoError(t, err)
	fixture.CheckBytes(t, "sync_marker", content)
}
