package history

import (
	"errors"
	"io/fs"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// findUnindexed returns the position of a batch whose record was damaged when it was indexed, or the zero position.
// The damage may have been a transient read error, so each process searches the log once per run of such batches.
func (v *volume) findUnindexed(batch uint64) storage.Position {
	if position, isSearched := v.unindexed.Load(batch); isSearched {
		return position.(storage.Position)
	}
	options, firstBatch, lastBatch := storage.LogOptions{SkipDamage: true, ReuseRecords: true}, batch, batch
	for ; firstBatch > v.firstBatch; firstBatch-- {
		var err error
		options.Start, err = v.index.getPosition(firstBatch - 1)
		if options.Start != (storage.Position{}) || errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil {
			return storage.Position{}
		}
	}
	for ; v.hasBatch(lastBatch + 1); lastBatch++ {
		if position, err := v.index.getPosition(lastBatch + 1); err != nil || position != (storage.Position{}) {
			break
		}
	}
	positions := map[uint64]storage.Position{}
	_, err := storage.ScanLog(v.directory, options, func(position storage.Position, record []byte) error {
		entry, err := ledgerrpc.DecodeEntry(record)
		if err != nil {
			return err
		} else if entry.Batch() > lastBatch {
			return errScanStopped
		}
		positions[entry.Batch()] = position
		return nil
	})
	for searched := firstBatch; searched <= lastBatch && !storage.IsUnavailable(err); searched++ {
		v.unindexed.Store(searched, positions[searched])
	}
	return positions[batch]
}
