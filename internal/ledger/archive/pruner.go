package archive

import (
	"fmt"

	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/platform/objectstore"
)

// MinPruningStoreCount is the number of independent stores that pruning requires.
const MinPruningStoreCount = 2

// maxSkippedSegments bounds the segments without a local copy that one task verifies.
const maxSkippedSegments = 64

// pruner deletes the oldest segment of the history directly after it has read every hosted shard's part
// of it back from every store. An earlier upload proves nothing, because the object may have been lost since.
// The same check precedes skipping the backfill of a segment, because the siblings may then delete their copies.
type pruner struct {
	*Config
	// worker prunes, and skipWorker verifies what history.Store.Skip has left out.
	worker, skipWorker *archiving.Worker
	progress           Progress
	// archivedBatch is the lowest of the progress objects of all stores and shards.
	archivedBatch          uint64
	isDeleting, isClearing bool
}

func (p *pruner) startCheck() {
	if !p.worker.IsAvailable() || p.isDeleting || len(p.progress.Shards) == 0 {
		return
	}
	lastBatch, firstBatch, shards := p.History.LastBatch(), p.History.FirstBatch(), p.progress.Shards
	limit := min(lastBatch-min(lastBatch, p.RetainedBatches), p.progress.SnapshotBatch, p.archivedBatch)
	checkedBatch := findSegment(p.Network, 0, firstBatch).getLastBatch()
	if checkedBatch > limit {
		return
	}
	// Each deletion inside a gap creates a volume, so one task takes several such segments.
	if gaps := p.History.ListGaps(); len(gaps) > 0 && gaps[0].FirstBatch <= checkedBatch+1 {
		checkedBatch = max(checkedBatch, min(limit, gaps[0].FirstBatch+gaps[0].Count-1))
	}
	var nextBatch uint64
	p.worker.Run(func() (err error) {
		nextBatch, err = p.readBackRange(firstBatch, checkedBatch, func(batch uint64) error { return p.readBack(shards, batch) })
		return err
	}, func(error) {
		if nextBatch > firstBatch {
			p.deleteBefore(nextBatch)
		}
	})
}

// readBackRange calls readBack for the segments that lie between firstBatch and lastBatch, up to
// maxSkippedSegments or the first error. It returns the batch after those for which it has succeeded.
func (p *pruner) readBackRange(firstBatch, lastBatch uint64, readBack func(batch uint64) error) (uint64, error) {
	for range maxSkippedSegments {
		segmentEnd := findSegment(p.Network, 0, firstBatch).getLastBatch()
		if segmentEnd > lastBatch {
			break
		}
		if err := readBack(firstBatch); err != nil {
			return firstBatch, err
		}
		firstBatch = segmentEnd + 1
	}
	return firstBatch, nil
}

// readBack passes a segment in whose middle the history starts. Only a plan that has lost its first batches
// causes that, so it can never be archived, and history.Store.GetUnverifiedBatch covers it.
func (p *pruner) readBack(shards []int, batch uint64) error {
	id := findSegment(p.Network, 0, batch)
	if id.firstBatch < batch && p.hasLostBatch(id) {
		return nil
	}
	return p.verifyCopies(shards, batch, fmt.Sprintf("probes/ledger-%d-%d", p.Index, shards[0]))
}

// verifyCopies replaces a copy that is missing, corrupt or not certified. Concurrent calls need different values of probeName.
func (p *pruner) verifyCopies(shards []int, batch uint64, probeName string) error {
	checker := p.newRecordChecker()
	for _, shard := range shards {
		object := checker.newCheckedObject(findSegment(p.Network, shard, batch))
		for _, store := range p.Stores {
			if err := object.Replicate(store); err != nil {
				return err
			}
		}
	}
	return objectstore.CheckIndependence(p.Stores, probeName)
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

// startSkipCheck verifies the next segments that were skipped without a check.
func (p *pruner) startSkipCheck() {
	firstBatch, shards := p.History.GetUnverifiedBatch(), p.progress.Shards
	if firstBatch == 0 || !p.skipWorker.IsAvailable() || p.isClearing || len(shards) == 0 {
		return
	}
	probeName := fmt.Sprintf("probes/ledger-%d-%d-skipped", p.Index, shards[0])
	var nextBatch uint64
	p.skipWorker.Run(func() (err error) {
		nextBatch, err = p.readBackRange(firstBatch, p.History.FirstBatch()-1, func(batch uint64) error { return p.verifyCopies(shards, batch, probeName) })
		return err
	}, func(err error) {
		if err == nil || nextBatch > firstBatch {
			p.clearUnverified(nextBatch)
		}
	})
}

func (p *pruner) clearUnverified(nextBatch uint64) {
	var err error
	p.isClearing = true
	p.FileQueue.Run(func() { err = p.History.MarkVerifiedBefore(nextBatch) }, func() {
		p.isClearing = false
		if err != nil {
			p.skipWorker.RecordResult(fmt.Errorf("record that the batches before %d are verified: %w", nextBatch, err))
		}
	})
}
