package store

import (
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
)

const voteSegmentBytes = 2 << 20

// Votes is the log of consensus records.
type Votes struct {
	writer    *writer
	recovered [][]byte
}

// CreateVoteLog writes the vote log of a key that has never voted to the empty
// directory root. It blocks. Only the code that generates the key or restarts consensus may call it.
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

func openVotes(environment node.Environment, root storage.FS, verifier Verifier) (votes *Votes, err error) {
	votes = &Votes{}
	options := storage.LogOptions{
		SegmentBytes: voteSegmentBytes, BypassCache: true, AcceptCorrection: verifier.IsValidVoteRecord,
		OnGap: func() { votes.recovered = append(votes.recovered, nil) },
	}
	var lastPosition storage.Position
	votes.writer, err = openWriter(environment, root, voteDirectory, options, func(position storage.Position, record []byte) error {
		votes.recovered, lastPosition = append(votes.recovered, record), position
		return nil
	})
	if err != nil {
		return nil, err
	}
	directory, err := root.Sub(voteDirectory)
	if err != nil {
		return nil, err
	}
	var syncedPosition storage.Position
	if votes.writer.marker, syncedPosition, err = storage.OpenSyncMarker(directory); lastPosition.IsBefore(syncedPosition) {
		environment.Logger().Warn("the vote log has lost its last synced records", "last_position", lastPosition, "synced_position", syncedPosition)
		options.OnGap()
	}
	return votes, err
}

// TakeRecovered returns the records that Open found, once. A nil record stands for
// synced records that were lost to corruption.
func (v *Votes) TakeRecovered() (records [][]byte) {
	records, v.recovered = v.recovered, nil
	return records
}

// HasReadErrors reports whether Open met EIO, in which case it has discarded nothing.
func (v *Votes) HasReadErrors() bool { return v.writer.log.CountReadErrors() > 0 }

// Append retains records and writes them no later than the next Sync.
func (v *Votes) Append(records [][]byte) {
	for _, record := range records {
		v.writer.appendRecord(nil, record)
	}
	if v.writer.next.byteCount >= flushBytes {
		v.writer.flush(nil)
	}
}

func (v *Votes) checkBacklog() error {
	if byteCount := v.writer.next.byteCount; byteCount >= maxBufferedBytes {
		return fmt.Errorf("%d bytes of votes and blocks wait for the disk, the limit is %d", byteCount, maxBufferedBytes)
	}
	return nil
}

// Sync calls onDurable once every appended record is durable.
func (v *Votes) Sync(onDurable func()) { v.writer.flush(onDurable) }

// Replace appends compacted, which must not be empty, and discards the earlier
// records once it is durable. Some of them may still be recovered.
func (v *Votes) Replace(compacted [][]byte) {
	var start storage.Position
	v.writer.appendRecord(func(position storage.Position) { start = position }, compacted[0])
	v.Append(compacted[1:])
	v.Sync(func() { v.writer.prune(start) })
}

// HasVoteLog reports whether root holds a vote log. It blocks.
func HasVoteLog(root storage.FS) (bool, error) {
	directory, err := root.Sub(voteDirectory)
	if err != nil {
		return false, err
	}
	names, err := directory.List()
	return len(names) > 0, err
}
