package history

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/platform/storage"
)

// FirstBatch returns the first batch that has not been pruned.
func (s *Store) FirstBatch() uint64 { return s.firstBatch.Load() }

// IsPruned reports whether batch is read from the archive.
func (s *Store) IsPruned(batch uint64) bool { return batch > 0 && batch < s.FirstBatch() }

// Prune deletes the batches below firstBatch, which must be at most LastBatch, and ends the backfill
// of those that are missing. The caller must have verified them in the archive. It may be repeated after an error.
func (s *Store) Prune(firstBatch uint64) error {
	if firstBatch < s.FirstBatch() {
		return nil
	}
	if s.NeedsRescan() {
		return fmt.Errorf("cannot prune the batches before %d: the log had read errors, and may hold batches that this node lacks; restart once it is readable, or let other nodes supply them", firstBatch)
	}
	if s.findVolume(firstBatch).syncedBatch.Load()+1 < firstBatch {
		// The backfill of the rest of the gap needs a volume to extend.
		if err := s.createVolume(firstBatch); err != nil {
			return err
		}
	}
	if err := createMarker(s.directory, formatName(firstBatch, floorSuffix)); err != nil {
		return err
	}
	s.firstBatch.Store(firstBatch)
	volumes := s.getVolumes()
	obsoleteCount := slices.Index(volumes, s.findVolume(firstBatch))
	s.volumes.Store(new(volumes[obsoleteCount:]))
	var err error
	for _, obsolete := range volumes[:obsoleteCount] {
		err = errors.Join(err, obsolete.log.Close())
	}
	return errors.Join(err, s.removeVolumesBefore(volumes[obsoleteCount].firstBatch),
		volumes[obsoleteCount].removeBatchesBefore(firstBatch), removeNumberedFiles(s.directory, floorSuffix, firstBatch))
}

func (s *Store) removeVolumesBefore(batch uint64) error {
	firstBatches, err := listVolumes(s.directory)
	for _, firstBatch := range firstBatches {
		if err != nil || firstBatch >= batch {
			break
		}
		var directory storage.FS
		if directory, err = openVolumeDirectory(s.directory, firstBatch); err == nil {
			err = removeVolumeFiles(directory, math.MaxUint64, math.MaxUint64, math.MaxUint64)
		}
	}
	if err != nil {
		return err
	}
	return removeNumberedFiles(s.directory, volumeSuffix, batch)
}

// removeBatchesBefore keeps the record before batch, so that a volume never becomes empty.
// If its position is unknown, the log's segments stay until the next call.
func (v *volume) removeBatchesBefore(batch uint64) error {
	if batch == v.firstBatch {
		return nil
	}
	block, _ := v.index.splitBatch(batch - 1)
	position, _ := v.index.getPosition(batch - 1)
	return removeVolumeFiles(v.directory, position.Segment, block, batch-1)
}

func removeVolumeFiles(directory storage.FS, firstSegment, firstBlock, firstBatch uint64) error {
	return errors.Join(storage.RemoveSegmentsBefore(directory, firstSegment),
		removeNumberedFiles(directory, indexSuffix, firstBlock), removeNumberedFiles(directory, repairSuffix, firstBatch))
}

// removeNumberedFiles removes the files that have suffix and a number below limit.
func removeNumberedFiles(directory storage.FS, suffix string, limit uint64) error {
	numbers, err := listNumbers(directory, suffix)
	var names []string
	for _, number := range numbers {
		if number < limit {
			names = append(names, formatName(number, suffix))
		}
	}
	if err != nil || len(names) == 0 {
		return err
	}
	return removeFiles(directory, names...)
}

// ReadFirstBatch returns Store.FirstBatch of the store in root.
func ReadFirstBatch(root storage.FS) (uint64, error) {
	floors, err := listNumbers(root, floorSuffix)
	return slices.Max(append(floors, 1)), err
}

// listRetainedVolumes omits the volumes that end before the store's first batch, which it also returns.
func listRetainedVolumes(root storage.FS) (volumeBatches []uint64, firstBatch uint64, err error) {
	if firstBatch, err = ReadFirstBatch(root); err == nil {
		volumeBatches, err = listVolumes(root)
	}
	for len(volumeBatches) > 1 && volumeBatches[1] <= firstBatch {
		volumeBatches = volumeBatches[1:]
	}
	return volumeBatches, firstBatch, err
}
