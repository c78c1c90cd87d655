package recover

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"

	"kiwara.example/kiwara/internal/ledger"
	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	ledgersnapshot "kiwara.example/kiwara/internal/ledger/snapshot"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

func (i *ledgerInstaller) newStateConfig(log *ledgerLog) state.Config {
	return state.Config{Genesis: i.Genesis, Shards: log.shards, HashSeed: rand.Uint64()}
}

// importArchivedState returns the state of the newest archived snapshot up to lastBatch, or else that of the genesis.
// A matcher's snapshot lacks some of what the ledger keeps of batches under rules 1.
func (i *ledgerInstaller) importArchivedState(log *ledgerLog, lastBatch uint64) (*state.State, error) {
	if i.Network.RulesAt(1) == protocol.Rules1 {
		return state.New(i.newStateConfig(log)), nil
	}
	snapshots, err := listArchivedSnapshots(i.Genesis, i.Network, i.Stores)
	if err != nil {
		return nil, err
	}
	newest, err := snapshots.restoreNewest(lastBatch)
	if err != nil {
		return nil, err
	}
	rows := newest.Exchange.Snapshot()
	if batch := rows.Header().Batch; batch > 0 {
		return state.Import(i.newStateConfig(log), batch, rows.ScanShardState), nil
	}
	return state.New(i.newStateConfig(log)), nil
}

// skipArchivedBatches starts an empty log at the newest archived snapshot, so that the installation does not grow with
// the network's age. The node verifies the skipped batches in the archive once it runs. A node that does not prune
// starts there only if the stores have lost a segment, and copyArchivedBatches adds the others.
func (i *ledgerInstaller) skipArchivedBatches(log *ledgerLog) error {
	if log.LastBatch() > 0 {
		return nil
	}
	if !i.IsPruning {
		if hasLostSegment, err := i.hasLostSegment(log); err != nil || !hasLostSegment {
			return err
		}
	}
	imported, err := i.importArchivedState(log, min(i.archivedBatch, i.Plan.LastBatch))
	if err != nil || imported.Batch() == 0 {
		return err
	}
	return i.startLog(log, imported, imported.Batch()-(imported.Batch()-1)%resultarchive.CountSegmentBatches(i.Network))
}

// copyArchivedBatches fills the gaps of a log with every batch that the stores or the plan have, unless it prunes and no record is lost.
// A running node fills them only from its siblings, which may have the same gaps.
func (i *ledgerInstaller) copyArchivedBatches(ctx context.Context, log *ledgerLog) error {
	if i.IsPruning && i.Plan.getBaseBatch() == 0 {
		return nil
	}
	for _, gap := range log.ListGaps() {
		var consecutive []*ledgerrpc.Entry
		lastBatch := min(gap.FirstBatch+gap.Count-1, max(i.archivedBatch, i.Plan.getBaseBatch()), i.Plan.LastBatch)
		for batch := gap.FirstBatch; batch <= lastBatch && ctx.Err() == nil; batch++ {
			entry, readErr := i.readEntry(batch, log.shards)
			if storage.IsUnavailable(readErr) {
				return readErr
			}
			isFound := readErr == nil && entry != nil
			if isFound {
				consecutive = append(consecutive, entry)
			}
			if !isFound || batch == lastBatch || len(consecutive) == syncIntervalBatches {
				if err := log.Backfill(consecutive); err != nil {
					return err
				}
				consecutive = nil
			}
			i.OnBatch(batch)
		}
	}
	return ctx.Err()
}

// hasLostSegment reports whether neither the stores nor the plan have some archived batch of log's shards.
func (i *ledgerInstaller) hasLostSegment(log *ledgerLog) (bool, error) {
	if i.archive == nil {
		return false, nil
	}
	firstBatches, err := i.archive.ListMissingSegments(min(i.archivedBatch, i.Plan.LastBatch), true)
	for _, firstBatch := range firstBatches {
		for batch := firstBatch; batch < firstBatch+resultarchive.CountSegmentBatches(i.Network) && err == nil; batch++ {
			_, err = i.readEntry(batch, log.shards)
		}
	}
	if errors.Is(err, errNoIntactCopy) {
		return true, nil
	}
	return false, err
}

// buildMissingBase returns a snapshot from which a pruned log can be replayed, or nil if the log keeps one after the installation.
func (i *ledgerInstaller) buildMissingBase(log *ledgerLog) (*state.Snapshot, error) {
	prunedBatch, lastBatch := log.FirstBatch()-1, log.LastBatch()
	if prunedBatch == 0 || ledger.IsHandedOver(log.directory) {
		return nil, nil
	}
	if i.endsBeforeResume(log) {
		validBatch, err := i.findLastValidBatch(log)
		if err != nil {
			return nil, err
		}
		lastBatch = min(lastBatch, validBatch)
	}
	files := ledgersnapshot.Files{Directory: log.directory, Network: i.Network}
	base, err := files.Restore(i.newStateConfig(log), lastBatch, slog.New(slog.DiscardHandler))
	if err != nil || base.Batch() >= prunedBatch {
		return nil, err
	}
	if base, err = i.importArchivedState(log, lastBatch); err != nil {
		return nil, err
	}
	for base.Batch() < prunedBatch {
		entry, err := i.archive.ReadEntry(base.Batch()+1, log.shards)
		if err == nil {
			err = base.Apply(entry)
		}
		if err != nil {
			return nil, fmt.Errorf("the log is pruned up to batch %d and has no snapshot up to batch %d, and the archive cannot supply one: %w", prunedBatch, lastBatch, err)
		}
		i.OnBatch(base.Batch())
	}
	return new(base.TakeSnapshot(nil)), nil
}
