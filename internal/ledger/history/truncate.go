package history

import (
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/platform/storage"
)

// DiscardAfter durably removes the batches after lastBatch, and closes s. Nothing else may use s meanwhile.
func (s *Store) DiscardAfter(lastBatch uint64) error {
	if s.LastBatch() <= lastBatch {
		return s.Close()
	}
	volume, position, err := s.findTruncation(lastBatch)
	if err == nil {
		err = s.truncateOverlap(volume, lastBatch)
	}
	if err == nil {
		err = volume.log.Truncate(position)
	}
	return errors.Join(err, s.Close())
}

// truncateOverlap removes the batches after lastBatch from the volumes other than last, so that Open does not copy them back.
func (s *Store) truncateOverlap(last *volume, lastBatch uint64) error {
	return s.visitVolumes(func(other *volume) error {
		for batch := lastBatch + 1; other != last && other.hasBatch(batch); batch++ {
			if position, err := other.index.getPosition(batch); err != nil {
				return err
			} else if position != (storage.Position{}) {
				return other.log.Truncate(position)
			}
		}
		return nil
	})
}

// CheckDiscard returns an error if DiscardAfter cannot make the log end at lastBatch.
func (s *Store) CheckDiscard(lastBatch uint64) (err error) {
	if s.LastBatch() > lastBatch {
		_, _, err = s.findTruncation(lastBatch)
	}
	return err
}

func (s *Store) findTruncation(lastBatch uint64) (*volume, storage.Position, error) {
	volume := s.findVolume(s.LastBatch() + 1)
	if volume.firstBatch > lastBatch+1 || s.FirstBatch() > lastBatch+1 {
		return nil, storage.Position{}, fmt.Errorf("the log resumes at batch %d, so it cannot end at batch %d", max(volume.firstBatch, s.FirstBatch()), lastBatch)
	}
	position, err := volume.index.getPosition(lastBatch + 1)
	if err == nil && position.Segment == 0 {
		err = fmt.Errorf("the record of batch %d is damaged", lastBatch+1)
	}
	return volume, position, err
}
