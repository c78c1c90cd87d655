package recover

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sort"

	"kiwara.example/kiwara/internal/ledger"
	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/ledger/history"
	ledgersnapshot "kiwara.example/kiwara/internal/ledger/snapshot"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const syncIntervalBatches = 256

var errNoIntactCopy = errors.New("no store has an intact copy")

// ledgerLog is the history of some shards on one ledger node.
type ledgerLog struct {
	*history.Store
	node      node.ID
	directory storage.FS
	shards    []int
	// guard is shared by the logs of one data directory. Only the planner sets it.
	guard *readGuard
	// retainedShards is the result of selectRetainedShards. Only the planner sets it.
	retainedShards []int
}

// openLogs also returns the logs that it opened before an error. archive may be nil.
func openLogs(network *protocol.Network, source Source, archive *resultarchive.Reader) (logs []*ledgerLog, err error) {
	options := history.Options{FillRandom: func(buffer []byte) { rand.Read(buffer) }}
	if archive != nil {
		options.Archive = archive
	}
	for _, assignment := range ledgerrpc.ListAssignments(network, source.Node.Index) {
		log := &ledgerLog{node: source.Node, shards: assignment.Shards}
		if log.directory, err = ledger.OpenGroupDirectory(source.FS, assignment); err == nil {
			log.Store, err = history.Open(log.directory, options)
		}
		if err != nil {
			return logs, fmt.Errorf("%s: %w", source.Node, err)
		}
		logs = append(logs, log)
	}
	return logs, nil
}

func closeLogs(logs []*ledgerLog) (err error) {
	for _, log := range logs {
		err = errors.Join(err, log.Close())
	}
	return err
}

// ledgerInstaller makes a ledger node's logs end where the matchers resume.
type ledgerInstaller struct {
	*Installation
	archive       *resultarchive.Reader
	archivedBatch uint64
}

func (i *Installation) installLedger(ctx context.Context) (err error) {
	installer := ledgerInstaller{Installation: i}
	if installer.archive, installer.archivedBatch, err = openResultArchive(i.Network, i.Stores); err != nil {
		return err
	}
	if err := i.checkStores(); err != nil {
		return err
	}
	bases, err := installer.checkLogs()
	if err == nil {
		err = i.retainBaseSnapshot()
	}
	if err == nil {
		err = i.storeAmendments()
	}
	if err == nil {
		err = installer.discardVoidResults(bases)
	}
	if err != nil {
		return err
	}
	logs, err := openLogs(i.Network, i.Target, installer.archive)
	if err == nil && i.Key != nil {
		err = witnessfile.RecordKey(i.Target.FS, i.Key.PublicKey())
	}
	if err == nil && i.needsConfirmation(logs) {
		err = witnessfile.RecordConfirmedBatch(i.Target.FS, i.Plan.GetResumeBatch()-1)
	}
	for index := 0; index < len(logs) && err == nil; index++ {
		err = installer.fillLog(ctx, logs[index])
	}
	if err == nil && !slices.ContainsFunc(logs, func(log *ledgerLog) bool { return log.LastBatch()+1 < i.Plan.GetResumeBatch() }) {
		err = witnessfile.RemoveFiles(i.Target.FS) // The plan confirms the last settled batch.
	}
	return errors.Join(err, closeLogs(logs))
}

// needsConfirmation reports whether logs may have been lost, which a start cannot see once they are partly filled.
// The node is then a witness once it has fetched the plan's last batch, for which it needs no majority of its siblings.
func (i *Installation) needsConfirmation(logs []*ledgerLog) bool {
	hasUnusedKey := i.Key != nil && witnessfile.HasUnusedKey(i.Target.FS, i.Key.PublicKey())
	hasBatch := slices.ContainsFunc(logs, func(log *ledgerLog) bool { return log.LastBatch() > 0 })
	return !hasUnusedKey && !hasBatch || witnessfile.IsUnconfirmed(i.Target.FS)
}

