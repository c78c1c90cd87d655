package history

import (
	"errors"
	"fmt"
	"iter"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

var errScanStopped = errors.New("the consumer stopped the scan")

// GapError reports the batches that a log lacks between two of its volumes.
type GapError ledgerrpc.BatchRange

func (e GapError) Error() string {
	return fmt.Sprintf("batches %d to %d are missing until the node has backfilled them, or for good if a recovery has lost their records", e.First, e.Last)
}

// ScanEntries yields the batches in root, from the first that is not pruned to the first error. A gap is a GapError, after which the scan continues.
// It changes no file, so a running node may be using the directory.
func ScanEntries(root storage.FS) iter.Seq2[*ledgerrpc.Entry, error] {
	return func(yield func(*ledgerrpc.Entry, error) bool) {
		firstBatches, nextBatch, err := listRetainedVolumes(root)
		for _, firstBatch := range firstBatches {
			if err == nil && firstBatch > nextBatch {
				if !yield(nil, GapError{First: nextBatch, Last: firstBatch - 1}) {
					return
				}
				nextBatch = firstBatch
			}
			if err == nil {
				nextBatch, err = scanVolume(root, firstBatch, nextBatch, yield)
			}
		}
		if err != nil && !errors.Is(err, errScanStopped) {
			yield(nil, err)
		}
	}
}

func scanVolume(root storage.FS, firstBatch, nextBatch uint64, yield func(*ledgerrpc.Entry, error) bool) (uint64, error) {
	directory, err := openVolumeDirectory(root, firstBatch)
	if err != nil {
		return 0, err
	}
	_, err = storage.ScanLog(directory, storage.LogOptions{SkipDamage: true}, func(_ storage.Position, record []byte) error {
		logged, err := ledgerrpc.DecodeEntry(record)
		for ; err == nil && nextBatch <= logged.Batch(); nextBatch++ {
			entry := logged
			if nextBatch < logged.Batch() {
				entry, err = readRepair(directory, nextBatch, storage.ErrCorrupt)
			}
			if err == nil && !yield(entry, nil) {
				return errScanStopped
			}
		}
		return err
	})
	return nextBatch, err
}

// RebuildIndex rewrites, from the log, the index file that covers batch.
func (s *Store) RebuildIndex(batch uint64) error {
	if batch < s.FirstBatch() {
		return nil
	}
	volume := s.findVolume(batch)
	firstBlock, _ := volume.index.splitBatch(max(s.FirstBatch(), volume.firstBatch))
	number, _ := volume.index.splitBatch(batch)
	options := storage.LogOptions{SkipDamage: true}
	for earlier := number; earlier > firstBlock && options.Start == (storage.Position{}); earlier-- {
		// An unreadable earlier block leaves the zero position.
		options.Start, _ = volume.index.getPosition(volume.firstBatch + earlier*blockBatches - 1)
	}
	block := newOpenBlock()
	_, err := storage.ScanLog(volume.directory, options, func(position storage.Position, record []byte) error {
		entry, err := ledgerrpc.DecodeEntry(record)
		if err != nil {
			return err
		}
		if recordBlock, offset := volume.index.splitBatch(entry.Batch()); recordBlock > number {
			return errScanStopped
		} else if recordBlock == number {
			block.positions[offset] = position
			block.addTraders(CollectIndexInput(entry), offset)
		}
		return nil
	})
	if err != nil && !errors.Is(err, errScanStopped) {
		return err
	}
	return storage.WriteFile(volume.directory, formatName(number, indexSuffix), block.encode())
}
