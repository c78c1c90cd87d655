package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// syncVotes syncs count records one by one. It returns them, and the end of each copy before the first and after each.
func (s *testStore) syncVotes(count int) (records consensus.LogCopy, positions []storage.Position) {
	positions = append(positions, s.Votes.copies[0].log.End())
	for index := range count {
		records = append(records, []byte{byte(index), 1, 2, 3})
		s.Votes.Append(records[index:])
		s.Votes.Sync(func() {})
		s.completeWork()
		positions = append(positions, s.Votes.copies[0].log.End())
	}
	return records, positions
}

func openVoteDirectory(t *testing.T, disk *memoryfs.Disk, path string) storage.FS {
	directory, err := openPath(disk.Root(), path, storage.FS.OpenSub)
	require.NoError(t, err)
	return directory
}

// zeroVotes overwrites the range of the first segment from start to end.
func zeroVotes(t *testing.T, disk *memoryfs.Disk, path string, start, end storage.Position) {
	file, err := openVoteDirectory(t, disk, path).Open("000000000001.log")
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, end.Offset-start.Offset), start.Offset)
	require.NoError(t, err)
}

func hasGap(records consensus.LogCopy) bool {
	return slices.ContainsFunc(records, func(record []byte) bool { return record == nil })
}

func TestDamagedSyncLeavesItsRecordsInTheOtherCopy(t *testing.T) {
	const syncCount = 5
	for copyIndex, path := range []string{voteDirectory, voteMirrorDirectory} {
		for damagedIndex := range syncCount {
			disk := memoryfs.New()
			records, positions := openTestStore(t, disk).syncVotes(syncCount)
			disk = disk.Crash(nil)
			zeroVotes(t, disk, path, positions[damagedIndex], positions[damagedIndex+1])
			for range 2 {
				copies := openTestStore(t, disk).Votes.TakeRecovered()
				require.Equal(t, records, copies[1-copyIndex])
				require.Equal(t, damagedIndex < syncCount-1, hasGap(copies[copyIndex]), "%s, sync %d", path, damagedIndex)
			}
		}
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
		require.False(t, slices.ContainsFunc(openTestStore(t, crashed).Votes.TakeRecovered(), hasGap), "disk %d", index)
	}
}

func TestSyncAfterARolloverTakesOneSyncPerCopy(t *testing.T) {
	disk := memoryfs.New()
	s := openTestStore(t, disk)
	s.Votes.Append([][]byte{make([]byte, voteSegmentBytes-voteSegmentBytes/8)})
	s.completeWork()
	s.Votes.RollOver()
	s.completeWork()
	s.Votes.Append([][]byte{make([]byte, flushBytes/2)})
	earlierCount := disk.CountSyncs()
	_, positions := s.syncVotes(1)
	require.EqualValues(t, 2, positions[0].Segment)
	require.Equal(t, len(s.Votes.copies), disk.CountSyncs()-earlierCount)
}

// The fixture is the marker of release 0.5.0 after the records of syncVotes(2).
func TestDamagedLastSyncOfRelease050IsAGap(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		disk := memoryfs.New()
		_, positions := openTestStore(t, disk).syncVotes(2)
		require.NoError(t, openVoteDirectory(t, disk, voteMirrorDirectory).Remove("000000000001.log"))
		marker, err := openVoteDirectory(t, disk, voteDirectory).Create("synced.position")
		require.NoError(t, err)
		_, err = marker.WriteAt(fixture.ReadBytes(t, "sync_marker", nil), 0)
		require.NoError(t, err)
		if isDamaged {
			zeroVotes(t, disk, voteDirectory, positions[1], positions[2])
		}
		for range 2 {
			require.Equal(t, isDamaged, hasGap(openTestStore(t, disk).Votes.TakeRecovered()[0]))
		}
	}
}

func TestPruningKeepsTheBlocksAboveTheBase(t *testing.T) {
	disk := memoryfs.New()
	s := openTestStore(t, disk)
	var blocks consensus.LogCopy
	for height := range uint64(3) {
		block := consensus.NewBlock([32]byte{}, height+1, consensus.BlockID{View: height, Height: height}, nil)
		blocks = append(blocks, consensus.EncodeMessage(block))
		s.Votes.Append([][]byte{blocks[height], make([]byte, voteSegmentBytes)})
		s.completeWork()
	}
	for baseHeight := range uint64(len(blocks) + 1) {
		s.Votes.Prune(baseHeight, [][]byte{consensus.EncodeInitialRecord()})
		s.completeWork()
		disk = disk.Clone()
		s = openTestStore(t, disk)
		for _, records := range s.Votes.TakeRecovered() {
			remaining := slices.DeleteFunc(records, func(record []byte) bool { return consensus.ReadBlockHeight(record) == 0 })
			require.Equal(t, blocks[baseHeight:], remaining)
		}
	}
}
