// Package store is a matcher's data directory:
//
//	chunks/     a log of every accepted chunk, indexed in memory by digest
//	votes/      a log of consensus records, and its second copy in mirror/
//	keys/       a log of the envelope keys of each opened escrow batch
//	snapshots/  the newest certified snapshots, the checkpoint, evidence, and any diverged result
//
// The logs are separate so that a vote's sync does not write bulk data, and
// so that damage to a chunk, which peers can replace, loses no vote.
//
// Unless stated otherwise, methods are called on the event loop. They return at
// once and call their callbacks on the event loop after the disk has answered.
package store

import (
	"cmp"
	"fmt"
	"strings"

	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
)

// The subdirectories of a data directory.
const (
	chunkDirectory    = "chunks"
	keyDirectory      = "keys"
	voteDirectory     = "votes"
	snapshotDirectory = "snapshots"
	// voteMirrorDirectory is inside voteDirectory, so that whatever deletes or restores the vote log does so to both copies.
	voteMirrorDirectory = voteDirectory + "/mirror"
)

// openPath applies openSub to each element of the slash-separated path.
func openPath(directory storage.FS, path string, openSub func(storage.FS, string) (storage.FS, error)) (_ storage.FS, err error) {
	for name := range strings.SplitSeq(path, "/") {
		if directory, err = openSub(directory, name); err != nil {
			return nil, err
		}
	}
	return directory, nil
}

// Store is an open data directory.
type Store struct {
	Chunks    *Chunks
	Votes     *Votes
	Keys      *Keys
	Snapshots *Snapshots

	writers []*writer
	// readErrorCount is that of the logs at the last PermitsPruning.
	readErrorCount uint64
	// retainedBatch is the last batch that unreadable records can belong to.
	retainedBatch uint64
}

// Verifier checks a record in which one flipped bit was corrected. Its functions
// must be safe for concurrent use.
type Verifier struct {
	IsValidVoteRecord func(record []byte) bool
	IsValidChunk      func(reference sequencer.Reference, encoded []byte) bool
}

// isValidChunkRecord rejects the record of a check, which is recomputed instead.
func (v Verifier) isValidChunkRecord(record []byte) bool {
	reference, encoded, err := decodeChunkRecord(record)
	return err == nil && v.IsValidChunk(reference, encoded)
}

// CachePolicy says whether the chunks and keys are written through the page cache.
type CachePolicy uint8

const (
	// BypassCache costs less, unless the records are read back.
	BypassCache CachePolicy = iota
	// UseCache suits a matcher that archives every record.
	UseCache
)

// Open opens or initializes root. It blocks while it reads the logs.
func Open(environment node.Environment, root storage.FS, verifier Verifier, policy CachePolicy) (*Store, error) {
	return openWithSegmentSize(environment, root, verifier, chunkSegmentBytes, policy)
}

func openWithSegmentSize(environment node.Environment, root storage.FS, verifier Verifier, chunkSegmentBytes int64, policy CachePolicy) (*Store, error) {
	chunks, err := openChunks(environment, root, verifier, chunkSegmentBytes, policy)
	if err != nil {
		return nil, fmt.Errorf("open the chunk log: %w", err)
	}
	votes, err := openVotes(environment, root, verifier)
	if err != nil {
		return nil, fmt.Errorf("open the vote log: %w", err)
	}
	keys, err := openKeys(environment, root, policy)
	if err != nil {
		return nil, fmt.Errorf("open the key log: %w", err)
	}
	snapshots, err := OpenSnapshots(root)
	if err != nil {
		return nil, err
	}
	writers := append(votes.listWriters(), chunks.writer, keys.writer)
	// An earlier process may have renamed a snapshot without syncing its directory.
	return &Store{Chunks: chunks, Votes: votes, Keys: keys, Snapshots: snapshots, writers: writers}, snapshots.directory.Sync()
}

// Err returns the error, such as a full disk, that keeps a log from syncing.
// The sync is retried until it succeeds, and Err then returns nil again.
func (s *Store) Err() error {
	for _, w := range s.writers {
		if w.err != nil {
			return w.err
		}
	}
	return s.Votes.checkBacklog()
}

// CheckResponsive returns Err, or else an error if the sync of a log hangs.
func (s *Store) CheckResponsive() error {
	err := s.Err()
	for _, w := range s.writers {
		err = cmp.Or(err, w.checkResponsive())
	}
	return err
}

// PermitsPruning reports whether the logs may be pruned to the snapshot of baseBatch. Records that gave EIO are in no index,
// but may be intact and the last copies, so they stay until a snapshot follows the batch that was finalized at the time.
// A later error waits for the next call, so that a disk with errors in every interval is still pruned.
func (s *Store) PermitsPruning(baseBatch, finalizedBatch uint64) bool {
	count := countReadErrors(s.writers)
	if count > s.readErrorCount && s.retainedBatch == 0 {
		s.readErrorCount, s.retainedBatch = count, finalizedBatch+1
	}
	if baseBatch >= s.retainedBatch {
		s.retainedBatch = 0
	}
	return s.retainedBatch == 0
}
