package store

import (
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node/eventloop"
	"kiwara.example/kiwara/internal/node/metrics"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// The disk traffic of a matcher at 2,000,000 operations/s.
const (
	batchInterval      = 50 * time.Millisecond
	chunksPerBatch     = 25
	loadChunkBytes     = 256 << 10
	loadKeyBytes       = 400 << 10
	loadBlockBytes     = 6 << 10
	loadVoteBytes      = 500
	hopDuration        = 2 * time.Millisecond
	pruneIntervalCount = 300
)

// diskLoad makes the calls of a matcher that orders one batch per batchInterval.
type diskLoad struct {
	*Store
	loop       *eventloop.Loop
	content    []byte
	batch      uint64
	chunkCount uint64
	lastChunk  sequencer.Reference
	// latencies holds, for each batch, the time from its proposal until its finalize vote is durable.
	latencies []time.Duration
}

func (l *diskLoad) putChunks() {
	for dueCount := uint64(l.loop.Now() / (batchInterval / chunksPerBatch)); l.chunkCount <= dueCount; l.chunkCount++ {
		l.lastChunk = sequencer.Reference{ChunkHeader: protocol.ChunkHeader{Kind: protocol.ChunkReveal, Batch: l.batch + 1}, Size: loadChunkBytes}
		binary.BigEndian.PutUint64(l.lastChunk.Digest[:], l.chunkCount)
		l.Chunks.Put(l.lastChunk, l.content[:loadChunkBytes])
	}
	l.loop.After(batchInterval/chunksPerBatch, l.putChunks)
}

func (l *diskLoad) proposeBatch() {
	proposedAt, lastChunk, isVoteSynced := l.loop.Now(), l.lastChunk, false
	l.batch++
	l.Chunks.YieldToVotes(true)
	l.Chunks.FlushChunk(lastChunk)
	l.Votes.Append([][]byte{l.content[:loadBlockBytes]})
	l.Votes.Sync(func() { isVoteSynced = true })
	l.waitUntil(func() bool { return isVoteSynced && l.Chunks.IsDurable(lastChunk) }, func() {
		l.loop.After(hopDuration, func() {
			l.Votes.Append([][]byte{l.content[:loadVoteBytes]})
			l.Votes.Sync(func() {
				l.latencies = append(l.latencies, l.loop.Now()-proposedAt)
				l.loop.After(hopDuration, l.finalizeBatch)
			})
		})
	})
}

func (l *diskLoad) waitUntil(isDone func() bool, done func()) {
	const pollInterval = 200 * time.Microsecond
	if isDone() {
		done()
		return
	}
	l.loop.After(pollInterval, func() { l.waitUntil(isDone, done) })
}

func (l *diskLoad) finalizeBatch() {
	l.Votes.Append([][]byte{l.content[:loadVoteBytes]})
	l.Chunks.RollOver()
	l.Chunks.YieldToVotes(false)
	l.Votes.SyncFirstCopy(l.Votes.RollOver)
	l.Keys.Put(&BatchKeys{Batch: l.batch, Keys: l.content[:loadKeyBytes]})
	if l.batch%pruneIntervalCount == 0 {
		base := sequencer.State{CutBatch: l.batch - 1, ClosedBatch: l.batch - 1}
		l.Chunks.Prune(base, base)
		l.Keys.Prune(base.CutBatch)
	}
	l.loop.After(batchInterval-l.loop.Now()%batchInterval, l.proposeBatch)
}

// BenchmarkVoteLatency reports what the disk in TMPDIR adds to the ordering of a cut. One iteration is a batch, so use -benchtime 1000x.
func BenchmarkVoteLatency(b *testing.B) {
	root, err := storage.OpenDirectory(b.TempDir())
	require.NoError(b, err)
	load := &diskLoad{loop: eventloop.New(eventloop.Config{Logger: slog.New(slog.DiscardHandler), Metrics: metrics.NewRegistry()}), content: make([]byte, loadKeyBytes)}
	load.Store, err = Open(load.loop, root, testVerifier, BypassCache)
	require.NoError(b, err)
	ctx, cancel := context.WithCancel(b.Context())
	load.loop.Post(func() {
		load.putChunks()
		load.proposeBatch()
	})
	var checkProgress func()
	checkProgress = func() {
		if len(load.latencies) >= b.N {
			cancel()
		}
		load.loop.After(batchInterval, checkProgress)
	}
	load.loop.Post(checkProgress)
	require.NoError(b, load.loop.ServeEvents(ctx))
	// The directory is removed after the running writes have ended.
	time.Sleep(time.Second)
	slices.Sort(load.latencies)
	for unit, permille := range map[string]int{"p50-ms": 500, "p90-ms": 900, "p99-ms": 990, "max-ms": 1000} {
		b.ReportMetric(load.latencies[(len(load.latencies)-1)*permille/1000].Seconds()*1e3, unit)
	}
}