// checkLogs changes no record or snapshot. It returns, for each log, the snapshot without which it could not start, or nil.
func (i *ledgerInstaller) checkLogs() (bases []*state.Snapshot, err error) {
	logs, err := openLogs(i.Network, i.Target, i.archive)
	defer func() { err = errors.Join(err, closeLogs(logs)) }()
	if err == nil {
		err = i.checkNotResumed()
	}
	if err == nil && slices.ContainsFunc(logs, func(log *ledgerLog) bool { return log.LastBatch() == 0 }) {
		err = i.checkArchive()
	}
	if err != nil {
		return nil, err
	}
	bases = make([]*state.Snapshot, len(logs))
	for index, log := range logs {
		if err = i.checkChain(log); err == nil {
			err = i.checkLog(log)
		}
		if err == nil {
			bases[index], err = i.buildMissingBase(log)
		}
		if storage.IsUnavailable(err) {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("%w; build the plan again with this data directory, or move it away and repeat this command", err)
		}
	}
	return bases, nil
}

// discardVoidResults removes the skipped batches that reached this node and not every shard. bases is the result of checkLogs.
func (i *ledgerInstaller) discardVoidResults(bases []*state.Snapshot) error {
	logs, err := openLogs(i.Network, i.Target, i.archive)
	for index, log := range logs {
		files := ledgersnapshot.Files{Directory: log.directory, Network: i.Network}
		if err == nil && bases[index] != nil {
			err = files.Write(*bases[index])
		}
		if err == nil && i.endsBeforeResume(log) {
			var validBatch uint64
			if validBatch, err = i.findLastValidBatch(log); err == nil {
				err = files.RemoveAfter(validBatch)
			}
			if err == nil {
				err = log.DiscardAfter(validBatch)
				continue
			}
		}
		err = errors.Join(err, log.Close())
	}
	return err
}

func (i *ledgerInstaller) fillLog(ctx context.Context, log *ledgerLog) error {
	if err := i.passLostRecords(log); err != nil {
		return err
	}
	if err := i.skipArchivedBatches(log); err != nil {
		return err
	}
	if err := i.copyArchivedBatches(ctx, log); err != nil {
		return err
	}
	if err := i.fillGaps(ctx, log); err != nil {
		return err
	}
	if err := i.repairRecords(log); err != nil {
		return err
	}
	if err := i.restoreSegments(ctx, log); err != nil {
		return err
	}
	return i.extendLog(ctx, log)
}

