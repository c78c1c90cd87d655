package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/snapshot"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// voidExitDelay lets the node store the recovery's amendment before it exits. If that takes longer, the next start learns of it again.
const voidExitDelay = time.Second

const unknownRecoveryAdvice = "if the network has run under that plan, list the amendments through its amendment.json in amendment_files, " +
	"and otherwise move the data directory away"

// openValidHistory is openHistory after discarding the last records and the snapshots that a recovery has voided.
func (c *groupConfig) openValidHistory() (*history.Store, error) {
	store, err := c.openHistory()
	if err == nil {
		store, err = c.discardUnknownPlaceholders(store)
	}
	if err != nil {
		return nil, err
	}
	if err := c.checkRecoveryBounds(store); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	recovery := c.network.FindRecovery(store.LastBatch())
	if recovery == nil || c.network.CheckNotLost(store.LastBatch()) == nil || store.EndsWithPlaceholder() {
		return store, nil
	}
	c.environment.Logger().Warn("discarding the results that a disaster recovery has voided", "first_batch", recovery.LastBatch+1, "last_batch", store.LastBatch())
	if err := (snapshot.Files{Directory: c.directory, Network: c.network}).RemoveAfter(recovery.LastBatch); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	// A log that cannot be truncated there is replayed with placeholders.
	if store.CheckDiscard(recovery.LastBatch) != nil {
		return store, nil
	}
	if err := store.DiscardAfter(recovery.LastBatch); err != nil {
		return nil, err
	}
	return c.openHistory()
}

// discardUnknownPlaceholders returns store, opened again if it ended with placeholders of a recovery that the node's amendments lack.
// That plan may have been abandoned. If not, the node adopts it from the matchers, and fetches them again.
func (c *groupConfig) discardUnknownPlaceholders(store *history.Store) (*history.Store, error) {
	firstBatch, err := store.FindUnknownPlaceholders()
	if err == nil && firstBatch == 0 {
		return store, nil
	}
	if err == nil {
		if err = store.CheckDiscard(firstBatch - 1); store.NeedsRescan() {
			err = errors.New("the log has read errors, so results may follow them")
		}
		if err != nil {
			err = fmt.Errorf("the batches from %d are placeholders of a disaster recovery that this node's amendments lack, and %w; %s", firstBatch, err, unknownRecoveryAdvice)
		}
	}
	if err == nil {
		err = snapshot.Files{Directory: c.directory, Network: c.network}.RemoveAfter(firstBatch - 1)
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	c.environment.Logger().Warn("discarding the placeholders of an unknown disaster recovery", "first_batch", firstBatch, "last_batch", store.LastBatch())
	if err := store.DiscardAfter(firstBatch - 1); err != nil {
		return nil, err
	}
	return c.openHistory()
}

// checkRecoveryBounds returns an error if store has the placeholder of a replaced plan for the result before or after a recovery.
func (c *groupConfig) checkRecoveryBounds(store *history.Store) error {
	for _, recovery := range c.network.ListRecoveries() {
		for _, batch := range []uint64{recovery.LastBatch, recovery.ResumeBatch} {
			if entry, err := store.Read(batch); storage.IsUnavailable(err) {
				return err
			} else if err == nil && entry.Certificate.IsPlaceholder() && c.network.FindRecovery(batch) == nil {
				return fmt.Errorf("batch %d is a placeholder of a disaster recovery that this node's amendments lack; %s", batch, unknownRecoveryAdvice)
			}
		}
	}
	return nil
}

// findVoidingRecovery returns a recovery that the network has adopted since the last call, and that skips a batch that the node holds or has verified.
// A log that continues after those batches counts too, because only a start checks which plan wrote them.
func (n *Node) findVoidingRecovery() *protocol.Recovery {
	added := n.config.Network.ListRecoveries()[n.recoveryCount:]
	if n.recoveryCount += len(added); len(added) == 0 {
		return nil
	}
	batches := []uint64{n.peers.CertifiedBatch()}
	for _, g := range n.replicas.groups {
		batches = append(batches, g.history.LastBatch(), g.pipeline.AppliedBatch())
	}
	for i, recovery := range added {
		if slices.ContainsFunc(batches, func(batch uint64) bool { return recovery.LastBatch < batch && batch < recovery.ResumeBatch }) ||
			slices.ContainsFunc(n.replicas.groups, func(g *group) bool { return g.initialBatch >= recovery.ResumeBatch }) {
			return &added[i]
		}
	}
	return nil
}

// stopIfVoid must precede each message and tick, and reports whether the node has stopped. A running node cannot take
// void results out of its state, so it answers nothing more and exits.
func (n *Node) stopIfVoid() bool {
	if n.voidErr != nil {
		return true
	}
	if recovery := n.findVoidingRecovery(); recovery != nil {
		n.voidErr = fmt.Errorf("a disaster recovery has voided this node's batches after %d; a restart discards them", recovery.LastBatch)
		if n.peers.CertifiedBatch() >= recovery.ResumeBatch {
			n.voidErr = fmt.Errorf("this node's amendments lacked the disaster recovery after batch %d; a restart checks its logs against it", recovery.LastBatch)
		}
		n.environment.After(voidExitDelay, func() { n.environment.Fail(n.voidErr) })
	}
	return n.voidErr != nil
}
