package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/ledger/recovery"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Details is the node.Status.Details of a ledger node.
type Details struct {
	// Generation is that of the process's key.
	Generation uint32 `json:"generation"`
	Shards     []int  `json:"shards"`
	// Voters are those of the status's batch.
	Voters protocol.Voters `json:"voters"`
	// WitnessedShards lists the shards of which the node holds every batch that it has announced, so that a read quorum counts it.
	WitnessedShards []int `json:"witnessed_shards"`
	// ReadyShards and CompleteShards are those of ledgerrpc.Progress.
	ReadyShards    []int `json:"ready_shards"`
	CompleteShards []int `json:"complete_shards"`
	// Holdings lists the batches in the data directory, also those of released shards. It is nil while the directory is not open.
	Holdings ledgerrpc.Holdings `json:"holdings"`
	// CertifiedBatch is the highest batch that the node knows to exist.
	CertifiedBatch uint64 `json:"certified_batch"`
	SnapshotBatch  uint64 `json:"snapshot_batch"`
	// VerifiedBatch is the last batch at which the state has matched the matchers' certified roots.
	VerifiedBatch uint64 `json:"verified_batch"`
	// HeldBatch is the batch through which the node holds a verified copy of every batch of Shards.
	HeldBatch uint64 `json:"held_batch"`
	// IsConfirmedByMatchers is set if the certificates of a quorum of matchers show that the log has reached every batch that had settled before the start.
	IsConfirmedByMatchers bool `json:"confirmed_by_matchers"`
	// RepairedCount is the number of damaged batches replaced since the start.
	RepairedCount uint64 `json:"repaired_count"`
	// MissingCount is the number of certified batches that the node lacks, and at least 1 while that is unknown.
	MissingCount uint64         `json:"missing_count"`
	Phase        recovery.Phase `json:"phase,omitempty"`
	// PrunedBatch is the last batch that only the archive has.
	PrunedBatch uint64            `json:"pruned_batch,omitempty"`
	Archive     *archiving.Status `json:"archive,omitempty"`
}

// Status implements node.Core.
func (n *Node) Status() node.Status {
	if n.voidErr != nil {
		return node.Status{Reason: n.voidErr.Error(), Details: Details{Generation: n.peers.ID().Generation, MissingCount: 1}}
	}
	if !n.isOpen || n.openErr != nil {
		return node.Status{Reason: fmt.Sprintf("cannot write the log: %v", n.openErr), Details: Details{Generation: n.peers.ID().Generation, MissingCount: 1}}
	}
	progress, details := n.getProgress(), n.collectDetails()
	details.Generation, details.Voters = n.peers.ID().Generation, progress.Voters
	details.IsConfirmedByMatchers = n.matchersBound.isReachedBy(progress.DurableBatch)
	details.ReadyShards, details.CompleteShards = progress.ReadyShards, progress.CompleteShards
	details.Holdings = append(append(ledgerrpc.Holdings{}, n.replicas.listHoldings()...), n.replicas.listReleasedHoldings()...)
	if progress.IsWitness {
		details.WitnessedShards = progress.Shards
	}
	status := node.Status{Batch: progress.DurableBatch, Reason: cmp.Or(n.describeReplacedKey(), n.witness.findUnreadyReason()), Details: details}
	if len(n.replicas.groups) == 0 {
		status.Batch = n.peers.CertifiedBatch()
	}
	for _, g := range n.replicas.groups {
		status.Reason = cmp.Or(status.Reason, g.findUnreadyReason())
	}
	status.Reason = cmp.Or(status.Reason, n.describeUnfinishedReplacement(progress.Voters))
	status.Ready = status.Reason == ""
	return status
}

func (n *Node) describeReplacedKey() string {
	if !n.peers.FindVotingConfiguration().IsReplaced(n.peers.ID()) {
		return ""
	}
	return "an amendment has replaced this key; the process exits once every voter of its shards runs and holds its batches"
}

// describeUnfinishedReplacement returns "" unless this process has a replacement key, and the previous one's process is still needed.
func (n *Node) describeUnfinishedReplacement(voters protocol.Voters) string {
	network, id := n.config.Network, n.peers.ID()
	if id.Generation == 0 {
		return ""
	}
	configurations := network.ListConfigurations()
	first := configurations[slices.IndexFunc(configurations, func(c *protocol.Configuration) bool { return c.GetReplica(id.Index) == id })]
	effectiveBatch := network.LiveAmendments()[first.Number-1].EffectiveBatch
	if len(n.replicas.groups) > 0 && voters.Current < first.Number {
		return fmt.Sprintf("waiting for the effective batch of this key, %d, and then for the matchers to make it a voter", effectiveBatch)
	}
	for _, g := range n.replicas.groups {
		if awaited := g.listAwaitedBatches(); awaited != nil && awaited[0].First <= effectiveBatch && g.assignment.Configuration < first.Number {
			return fmt.Sprintf("waiting for the history from batch %d, which the previous key held: keep the previous process's data directory, "+
				"and start that process again if this batch does not advance", awaited[0].First)
		}
	}
	return ""
}

// collectDetails returns the fields that summarize the groups. It gives each batch number of the one that is furthest behind.
func (n *Node) collectDetails() Details {
	details := Details{Shards: []int{}, CertifiedBatch: n.peers.CertifiedBatch(), Phase: recovery.Following}
	details.HeldBatch = details.CertifiedBatch
	for i, g := range n.replicas.groups {
		details.HeldBatch = min(details.HeldBatch, g.listVerified().GetPrefixEnd())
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
		details.RepairedCount += g.repairer.RepairedCount()
		details.MissingCount = max(details.MissingCount, g.countMissingBatches())
	}
	slices.Sort(details.Shards)
	return details
}

func (n *Node) updateGauges(details *Details) {
	metrics := n.environment.Metrics()
	metrics.SetGauge("ledger_lag_batches", float64(details.CertifiedBatch-min(details.CertifiedBatch, n.getProgress().DurableBatch)))
	metrics.SetGauge("ledger_missing_batches", float64(details.MissingCount))
	metrics.SetGauge("ledger_verified_batch", float64(details.VerifiedBatch))
	if details.Archive != nil {
		metrics.SetGauge("archive_lag_batches", float64(details.CertifiedBatch-min(details.CertifiedBatch, details.Archive.ArchivedBatch)))
		metrics.SetGauge("ledger_pruned_batch", float64(details.PrunedBatch))
	}
}
