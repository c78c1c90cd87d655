package ledger

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// store is what a node recovers from its disk. Its methods run off the event loop.
type store struct {
	history   *history.Store
	state     *state.State
	validator *state.Validator
}

func newStore(history *history.Store, state *state.State) *store {
	return &store{history, state, state.NewValidator()}
}

func (s *store) applyEntry(entry *ledgerrpc.Entry) error {
	s.history.IndexEntry(entry)
	return s.state.Apply(entry)
}

// Start implements node.Core. It loads the snapshot and replays the log after it.
func (n *Node) Start() {
	switch err := n.openStore(); {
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
	n.incarnation, n.diskErr = ledgerrpc.NewRandomID(n.environment), nil
	n.appliedBatch, n.recoveredBatch = n.store.state.Batch(), n.store.history.LastBatch()
	n.durableBatch, n.acceptedBatch, n.certifiedBatch = n.appliedBatch, n.recoveredBatch, n.recoveredBatch
	if n.acceptedBatch == 0 {
		n.acceptedDigest = n.network.ID
	} else if last, err := n.store.history.Read(n.acceptedBatch); err == nil {
		n.acceptedDigest = last.Certificate.Header.Digest(n.network)
	}
	n.environment.Logger().Info("opened the ledger",
		"shards", n.shards, "snapshot_batch", n.snapshotBatch, "applied_batch", n.appliedBatch, "stored_batch", n.recoveredBatch)
	n.announceProgress()
	n.runTick(n.network.Parameters.BatchInterval())
	n.scrubFrom(1, n.recoveredBatch)
}

// openStore sets store, snapshotBatch and verification.
func (n *Node) openStore() error {
	if names, err := n.config.FS.List(); err != nil {
		return err
	} else if slices.Contains(names, unverifiedName) {
		n.verification = &verification{}
	}
	opened, err := history.Open(n.config.FS, n.environment.FillRandom)
	if err != nil {
		return err
	}
	restored, err := n.restoreState(opened.LastBatch())
	if err != nil {
		return errors.Join(err, opened.Close())
	}
	n.snapshotBatch = restored.Batch()
	recovered := newStore(opened, restored)
	if _, err := recovered.replayLog(n.network.ID, n.snapshotBatch+startReplayBatches); err != nil {
		return errors.Join(err, n.discardUnverifiedSnapshot(), opened.Close())
	}
	n.store = recovered
	return nil
}
