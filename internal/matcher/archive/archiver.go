package archive

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// The defaults of a Policy.
const (
	DefaultSnapshotStride = 2
	DefaultMaxSpoolBytes  = 16 << 30
)

// maxSpoolDelays bounds, in spool delays, how long an upload that gives EIO keeps the logs from being pruned.
const maxSpoolDelays = 3

// Policy says what a matcher archives. Without Stores it archives nothing.
type Policy struct {
	Stores []objectstore.Store
	// SnapshotStride selects every nth snapshot.
	SnapshotStride uint64
	// MaxSpoolBytes bounds the objects that wait on the matcher's disk for a store, except the inputs that no store has.
	MaxSpoolBytes int64
	// MeasureDisk returns the available and the total size of the matcher's disk, or zeros if they are unknown. It may block, or be nil.
	MeasureDisk func() (freeBytes, totalBytes int64)
}

// Config describes a matcher to its Archiver.
type Config struct {
	Policy
	Environment node.Environment
	Network     *protocol.Network
	Index       int
	FS          storage.FS
	Logs        *store.Store
}

// upload is an object that some store lacks.
type upload struct {
	object *objectstore.Object
	// inputs is zero unless the object is a segment.
	inputs Range
	// isStored is indexed by store.
	isStored []bool
	// pinnedBatch is the first batch whose snapshot must not become stable while the object is read from the logs.
	pinnedBatch uint64
	createdAt   time.Duration
	// byteCount is the length of the object in the spool.
	byteCount int64
	// readErrorCount is the number of attempts in which the spooled file gave EIO. The next one waits for retryAt.
	readErrorCount int
	retryAt        time.Duration
}

func (u *upload) isComplete() bool { return !slices.Contains(u.isStored, false) }

// isIrreplaceable reports whether u is a segment, or its certificate or finalization, that no store has. A snapshot can be recomputed from segments.
func (u *upload) isIrreplaceable() bool {
	return strings.HasPrefix(u.object.Name, inputDirectory+"/") && !slices.Contains(u.isStored, true)
}

// Archiver uploads each settled segment straight from the matcher's logs. What is not in every store after
// a third of the snapshot interval moves to the spool, so that no store delays the pruning of the logs.
// Call its methods on the event loop.
type Archiver struct {
	config    Config
	collector *collector
	// unproven holds the complete segments that await a finalization, each with the blocks from its last one on.
	unproven []blockSegment
	// certificates holds, by batch, those from the last settled segment on.
	certificates map[uint64]protocol.ResultCertificate
	// workers is indexed by store.
	workers []*archiving.Worker
	// pending holds the uploads that read from the logs, oldest first.
	pending []*upload
	spool   *spool
	// spoolErr is that of the last attempt to spool, which Advance repeats.
	spoolErr                    error
	settledBatch, snapshotBatch uint64
}

// Open returns an Archiver that continues after the stable snapshot at base. It blocks while it lists the spool.
func Open(config Config, base ordering.Position) (*Archiver, error) {
	config.SnapshotStride, config.MaxSpoolBytes = cmp.Or(config.SnapshotStride, DefaultSnapshotStride), cmp.Or(config.MaxSpoolBytes, DefaultMaxSpoolBytes)
	a := &Archiver{config: config, collector: newCollector(config.Network, base), certificates: map[uint64]protocol.ResultCertificate{}}
	if len(config.Stores) == 0 {
		return a, nil
	}
	for range config.Stores {
		a.workers = append(a.workers, archiving.NewWorker(config.Environment, a.getSpoolDelay()/8))
	}
	var err error
	a.spool, err = openSpool(&a.config)
	return a, err
}

func (a *Archiver) getSpoolDelay() time.Duration {
	const maxDelay = 10 * time.Second
	parameters := &a.config.Network.Parameters
	return min(time.Duration(parameters.SnapshotIntervalBatches)*parameters.BatchInterval()/3, maxDelay)
}

