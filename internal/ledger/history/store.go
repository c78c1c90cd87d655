// Package history stores a ledger node's batches and finds them again.
//
// A store is a sequence of volumes, each of consecutive batches. The first
// starts at batch 1 and is in the store's own directory. A node that skips
// ahead to batch N starts another, in the subdirectory N, which the empty file
// N.volume registers. Backfill then extends the previous volume up to it,
// or starts one in between, after batches that no other node supplies.
//
// A volume has three kinds of files:
//
//   - *.log: a storage.Log with one record per batch. A record is a ledgerrpc.Entry
//     with the certificate and every hosted shard's slice and path, so it can be
//     verified and served to a sibling as it is.
//   - *.index: for each block of 256 batches, the records' positions and, for each
//     trader, its batches and the range of its client order IDs. It is derived from the log.
//   - *.repair: a copy, fetched from siblings, of a batch that became unreadable.
//
// The empty file N.floor says that the batches before N are pruned. An Archive serves those.
// The empty file N.skipped says that the pruned batches from N are not yet verified in the archive.
// The empty file N.rescan says that a volume's log had read errors, so the next Open reads it from index block N.
//
// Three sequences of calls may run concurrently: Append, Sync, IsRolloverDue and RollOver; IndexEntry;
// and UpdateIndex, WriteIndexes, RebuildIndex, Repair, Backfill, Prune and CancelRescan. StartVolume must overlap
// none of them. The other methods are always safe.
package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// ErrMissing is wrapped by the error for a batch that is not yet backfilled, or is pruned.
var ErrMissing = errors.New("the batch is not stored locally")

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

// Options configures a Store.
type Options struct {
	FillRandom func([]byte)
	// Archive may be nil if the store is never pruned.
	Archive Archive
	// SegmentBytes, if not 0, replaces the size of a log file, which is the unit of deletion.
	SegmentBytes int64
	// RecentBatchCount bounds the appended batches that stay in memory for ScanHistory and ReadShards.
	RecentBatchCount int
	// FindPlaceholder, if not nil, is ledgerrpc.FindPlaceholder. Reads then return no void result.
	FindPlaceholder func(batch uint64) *ledgerrpc.Entry
	// FindRecovery, if not nil, is protocol.Network.FindRecovery. ScanHistory then reads no skipped batch.
	FindRecovery func(batch uint64) *protocol.Recovery
}

// Store is the stored history of one ledger node.
type Store struct {
	directory  storage.FS
	options    Options
	firstBatch atomic.Uint64
	// unverifiedBatch is the result of GetUnverifiedBatch.
	unverifiedBatch atomic.Uint64
	// volumes points to an immutable list in batch order.
	volumes atomic.Pointer[[]*volume]
	recent  recentBatches
}

