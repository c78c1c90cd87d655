package store

import (
	"bytes"
	"math"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
)

const testChunkBytes = 4096

var testVerifier = Verifier{
	IsValidVoteRecord: func([]byte) bool { return true },
	IsValidChunk:      func(sequencer.Reference, []byte) bool { return true },
}

// testStore is a Store in virtual time whose chunk log has one chunk per segment.
type testStore struct {
	node.Core
	*Store
	cluster *nodetest.Cluster
}

func (*testStore) Start() {}

func openTestStore(t *testing.T, disk *memoryfs.Disk) *testStore {
	root := disk.Root()
	s := &testStore{cluster: nodetest.NewCluster(t)}
	s.cluster.StartNode(node.Matcher(0), func(environment *nodetest.Environment) node.Core {
		var err error
		s.Store, err = openWithSegmentSize(environment, root, testVerifier, testChunkBytes, BypassCache)
		require.NoError(t, err)
		return s
	})
	return s
}

func (s *testStore) completeWork() { s.cluster.RunFor(time.Second) }

// newRevealChunk returns a chunk that is obsolete once batch is closed.
func newRevealChunk(batch byte) (sequencer.Reference, []byte) {
	header := protocol.ChunkHeader{Kind: protocol.ChunkReveal, Batch: uint64(batch)}
	return sequencer.Reference{ChunkHeader: header, Size: testChunkBytes, Digest: protocol.Hash{batch}}, bytes.Repeat([]byte{batch}, testChunkBytes)
}

func (s *testStore) flushChunk(reference sequencer.Reference, encoded []byte) {
	s.Chunks.Put(reference, encoded)
	s.Chunks.Flush()
	s.completeWork()
}

func (s *testStore) readChunk(reference sequencer.Reference) (encoded []byte) {
	s.Chunks.Read(reference.Digest, func(stored []byte) { encoded = stored }, func() {})
	s.completeWork()
	return encoded
}

func TestChunkIsDurableOnlyAfterASuccessfulSync(t *testing.T) {
	disk := memoryfs.New()
	s := openTestStore(t, disk)
	disk.SetCapacity(disk.UsedBytes() + testChunkBytes/2)
	reference, encoded := newRevealChunk(1)
	s.flushChunk(reference, encoded)
	require.ErrorIs(t, s.Err(), syscall.ENOSPC)
	require.False(t, s.Chunks.IsDurable(reference))
	require.Equal(t, encoded, s.readChunk(reference))

	disk.SetCapacity(math.MaxInt)
	s.completeWork()
	require.NoError(t, s.Err())
	require.True(t, s.Chunks.IsDurable(reference))
	require.Equal(t, encoded, openTestStore(t, disk.Crash(nil)).readChunk(reference))
}

func corruptFirstChunk(t *testing.T, disk *memoryfs.Disk) {
	directory, err := disk.Root().Sub(chunkDirectory)
	require.NoError(t, err)
	names, err := directory.List()
	require.NoError(t, err)
	segment, err := directory.Open(names[0])
	require.NoError(t, err)
	_, err = segment.WriteAt([]byte{0xff}, testChunkBytes/2)
	require.NoError(t, err)
}

func TestCorruptChunkIsForgottenAndCanBeStoredAgain(t *testing.T) {
	disk := memoryfs.New()
	s := openTestStore(t, disk)
	reference, encoded := newRevealChunk(1)
	s.flushChunk(reference, encoded)
	corruptFirstChunk(t, disk)
	require.Nil(t, s.readChunk(reference))
	require.False(t, s.Chunks.Contains(reference))
	s.flushChunk(reference, encoded)
	require.Equal(t, encoded, s.readChunk(reference))
}

