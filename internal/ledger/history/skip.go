package history

import (
	"math"

	"kiwara.example/kiwara/internal/platform/storage"
)

// Skip is Prune for batches that the caller has not verified in the archive. GetUnverifiedBatch reports them.
func (s *Store) Skip(firstBatch uint64) error {
	if firstBatch > s.FirstBatch() && s.GetUnverifiedBatch() == 0 {
		if err := createMarker(s.directory, formatName(s.FirstBatch(), skippedSuffix)); err != nil {
			return err
		}
		s.unverifiedBatch.Store(s.FirstBatch())
	}
	return s.Prune(firstBatch)
}

// GetUnverifiedBatch returns the first batch that Skip has left out and nobody has verified in the archive since, or 0.
func (s *Store) GetUnverifiedBatch() uint64 { return s.unverifiedBatch.Load() }

// MarkVerifiedBefore durably records that the archive has every skipped batch below nextBatch. It must not overlap Prune.
func (s *Store) MarkVerifiedBefore(nextBatch uint64) error {
	limit := nextBatch
	if nextBatch >= s.FirstBatch() {
		nextBatch, limit = 0, math.MaxUint64
	} else if err := createMarker(s.directory, formatName(nextBatch, skippedSuffix)); err != nil {
		return err
	}
	if err := removeNumberedFiles(s.directory, skippedSuffix, limit); err != nil {
		return err
	}
	s.unverifiedBatch.Store(nextBatch)
	return nil
}

func readUnverifiedBatch(root storage.FS) (uint64, error) {
	batches, err := listNumbers(root, skippedSuffix)
	if len(batches) == 0 {
		return 0, err
	}
	return batches[0], err
}