// Open opens or creates the store in directory. It keeps every intact record:
// one that follows a damaged record may be the last copy of its batch.
func Open(directory storage.FS, options Options) (*Store, error) {
	store := &Store{directory: directory, options: options, recent: recentBatches{maxCount: options.RecentBatchCount}}
	store.volumes.Store(&[]*volume{})
	firstBatches, firstRetainedBatch, err := listRetainedVolumes(directory)
	if err != nil {
		return nil, err
	}
	if firstRetainedBatch > 1 && options.Archive == nil {
		return nil, fmt.Errorf("the batches before %d are pruned, so archive.stores must name the stores that hold them", firstRetainedBatch)
	}
	unverifiedBatch, err := readUnverifiedBatch(directory)
	if err != nil {
		return nil, err
	}
	store.firstBatch.Store(firstRetainedBatch)
	store.unverifiedBatch.Store(unverifiedBatch)
	for _, firstBatch := range firstBatches {
		if err := store.addVolume(firstBatch); err != nil {
			return nil, errors.Join(err, store.Close())
		}
	}
	if err := store.copyOverlap(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

func (s *Store) addVolume(firstBatch uint64) error {
	directory, err := openVolumeDirectory(s.directory, firstBatch)
	if err != nil {
		return err
	}
	options := storage.LogOptions{SegmentBytes: cmp.Or(s.options.SegmentBytes, segmentBytes), FillRandom: s.options.FillRandom, SkipDamage: true}
	// An archiver reads every batch back.
	options.BypassCache = s.options.RecentBatchCount > 0 && s.options.Archive == nil
	opened := &volume{directory: directory, firstBatch: firstBatch, options: options}
	if err = opened.open(s.FirstBatch()); err == nil {
		volumes := append(slices.Clone(s.getVolumes()), opened)
		slices.SortFunc(volumes, func(a, b *volume) int { return cmp.Compare(a.firstBatch, b.firstBatch) })
		s.volumes.Store(&volumes)
	}
	return err
}

func (s *Store) createVolume(firstBatch uint64) error {
	if err := createMarker(s.directory, formatName(firstBatch, volumeSuffix)); err != nil {
		return err
	}
	return s.addVolume(firstBatch)
}

// StartVolume makes firstBatch the next batch to Append, unless the store has
// reached it already. It may be repeated after an error.
func (s *Store) StartVolume(firstBatch uint64) error {
	if firstBatch <= s.LastBatch()+1 {
		return nil
	}
	return s.createVolume(firstBatch)
}

func (s *Store) getVolumes() []*volume { return *s.volumes.Load() }

// findVolume returns the volume that holds batch or will hold it.
func (s *Store) findVolume(batch uint64) *volume {
	volumes := s.getVolumes()
	for len(volumes) > 1 && volumes[1].firstBatch <= batch {
		volumes = volumes[1:]
	}
	return volumes[0]
}

// LastBatch returns the batch before the first one that is still to be synced.
func (s *Store) LastBatch() (batch uint64) {
	for _, volume := range s.getVolumes() {
		batch = volume.syncedBatch.Load()
	}
	return batch
}

// Gap is Count missing batches from FirstBatch.
type Gap struct{ FirstBatch, Count uint64 }

// Contains reports whether batch is in g.
func (g Gap) Contains(batch uint64) bool {
	return batch >= g.FirstBatch && batch < g.FirstBatch+g.Count
}

// ListGaps returns the batches that are missing between volumes, in order.
func (s *Store) ListGaps() (gaps []Gap) {
	volumes := s.getVolumes()
	nextBatch := volumes[0].firstBatch
	for _, volume := range volumes {
		if nextBatch < volume.firstBatch {
			gaps = append(gaps, Gap{nextBatch, volume.firstBatch - nextBatch})
		}
		nextBatch = volume.syncedBatch.Load() + 1
	}
	return gaps
}

// Append buffers the next batch until Sync. It may retain entry, which must not be modified.
func (s *Store) Append(entry *ledgerrpc.Entry) {
	s.findVolume(entry.Batch()).appendEntry(entry)
	s.recent.addEntry(entry)
}

// Sync makes the appended batches durable. It may be retried after an error.
func (s *Store) Sync() error { return s.getLastVolume().syncLog() }

// IsRolloverDue is storage.Log.IsRolloverDue.
func (s *Store) IsRolloverDue() bool { return s.getLastVolume().log.IsRolloverDue() }

// RollOver is storage.Log.RollOver.
func (s *Store) RollOver() error { return s.getLastVolume().log.RollOver() }

func (s *Store) getLastVolume() *volume {
	volumes := s.getVolumes()
	return volumes[len(volumes)-1]
}

// IndexEntry adds the next synced batch to the index of traders. Until then,
// ScanHistory reads that batch for every trader.
func (s *Store) IndexEntry(input *IndexInput) {
	s.findVolume(input.batch).index.addTraders(input)
}

// NeedsIndexUpdate reports whether the index lacks a batch up to lastBatch, or has a block to write.
func (s *Store) NeedsIndexUpdate(lastBatch uint64) bool {
	return slices.ContainsFunc(s.getVolumes(), func(volume *volume) bool {
		return volume.index.getIndexedBatch() < min(lastBatch, volume.syncedBatch.Load()) || volume.index.hasCompleteBlock()
	})
}

// HasLongIndexBacklog reports whether the index lacks more batches up to lastBatch than Open leaves for a quick start,
// as after the installation of a recovery plan. No later batch is indexed before them.
func (s *Store) HasLongIndexBacklog(lastBatch uint64) bool {
	const maxStartBacklog = 2 * blockBatches
	return slices.ContainsFunc(s.getVolumes(), func(volume *volume) bool {
		return volume.index.getIndexedBatch()+maxStartBacklog < min(lastBatch, volume.syncedBatch.Load())
	})
}

// UpdateIndex indexes some of the batches that Open has left unindexed for a quick start, and calls WriteIndexes.
func (s *Store) UpdateIndex() error {
	const stepBatches = 8
	return errors.Join(s.visitVolumes(func(volume *volume) error { return volume.indexBacklog(s.FirstBatch(), stepBatches) }), s.WriteIndexes())
}

// WriteIndexes moves the complete index blocks from memory to files.
func (s *Store) WriteIndexes() error {
	return s.visitVolumes(func(volume *volume) error { return volume.index.writeCompleteBlocks() })
}

// Backfill durably stores and indexes consecutive batches of a gap. Unless they are its first,
// they start a volume. After an error, the next call for that gap must start with the same batches.
func (s *Store) Backfill(entries []*ledgerrpc.Entry) error {
	// The gap may have been pruned since the entries were fetched.
	for len(entries) > 0 && entries[0].Batch() < s.getVolumes()[0].firstBatch {
		entries = entries[1:]
	}
	if len(entries) == 0 {
		return nil
	}
	if firstBatch := entries[0].Batch(); firstBatch > s.findVolume(firstBatch).appendedBatch+1 {
		if firstBatch <= s.FirstBatch() {
			return nil // Open would omit the previous volume, which may have unread records.
		} else if err := s.createVolume(firstBatch); err != nil {
			return err
		}
	}
	volume := s.findVolume(entries[0].Batch())
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry *ledgerrpc.Entry) bool { return s.findVolume(entry.Batch()) != volume })
	if err := volume.index.writeCompleteBlocks(); err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Batch() > volume.appendedBatch {
			volume.appendEntry(entry)
		}
	}
	if err := volume.syncLog(); err != nil {
		return err
	}
	for _, entry := range entries {
		volume.index.addTraders(CollectIndexInput(entry))
	}
	return nil
}

