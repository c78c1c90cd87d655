package archive

import (
	"cmp"
	"fmt"
	"path"
	"slices"

	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// maxVerifiedShards bounds the segments that ListMissingSegments holds in memory.
const maxVerifiedShards = 8

// ListMissingSegments returns the increasing first batches, up to lastBatch, of the segments that no store has for some shard.
// With verifiesContent it reads every segment, and a damaged copy does not count.
func (r *Reader) ListMissingSegments(lastBatch uint64, verifiesContent bool) ([]uint64, error) {
	firstBatches, failures := make([][]uint64, len(r.shards)), make([]error, len(r.shards))
	parallel.Run(len(r.shards), maxVerifiedShards, func(shard int) {
		firstBatches[shard], failures[shard] = r.listMissingShardSegments(shard, lastBatch, verifiesContent)
	})
	if err := cmp.Or(failures...); err != nil {
		return nil, err
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(firstBatches...)))), nil
}

func (r *Reader) listMissingShardSegments(shard int, lastBatch uint64, verifiesContent bool) (firstBatches []uint64, err error) {
	names, err := r.stores.List(path.Dir(formatProgressName(shard)))
	if err != nil {
		return nil, err
	}
	for id := findSegment(r.network, shard, 1); id.firstBatch <= lastBatch; id.firstBatch += id.batchCount {
		_, exists := slices.BinarySearch(names, path.Base(id.formatName()))
		if exists && verifiesContent {
			err := r.verifyAnyCopy(id)
			if storage.IsUnavailable(err) {
				return nil, err
			}
			exists = err == nil
		}
		if !exists {
			firstBatches = append(firstBatches, id.firstBatch)
		}
	}
	return firstBatches, nil
}

// VerifyBatches reads each segment of shard that has one of batches, and returns an error unless a store has an intact copy.
func (r *Reader) VerifyBatches(shard int, batches ledgerrpc.BatchRanges) error {
	for batches != nil {
		id := findSegment(r.network, shard, batches[0].First)
		if err := r.verifyAnyCopy(id); err != nil {
			return fmt.Errorf("no store returns an intact copy of the batches %d to %d: %w", id.firstBatch, id.getLastBatch(), err)
		}
		batches = batches.Subtract(id.listBatches())
	}
	return nil
}

func (r *Reader) verifyAnyCopy(id segmentID) error {
	_, err := objectstore.ReadValid(r.stores, id.formatName(), func(content []byte) (struct{}, error) {
		return struct{}{}, verifySegment(r.network, id, content)
	})
	return err
}
