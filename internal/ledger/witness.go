package ledger

import (
	"math"

	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/node"
)

// A process is a witness if it knows every batch that its node has helped to settle. That takes two facts:
//
//   - It knows every batch that its key has announced. Unless package witnessfile shows that, matchers or siblings must confirm the latest batch.
//   - Its key is in force at its last batch. No key announces a batch after the effective one of its
//     replacement, so a successor that holds that batch covers its predecessors.

// witnessFiles tracks the removal of the files of package witnessfile.
type witnessFiles struct {
	// requiredBatch, if not 0, is the batch from which the logs no longer need the files.
	requiredBatch uint64
	isRemoved     bool
}

// loadWitnessState must follow the opening of the logs, and precede the first append.
func (n *Node) loadWitnessState() error {
	root, hasHandedOver := n.config.FS, n.replicas.openedCount > len(n.replicas.groups)
	switch {
	case witnessfile.IsUnconfirmed(root):
		n.environment.Logger().Warn("the logs were empty at an earlier start: starting matchers do not count this node until running ones or its siblings confirm the latest batch",
			"file", witnessfile.DirectoryName+"/"+witnessfile.UnconfirmedName)
	case n.replicas.announcedBatch > 0 || hasHandedOver || n.config.Key != nil && witnessfile.HasUnusedKey(root, n.config.Key.PublicKey()):
		n.isWitness = true
	case !n.logEnd.isEndUnknown: // The log itself records read errors.
		if err := witnessfile.RecordUnconfirmed(root); err != nil || n.config.Key == nil {
			return err
		}
		// This record counts only if the operator deletes the first, which the next start would otherwise write again.
		return witnessfile.RecordUnusedKey(root, n.config.Key.PublicKey())
	}
	return nil
}

// updateWitnessState must be called once per batch interval.
func (n *Node) updateWitnessState(shards []int) {
	files := &n.witnessFiles
	n.isWitness = n.isWitness || n.peers.IsCurrentWithoutOwnDisk(shards)
	if n.isWitness && files.requiredBatch == 0 {
		files.requiredBatch = n.peers.CertifiedBatch()
	}
	if files.isRemoved || files.requiredBatch == 0 || n.replicas.getProgress().DurableBatch < files.requiredBatch {
		return
	}
	// Like the opening of a group, this syncs on the event loop once per directory.
	err := witnessfile.RemoveFiles(n.config.FS)
	if files.isRemoved = err == nil; err != nil {
		n.environment.Logger().Warn("cannot remove the files of a directory", "directory", witnessfile.DirectoryName, "error", err)
	}
}

// isWitnessInForce reports whether this process knows every batch that its node has helped to settle, under any key.
func (n *Node) isWitnessInForce() bool {
	return n.isWitness && !n.isKeyPending() && n.replicas.announcedBatch < n.announcer.getKeyEndBatch()
}

// isKeyPending reports whether this process has yet to reach the effective batch of its key.
func (n *Node) isKeyPending() bool {
	return n.config.Key != nil && n.config.Network.IsKeyPending(node.Ledger(n.config.Index), n.config.Key.PublicKey(), n.replicas.announcedBatch)
}

// findKeyStartBatch returns the batch in which a live amendment replaces another key with this process's, or 0.
func (n *Node) findKeyStartBatch() uint64 {
	id := node.Ledger(n.config.Index)
	for _, batch := range n.config.Network.ListKeyChangeBatches(id) {
		if n.config.Key != nil && n.config.Network.MemberAt(id, batch).Key == n.config.Key.PublicKey() {
			return batch
		}
	}
	return 0
}

// getKeyEndBatch returns the effective batch of the live amendment that replaces this process's key, or math.MaxUint64.
func (a *announcer) getKeyEndBatch() uint64 {
	amendments := a.network.LiveAmendments()
	if a.keyEndBatch != 0 && a.amendmentCount == len(amendments) {
		return a.keyEndBatch
	}
	a.keyEndBatch, a.amendmentCount = math.MaxUint64, len(amendments)
	hasOwnKey := func(batch uint64) bool {
		return a.key != nil && a.network.MemberAt(node.Ledger(a.peers.Index()), batch).Key == a.key.PublicKey()
	}
	for i := range amendments {
		if batch := amendments[i].EffectiveBatch; hasOwnKey(batch-1) && !hasOwnKey(batch) {
			a.keyEndBatch = batch
		}
	}
	return a.keyEndBatch
}
