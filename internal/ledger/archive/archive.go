// Package archive stores a ledger node's batches forever and finds them again.
//
// An archive is a sequence of volumes, each of consecutive batches. The first
// starts at batch 1 and is in the archive's own directory. A node that skips
// ahead to batch N starts another, in the subdirectory N, which the empty file
// N.volume registers. Backfill then extends the previous volume up to it.
//
// A volume has three kinds of files:
//
//   - *.log: a storage.Log with one record per batch. A record is a ledgerrpc.Bundle
//     with the certificate and every hosted shard's slice and path, so it can be
//     verified and served to a sibling as it is.
//   - *.index: for each block of 256 batches, the records' positions and, for each
//     trader, its batches and the range of its client order IDs. It is derived from the log.
//   - *.repair: a copy, fetched from siblings, of a batch that became unreadable.
//
// Three sequences of calls may run concurrently: Append and Sync; IndexBundle;
// and WriteIndexes, RebuildIndex, Repair and Backfill. StartVolume must overlap
// none of them. The other methods are always safe.
package archive

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// ErrMissing is wrapped by the error for a batch that is not yet backfilled.
var ErrMissing = errors.New("the batch has not been backfilled")

// DamageError reports a stored batch that cannot be read until it is repaired.
type DamageError struct {
	Batch uint64
	// IsIndex is set if RebuildIndex restores the batch. Otherwise Repair does.
	IsIndex bool
	Cause   error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("batch %d is unreadable: %v", e.Batch, e.Cause)
}

func (e *DamageError) Unwrap() error { return e.Cause }

// Archive is the stored history of one ledger node.
type Archive struct {
	directory  storage.FS
	fillRandom func([]byte)
	// volumes points to an immutable list in batch order.
	volumes atomic.Pointer[[]*volume]
}

// Open opens or creates the archive in directory. It keeps every intact record:
// one that follows a damaged record may be the last copy of its batch.
func Open(directory storage.FS, fillRandom func([]byte)) (*Archive, error) {
	archive := &Archive{directory: directory, fillRandom: fillRandom}
	archive.volumes.Store(&[]*volume{})
	firstBatches, err := listVolumes(directory)
	if err != nil {
		return nil, err
	}
	for _, firstBatch := range firstBatches {
		if err := archive.addVolume(firstBatch); err != nil {
			return nil, errors.Join(err, archive.Close())
		}
	}
	return archive, nil
}

func (a *Archive) addVolume(firstBatch uint64) error {
	directory, err := openVolumeDirectory(a.directory, firstBatch)
	if err != nil {
		return err
	}
	opened := &volume{directory: directory, firstBatch: firstBatch}
	if err = opened.open(a.fillRandom); err == nil {
		a.volumes.Store(new(append(slices.Clone(a.getVolumes()), opened)))
	}
	return err
}

// StartVolume makes firstBatch the next batch to Append, unless the archive has
// reached it already. It may be repeated after an error.
func (a *Archive) StartVolume(firstBatch uint64) error {
	if firstBatch <= a.LastBatch()+1 {
		return nil
	}
	if err := registerVolume(a.directory, firstBatch); err != nil {
		return err
	}
	return a.addVolume(firstBatch)
}

func (a *Archive) getVolumes() []*volume { return *a.volumes.Load() }

// findVolume returns the volume that holds batch or will hold it.
func (a *Archive) findVolume(batch uint64) *volume {
	volumes := a.getVolumes()
	for len(volumes) > 1 && volumes[1].firstBatch <= batch {
		volumes = volumes[1:]
	}
	return volumes[0]
}

// LastBatch returns the batch before the first one that is still to be synced.
func (a *Archive) LastBatch() (batch uint64) {
	for _, volume := range a.getVolumes() {
		batch = volume.syncedBatch.Load()
	}
	return batch
}

// Gap is Count missing batches from FirstBatch.
type Gap struct{ FirstBatch, Count uint64 }

// ListGaps returns the batches that are missing between volumes, in order.
func (a *Archive) ListGaps() (gaps []Gap) {
	nextBatch := uint64(1)
	for _, volume := range a.getVolumes() {
		if nextBatch < volume.firstBatch {
			gaps = append(gaps, Gap{nextBatch, volume.firstBatch - nextBatch})
		}
		nextBatch = volume.syncedBatch.Load() + 1
	}
	return gaps
}

// Append buffers the next batch until Sync.
func (a *Archive) Append(bundle *ledgerrpc.Bundle) { a.findVolume(bundle.Batch()).appendBundle(bundle) }

// Sync makes the appended batches durable. It may be retried after an error.
func (a *Archive) Sync() error {
	volumes := a.getVolumes()
	return volumes[len(volumes)-1].syncLog()
}

// IndexBundle adds the next synced batch to the index of traders. Until then,
// ScanHistory reads that batch for every trader.
func (a *Archive) IndexBundle(bundle *ledgerrpc.Bundle) {
	a.findVolume(bundle.Batch()).index.addTraders(bundle)
}

// WriteIndexes moves the complete index blocks from memory to files.
func (a *Archive) WriteIndexes() error {
	return a.visitVolumes(func(volume *volume) error { return volume.index.writeCompleteBlocks() })
}

// Backfill durably stores and indexes the first batches of a gap. After an error,
// the next call must start with the same batches.
func (a *Archive) Backfill(bundles []*ledgerrpc.Bundle) error {
	volume := a.findVolume(bundles[0].Batch())
	if err := volume.index.writeCompleteBlocks(); err != nil {
		return err
	}
	for _, bundle := range bundles {
		if bundle.Batch() > volume.appendedBatch {
			volume.appendBundle(bundle)
		}
	}
	if err := volume.syncLog(); err != nil {
		return err
	}
	for _, bundle := range bundles {
		volume.index.addTraders(bundle)
	}
	return nil
}

// Read returns a batch from 1 to LastBatch. The error may be a *DamageError.
func (a *Archive) Read(batch uint64) (*ledgerrpc.Bundle, error) {
	return a.findVolume(batch).readBundle(batch)
}

// Repair durably stores a verified copy of a damaged batch.
func (a *Archive) Repair(bundle *ledgerrpc.Bundle) error {
	return storage.WriteFile(a.findVolume(bundle.Batch()).directory, formatName(bundle.Batch(), repairSuffix), bundle.Append(nil))
}

// Close releases the logs.
func (a *Archive) Close() error {
	return a.visitVolumes(func(volume *volume) error { return volume.log.Close() })
}

func (a *Archive) visitVolumes(visit func(*volume) error) (err error) {
	for _, volume := range a.getVolumes() {
		err = errors.Join(err, visit(volume))
	}
	return err
}
