package ledger

import "slices"

// logEndGuard covers a start with read errors. The unread records may be of batches that this node has helped to
// settle, so a peer must not take the readable end for the node's progress. Until the node has caught up with a batch
// that others confirm, it therefore announces nothing and gives nobody its last certificate, as if it were down.
type logEndGuard struct {
	isEndUnknown bool
	// requiredBatch, if not 0, is at least every batch that had settled before the start.
	requiredBatch uint64
}

func newLogEndGuard(groups []*group) logEndGuard {
	return logEndGuard{isEndUnknown: slices.ContainsFunc(groups, func(g *group) bool { return g.history.NeedsRescan() })}
}

// updateLogEnd must be called once per batch interval.
func (n *Node) updateLogEnd(shards []int) {
	guard := &n.logEnd
	if !guard.isEndUnknown {
		return
	}
	if guard.requiredBatch == 0 && n.peers.IsCurrentWithoutOwnDisk(shards) {
		guard.requiredBatch = n.peers.CertifiedBatch()
	}
	if guard.requiredBatch != 0 && n.replicas.getProgress().DurableBatch >= guard.requiredBatch {
		guard.isEndUnknown = false
		n.announcer.announceToAll()
	}
}

// findUnreadyReason returns "" once the end is known.
func (g *logEndGuard) findUnreadyReason() string {
	if !g.isEndUnknown {
		return ""
	}
	return "the log had read errors that may hide settled batches: waiting to catch up with running matchers, or with every sibling. " +
		"If neither can confirm the last batch, copy the data directory to a working disk"
}
