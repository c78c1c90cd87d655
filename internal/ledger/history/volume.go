package history

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// segmentBytes is small because a start reads the last segment from the disk, not from the page cache.
const segmentBytes = 8 << 20

// volume stores consecutive batches from firstBatch.
type volume struct {
	directory  storage.FS
	firstBatch uint64
	options    storage.LogOptions
	log        *storage.Log
	index      *index
	// appendedBatch and syncedBatch are firstBatch - 1 in an empty volume.
	appendedBatch uint64
	syncedBatch   atomic.Uint64
	// unindexed caches findUnindexed by batch.
	unindexed sync.Map
	// needsRescan is set while the directory has a file with rescanSuffix.
	needsRescan atomic.Bool
}

// open reads the log from the last of the consecutive index files. It goes further
// back if that file is damaged or if the log ends before its block, and starts no later than a pending rescan.
// The batches before firstRetainedBatch may be pruned.
func (v *volume) open(firstRetainedBatch uint64) error {
	storedBlocks, err := listNumbers(v.directory, indexSuffix)
	if err != nil {
		return err
	}
	rescanBlocks, err := listNumbers(v.directory, rescanSuffix)
	if err != nil {
		return err
	}
	firstBlock := (max(firstRetainedBatch-1, v.firstBatch) - v.firstBatch) / blockBatches
	startBlock, nextBlock := firstBlock, firstBlock
	for _, block := range storedBlocks {
		if block == nextBlock {
			startBlock, nextBlock = block, block+1
		}
	}
	if len(rescanBlocks) > 0 {
		startBlock = max(firstBlock, min(startBlock, rescanBlocks[0]))
		v.needsRescan.Store(true)
	}
	for distance := uint64(1); ; startBlock, distance = startBlock-min(startBlock-firstBlock, distance), 2*distance {
		isOpen, err := v.openAtBlock(startBlock, startBlock == firstBlock)
		if err != nil {
			return err
		} else if isOpen {
			if err := v.removeStaleIndexes(storedBlocks, startBlock); err != nil {
				return err
			}
			return v.updateRescan(startBlock)
		}
	}
}

func (v *volume) openAtBlock(block uint64, isFirstBlock bool) (isOpen bool, err error) {
	startBatch := v.firstBatch + block*blockBatches
	v.index, v.appendedBatch = newIndex(v.directory, v.firstBatch, block), startBatch-1
	options := v.options
	options.ReuseRecords = true
	if !isFirstBlock {
		stored, err := readStoredBlock(v.directory, formatName(block, indexSuffix))
		if errors.Is(err, storage.ErrCorrupt) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		options.Start = stored.getPosition(0)
	}
	if v.log, err = storage.OpenLog(v.directory, options, v.indexRecord); err != nil {
		return false, err
	}
	if !isFirstBlock && v.appendedBatch < startBatch {
		return false, v.log.Close()
	}
	v.syncedBatch.Store(v.appendedBatch)
	return true, nil
}

// indexRecord adds the position of a recovered record. The damaged batches before it get the
// zero position, at which no record can be read.
func (v *volume) indexRecord(position storage.Position, record []byte) error {
	entry, err := ledgerrpc.DecodeEntry(record)
	if err != nil {
		return fmt.Errorf("record at %+v: %w", position, err)
	} else if entry.Batch() <= v.appendedBatch {
		return nil
	}
	for v.appendedBatch++; v.appendedBatch < entry.Batch(); v.appendedBatch++ {
		v.index.addPosition(v.appendedBatch, storage.Position{})
	}
	v.index.addPosition(v.appendedBatch, position)
	return nil
}

// indexBacklog adds the traders of up to maxCount synced batches that the index lacks.
func (v *volume) indexBacklog(firstRetainedBatch, maxCount uint64) error {
	firstBatch := v.index.getIndexedBatch() + 1
	for batch := firstBatch; batch < firstBatch+maxCount && batch <= v.syncedBatch.Load(); batch++ {
		if batch < firstRetainedBatch {
			v.index.addTraders(NewIndexInput(batch))
			continue
		}
		entry, err := v.readEntry(batch, new([]byte))
		if err != nil {
			return err
		}
		v.index.addTraders(CollectIndexInput(entry))
	}
	return nil
}

// removeStaleIndexes removes the index files that describe discarded records, or that a rescan from startBlock replaces.
func (v *volume) removeStaleIndexes(storedBlocks []uint64, startBlock uint64) error {
	firstIncomplete, _ := v.index.splitBatch(v.appendedBatch + 1)
	var names []string
	for _, block := range storedBlocks {
		if block >= firstIncomplete || (v.needsRescan.Load() && block >= startBlock) {
			names = append(names, formatName(block, indexSuffix))
		}
	}
	return removeFiles(v.directory, names...)
}

func decodeRecord(record []byte, expectedBatch uint64) (*ledgerrpc.Entry, error) {
	entry, err := ledgerrpc.DecodeEntry(record)
	if err == nil && entry.Batch() != expectedBatch {
		err = fmt.Errorf("it holds batch %d: %w", entry.Batch(), storage.ErrCorrupt)
	}
	if err != nil {
		return nil, fmt.Errorf("record of batch %d: %w", expectedBatch, err)
	}
	return entry, nil
}

func (v *volume) appendEntry(entry *ledgerrpc.Entry) {
	v.appendedBatch = entry.Batch()
	v.index.addPosition(entry.Batch(), v.log.Append(entry.EncodeParts()...))
}

func (v *volume) syncLog() error {
	err := v.log.Sync()
	if err == nil {
		v.syncedBatch.Store(v.appendedBatch)
	}
	return err
}

func (v *volume) hasBatch(batch uint64) bool {
	return batch >= v.firstBatch && batch <= v.syncedBatch.Load()
}

func (v *volume) readEntry(batch uint64, buffer *[]byte) (*ledgerrpc.Entry, error) {
	if !v.hasBatch(batch) {
		return nil, fmt.Errorf("batch %d: %w", batch, ErrMissing)
	}
	position, err := v.index.getPosition(batch)
	if isDamage(err) {
		return nil, &DamageError{Batch: batch, IsIndex: true, Cause: err}
	} else if err != nil {
		return nil, err
	}
	if position == (storage.Position{}) {
		position = v.findUnindexed(batch)
	}
	if position == (storage.Position{}) {
		return readRepair(v.directory, batch, storage.ErrCorrupt)
	}
	record, err := v.log.ReadInto(*buffer, position)
	if isDamage(err) {
		return readRepair(v.directory, batch, err)
	} else if err != nil {
		return nil, err
	}
	*buffer = record
	entry, err := decodeRecord(record, batch)
	if err != nil {
		return readRepair(v.directory, batch, err)
	}
	return entry, nil
}

func isDamage(err error) bool {
	return errors.Is(err, storage.ErrCorrupt) || errors.Is(err, fs.ErrNotExist)
}

// readRepair returns the replacement of a batch whose record is unreadable because of cause.
func readRepair(directory storage.FS, batch uint64, cause error) (*ledgerrpc.Entry, error) {
	record, err := storage.ReadFile(directory, formatName(batch, repairSuffix))
	if storage.IsUnavailable(err) {
		return nil, err
	} else if err != nil {
		return nil, &DamageError{Batch: batch, Cause: cause}
	}
	entry, err := decodeRecord(record, batch)
	if err != nil {
		return nil, &DamageError{Batch: batch, Cause: err}
	}
	return entry, nil
}
