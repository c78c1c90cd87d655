package recover

import (
	"cmp"
	"fmt"

	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// findLastResultBatch returns the last batch up to batch that no recovery skips.
func findLastResultBatch(network *protocol.Network, batch uint64) uint64 {
	for recovery := network.FindRecovery(batch); recovery != nil; recovery = network.FindRecovery(batch) {
		batch = recovery.LastBatch
	}
	return batch
}

// hasVoidRecord reports whether a recovery skips batch, and the log lacks its placeholder.
func (l *ledgerLog) hasVoidRecord(network *protocol.Network, batch uint64) (bool, error) {
	if network.FindRecovery(batch) == nil || batch > l.LastBatch() {
		return false, nil
	}
	entry, err := l.Read(batch)
	if storage.IsUnavailable(err) {
		return false, err
	}
	return err != nil || entry.Certificate.Verify(network) != nil, nil
}

// checkVoidRecords returns an error if the log ends with void results after lastBatch, of which one has settled.
// With mayLoseSettled, nothing shows that the last ones have not.
func (l *ledgerLog) checkVoidRecords(network *protocol.Network, lastBatch uint64, mayLoseSettled bool) error {
	if isVoid, err := l.hasVoidRecord(network, l.LastBatch()); err != nil || !isVoid {
		return err
	}
	if settledBatch := network.ComputeProvenSettledBatch(l.LastBatch()); settledBatch > lastBatch {
		return fmt.Errorf("the log has the settled batches %d to %d", lastBatch+1, settledBatch)
	}
	if mayLoseSettled && l.LastBatch() > lastBatch {
		return fmt.Errorf("the log has the possibly settled batches %d to %d", lastBatch+1, l.LastBatch())
	}
	return nil
}

// checkVoidArchive returns an error if stores show a settled batch after lastBatch that network's recoveries void.
func checkVoidArchive(network *protocol.Network, stores []objectstore.Store, lastBatch uint64) error {
	if len(stores) == 0 {
		return nil
	}
	if err := resultarchive.CheckNoVoidResult(network, newStoreGroup(stores), lastBatch); err != nil {
		return err
	}
	return inputarchive.Reader{Network: network, Stores: newStoreGroup(stores)}.CheckNoOtherRecovery(lastBatch)
}

// checkEarlierRecovery returns an error if a source has batches that an earlier recovery voids, and none shows that the network has
// run under it. Its plan may have been abandoned for that reason. Only the operators know, and clients may have been told either.
func (b *planBuilder) checkEarlierRecovery() error {
	recovery := b.Network.FindRecovery(b.Plan.LastBatch)
	if recovery == nil || b.HighestSeenBatch >= recovery.ResumeBatch {
		return nil
	}
	lastBatch := findLastResultBatch(b.Network, b.Plan.LastBatch)
	err := checkVoidArchive(b.Network, b.Stores, lastBatch)
	for i := 0; i < len(b.results.logs) && err == nil; i++ {
		log := b.results.logs[i]
		if err = log.checkVoidRecords(b.Network, lastBatch, b.Loss == LostEverything); err != nil {
			err = cmp.Or(log.guard.getError(), fmt.Errorf("%s: %w", log.node, err))
		}
	}
	if err == nil || storage.IsUnavailable(err) {
		return err
	}
	return fmt.Errorf("%w, which an earlier plan voids, and no source shows that the network has resumed under that plan at batch %d. "+
		"If no matcher has ever started with it, remove the object snapshots/%012d from every store, move away each data directory that it was installed in, "+
		"and repeat this command without its amendments. Otherwise omit the source of those batches", err, recovery.ResumeBatch, recovery.ResumeBatch-1)
}

// listDiscardedLogs returns the value of Plan.DiscardedLogs.
func (b *planBuilder) listDiscardedLogs() map[node.ID]uint64 {
	lastBatch, discarded := findLastResultBatch(b.Network, b.Plan.LastBatch), map[node.ID]uint64{}
	for _, log := range b.results.logs {
		if log.LastBatch() > lastBatch {
			discarded[log.node] = max(discarded[log.node], log.LastBatch())
		}
	}
	return discarded
}
