package archive

import (
	"errors"
	"iter"

	"kiwara.example/kiwara/internal/ledger/wire"
	"kiwara.example/kiwara/internal/storage"
)

var errScanStopped = errors.New("the consumer stopped the scan")

// ScanBundles yields the batches in directory from batch 1, and ends after the
// first error. It writes nothing, so a running node may be using the directory.
func ScanBundles(directory storage.FS) iter.Seq2[*wire.Bundle, error] {
	return func(yield func(*wire.Bundle, error) bool) {
		var batch uint64
		log, err := storage.ScanLog(directory, func(_ storage.Position, record []byte) error {
			batch++
			bundle, err := decodeRecord(record, batch)
			if err == nil && !yield(bundle, nil) {
				return errScanStopped
			}
			return err
		})
		if err == nil && log.Corruption() != nil {
			err = &DamageError{batch + 1, log.Corruption()}
		}
		if err != nil && !errors.Is(err, errScanStopped) {
			yield(nil, err)
		}
	}
}