// AddBlock takes each finalized block.
func (a *Archiver) AddBlock(block *ordering.Block) {
	if a.spool != nil {
		completeCount := len(a.collector.complete)
		a.collector.addBlock(block)
		a.collectFinalizations(block, a.collector.complete[completeCount:])
	}
}

// SkipTo takes the position of a downloaded snapshot.
func (a *Archiver) SkipTo(base ordering.Position) { a.collector.skipTo(base) }

// SafeBatch returns the last batch whose snapshot may become stable: a restart from it loses nothing that is still to be archived.
func (a *Archiver) SafeBatch() uint64 {
	batch := uint64(math.MaxUint64)
	if segments := a.collector.complete; len(segments) > 0 {
		batch = segments[0].FirstBatch - 1
	}
	for _, pending := range a.pending {
		batch = min(batch, pending.pinnedBatch-1)
	}
	return batch
}

// Advance must be called periodically, with the last batch that is both cleared and settled, and that of the stable snapshot.
func (a *Archiver) Advance(settledBatch, snapshotBatch uint64) {
	if a.spool == nil {
		return
	}
	for a.settledBatch = settledBatch; len(a.collector.complete) > 0 && a.collector.complete[0].LastBatch <= settledBatch; {
		a.addSegment(a.collector.complete[0])
		a.collector.complete = slices.Delete(a.collector.complete, 0, 1)
	}
	a.advanceSnapshot(snapshotBatch)
	a.startUploads()
	a.spool.evictForDiskSpace(func() error { return errors.Join(a.config.Logs.Err(), a.getSpoolError()) })
	a.spoolOverdue()
	a.config.Environment.Metrics().SetGauge("archive_spool_bytes", float64(a.spool.byteCount))
	a.config.Environment.Metrics().SetGauge("archive_lag_batches", float64(settledBatch-a.Status().ArchivedBatch))
}

// advanceSnapshot takes the batch of the stable snapshot.
func (a *Archiver) advanceSnapshot(batch uint64) {
	// No replay can cross the skipped batches, so later audits and recoveries need the snapshot of a recovery.
	// Until a batch has settled after it, its plan may still be abandoned, and must leave nothing in the stores.
	isRecovery := a.config.Network.FindRecovery(batch) != nil
	if batch == a.snapshotBatch || isRecovery && a.settledBatch <= batch {
		return
	}
	// A skipped snapshot is replaced by the next one. After a restart a.snapshotBatch is 0, so the stable snapshot
	// is archived whatever its batch: it may be such a replacement, whose upload no other matcher would finish.
	period := a.config.SnapshotStride * a.config.Network.Parameters.SnapshotIntervalBatches
	if isRecovery || batch/period > a.snapshotBatch/period {
		a.addSnapshot(batch)
	}
	a.snapshotBatch = batch
}

func (a *Archiver) addSegment(segment blockSegment) {
	a.finishCertificates(segment.Range)
	source := locateSegment(a.config.Logs, segment)
	object := &objectstore.Object{Name: formatName(inputDirectory, segment.FirstBatch), Build: source.buildSegment, Verify: source.verifySegment}
	a.addUpload(&upload{object: object, inputs: segment.Range, pinnedBatch: segment.FirstBatch})
}

func (a *Archiver) addSnapshot(batch uint64) {
	a.addUpload(&upload{pinnedBatch: batch + 1, object: &objectstore.Object{
		Name:  formatName(snapshotDirectory, batch),
		Build: func() ([]byte, error) { return buildSnapshot(a.config.Network, a.config.Logs.Snapshots, batch) },
		Verify: func(frames []byte) error {
			_, err := verifySnapshot(a.config.Network, batch, frames, nil)
			return err
		},
	}})
}