// restoreSegments uploads the segments of recomputed batches that the stores count as archived, or that precede lost records. No
// running node would, and a log that is pruned past them stores them nowhere else.
func (i *ledgerInstaller) restoreSegments(ctx context.Context, log *ledgerLog) error {
	config := resultarchive.Config{Policy: resultarchive.Policy{Stores: i.Stores}, Network: i.Network, Index: log.node.Index, Key: i.Key}
	segmentBatches, restoredBatch := resultarchive.CountSegmentBatches(i.Network), uint64(0)
	for _, result := range i.Plan.Results {
		batch := result.Header.Batch
		if batch <= restoredBatch || batch > max(i.archivedBatch, i.Plan.getBaseBatch()) || ctx.Err() != nil {
			continue
		}
		restoredBatch = (batch + segmentBatches - 1) / segmentBatches * segmentBatches
		for _, shard := range log.shards {
			read := func(batch uint64) (*ledgerrpc.Entry, error) {
				entry, err := i.readEntry(batch, []int{shard})
				if entry == nil && !storage.IsUnavailable(err) {
					return log.Read(batch)
				}
				return entry, err
			}
			if err := config.RestoreSegment(shard, batch, read); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// fillGaps backfills each gap that has a recomputed batch, as far as the plan and the archive can. A ledger node
// that has the batch before a recomputed one thus always gets that one too.
func (i *ledgerInstaller) fillGaps(ctx context.Context, log *ledgerLog) error {
	for _, gap := range log.ListGaps() {
		var lastBatch uint64
		for _, result := range i.Plan.Results {
			if result.Header.Batch < gap.FirstBatch+gap.Count {
				lastBatch = result.Header.Batch
			}
		}
		for batch := gap.FirstBatch; batch <= lastBatch && ctx.Err() == nil; batch++ {
			entry, err := i.readEntry(batch, log.shards)
			if storage.IsUnavailable(err) || (err != nil && !i.isInLostSegment(batch, err)) {
				return err
			} else if entry == nil {
				i.MissingBatch = batch
				break
			}
			if err := log.Backfill([]*ledgerrpc.Entry{entry}); err != nil {
				return err
			}
			i.OnBatch(batch)
		}
	}
	return ctx.Err()
}

// isInLostSegment reports whether readErr says that no store has batch, and the plan has omitted its result.
func (i *ledgerInstaller) isInLostSegment(batch uint64, readErr error) bool {
	return batch <= i.Plan.LastOptionalBatch && errors.Is(readErr, errNoIntactCopy)
}

// repairRecords replaces each damaged record of a recomputed batch.
func (i *ledgerInstaller) repairRecords(log *ledgerLog) error {
	for _, certificate := range i.Plan.Results {
		_, err := log.Read(certificate.Header.Batch)
		if storage.IsUnavailable(err) {
			return err
		} else if _, isDamaged := errors.AsType[*history.DamageError](err); !isDamaged {
			continue
		}
		entry, err := i.readRecomputed(certificate, log.shards)
		if err == nil {
			err = log.Repair(entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// extendLog stops at a batch that only other ledger nodes have, which the node fetches once it runs.
func (i *ledgerInstaller) extendLog(ctx context.Context, log *ledgerLog) error {
	firstBatch := log.LastBatch() + 1
	for batch := firstBatch; batch < i.Plan.GetResumeBatch() && ctx.Err() == nil; batch++ {
		entry, err := i.readEntry(batch, log.shards)
		if entry == nil || err != nil {
			i.MissingBatch = batch
			return errors.Join(err, log.Sync())
		}
		if batch == firstBatch && i.Network.FindRecovery(batch) == nil {
			if err := log.checkDigest(i.Network, batch-1, entry.Certificate.Header.Previous, "its successor"); err != nil {
				return fmt.Errorf("%w; move this data directory away and repeat this command", err)
			}
		}
		if log.Append(entry); batch%syncIntervalBatches == 0 {
			if err := log.Sync(); err != nil {
				return err
			}
		}
		i.OnBatch(batch)
	}
	return errors.Join(log.Sync(), ctx.Err())
}

// readEntry returns nil if batch is neither skipped, in the plan nor archived.
func (i *ledgerInstaller) readEntry(batch uint64, shards []int) (entry *ledgerrpc.Entry, err error) {
	results := i.Plan.Results
	index := sort.Search(len(results), func(index int) bool { return results[index].Header.Batch >= batch })
	switch placeholder := ledgerrpc.FindPlaceholder(i.Network, batch); {
	case placeholder != nil:
		entry = placeholder.SelectShards(shards)
	case index < len(results) && results[index].Header.Batch == batch:
		entry, err = i.readRecomputed(results[index], shards)
	case batch <= i.archivedBatch:
		if entry, err = i.archive.ReadEntry(batch, shards); err != nil && !storage.IsUnavailable(err) {
			err = fmt.Errorf("%w of batch %d: %w", errNoIntactCopy, batch, err)
		}
	}
	return entry, err
}

func (i *ledgerInstaller) readRecomputed(certificate protocol.ResultCertificate, shards []int) (*ledgerrpc.Entry, error) {
	name := formatResultName(certificate.Header.Batch)
	content, err := storage.ReadFile(i.Files, name)
	if err != nil {
		return nil, err
	}
	entry, err := ledgerrpc.DecodeEntry(content)
	entry = &ledgerrpc.Entry{Certificate: certificate, Slices: entry.SelectShards(shards).Slices}
	for index, slice := range entry.Slices[:min(len(entry.Slices), len(shards))] {
		err = errors.Join(err, slice.Verify(i.Network, &certificate.Header), protocol.CheckRange("shard", slice.Shard, shards[index], shards[index]))
	}
	if err := errors.Join(err, protocol.CheckRange("slice count", len(entry.Slices), len(shards), len(shards))); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return entry, nil
}
