package recover

import (
	"errors"
	"fmt"
	"io"
	"math"

	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// replaySet recomputes batches from the archived inputs and from the matchers' directories.
type replaySet struct {
	archivedSnapshots
	// archived starts at archivedSnapshotBatch. It is nil before the first use.
	archived              *replayCursor
	archivedSnapshotBatch uint64
	directories           []*replayCursor
}

type replayCursor struct {
	name   string
	replay *replay.Replay
	// clearedBatch is that of the last result or of the start. err has ended the replay.
	clearedBatch uint64
	err          error
}

func (c *replayCursor) clearBatch(batch uint64) (*ledgerrpc.Entry, error) {
	if c.clearedBatch >= batch {
		return nil, fmt.Errorf("%s: the inputs start after batch %d", c.name, c.clearedBatch)
	}
	for c.err == nil {
		result, err := c.replay.ClearNextBatch()
		if c.err = err; err != nil {
			break
		}
		if c.clearedBatch = result.Header.Batch; c.clearedBatch == batch {
			return ledgerrpc.NewEntry(result.Header, result.Slices, result.SliceTree), nil
		}
	}
	return nil, fmt.Errorf("%s: the inputs end at batch %d: %w", c.name, c.clearedBatch, c.err)
}

func (s *replaySet) addDirectory(source Source) {
	cursor := &replayCursor{name: source.Node.String()}
	directory, err := replay.OpenDirectory(s.genesis, s.archive.Network, source.FS)
	if cursor.err = err; err == nil {
		cursor.replay, cursor.clearedBatch = directory.Replay, directory.Start.Batch
	}
	s.directories = append(s.directories, cursor)
}

// openArchive starts a replay at the newest intact snapshot before batch, unless that one is running.
func (s *replaySet) openArchive(batch uint64) {
	batches := s.listSnapshotsUpTo(batch - 1)
	newestBatch := batches[len(batches)-1]
	if s.archived != nil && (s.archivedSnapshotBatch == newestBatch || s.archived.clearedBatch+1 == batch && s.archived.err == nil) {
		return
	}
	s.archived, s.archivedSnapshotBatch = &replayCursor{name: "the archive"}, newestBatch
	for i := len(batches) - 1; i >= 0 && s.archived.replay == nil && !storage.IsUnavailable(s.archived.err); i-- {
		s.archived.clearedBatch = batches[i]
		s.archived.replay, s.archived.err = replay.OpenArchive(s.genesis, s.archive, batches[i], math.MaxUint64)
	}
}

// recomputeBatch returns neither an entry nor an error if there is no source of inputs.
func (s *replaySet) recomputeBatch(batch uint64) (*ledgerrpc.Entry, error) {
	var failures error
	for _, cursor := range s.directories {
		entry, err := cursor.clearBatch(batch)
		if err == nil {
			return entry, nil
		}
		failures = errors.Join(failures, err)
	}
	if len(s.archive.Stores.Stores) == 0 {
		return nil, failures
	}
	s.openArchive(batch)
	entry, err := s.archived.clearBatch(batch)
	if err != nil {
		return nil, errors.Join(failures, err)
	}
	return entry, nil
}

// checkDirectoriesEndAt returns an error unless the matchers can continue a ledger that ends at lastBatch.
func (s *replaySet) checkDirectoriesEndAt(lastBatch uint64) error {
	err := errors.New("expected the directory of a matcher that was current")
	for _, cursor := range s.directories {
		if cursor.clearedBatch > lastBatch {
			return fmt.Errorf("%s shows that batch %d has settled", cursor.name, cursor.clearedBatch)
		}
		if errors.Is(cursor.err, io.EOF) && cursor.clearedBatch >= s.archive.Network.ComputeProvenSettledBatch(lastBatch) {
			err = nil
		}
	}
	return err
}
