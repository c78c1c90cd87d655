package history

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// MissingSliceError reports a record that the node stored after it had handed Shard over.
type MissingSliceError struct {
	Batch uint64
	Shard int
}

func (e *MissingSliceError) Error() string {
	return fmt.Sprintf("the record of batch %d has no slice of shard %d", e.Batch, e.Shard)
}

func hasSlice(entry *ledgerrpc.Entry, shard int) bool {
	_, found := slices.BinarySearchFunc(entry.Slices, shard, func(slice ledgerrpc.Slice, shard int) int { return slice.Shard - shard })
	return found
}

// CheckSlices returns a *MissingSliceError unless entry has a slice of each of shards.
func CheckSlices(entry *ledgerrpc.Entry, shards []int) error {
	for _, shard := range shards {
		if !hasSlice(entry, shard) {
			return &MissingSliceError{entry.Batch(), shard}
		}
	}
	return nil
}

// SelectStoredShards returns shards without those that the last record of some volume lacks.
// The node has handed those over, so their history ends before its log does.
func (s *Store) SelectStoredShards(shards []int) []int {
	selected := slices.Clone(shards)
	for _, volume := range s.getVolumes() {
		// A volume may be empty or pruned. The scrub checks every record.
		if entry, err := s.Read(volume.syncedBatch.Load()); err == nil {
			selected = slices.DeleteFunc(selected, func(shard int) bool { return !hasSlice(entry, shard) })
		}
	}
	return selected
}
