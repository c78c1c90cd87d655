package history

import (
	"cmp"
	"errors"

	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// A node that has missed a disaster recovery holds void results of the batches that it skips. DiscardAfter
// removes those at the end of the log. The others stay, and are read as their placeholders.

// findReplacement returns the placeholder that replaces stored, or nil if stored is not void.
func (s *Store) findReplacement(stored *ledgerrpc.Entry) *ledgerrpc.Entry {
	if s.options.FindPlaceholder == nil {
		return nil
	}
	return SelectReplacement(stored, s.options.FindPlaceholder(stored.Batch()))
}

// SelectReplacement returns the shards of placeholder that replace stored. It returns nil if placeholder is nil or stored is not void.
func SelectReplacement(stored, placeholder *ledgerrpc.Entry) *ledgerrpc.Entry {
	if placeholder == nil || placeholder.Certificate.Header == stored.Certificate.Header {
		return nil
	}
	var shards []int
	for _, slice := range stored.Slices {
		shards = append(shards, slice.Shard)
	}
	return placeholder.SelectShards(shards)
}

// replaceVoid returns the result of a read, with the placeholder instead of a void entry.
func (s *Store) replaceVoid(stored *ledgerrpc.Entry, readErr error) (*ledgerrpc.Entry, error) {
	if readErr != nil {
		return nil, readErr
	}
	return cmp.Or(s.findReplacement(stored), stored), nil
}

// EndsWithPlaceholder reports whether the record of LastBatch is intact and is the placeholder of a skipped batch.
func (s *Store) EndsWithPlaceholder() bool {
	batch := s.LastBatch()
	stored, err := s.findVolume(batch).readEntry(batch, new([]byte))
	return err == nil && s.options.FindPlaceholder(batch) != nil && s.findReplacement(stored) == nil
}

// FindUnknownPlaceholders returns the first of the placeholders at the end of the log that no known recovery has, or 0.
func (s *Store) FindUnknownPlaceholders() (firstBatch uint64, err error) {
	var buffer []byte
	for batch := s.LastBatch(); batch >= s.FirstBatch(); batch-- {
		stored, err := s.readFromAnyVolume(batch, &buffer)
		if _, isDamaged := errors.AsType[*DamageError](err); isDamaged && firstBatch != 0 {
			continue
		} else if isDamaged || errors.Is(err, ErrMissing) {
			break
		} else if err != nil {
			return 0, err
		}
		if !stored.Certificate.IsPlaceholder() || s.options.FindPlaceholder(batch) != nil && s.findReplacement(stored) == nil {
			break
		}
		firstBatch = batch
	}
	return firstBatch, nil
}
