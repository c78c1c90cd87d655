// Package archive stores a ledger node's batches forever and finds them again.
//
// Its directory holds three kinds of files:
//
//   - *.log: a storage.Log with one record per batch, from batch 1. A record is a
//     wire.Bundle with the certificate and every hosted shard's slice and path,
//     so it can be verified and served to a sibling as it is.
//   - *.index: for each block of 256 batches, the records' positions and the
//     batches in which each trader has a section. It is derived from the log.
//   - *.repair: a copy, fetched from siblings, of a batch that became unreadable.
//
// Three sequences of calls may run concurrently: Append and Sync; IndexBundle;
// WriteIndexes and Repair. Read, ScanHistory and GetCheckpoint are always safe.
package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"kiwara.example/kiwara/internal/ledger/wire"
	"kiwara.example/kiwara/internal/storage"
)

const segmentBytes = 64 << 20

// Archive is the stored history of one ledger node.
type Archive struct {
	directory storage.FS
	log       *storage.Log
	index     *index
	// recordBuffer is reused by Append.
	recordBuffer []byte
}

// Checkpoint says where Open starts to read. The zero value reads the whole log.
type Checkpoint struct {
	// Block is the first index block to rebuild.
	Block uint64
	// Position is that of the first batch of Block.
	Position storage.Position
}

// DamageError reports a stored batch that cannot be read until it is repaired.
type DamageError struct {
	Batch uint64
	Cause error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("batch %d is unreadable: %v", e.Batch, e.Cause)
}

func (e *DamageError) Unwrap() error { return e.Cause }

// Open opens or creates the archive in directory, and passes visit the batches
// from start, in order. It discards the log from the first damaged record after
// start. The error wraps storage.ErrCorrupt if start no longer matches the files.
func Open(directory storage.FS, fillRandom func([]byte), start Checkpoint, visit func(*wire.Bundle) error) (*Archive, error) {
	if err := checkIndexFiles(directory, start.Block); err != nil {
		return nil, err
	}
	archive := &Archive{directory: directory, index: newIndex(directory, start.Block)}
	options := storage.LogOptions{SegmentBytes: segmentBytes, FillRandom: fillRandom, Start: start.Position}
	lastBatch := start.Block * blockBatches
	var err error
	archive.log, err = storage.OpenLog(directory, options, func(position storage.Position, record []byte) error {
		lastBatch++
		bundle, err := decodeRecord(record, lastBatch)
		if err != nil {
			return err
		}
		archive.index.addPosition(lastBatch, position)
		archive.IndexBundle(bundle)
		return errors.Join(visit(bundle), archive.WriteIndexes())
	})
	return archive, err
}

func checkIndexFiles(directory storage.FS, blockCount uint64) error {
	names, err := directory.List()
	for block := uint64(0); block < blockCount && err == nil; block++ {
		if _, found := slices.BinarySearch(names, formatIndexName(block)); !found {
			err = fmt.Errorf("%s is missing: %w", formatIndexName(block), storage.ErrCorrupt)
		}
	}
	return err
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

// Corruption returns nil unless Open discarded records that had been synced.
func (a *Archive) Corruption() error { return a.log.Corruption() }

// Append buffers the next batch until Sync.
func (a *Archive) Append(bundle *wire.Bundle) {
	a.recordBuffer = bundle.Append(a.recordBuffer[:0])
	a.index.addPosition(bundle.Batch(), a.log.Append(a.recordBuffer))
}

// Sync makes the appended batches durable. It may be retried after an error.
func (a *Archive) Sync() error { return a.log.Sync() }

// IndexBundle adds the next synced batch to the index of traders. Until then,
// ScanHistory reads that batch for every trader.
func (a *Archive) IndexBundle(bundle *wire.Bundle) { a.index.addTraders(bundle) }

// WriteIndexes moves the complete index blocks from memory to files.
func (a *Archive) WriteIndexes() error { return a.index.writeCompleteBlocks() }

// GetCheckpoint returns the last Checkpoint from which Open visits batch. It is
// usable once WriteIndexes has succeeded after batch was indexed.
func (a *Archive) GetCheckpoint(batch uint64) (Checkpoint, error) {
	block, _ := splitBatch(batch)
	position, err := a.index.getPosition(block*blockBatches + 1)
	return Checkpoint{block, position}, err
}

// Read returns a synced batch. If the error is a *DamageError, Repair restores it.
func (a *Archive) Read(batch uint64) (*wire.Bundle, error) {
	bundle, err := a.readFromLog(batch)
	if !errors.Is(err, storage.ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
		return bundle, err
	}
	if record, repairErr := storage.ReadFile(a.directory, formatRepairName(batch)); repairErr == nil {
		return decodeRecord(record, batch)
	}
	return nil, &DamageError{batch, err}
}

func (a *Archive) readFromLog(batch uint64) (*wire.Bundle, error) {
	position, err := a.index.getPosition(batch)
	if err != nil {
		return nil, err
	}
	record, err := a.log.Read(position)
	if err != nil {
		return nil, err
	}
	return decodeRecord(record, batch)
}

// Repair durably stores a verified copy of a damaged batch.
func (a *Archive) Repair(bundle *wire.Bundle) error {
	return storage.WriteFile(a.directory, formatRepairName(bundle.Batch()), bundle.Append(nil))
}

// Close releases the log.
func (a *Archive) Close() error { return a.log.Close() }

func formatRepairName(batch uint64) string { return fmt.Sprintf("%012d.repair", batch) }
