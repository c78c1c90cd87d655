package store

import (
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/storage"
)

const voteSegmentBytes = 2 << 20

// Votes is the log of consensus records.
type Votes struct {
	writer    *writer
	recovered [][]byte
}

func openVotes(environment node.Environment, root storage.FS) (votes *Votes, err error) {
	votes = &Votes{}
	options := storage.LogOptions{SegmentBytes: voteSegmentBytes}
	votes.writer, err = openWriter(environment, root, voteDirectory, options, func(_ storage.Position, record []byte) error {
		votes.recovered = append(votes.recovered, record)
		return nil
	})
	return votes, err
}

// TakeRecovered returns the records that Open found, once, and whether synced
// records were lost to corruption.
func (v *Votes) TakeRecovered() (records [][]byte, isDamaged bool) {
	records, v.recovered = v.recovered, nil
	return records, v.writer.log.Corruption() != nil
}

// Append retains records and writes them no later than the next Sync.
func (v *Votes) Append(records [][]byte) {
	for _, record := range records {
		v.writer.appendRecord(nil, record)
	}
	if v.writer.next.byteCount >= flushBytes {
		v.writer.flush(nil)
	}
}

// Sync calls onDurable once every appended record is durable.
func (v *Votes) Sync(onDurable func()) { v.writer.flush(onDurable) }

// Replace appends checkpoint, which must not be empty, and discards the earlier
// records once it is durable. Some of them may still be recovered.
func (v *Votes) Replace(checkpoint [][]byte) {
	var start storage.Position
	v.writer.appendRecord(func(position storage.Position) { start = position }, checkpoint[0])
	v.Append(checkpoint[1:])
	v.Sync(func() { v.writer.prune(start) })
}
