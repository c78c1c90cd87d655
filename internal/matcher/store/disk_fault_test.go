package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// hungQueue runs no work until it is released.
type hungQueue struct {
	node.Queue
	held []func()
}

func (q *hungQueue) Run(work, done func()) {
	q.held = append(q.held, func() { q.Queue.Run(work, done) })
}

func TestHungSyncIsReportedAndBoundsTheVotes(t *testing.T) {
	s := openTestStore(t, memoryfs.New())
	queue := &hungQueue{Queue: s.Votes.copies[1].queue}
	s.Votes.copies[1].queue = queue
	s.Votes.Append([][]byte{{1}})
	s.Votes.Sync(func() {})
	require.NoError(t, s.CheckResponsive())
	s.cluster.RunFor(hungSyncDuration)
	require.ErrorContains(t, s.CheckResponsive(), "votes")
	require.NoError(t, s.Err())

	s.Votes.copies[1].queue = queue.Queue
	s.Votes.copies[1].next.byteCount = maxBufferedBytes
	require.Error(t, s.Err())
	s.Votes.Sync(func() {})
	for _, run := range queue.held {
		run()
	}
	s.completeWork()
	require.NoError(t, s.CheckResponsive())
	require.NoError(t, s.Err())
}

func TestUnreadableChunkDelaysPruningUntilALaterSnapshot(t *testing.T) {
	disk := memoryfs.New()
	s := openTestStore(t, disk)
	reference, encoded := newRevealChunk(25)
	s.flushChunk(reference, encoded)
	require.True(t, s.PermitsPruning(10, 15))
	disk.UnreadablePrefix = chunkDirectory
	require.Nil(t, s.readChunk(reference))
	require.False(t, s.PermitsPruning(20, 25))
	require.True(t, s.PermitsPruning(30, 35))
}

func TestReadErrorsInEveryIntervalDoNotStopPruning(t *testing.T) {
	disk := memoryfs.New()
	s := openTestStore(t, disk)
	permittedCount := 0
	for batch := uint64(10); batch <= 60; batch += 10 {
		reference, encoded := newRevealChunk(byte(batch + 5))
		disk.UnreadablePrefix = ""
		s.flushChunk(reference, encoded)
		disk.UnreadablePrefix = chunkDirectory
		require.Nil(t, s.readChunk(reference))
		if s.PermitsPruning(batch, batch+5) {
			permittedCount++
		}
	}
	require.Equal(t, 3, permittedCount)
}
