package archive

import (
	"errors"
	"time"

	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Progress is what an Archiver needs to know about its node.
type Progress struct {
	Shards []int
	// SettledBatch is the last settled batch in the history.
	SettledBatch uint64
	// SnapshotBatch is that of the oldest snapshot from which a restart may replay the history.
	SnapshotBatch uint64
}

// Archiver uploads and prunes one history. Call its methods on the event loop.
// Each store has its own queue, so a slow one delays only its own uploads, and pruning.
type Archiver struct {
	uploaders []*uploader
	pruner    *pruner
	handover  handover
}

// New returns an Archiver, which does nothing if config has no stores.
func New(config Config) *Archiver {
	archiver, objects := &Archiver{}, map[int]*objectstore.Object{}
	archiver.handover = handover{Config: &config, confirmed: map[int]ledgerrpc.BatchRanges{}}
	for _, store := range config.Stores {
		archiver.uploaders = append(archiver.uploaders, &uploader{
			Config: &config, worker: config.newWorker(), store: store, objects: objects, archivedBatches: map[int]uint64{},
		})
	}
	if config.RetainedBatches > 0 && len(config.Stores) >= MinPruningStoreCount {
		archiver.pruner = &pruner{Config: &config, worker: config.newWorker(), skipWorker: config.newWorker()}
	}
	return archiver
}

// newWorker retries several times per segment.
func (c *Config) newWorker() *archiving.Worker {
	return archiving.NewWorker(c.Environment, time.Duration(CountSegmentBatches(c.Network))*c.Network.Parameters.BatchInterval()/16)
}

// Advance starts the work that is due. It must be called once per batch interval.
func (a *Archiver) Advance(progress Progress) {
	for _, uploader := range a.uploaders {
		uploader.progress = progress
		uploader.startUpload()
	}
	if a.pruner != nil {
		a.pruner.progress, a.pruner.archivedBatch = progress, a.Status().ArchivedBatch
		a.pruner.startCheck()
		a.pruner.startSkipCheck()
	}
}

// Status returns nil if there are no stores.
func (a *Archiver) Status() *archiving.Status {
	if len(a.uploaders) == 0 {
		return nil
	}
	err := a.handover.getError()
	if a.pruner != nil {
		err = errors.Join(err, a.pruner.worker.Err(), a.pruner.skipWorker.Err())
	}
	archivedBatch := a.uploaders[0].progress.SettledBatch
	for _, uploader := range a.uploaders {
		err = errors.Join(err, uploader.worker.GetStoreError(uploader.store))
		for _, shard := range uploader.progress.Shards {
			archivedBatch = min(archivedBatch, uploader.archivedBatches[shard])
		}
	}
	return archiving.NewStatus(archivedBatch, err)
}
