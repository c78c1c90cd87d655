package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"kiwara.example/kiwara/internal/ledger/wire"
	"kiwara.example/kiwara/internal/storage"
)

const segmentBytes = 64 << 20

// volume stores consecutive batches from firstBatch.
type volume struct {
	directory  storage.FS
	firstBatch uint64
	log        *storage.Log
	index      *index
	corruption error
	// appendedBatch and syncedBatch are firstBatch - 1 in an empty volume.
	appendedBatch uint64
	syncedBatch   atomic.Uint64
	recordBuffer  []byte
}

// open reads the log from the last index block that starts at or before
// firstVisitedBatch. It goes further back if that block's file or first record is lost.
func (v *volume) open(fillRandom func([]byte), firstVisitedBatch uint64, visit func(*wire.Bundle) error) error {
	storedBlocks, err := listNumbers(v.directory, indexSuffix)
	if err != nil {
		return err
	}
	var startBlock uint64
	for i, block := range storedBlocks {
		if block == uint64(i) && v.firstBatch+block*blockBatches <= firstVisitedBatch {
			startBlock = block
		}
	}
	for distance := uint64(1); ; startBlock, distance = startBlock-min(startBlock, distance), 2*distance {
		isOpen, err := v.openAtBlock(fillRandom, startBlock, firstVisitedBatch, visit)
		if err != nil {
			return err
		} else if isOpen {
			return v.removeStaleIndexes(storedBlocks)
		}
	}
}

func (v *volume) openAtBlock(fillRandom func([]byte), block, firstVisitedBatch uint64, visit func(*wire.Bundle) error) (isOpen bool, err error) {
	startBatch := v.firstBatch + block*blockBatches
	v.index, v.appendedBatch = newIndex(v.directory, v.firstBatch, block), startBatch-1
	options := storage.LogOptions{SegmentBytes: segmentBytes, FillRandom: fillRandom}
	if block > 0 {
		stored, err := readStoredBlock(v.directory, formatName(block, indexSuffix))
		if errors.Is(err, storage.ErrCorrupt) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		options.Start = stored.getPosition(0)
	}
	v.log, err = storage.OpenLog(v.directory, options, func(position storage.Position, record []byte) error {
		v.appendedBatch++
		bundle, err := decodeRecord(record, v.appendedBatch)
		if err == nil && v.appendedBatch >= firstVisitedBatch {
			err = visit(bundle)
		}
		if err != nil {
			return err
		}
		v.index.addPosition(v.appendedBatch, position)
		v.index.addTraders(bundle)
		return v.index.writeCompleteBlocks()
	})
	if err != nil {
		return false, err
	}
	if v.corruption = errors.Join(v.corruption, v.log.Corruption()); block > 0 && v.appendedBatch < startBatch {
		return false, v.log.Close()
	}
	v.syncedBatch.Store(v.appendedBatch)
	return true, nil
}

// removeStaleIndexes removes the index files that describe discarded records.
func (v *volume) removeStaleIndexes(storedBlocks []uint64) error {
	firstIncomplete, _ := v.index.splitBatch(v.appendedBatch + 1)
	var names []string
	for _, block := range storedBlocks {
		if block >= firstIncomplete {
			names = append(names, formatName(block, indexSuffix))
		}
	}
	return removeFiles(v.directory, names...)
}

func decodeRecord(record []byte, expectedBatch uint64) (*wire.Bundle, error) {
	bundle, err := wire.DecodeBundle(record)
	if err == nil && bundle.Batch() != expectedBatch {
		err = fmt.Errorf("it holds batch %d: %w", bundle.Batch(), storage.ErrCorrupt)
	}
	if err != nil {
		return nil, fmt.Errorf("record of batch %d: %w", expectedBatch, err)
	}
	return bundle, nil
}

func (v *volume) appendBundle(bundle *wire.Bundle) {
	v.recordBuffer, v.appendedBatch = bundle.Append(v.recordBuffer[:0]), bundle.Batch()
	v.index.addPosition(bundle.Batch(), v.log.Append(v.recordBuffer))
}

func (v *volume) syncLog() error {
	err := v.log.Sync()
	if err == nil {
		v.syncedBatch.Store(v.appendedBatch)
	}
	return err
}

func (v *volume) readBundle(batch uint64) (*wire.Bundle, error) {
	if batch > v.syncedBatch.Load() {
		return nil, fmt.Errorf("batch %d: %w", batch, ErrMissing)
	}
	bundle, err := v.readFromLog(batch)
	if !errors.Is(err, storage.ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
		return bundle, err
	}
	if record, repairErr := storage.ReadFile(v.directory, formatName(batch, repairSuffix)); repairErr == nil {
		return decodeRecord(record, batch)
	}
	return nil, &DamageError{batch, err}
}

func (v *volume) readFromLog(batch uint64) (*wire.Bundle, error) {
	position, err := v.index.getPosition(batch)
	if err != nil {
		return nil, err
	}
	record, err := v.log.Read(position)
	if err != nil {
		return nil, err
	}
	return decodeRecord(record, batch)
}
