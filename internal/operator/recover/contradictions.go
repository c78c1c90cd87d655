package recover

import (
	"fmt"
	"slices"

	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// listResultDigests returns the batches whose results the plan fixes, with the digests of their headers.
func (i *Installation) listResultDigests() map[uint64]protocol.Hash {
	digests := map[uint64]protocol.Hash{}
	for _, result := range i.Plan.Results {
		digests[result.Header.Batch] = result.Header.Digest(i.Network)
	}
	if i.Plan.Snapshot != nil {
		digests[i.Plan.LastBatch] = i.Network.FindRecovery(i.Plan.LastBatch + 1).ResultDigest
	}
	return digests
}

// checkStores returns an error if the stores hold another result than the plan, a settled batch that it voids, or another recovery.
func (i *Installation) checkStores() error {
	if len(i.Stores) == 0 {
		return nil
	}
	// The hash chain makes the last batch stand for the earlier ones.
	if expected, isFixed := i.listResultDigests()[i.Plan.LastBatch]; isFixed {
		header, err := resultarchive.NewReader(i.Network, newStoreGroup(i.Stores)).ReadHeader(i.Plan.LastBatch)
		if storage.IsUnavailable(err) {
			return err
		} else if digest := header.Digest(i.Network); err == nil && digest != expected {
			return fmt.Errorf("the archive has result %s for batch %d, and the plan has %s; build the plan again with every store", digest, i.Plan.LastBatch, expected)
		}
	}
	if i.Plan.Snapshot == nil {
		return nil
	}
	if err := i.checkArchivedAmendments(); err != nil {
		return err
	}
	err := checkVoidArchive(i.Network, i.Stores, findLastResultBatch(i.Network, i.Plan.LastBatch))
	if err != nil && !storage.IsUnavailable(err) {
		return fmt.Errorf("%w, which the plan voids; build the plan again with every store", err)
	} else if err != nil {
		return err
	}
	return i.checkPlanMarkers()
}

// checkArchivedAmendments reads the snapshots after the plan's last batch, up to the first that follows the skipped ones.
func (i *Installation) checkArchivedAmendments() error {
	inputs := inputarchive.Reader{Network: i.Network, Stores: newStoreGroup(i.Stores)}
	batches, err := inputs.ListSnapshots()
	if err != nil {
		return err
	}
	for _, batch := range slices.DeleteFunc(batches, func(batch uint64) bool { return batch <= i.Plan.LastBatch }) {
		content, _, err := inputs.ReadSnapshot(batch)
		if storage.IsUnavailable(err) {
			return err
		} else if err != nil {
			continue
		}
		archived := snapshot.ReadAmendments(content)
		for index := range min(len(archived), len(i.Plan.Amendments)) {
			if !archived[index].HasSameContent(&i.Plan.Amendments[index]) {
				return fmt.Errorf("live amendment %d of the archived snapshot of batch %d is %s from batch %d, unlike the plan's; "+
					"install the plan that wrote that snapshot, or build a new one with every store and each earlier --amendment",
					index+1, batch, archived[index].Change.Kind, archived[index].EffectiveBatch)
			}
		}
		if batch >= i.Plan.GetResumeBatch() {
			break
		}
	}
	return nil
}

// checkNotResumed returns an error if the stores show that the network has run under the plan. Nodes that
// started from the plan again would give its batches second results.
func (i *Installation) checkNotResumed() error {
	if len(i.Stores) == 0 {
		return nil
	}
	resumeBatch := i.Plan.GetResumeBatch()
	inputs := inputarchive.Reader{Network: i.Network, Stores: newStoreGroup(i.Stores)}
	results := resultarchive.NewReader(i.Network, newStoreGroup(i.Stores))
	snapshotBatches, err := inputs.ListSnapshots()
	if err != nil {
		return err
	}
	archivedBatch, err := results.FindLastBatch()
	if err != nil {
		return err
	}
	type probe struct {
		batch uint64
		read  func(batch uint64) error
	}
	readResult := func(batch uint64) error { _, err := results.ReadHeader(batch); return err }
	readInputs := func(batch uint64) error { _, err := inputs.ReadInputs(batch); return err }
	readSnapshot := func(batch uint64) error { _, _, err := inputs.ReadSnapshot(batch); return err }
	probes := []probe{{archivedBatch, readResult}, {resumeBatch, readResult}, {resumeBatch, readInputs}}
	for _, batch := range slices.Backward(snapshotBatches) {
		probes = append(probes, probe{batch, readSnapshot})
	}
	for _, probe := range probes {
		if probe.batch < resumeBatch {
			continue
		}
		if err := probe.read(probe.batch); storage.IsUnavailable(err) {
			return err
		} else if err == nil {
			return fmt.Errorf("the plan resumes at batch %d, but the archive shows that the network has reached batch %d. "+
				"If the other nodes have their data, start this one without the plan; otherwise build a new plan", resumeBatch, probe.batch)
		}
	}
	return nil
}

// checkLog returns an error if log holds another result than the plan, or a settled batch that the plan could have kept, or cannot be read.
func (i *Installation) checkLog(log *ledgerLog) error {
	if log.NeedsRescan() {
		return fmt.Errorf("the log has read errors, so it may hold batches after %d that the plan contradicts (repeat this command if it becomes readable)", log.LastBatch())
	}
	for batch, expected := range i.listResultDigests() {
		entry, err := log.Read(batch)
		if storage.IsUnavailable(err) {
			return err
		} else if err != nil {
			continue
		}
		if digest := entry.Certificate.Header.Digest(i.Network); digest != expected {
			return fmt.Errorf("the log has result %s for batch %d, and the plan has %s", digest, batch, expected)
		}
		if err := entry.Certificate.Verify(i.Network); err != nil {
			return fmt.Errorf("the log's certificate of batch %d: %w", batch, err)
		}
	}
	if !i.endsBeforeResume(log) {
		return nil
	}
	// The planner has found no use for a log that it has read, which may lack a shard.
	if log.LastBatch() > i.Plan.DiscardedLogs[log.node] {
		if err := log.checkVoidRecords(i.Network, findLastResultBatch(i.Network, i.Plan.LastBatch), i.Plan.MayLoseSettled); err != nil {
			return fmt.Errorf("%w, which the plan voids", err)
		}
	}
	validBatch, err := i.findLastValidBatch(log)
	if err != nil {
		return err
	}
	return log.CheckDiscard(validBatch)
}

// findLastValidBatch returns the batch after which a log that endsBeforeResume keeps no record and no snapshot.
// That precedes the plan's last batch if the node has missed an earlier recovery.
func (i *Installation) findLastValidBatch(log *ledgerLog) (uint64, error) {
	if isVoid, err := log.hasVoidRecord(i.Network, log.LastBatch()); err != nil || !isVoid {
		return i.Plan.LastBatch, err
	}
	return min(i.Plan.LastBatch, i.Network.FindRecovery(log.LastBatch()).LastBatch), nil
}

// endsBeforeResume reports whether log lacks some batch before the plan's first new one.
func (i *Installation) endsBeforeResume(log *ledgerLog) bool {
	return log.LastBatch()+1 < i.Plan.GetResumeBatch()
}

// checkChain returns an error if log belongs to another hash chain than the archive or the plan. Nodes that
// were started with empty or old disks may have settled the same batch numbers again.
func (i *ledgerInstaller) checkChain(log *ledgerLog) error {
	// The hash chain makes the last common batch stand for the earlier ones.
	if batch := findLastResultBatch(i.Network, min(log.LastBatch(), i.archivedBatch, i.Plan.LastBatch)); batch > 0 {
		if header, err := i.archive.ReadHeader(batch); storage.IsUnavailable(err) {
			return err
		} else if err == nil {
			if err := log.checkDigest(i.Network, batch, header.Digest(i.Network), "the archive"); err != nil {
				return err
			}
		}
	}
	for _, result := range i.Plan.Results {
		if err := log.checkDigest(i.Network, result.Header.Batch-1, result.Header.Previous, "the plan"); err != nil {
			return err
		}
	}
	return nil
}

// checkDigest returns an error if the header of batch in l has another digest than expected, which is that in source.
// It accepts a record that is missing, damaged or void.
func (l *ledgerLog) checkDigest(network *protocol.Network, batch uint64, expected protocol.Hash, source string) error {
	if batch == 0 || batch > l.LastBatch() || network.FindRecovery(batch) != nil {
		return nil
	}
	entry, err := l.Read(batch)
	if storage.IsUnavailable(err) {
		return err
	} else if err == nil && entry.Certificate.Header.Digest(network) != expected {
		return fmt.Errorf("the log has result %s for batch %d, and %s has %s", entry.Certificate.Header.Digest(network), batch, source, expected)
	}
	return nil
}
