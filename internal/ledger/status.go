package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/ledger/recovery"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/protocol"
)

// Details is the node.Status.Details of a ledger node.
type Details struct {
	Shards []int `json:"shards"`
	// JoiningShards lists those of Shards that the node has yet to take over from their previous hosts.
	JoiningShards []int `json:"joining_shards,omitempty"`
	// Voters are those of the last durable batch.
	Voters protocol.Voters `json:"voters"`
	// CertifiedBatch is the highest batch that the node knows to exist.
	CertifiedBatch uint64 `json:"certified_batch"`
	SnapshotBatch  uint64 `json:"snapshot_batch"`
	// VerifiedBatch is the last batch at which the state has matched the matchers' certified roots.
	VerifiedBatch uint64 `json:"verified_batch"`
	// HeldBatch is the batch through which the node holds a verified copy of every batch of Shards.
	// It is nil in the status of release 0.4.0 and earlier.
	HeldBatch *uint64 `json:"held_batch"`
	// IsConfirmedByMatchers is set if f + 1 matchers have recently confirmed CertifiedBatch.
	IsConfirmedByMatchers bool `json:"confirmed_by_matchers"`
	// RepairedCount is the number of damaged batches replaced since the start.
	RepairedCount uint64 `json:"repaired_count"`
	// MissingCount is the number of certified batches that the node lacks, and at least 1 while that is unknown.
	MissingCount uint64         `json:"missing_count"`
	Phase        recovery.Phase `json:"phase,omitempty"`
	// AwaitedHistoryBatch is the first batch that a replacement key's process lacks, if nothing else keeps it unready, and otherwise 0.
	AwaitedHistoryBatch uint64 `json:"-"`
	// GaplessBatch is the batch through which the logs lack nothing, or 0 if a record is damaged. Unlike HeldBatch, it needs no verification.
	GaplessBatch uint64 `json:"-"`
	// HasDamage is set while a record is known to be damaged.
	HasDamage bool `json:"-"`
	// PrunedBatch is the last batch that only the archive has.
	PrunedBatch uint64            `json:"pruned_batch,omitempty"`
	Archive     *archiving.Status `json:"archive,omitempty"`
}

// Status implements node.Core.
func (n *Node) Status() node.Status {
	if n.voidErr != nil {
		return node.Status{Reason: n.voidErr.Error(), Details: Details{MissingCount: 1}}
	}
	if !n.isOpen || n.openErr != nil {
		return node.Status{Reason: fmt.Sprintf("cannot write the log: %v", n.openErr), Details: Details{MissingCount: 1}}
	}
	status, details := node.Status{Batch: n.replicas.getProgress().DurableBatch}, n.collectDetails()
	if len(n.replicas.groups) == 0 {
		status.Batch = n.peers.CertifiedBatch()
	}
	for _, g := range n.replicas.groups {
		status.Reason = cmp.Or(status.Reason, g.findUnreadyReason())
	}
	if status.Reason = cmp.Or(n.logEnd.findUnreadyReason(), status.Reason); status.Reason == "" {
		details.AwaitedHistoryBatch, status.Reason = n.describeMissingHistory()
	}
	status.Ready, status.Details = status.Reason == "", details
	return status
}

// describeMissingHistory returns 0 and "" unless this process has replaced another, and lacks batches of which that one's data may be the only copy.
// The operator deletes that data once this process is ready. Archived batches count too, because a node that does not prune never reads the archive.
func (n *Node) describeMissingHistory() (firstBatch uint64, reason string) {
	keyBatch := n.findKeyStartBatch()
	if keyBatch == 0 {
		return 0, ""
	}
	for _, g := range n.replicas.groups {
		for _, gap := range g.history.ListGaps() {
			if gap.FirstBatch <= keyBatch && g.getFirstBatch() <= keyBatch {
				return gap.FirstBatch, fmt.Sprintf("waiting for the history from batch %d, which the previous key held until batch %d: keep the previous process's data directory, "+
					"and start that process again if this batch does not advance", gap.FirstBatch, keyBatch)
			}
		}
	}
	return 0, ""
}

// collectDetails gives each batch number of the group that is furthest behind.
func (n *Node) collectDetails() Details {
	details := Details{Shards: []int{}, JoiningShards: n.replicas.listJoiningShards(), CertifiedBatch: n.peers.CertifiedBatch(), Phase: recovery.Following}
	details.HeldBatch, details.IsConfirmedByMatchers = new(details.CertifiedBatch), n.peers.IsConfirmedByMatchers()
	for i, g := range n.replicas.groups {
		*details.HeldBatch = min(*details.HeldBatch, g.findHeldBatch())
		if gaplessBatch := g.findGaplessBatch(); i == 0 || gaplessBatch < details.GaplessBatch {
			details.GaplessBatch = gaplessBatch
		}
		if snapshotBatch, verifiedBatch := g.snapshots.LatestBatches(); i == 0 || verifiedBatch < details.VerifiedBatch {
			details.SnapshotBatch, details.VerifiedBatch = snapshotBatch, verifiedBatch
		}
		if g.recovery.Phase() != recovery.Following {
			details.Phase = g.recovery.Phase()
		}
		if status := g.archiver.Status(); details.Archive == nil || status.ArchivedBatch < details.Archive.ArchivedBatch {
			details.Archive = status
		}
		details.PrunedBatch = max(details.PrunedBatch, g.history.FirstBatch()-1)
		details.Shards = append(details.Shards, g.getShards()...)
		details.HasDamage = details.HasDamage || g.repairer.DamagedCount() > 0
		details.RepairedCount += g.repairer.RepairedCount()
		details.MissingCount = max(details.MissingCount, g.countMissingBatches())
	}
	slices.Sort(details.Shards)
	return details
}

func (g *group) findGaplessBatch() uint64 {
	if g.repairer.DamagedCount() > 0 {
		return 0
	}
	batch := g.pipeline.DurableBatch()
	for _, gap := range g.history.ListGaps() {
		batch = min(batch, gap.FirstBatch-1)
	}
	return batch
}

func (n *Node) updateGauges(details *Details) {
	metrics := n.environment.Metrics()
	metrics.SetGauge("ledger_lag_batches", float64(details.CertifiedBatch-min(details.CertifiedBatch, n.replicas.getProgress().DurableBatch)))
	metrics.SetGauge("ledger_missing_batches", float64(details.MissingCount))
	metrics.SetGauge("ledger_verified_batch", float64(details.VerifiedBatch))
	if details.Archive != nil {
		metrics.SetGauge("archive_lag_batches", float64(details.CertifiedBatch-min(details.CertifiedBatch, details.Archive.ArchivedBatch)))
		metrics.SetGauge("ledger_pruned_batch", float64(details.PrunedBatch))
	}
}