func TestChunkAndKeysOutlastALackOfFileDescriptors(t *testing.T) {
	disk := memoryfs.New()
	s := openTestStore(t, disk)
	reference, encoded := newRevealChunk(1)
	s.flushChunk(reference, encoded)
	s.flushChunk(newRevealChunk(2))
	s.Keys.Put(&BatchKeys{Batch: 1, Keys: []byte{7}})
	s.completeWork()

	disk.OpenError = syscall.EMFILE
	require.Nil(t, s.readChunk(reference))
	require.Len(t, s.Chunks.ListReadable(func(sequencer.Reference) bool { return true }), 2)
	s.Keys.Read(1, func(keys *BatchKeys) { require.Nil(t, keys) })
	s.completeWork()

	disk.OpenError = nil
	require.Equal(t, encoded, s.readChunk(reference))
	_, err := s.Keys.Locate(1)()
	require.NoError(t, err)
}

func TestChunksAfterACorruptOneSurviveARestart(t *testing.T) {
	disk := memoryfs.New()
	s := openTestStore(t, disk)
	s.flushChunk(newRevealChunk(1))
	reference, encoded := newRevealChunk(2)
	s.flushChunk(reference, encoded)
	corruptFirstChunk(t, disk)
	restarted := openTestStore(t, disk.Clone())
	require.Equal(t, []sequencer.Reference{reference}, restarted.Chunks.ListReadable(func(sequencer.Reference) bool { return true }))
	require.Equal(t, []sequencer.Reference{reference}, restarted.Chunks.List())
	require.Equal(t, encoded, restarted.readChunk(reference))
}

func TestPendingChunkSurvivesPruningWithoutPinningTheLog(t *testing.T) {
	disk := memoryfs.New()
	s := openTestStore(t, disk)
	pending, encoded := newRevealChunk(200)
	s.flushChunk(pending, encoded)
	for batch := byte(1); batch <= 50; batch++ {
		s.flushChunk(newRevealChunk(batch))
		closed := sequencer.State{ClosedBatch: uint64(batch)}
		s.Chunks.Prune(closed, closed)
		s.completeWork()
	}
	require.Less(t, disk.UsedBytes(), 10*testChunkBytes)
	require.Equal(t, encoded, openTestStore(t, disk.Crash(nil)).readChunk(pending))
}

func TestCheckRecordMatchesItsFixtureAndSurvivesARestart(t *testing.T) {
	disk := memoryfs.New()
	s := openTestStore(t, disk)
	reference, encoded := newRevealChunk(1)
	s.Chunks.Put(reference, encoded)
	s.Chunks.PutCheck(reference.Digest, []byte("check"))
	fixture.CheckBytes(t, "check_record", bytes.Join(s.Chunks.writer.next.records[1].parts, nil))
	s.flushChunk(newRevealChunk(2))
	require.Equal(t, "check", string(openTestStore(t, disk.Crash(nil)).Chunks.GetCheck(reference.Digest)))
}

func TestCompactedRecordsReplaceEarlierVotes(t *testing.T) {
	disk := memoryfs.New()
	s := openTestStore(t, disk)
	s.Votes.Append([][]byte{make([]byte, voteSegmentBytes)})
	s.completeWork()
	s.Votes.Prune(0, [][]byte{{4}, {2}})
	s.Votes.Append([][]byte{{3}})
	s.Votes.Sync(func() {})
	s.completeWork()
	expected := [][]byte{{4}, {2}, {3}}
	require.Equal(t, [][][]byte{expected, expected}, openTestStore(t, disk.Clone()).Votes.TakeRecovered())
}

func FuzzDecodeChunkRecord(f *testing.F) {
	header := protocol.ChunkHeader{Kind: protocol.ChunkCommit, Gateway: 1, Incarnation: 2, Sequence: 3, Previous: protocol.Hash{4}}
	record := append(encodeChunkPrefix(sequencer.Reference{ChunkHeader: header, Size: 5, Digest: protocol.Hash{6}}), "chunk"...)
	fixture.CheckBytes(f, "chunk_record", record)
	f.Add(record)
	f.Fuzz(func(t *testing.T, data []byte) {
		if reference, encoded, err := decodeChunkRecord(data); err == nil {
			require.Equal(t, data, append(encodeChunkPrefix(reference), encoded...))
		}
	})
}
