package history

import (
	"errors"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// A log with read errors may seem to end early. The node then fetches batches that it already has, and stores them
// in later segments or in a later volume. Once the errors end, the earlier records may be the only ones of the last batches.

// copySyncBatches bounds the records that copyOverlap buffers.
const copySyncBatches = 32

// copyOverlap extends each volume with the later batches that earlier volumes hold, up to the
// start of the next volume. It skips damaged batches, which readFromAnyVolume and Repair cover.
func (s *Store) copyOverlap() error {
	volumes, lastBatch := s.getVolumes(), uint64(0)
	for index, target := range volumes {
		limit := lastBatch
		if index+1 < len(volumes) {
			limit = min(limit, volumes[index+1].firstBatch-1)
		}
		if err := s.extendVolume(target, limit); err != nil {
			return err
		}
		lastBatch = max(lastBatch, target.appendedBatch)
	}
	return nil
}

func (s *Store) extendVolume(target *volume, lastBatch uint64) error {
	for batch := target.appendedBatch + 1; batch <= lastBatch; batch++ {
		entry, err := s.readFromAnyVolume(batch, new([]byte))
		if _, isDamaged := errors.AsType[*DamageError](err); isDamaged || errors.Is(err, ErrMissing) {
			continue
		} else if err != nil {
			return err
		} else if s.findReplacement(entry) != nil {
			break // Void results are not copied.
		}
		for skipped := target.appendedBatch + 1; skipped < batch; skipped++ {
			target.index.addPosition(skipped, storage.Position{})
		}
		if target.appendEntry(entry); batch%copySyncBatches == 0 {
			if err := target.syncLog(); err != nil {
				return err
			}
		}
	}
	return target.syncLog()
}

// readFromAnyVolume falls back to the earlier volumes that overlap the volume of batch.
func (s *Store) readFromAnyVolume(batch uint64, buffer *[]byte) (*ledgerrpc.Entry, error) {
	owner := s.findVolume(batch)
	entry, err := owner.readEntry(batch, buffer)
	if err == nil {
		return entry, nil
	}
	for _, other := range s.getVolumes() {
		if other == owner || !other.hasBatch(batch) {
			continue
		}
		if entry, otherErr := other.readEntry(batch, buffer); otherErr == nil || storage.IsUnavailable(otherErr) {
			return entry, otherErr
		}
	}
	return nil, err
}

// updateRescan follows a scan from startBlock. After read errors it makes the next scan start there too,
// because the index files that are written meanwhile may point past the unread records.
func (v *volume) updateRescan(startBlock uint64) error {
	if v.log.CountReadErrors() == 0 {
		return v.cancelRescan()
	}
	v.needsRescan.Store(true)
	return createMarker(v.directory, formatName(startBlock, rescanSuffix))
}

func (v *volume) cancelRescan() error {
	if !v.needsRescan.Load() {
		return nil
	}
	err := removeNumberedFiles(v.directory, rescanSuffix, math.MaxUint64)
	v.needsRescan.Store(err != nil)
	return err
}

// NeedsRescan reports whether Open had read errors, so that a log may hold batches that the store lacks. Prune fails meanwhile.
func (s *Store) NeedsRescan() bool {
	return slices.ContainsFunc(s.getVolumes(), func(volume *volume) bool { return volume.needsRescan.Load() })
}

// CancelRescan durably records that the store needs none of the records that Open could not read.
func (s *Store) CancelRescan() error { return s.visitVolumes((*volume).cancelRescan) }
