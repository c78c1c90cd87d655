package archive

import (
	"path"
	"slices"
)

// ListMissingSegments returns the increasing first batches, up to lastBatch, of the segments that no store has for some shard.
func (r *Reader) ListMissingSegments(lastBatch uint64) (firstBatches []uint64, err error) {
	for shard := range r.shards {
		names, err := r.stores.List(path.Dir(formatProgressName(shard)))
		if err != nil {
			return nil, err
		}
		for id := findSegment(r.network, shard, 1); id.firstBatch <= lastBatch; id.firstBatch += id.batchCount {
			if _, exists := slices.BinarySearch(names, path.Base(id.formatName())); !exists {
				firstBatches = append(firstBatches, id.firstBatch)
			}
		}
	}
	slices.Sort(firstBatches)
	return slices.Compact(firstBatches), nil
}
