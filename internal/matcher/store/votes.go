package store

import (
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
)

const (
	voteSegmentBytes = 2 << 20
	voteGrowthBytes  = 512 << 10
)

// Votes is the log of consensus records, in two copies that are synced side by side.
type Votes struct {
	copies    [2]*voteCopy
	recovered []consensus.LogCopy
}

// voteCopy is one copy of the vote log.
type voteCopy struct {
	*writer
	// blockHeights holds the height of the highest durable block in each segment.
	blockHeights map[uint64]uint64
}

func (c *voteCopy) indexRecord(position storage.Position, record []byte) {
	c.blockHeights[position.Segment] = max(c.blockHeights[position.Segment], consensus.ReadBlockHeight(record))
}

func (c *voteCopy) appendRecords(records [][]byte) {
	for _, record := range records {
		c.appendRecord(func(position storage.Position) { c.indexRecord(position, record) }, record)
	}
}

// pruneBefore discards the segments before start, up to the first that holds a block above baseHeight.
func (c *voteCopy) pruneBefore(start storage.Position, baseHeight uint64) {
	for segment, height := range c.blockHeights {
		if height > baseHeight {
			start.Segment = min(start.Segment, segment)
		} else {
			delete(c.blockHeights, segment)
		}
	}
	c.prune(storage.Position{Segment: start.Segment})
}

// CreateVoteLog writes the vote log of a key that has never voted to the empty
// directory root. It blocks. Only the code that generates the key or restarts consensus may call it.
// The first start writes the second copy.
func CreateVoteLog(root storage.FS, fillRandom func([]byte)) error {
	directory, err := root.Sub(voteDirectory)
	if err != nil {
		return err
	}
	options := storage.LogOptions{SegmentBytes: voteSegmentBytes, FillRandom: fillRandom}
	log, err := storage.OpenLog(directory, options, func(storage.Position, []byte) error {
		return errors.New("the directory already holds a vote log")
	})
	if err != nil {
		return err
	}
	log.Append(consensus.EncodeInitialRecord())
	return errors.Join(log.Sync(), log.Close())
}

func openVotes(environment node.Environment, root storage.FS, verifier Verifier) (*Votes, error) {
	votes := &Votes{}
	firstCopyEnd, err := votes.openCopy(environment, root, voteDirectory, verifier)
	if err != nil {
		return nil, err
	}
	mirrorEnd, err := votes.openCopy(environment, root, voteMirrorDirectory, verifier)
	if err != nil || mirrorEnd != (storage.Position{}) {
		return votes, err
	}
	// Release 0.5.0 stored the position of the last synced record instead of a second copy.
	directory, err := root.Sub(voteDirectory)
	if err != nil {
		return nil, err
	}
	syncedPosition, err := storage.ReadSyncMarker(directory)
	if firstCopyEnd.IsBefore(syncedPosition) {
		environment.Logger().Warn("the vote log has lost its last synced records", "last_position", firstCopyEnd, "synced_position", syncedPosition)
		votes.recovered[0] = append(votes.recovered[0], nil)
	}
	return votes, err
}

// openCopy opens the next copy, and returns the position of its last record.
func (v *Votes) openCopy(environment node.Environment, root storage.FS, path string, verifier Verifier) (lastPosition storage.Position, err error) {
	var records consensus.LogCopy
	options := storage.LogOptions{
		SegmentBytes: voteSegmentBytes, BypassCache: true, GrowthBytes: voteGrowthBytes, AcceptCorrection: verifier.IsValidVoteRecord,
		OnGap: func() { records = append(records, nil) },
	}
	opened := &voteCopy{blockHeights: map[uint64]uint64{}}
	opened.writer, err = openWriter(environment, root, path, options, func(position storage.Position, record []byte) error {
		records, lastPosition = append(records, record), position
		opened.indexRecord(position, record)
		return nil
	})
	v.copies[len(v.recovered)] = opened
	v.recovered = append(v.recovered, records)
	return lastPosition, err
}

// TakeRecovered returns the copies that Open found, once.
func (v *Votes) TakeRecovered() (copies []consensus.LogCopy) {
	copies, v.recovered = v.recovered, nil
	return copies
}

// HasReadErrors reports whether Open met EIO, in which case it has discarded nothing of that copy.
func (v *Votes) HasReadErrors() bool { return countReadErrors(v.listWriters()) > 0 }

func (v *Votes) listWriters() []*writer { return []*writer{v.copies[0].writer, v.copies[1].writer} }

// Append retains records and writes them no later than the next Sync.
func (v *Votes) Append(records [][]byte) {
	for _, w := range v.copies {
		w.appendRecords(records)
		if w.next.byteCount >= flushBytes {
			w.flush(nil)
		}
	}
}

func (v *Votes) checkBacklog() error {
	if byteCount := max(v.copies[0].next.byteCount, v.copies[1].next.byteCount); byteCount >= maxBufferedBytes {
		return fmt.Errorf("%d bytes of votes and blocks wait for the disk, the limit is %d", byteCount, maxBufferedBytes)
	}
	return nil
}

// Sync calls onDurable once every appended record is durable in both copies.
func (v *Votes) Sync(onDurable func()) {
	pendingCount := len(v.copies)
	for _, w := range v.copies {
		w.flush(func() {
			pendingCount--
			if pendingCount == 0 {
				onDurable()
			}
		})
	}
}

// SyncFirstCopy is Sync for blocks and certificates, whose loss cannot make this matcher contradict itself.
func (v *Votes) SyncFirstCopy(onDurable func()) { v.copies[0].flush(onDurable) }

// RollOver is Chunks.RollOver for both copies.
func (v *Votes) RollOver() {
	for _, w := range v.copies {
		w.rollOver()
	}
}

// Prune appends compacted, which must not be empty. Once that is durable, it discards the earlier
// records except the blocks above baseHeight. Others may still be recovered.
func (v *Votes) Prune(baseHeight uint64, compacted [][]byte) {
	for _, w := range v.copies {
		var start storage.Position
		w.appendRecord(func(position storage.Position) {
			start = position
			w.indexRecord(position, compacted[0])
		}, compacted[0])
		w.appendRecords(compacted[1:])
		w.flush(func() { w.pruneBefore(start, baseHeight) })
	}
}

// HasVoteLog reports whether root holds a copy of a vote log. It blocks.
func HasVoteLog(root storage.FS) (bool, error) {
	for _, path := range []string{voteDirectory, voteMirrorDirectory} {
		directory, err := openPath(root, path, storage.FS.Sub)
		if err != nil {
			return false, err
		}
		if names, err := directory.List(); err != nil || len(names) > 0 {
			return len(names) > 0, err
		}
	}
	return false, nil
}
