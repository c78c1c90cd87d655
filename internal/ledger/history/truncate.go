package history

import (
	"cmp"
	"errors"
	"fmt"
)

// DiscardAfter durably removes the batches after lastBatch, and closes s. Nothing else may use s meanwhile.
func (s *Store) DiscardAfter(lastBatch uint64) error {
	if s.LastBatch() <= lastBatch {
		return s.Close()
	}
	return errors.Join(s.truncateLog(lastBatch), s.Close())
}

func (s *Store) truncateLog(lastBatch uint64) error {
	volume := s.findVolume(s.LastBatch() + 1)
	if volume.firstBatch > lastBatch+1 || s.FirstBatch() > lastBatch+1 {
		return fmt.Errorf("the log resumes at batch %d, so it cannot end at batch %d", max(volume.firstBatch, s.FirstBatch()), lastBatch)
	}
	position, err := volume.index.getPosition(lastBatch + 1)
	if err != nil || position.Segment == 0 {
		return cmp.Or(err, fmt.Errorf("the record of batch %d is damaged", lastBatch+1))
	}
	return volume.log.Truncate(position)
}