// Read returns a batch from FirstBatch to LastBatch. The error may be a *DamageError.
func (s *Store) Read(batch uint64) (*ledgerrpc.Entry, error) { return s.readInto(new([]byte), batch) }

// readInto is Read for an entry whose slices are valid only until buffer is used again.
func (s *Store) readInto(buffer *[]byte, batch uint64) (*ledgerrpc.Entry, error) {
	if batch >= s.FirstBatch() {
		// A read that overlaps Prune has found no damage.
		if entry, err := s.readFromAnyVolume(batch, buffer); err == nil || batch >= s.FirstBatch() {
			return s.replaceVoid(entry, err)
		}
	}
	return nil, fmt.Errorf("batch %d: %w", batch, ErrMissing)
}

// Repair durably stores a verified copy of a damaged batch.
func (s *Store) Repair(entry *ledgerrpc.Entry) error {
	if entry.Batch() < s.FirstBatch() {
		return nil
	}
	return storage.WriteFile(s.findVolume(entry.Batch()).directory, formatName(entry.Batch(), repairSuffix), entry.Append(nil))
}

// Close releases the logs.
func (s *Store) Close() error {
	return s.visitVolumes(func(volume *volume) error { return volume.log.Close() })
}

func (s *Store) visitVolumes(visit func(*volume) error) (err error) {
	for _, volume := range s.getVolumes() {
		err = errors.Join(err, visit(volume))
	}
	return err
}