// addUpload ignores an object that was spooled before a restart.
func (a *Archiver) addUpload(added *upload) {
	if a.spool.hasObject(added.object.Name) {
		return
	}
	added.object.CheckUpload = newChainCheck(a.config.Network, added.object.Name)
	added.object.OnCorrupt = func(err error) {
		if !errors.Is(err, errUnreadableLog) && !errors.Is(err, errFewerCertificates) {
			archiving.NewFaultReporter(a.config.Environment)(err)
		}
	}
	added.isStored, added.createdAt = make([]bool, len(a.workers)), a.config.Environment.Now()
	a.pending = append(a.pending, added)
}

// startUploads delays each matcher by its index, so that all but the first usually only verify an object.
func (a *Archiver) startUploads() {
	createdBy := a.config.Environment.Now() - a.getSpoolDelay()/2*time.Duration(a.config.Index)/time.Duration(len(a.config.Network.Matchers))
	for store, worker := range a.workers {
		if !worker.IsAvailable() {
			continue
		}
		if index := slices.IndexFunc(a.pending, func(u *upload) bool { return !u.isStored[store] && u.createdAt <= createdBy }); index >= 0 {
			a.startUpload(a.pending[index], store)
		} else if spooled := a.spool.findUpload(store); spooled != nil {
			a.startUpload(spooled, store)
		}
	}
}

func (a *Archiver) startUpload(started *upload, store int) {
	object := started.object
	a.workers[store].Run(func() error { return object.Replicate(a.config.Stores[store]) }, func(err error) {
		if started.isStored[store] = err == nil; started.isComplete() {
			a.config.Environment.Metrics().AddCounter("archived_objects", 1)
		}
		a.pending = slices.DeleteFunc(a.pending, (*upload).isComplete)
		// If the upload was spooled meanwhile, a failure says nothing about its file, but a success may complete it.
		if object == started.object || err == nil {
			a.spool.handleResult(started, err)
		}
		a.startUploads()
	})
}

func (a *Archiver) spoolOverdue() {
	// A late certificate gives its segment a second upload, and the spool has one file per name.
	for len(a.pending) > 0 && a.spool.hasObject(a.pending[0].object.Name) {
		a.pending = slices.Delete(a.pending, 0, 1)
	}
	if len(a.pending) == 0 || a.spool.isWriting || a.config.Environment.Now() < a.pending[0].createdAt+a.getSpoolDelay() {
		return
	}
	overdue := a.pending[0]
	a.spool.addUpload(overdue, overdue.createdAt+maxSpoolDelays*a.getSpoolDelay(), func(err error) {
		if err != nil {
			if a.spoolErr == nil {
				a.config.Environment.Logger().Warn("spooling failed; retrying", "error", err)
			}
			a.spoolErr = err
			return
		}
		a.spoolErr = nil
		a.pending = slices.DeleteFunc(a.pending, func(other *upload) bool { return other == overdue })
		a.spoolOverdue()
	})
}

// getSpoolError returns nil unless an upload is waiting for the spool after a failure.
func (a *Archiver) getSpoolError() error {
	if len(a.pending) == 0 {
		return nil
	}
	return a.spoolErr
}

// Status returns nil if there are no stores.
func (a *Archiver) Status() *archiving.Status {
	if a.spool == nil {
		return nil
	}
	archivedBatch := FindSegment(a.config.Network, a.settledBatch+1).FirstBatch - 1
	for _, uploads := range [][]*upload{a.pending, a.spool.uploads} {
		if index := slices.IndexFunc(uploads, func(u *upload) bool { return u.inputs.FirstBatch > 0 }); index >= 0 {
			archivedBatch = min(archivedBatch, uploads[index].inputs.FirstBatch-1)
		}
	}
	err := a.getSpoolError()
	for index, worker := range a.workers {
		err = errors.Join(err, worker.GetStoreError(a.config.Stores[index]))
	}
	status := archiving.NewStatus(archivedBatch, err)
	status.UnstoredCount = countUnstored(a.pending) + countUnstored(a.spool.uploads)
	return status
}

func countUnstored(uploads []*upload) (count int) {
	for _, counted := range uploads {
		if !slices.Contains(counted.isStored, true) {
			count++
		}
	}
	return count
}
