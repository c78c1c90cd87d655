package ledger

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/ledger/wire"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// maxReplayIntervals is the lag, in snapshot intervals, above which a node
	// installs its siblings' state instead of replaying every batch.
	maxReplayIntervals = 4
	downloadTimeout    = 5 * time.Second
)

// download collects every hosted shard's state as of one batch. That batch is
// already settled, so the node's announcements count towards the watermark only
// for batches that it stores. The replay continues until the download is
// complete, so recovery does not depend on its success.
type download struct {
	batch uint64
	// The query for shards[i] has the ID firstQueryID + i, and fills snapshots[i].
	firstQueryID uint64
	snapshots    [][]byte
	deadline     time.Duration
	installing   bool
}

func (d *download) isComplete() bool {
	return d != nil && !slices.ContainsFunc(d.snapshots, func(snapshot []byte) bool { return snapshot == nil })
}

// advanceDownload starts, repeats or installs a download. It runs at each tick.
func (n *Node) advanceDownload() {
	parameters := &n.network.Parameters
	settledBatch := n.certifiedBatch - min(n.certifiedBatch, parameters.MaxUnsettledBatches)
	switch {
	case n.download != nil && n.download.batch <= n.appliedBatch:
		n.download = nil
		n.advancePipeline()
	case n.download.isComplete():
		isStateIdle := !n.snapshotting && !n.replaying && (n.needsReplay() || n.appliedBatch == n.acceptedBatch)
		if isStateIdle && !n.download.installing {
			n.installDownload(n.download)
		}
	case n.download != nil && n.environment.Now() < n.download.deadline:
	case settledBatch > n.appliedBatch+maxReplayIntervals*parameters.SnapshotIntervalBatches:
		n.startDownload(settledBatch)
	default:
		n.download = nil
	}
}

func (n *Node) startDownload(batch uint64) {
	n.download = &download{
		batch: batch, firstQueryID: wire.NewRandomID(n.environment),
		snapshots: make([][]byte, len(n.shards)), deadline: n.environment.Now() + downloadTimeout,
	}
	for i, shard := range n.shards {
		query := wire.Query{ID: n.download.firstQueryID + uint64(i), Kind: wire.QuerySnapshot, Shard: shard, Batch: batch}
		for _, sibling := range n.listSiblings(shard) {
			n.environment.Send(node.Ledger(sibling), query.Message())
		}
	}
}

func (n *Node) handleReply(payload []byte) error {
	reply, err := wire.DecodeReply(payload)
	if err != nil || reply.Status != wire.StatusOK || n.download == nil {
		return err
	}
	if index := reply.ID - n.download.firstQueryID; index < uint64(len(n.shards)) && n.download.snapshots[index] == nil {
		n.download.snapshots[index] = reply.Snapshot
	}
	return nil
}

// installDownload replaces the state. The pipeline is empty, and accepts no batch
// until this has succeeded. After a disk error the next tick calls it again.
func (n *Node) installDownload(download *download) {
	download.installing = true
	var installed *state.State
	var decodeErr, diskErr error
	n.fileQueue.Run(func() {
		if installed, decodeErr = state.Combine(&n.network.Parameters, n.shards, download.batch, download.snapshots); decodeErr != nil {
			return
		}
		// The snapshot commits the installation: without it, a start discards the volume.
		if diskErr = n.store.archive.StartVolume(download.batch + 1); diskErr == nil {
			diskErr = n.writeSnapshot(installed.AppendSnapshot(nil))
		}
	}, func() {
		if decodeErr != nil {
			n.environment.Fail(fmt.Errorf("a sibling sent an unusable state: %w", decodeErr))
		} else if n.setDiskErr(diskErr); diskErr != nil {
			download.installing = false
		} else {
			n.stateQueue.Run(func() { n.store.state, n.store.validator = installed, installed.NewValidator() }, n.finishInstall)
		}
	})
}

func (n *Node) finishInstall() {
	batch := n.download.batch
	n.environment.Logger().Info("installed the siblings' state", "batch", batch, "skipped_batches", batch-n.appliedBatch)
	n.environment.Metrics().AddCounter("ledger_installed_states", 1)
	for _, assembly := range n.assemblies {
		assembly.stopFetch()
	}
	clear(n.assemblies)
	n.snapshotBatch, n.appliedBatch, n.durableBatch, n.download = batch, batch, batch, nil
	if batch > n.acceptedBatch {
		n.acceptedBatch, n.acceptedDigest = batch, protocol.Hash{}
	}
	n.advancePipeline()
}
