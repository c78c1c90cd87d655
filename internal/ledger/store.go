package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/ledger/wire"
	"kiwara.example/kiwara/internal/storage"
)

// store is what a node recovers from its disk. Its methods run off the event loop.
type store struct {
	archive   *archive.Archive
	state     *state.State
	validator *state.Validator
}

func (s *store) validateBundles(bundles []*wire.Bundle) error {
	for _, bundle := range bundles {
		if err := s.validator.Validate(bundle); err != nil {
			return err
		}
	}
	return nil
}

func (s *store) applyBundle(bundle *wire.Bundle) error {
	s.archive.IndexBundle(bundle)
	return s.state.Apply(bundle)
}

// Start implements node.Core. It loads the snapshot and replays the log after it.
func (n *Node) Start() {
	err := n.openStore()
	if errors.Is(err, storage.ErrCorrupt) {
		n.environment.Logger().Warn("discarding the snapshot and replaying the whole log", "cause", err)
		if err = removeSnapshot(n.config.FS); err == nil {
			err = n.openStore()
		}
	}
	switch {
	case errors.Is(err, syscall.ENOSPC):
		n.setDiskErr(err)
		n.environment.After(diskRetryInterval, n.Start)
	case err != nil:
		n.environment.Fail(fmt.Errorf("read the ledger's data directory: %w", err))
	default:
		n.startServing()
	}
}

func (n *Node) startServing() {
	n.incarnation, n.diskErr = wire.NewRandomID(n.environment), nil
	batch := n.store.state.Batch()
	n.appliedBatch, n.durableBatch, n.acceptedBatch, n.certifiedBatch = batch, batch, batch, batch
	n.environment.Logger().Info("opened the ledger", "shards", n.shards, "snapshot_batch", n.snapshotBatch, "batch", batch)
	n.announceProgress()
	n.runTick()
	n.scrubFrom(1, batch)
}

// openStore sets store, snapshotBatch and acceptedDigest. The error wraps
// storage.ErrCorrupt if the snapshot is damaged or is ahead of the log.
func (n *Node) openStore() error {
	restored, err := n.readSnapshot()
	if errors.Is(err, fs.ErrNotExist) {
		restored, n.acceptedDigest = state.New(n.config.Genesis, n.shards), n.network.ID
	} else if err != nil {
		return err
	}
	n.snapshotBatch = restored.Batch()
	validator := restored.NewValidator()
	opened, err := archive.Open(n.config.FS, n.environment.FillRandom, n.snapshotBatch, func(bundle *wire.Bundle) error {
		header := &bundle.Certificate.Header
		if header.Batch == 1 && header.Previous != n.network.ID {
			return fmt.Errorf("log is of network %s, expected %s", header.Previous, n.network.ID)
		}
		n.acceptedDigest = header.Digest(n.network)
		if header.Batch <= n.snapshotBatch {
			return nil
		}
		return cmp.Or(validator.Validate(bundle), restored.Apply(bundle))
	})
	if err != nil {
		return err
	}
	if err := opened.Corruption(); err != nil {
		n.environment.Logger().Error("discarded the log from a damaged record; fetching it again", "error", err)
	}
	if opened.LastBatch() < n.snapshotBatch {
		err := fmt.Errorf("log ends before the snapshot at batch %d: %w", n.snapshotBatch, storage.ErrCorrupt)
		return errors.Join(err, opened.Close())
	}
	n.store = &store{opened, restored, validator}
	return nil
}
