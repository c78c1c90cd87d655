package archive

import (
	"errors"
	"slices"

	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
)

// uploader extends each shard's segments in one store. The store's progress objects are its only durable state.
type uploader struct {
	*Config
	worker   *archiving.Worker
	store    objectstore.Store
	progress Progress
	// objects holds each shard's latest segment. The uploaders share it, so that a segment is built once.
	objects map[int]*objectstore.Object
	// archivedBatches holds each shard's progress object as it was last read.
	archivedBatches map[int]uint64
	// lastShardIndex makes the shards alternate, so that one that fails blocks no other.
	lastShardIndex int
	// amendmentCount is the number of live amendments that this process has found in the store or uploaded.
	amendmentCount int
}

// computeDelayBatches spreads the shards' uploads over half a segment. A later replica acts
// only if the earlier ones have not done so by its turn.
func (u *uploader) computeDelayBatches(shard int) uint64 {
	shardCount, replica := u.Network.Parameters.ShardCount, max(0, slices.Index(u.Network.PlacementAt(u.progress.SettledBatch).Hosts[shard], u.Index))
	return CountSegmentBatches(u.Network) * uint64(4*shard+replica*shardCount) / uint64(8*shardCount)
}

func (u *uploader) startUpload() {
	if !u.worker.IsAvailable() || u.startAmendmentUpload() {
		return
	}
	for range u.progress.Shards {
		u.lastShardIndex = (u.lastShardIndex + 1) % len(u.progress.Shards)
		shard := u.progress.Shards[u.lastShardIndex]
		archivedBatch, isKnown := u.archivedBatches[shard]
		id := findSegment(u.Network, shard, archivedBatch+1)
		if isDue := id.getLastBatch()+u.computeDelayBatches(shard) <= u.progress.SettledBatch; isDue || !isKnown {
			u.extendShard(id, isDue)
			return
		}
	}
}

// extendShard reads the shard's progress, and uploads the segment id if that is the next one and isDue.
func (u *uploader) extendShard(id segmentID, isDue bool) {
	if cached := u.objects[id.shard]; cached == nil || cached.Name != id.formatName() {
		u.objects[id.shard] = u.newSegmentObject(id)
	}
	var archivedBatch uint64
	object := u.objects[id.shard]
	u.worker.Run(func() (err error) {
		if archivedBatch, err = readProgress(u.store, id.shard); err != nil || !isDue || archivedBatch+1 != id.firstBatch {
			return err
		}
		archivedBatch = id.getLastBatch()
		return u.uploadSegment(id, object)
	}, func(err error) {
		if err == nil {
			// A store whose progress has gone back has been replaced or is being repaired.
			if archivedBatch < u.archivedBatches[id.shard] {
				u.amendmentCount = 0
			}
			u.archivedBatches[id.shard] = archivedBatch
			u.startUpload()
		}
	})
}

func (u *uploader) uploadSegment(id segmentID, object *objectstore.Object) error {
	if err := u.checkPredecessor(u.store, id); err != nil {
		return err
	}
	err := object.Replicate(u.store)
	if errors.Is(err, objectstore.ErrNoSource) && !storage.IsUnavailable(err) && u.hasLostBatch(id) {
		return u.store.Put(formatProgressName(id.shard), encodeProgress(id.getLastBatch()))
	} else if err != nil {
		return err
	}
	if id.getSummaryOffset() == summarySegmentCount-1 {
		if err := u.uploadSummary(u.store, id); err != nil {
			u.Environment.Logger().Warn("skipped a summary, which slows searches of its batches", "object", id.formatSummaryName(), "store", u.store.String(), "error", err)
		}
	}
	u.Environment.Metrics().AddCounter("archived_segments", 1)
	return u.store.Put(formatProgressName(id.shard), encodeProgress(id.getLastBatch()))
}
