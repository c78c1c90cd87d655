package ledger

import (
	"fmt"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// diskRetryInterval is the delay before a failed sync or open is repeated.
const diskRetryInterval = 250 * time.Millisecond

// advancePipeline accepts the complete batches in order, commits them, and
// fetches the incomplete ones.
func (n *Node) advancePipeline() {
	if n.needsReplay() || n.download.isComplete() {
		return // Both need the state to themselves.
	}
	for next := n.assemblies[n.acceptedBatch+1]; next != nil && next.isComplete(); next = n.assemblies[n.acceptedBatch+1] {
		if err := n.acceptBatch(next); err != nil {
			n.environment.Fail(err)
			return
		}
	}
	n.startCommit()
	n.startFetches()
}

func (n *Node) acceptBatch(assembly *assembly) error {
	header := &assembly.Certificate.Header
	if n.acceptedDigest != (protocol.Hash{}) && header.Previous != n.acceptedDigest {
		return fmt.Errorf("certified batch %d follows header %s, expected %s: the network has forked or the data directory is from another run",
			header.Batch, header.Previous, n.acceptedDigest)
	}
	assembly.stopFetch()
	delete(n.assemblies, header.Batch)
	n.acceptedBatch, n.acceptedDigest = header.Batch, header.Digest(n.network)
	n.uncommitted, n.acceptedBytes = append(n.uncommitted, &assembly.Entry), assembly.DataBytes()
	n.environment.Metrics().ObserveStage("ledger_assemble", n.environment.Now()-assembly.certifiedAt)
	return nil
}

// startCommit appends every accepted batch and syncs them together. The validation
// runs meanwhile; a stored batch that fails it is never announced, also after a restart.
func (n *Node) startCommit() {
	if n.committing || len(n.uncommitted) == 0 {
		return
	}
	entries, startedAt, runningCount := n.uncommitted, n.environment.Now(), 2
	n.uncommitted, n.committing = nil, true
	finishStep := func() {
		if runningCount--; runningCount == 0 {
			n.environment.Metrics().ObserveStage("ledger_commit", n.environment.Now()-startedAt)
			n.finishCommit(entries)
		}
	}
	n.writeEntries(entries, finishStep)
	n.validateAndPush(entries, finishStep)
}

// writeEntries appends entries, and calls done once a sync has succeeded.
func (n *Node) writeEntries(entries []*ledgerrpc.Entry, done func()) {
	var err error
	n.commitQueue.Run(func() {
		for _, entry := range entries {
			n.store.history.Append(entry)
		}
		err = n.store.history.Sync()
	}, func() {
		if n.setDiskErr(err); err != nil {
			n.environment.After(diskRetryInterval, func() { n.writeEntries(nil, done) })
			return
		}
		done()
	})
}

func (n *Node) finishCommit(entries []*ledgerrpc.Entry) {
	n.durableBatch, n.committing = entries[len(entries)-1].Batch(), false
	n.announceCommit(entries[0].Batch())
	for _, entry := range entries {
		n.applyEntry(entry)
	}
	n.startCommit()
}

func (n *Node) setDiskErr(err error) {
	if err != nil && n.diskErr == nil {
		n.environment.Logger().Error("cannot write the log; retrying", "error", err)
	}
	n.diskErr = err
}

// applyEntry is queued in the same event as the announcement of its batch, so
// it precedes every read of that batch in the state queue.
func (n *Node) applyEntry(entry *ledgerrpc.Entry) {
	var err error
	startedAt := n.environment.Now()
	n.stateQueue.Run(func() { err = n.store.applyEntry(entry) }, func() {
		if err != nil {
			n.failOnContradiction(fmt.Errorf("certified result contradicts the ledger's state: %w", err))
			return
		}
		n.appliedBatch = entry.Batch()
		n.environment.Metrics().ObserveStage("ledger_apply", n.environment.Now()-startedAt)
		n.environment.Metrics().AddCounter("ledger_slice_bytes", uint64(entry.DataBytes()))
		n.startSnapshotIfDue()
		n.startFetches()
		n.runTickIfDue()
	})
}
