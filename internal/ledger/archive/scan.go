package archive

import (
	"errors"
	"iter"

	"kiwara.example/kiwara/internal/ledger/wire"
	"kiwara.example/kiwara/internal/storage"
)

var errScanStopped = errors.New("the consumer stopped the scan")

// ScanBundles yields the batches in root from batch 1 to the first gap or error.
// It changes no file, so a running node may be using the directory.
func ScanBundles(root storage.FS) iter.Seq2[*wire.Bundle, error] {
	return func(yield func(*wire.Bundle, error) bool) {
		firstBatches, err := listVolumes(root)
		nextBatch := uint64(1)
		for _, firstBatch := range firstBatches {
			if err == nil && firstBatch == nextBatch {
				nextBatch, err = scanVolume(root, firstBatch, yield)
			}
		}
		if err != nil && !errors.Is(err, errScanStopped) {
			yield(nil, err)
		}
	}
}

func scanVolume(root storage.FS, firstBatch uint64, yield func(*wire.Bundle, error) bool) (nextBatch uint64, err error) {
	directory, err := openVolumeDirectory(root, firstBatch)
	if err != nil {
		return 0, err
	}
	nextBatch = firstBatch
	log, err := storage.ScanLog(directory, func(_ storage.Position, record []byte) error {
		bundle, err := decodeRecord(record, nextBatch)
		if nextBatch++; err == nil && !yield(bundle, nil) {
			return errScanStopped
		}
		return err
	})
	if err == nil && log.Corruption() != nil {
		err = &DamageError{nextBatch, log.Corruption()}
	}
	return nextBatch, err
}
