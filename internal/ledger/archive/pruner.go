package archive

import (
	"fmt"

	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/platform/objectstore"
)

// MinPruningStoreCount is the number of independent stores that pruning requires.
const MinPruningStoreCount = 2

// pruner deletes the oldest segment of the history directly after it has read every hosted shard's part
// of it back from every store. An earlier upload proves nothing, because the object may have been lost since.
type pruner struct {
	*Config
	worker   *archiving.Worker
	progress Progress
	// archivedBatch is the lowest of the progress objects of all stores and shards.
	archivedBatch uint64
	isDeleting    bool
}

func (p *pruner) startCheck() {
	if !p.worker.IsAvailable() || p.isDeleting || len(p.progress.Shards) == 0 {
		return
	}
	lastBatch, firstBatch, shards := p.History.LastBatch(), p.History.FirstBatch(), p.progress.Shards
	limit := min(lastBatch-min(lastBatch, p.RetainedBatches), p.progress.SnapshotBatch, p.archivedBatch)
	if gaps := p.History.ListGaps(); len(gaps) > 0 && gaps[0].FirstBatch == firstBatch {
		// The node has no copy of these batches, so it skips their backfill and deletes nothing.
		if next := findSegment(p.Network, 0, min(limit+1, firstBatch+gaps[0].Count)); next.firstBatch > firstBatch {
			p.deleteBefore(next.firstBatch)
			return
		}
	}
	if segmentEnd := findSegment(p.Network, 0, firstBatch).getLastBatch(); segmentEnd <= limit {
		p.worker.Run(func() error { return p.readBack(shards, firstBatch) }, func(err error) {
			if err == nil {
				p.deleteBefore(segmentEnd + 1)
			}
		})
	}
}

// readBack replaces a copy that is missing or corrupt.
func (p *pruner) readBack(shards []int, batch uint64) error {
	for _, shard := range shards {
		object := p.newSegmentObject(findSegment(p.Network, shard, batch))
		for _, store := range p.Stores {
			if err := object.Replicate(store); err != nil {
				return err
			}
		}
	}
	return objectstore.CheckIndependence(p.Stores, fmt.Sprintf("probes/ledger-%d-%d", p.Index, shards[0]))
}

func (p *pruner) deleteBefore(batch uint64) {
	var err error
	p.isDeleting = true
	p.FileQueue.Run(func() { err = p.History.Prune(batch) }, func() {
		if p.isDeleting = false; err != nil {
			p.worker.RecordResult(fmt.Errorf("delete the batches before %d: %w", batch, err))
			return
		}
		p.Environment.Metrics().AddCounter("ledger_prunings", 1)
		p.startCheck()
	})
}
