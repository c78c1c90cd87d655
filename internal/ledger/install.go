package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// maxReplayIntervals is the lag, in snapshot intervals, above which a node
	// installs its siblings' state instead of replaying every batch.
	maxReplayIntervals = 4
	// downloadTimeout is how long a node waits for two siblings to confirm each
	// other, before it accepts the state of one or repeats the download.
	downloadTimeout = 5 * time.Second
)

// download collects every hosted shard's state as of one batch. That batch is
// already settled, so the node's announcements count towards the watermark only
// for batches that it stores. The replay continues until the download is
// complete, so recovery does not depend on its success.
type download struct {
	batch uint64
	// The query for Node.shards[i] has the ID firstQueryID + i, and fills shards[i].
	firstQueryID uint64
	shards       []shardDownload
	deadline     time.Duration
	isOverdue    bool
	installing   bool
}

type shardDownload struct {
	snapshot []byte
	// awaitedSiblings is emptied once two replies agree.
	awaitedSiblings []int
	hasConflict     bool
}

func (d *download) isComplete() bool {
	return d != nil && !slices.ContainsFunc(d.shards, func(shard shardDownload) bool {
		return shard.snapshot == nil || shard.hasConflict || (len(shard.awaitedSiblings) > 0 && !d.isOverdue)
	})
}

func (d *download) listSnapshots() (snapshots [][]byte) {
	for _, shard := range d.shards {
		snapshots = append(snapshots, shard.snapshot)
	}
	return snapshots
}

// advanceDownload starts, repeats or installs a download. It runs at each tick.
func (n *Node) advanceDownload() {
	parameters := &n.network.Parameters
	settledBatch := n.getProvenSettledBatch()
	if n.download != nil {
		n.download.isOverdue = n.environment.Now() >= n.download.deadline
	}
	switch {
	case n.download != nil && n.download.batch <= n.appliedBatch:
		n.download = nil
		n.advancePipeline()
	case n.download.isComplete():
		isStateIdle := !n.snapshotting && !n.replaying && (n.needsReplay() || n.appliedBatch == n.acceptedBatch)
		if isStateIdle && !n.download.installing {
			n.installDownload(n.download)
		}
	case n.download != nil && !n.download.isOverdue:
	case settledBatch > n.appliedBatch+maxReplayIntervals*parameters.SnapshotIntervalBatches:
		n.startDownload(settledBatch)
	default:
		n.download = nil
	}
}

func (n *Node) startDownload(batch uint64) {
	n.download = &download{
		batch: batch, firstQueryID: ledgerrpc.NewRandomID(n.environment),
		shards: make([]shardDownload, len(n.shards)), deadline: n.environment.Now() + downloadTimeout,
	}
	for i, shard := range n.shards {
		query := ledgerrpc.Query{ID: n.download.firstQueryID + uint64(i), Kind: ledgerrpc.QuerySnapshot, Shard: shard, Batch: batch}
		n.download.shards[i].awaitedSiblings = n.listSiblings(shard)
		for _, sibling := range n.download.shards[i].awaitedSiblings {
			n.environment.Send(node.Ledger(sibling), query.Message())
		}
	}
}

func (n *Node) handleReply(sibling int, payload []byte) error {
	reply, err := ledgerrpc.DecodeReply(payload)
	if err != nil || n.download == nil || n.download.isComplete() {
		return err
	}
	index := reply.ID - n.download.firstQueryID
	if index < uint64(len(n.shards)) && !n.download.shards[index].addReply(sibling, reply) {
		n.environment.Metrics().AddCounter("ledger_wrong_states", 1)
		n.environment.Logger().Error("the siblings' states differ; replaying the certified history", "shard", n.shards[index], "batch", n.download.batch)
	}
	return nil
}

// addReply returns false if reply contradicts another sibling.
func (d *shardDownload) addReply(sibling int, reply *ledgerrpc.Reply) (isConsistent bool) {
	index := slices.Index(d.awaitedSiblings, sibling)
	if index < 0 {
		return true
	}
	d.awaitedSiblings = slices.Delete(d.awaitedSiblings, index, index+1)
	switch {
	case reply.Status != ledgerrpc.StatusOK:
	case d.snapshot == nil:
		d.snapshot = reply.Snapshot
	default:
		d.awaitedSiblings, d.hasConflict = nil, !bytes.Equal(d.snapshot, reply.Snapshot)
	}
	return !d.hasConflict
}

// installDownload replaces the state. The pipeline is empty, and accepts no batch
// until this has succeeded. After a disk error the next tick calls it again.
func (n *Node) installDownload(download *download) {
	download.installing = true
	var installed *state.State
	var decodeErr, diskErr error
	n.fileQueue.Run(func() {
		if installed, decodeErr = state.Combine(&n.network.Parameters, n.shards, download.batch, download.listSnapshots()); decodeErr != nil {
			return
		}
		diskErr = n.storeInstalledState(installed)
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

// storeInstalledState runs in the file queue. Writing the snapshot commits the installation.
func (n *Node) storeInstalledState(installed *state.State) error {
	if err := storage.WriteFile(n.config.FS, unverifiedName); err != nil {
		return err
	}
	if err := n.store.history.StartVolume(installed.Batch() + 1); err != nil {
		return err
	}
	return n.writeSnapshot(installed.AppendSnapshot(nil))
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
	n.verification = &verification{}
	if batch > n.acceptedBatch {
		n.acceptedBatch, n.acceptedDigest = batch, protocol.Hash{}
	}
	n.advancePipeline()
}
