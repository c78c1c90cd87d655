package ledgerrpc

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// ListHostedShards returns, in increasing order, the shards of which the ledger
// node at index ledger hosts a replica.
func ListHostedShards(network *protocol.Network, ledger int) []int {
	var shards []int
	for shard := range network.Parameters.ShardCount {
		for replica := range network.Parameters.ReplicaCount {
			if network.ReplicaHost(shard, replica) == ledger {
				shards = append(shards, shard)
			}
		}
	}
	return shards
}

// Watermark computes the last settled batch from the ledger nodes' Progress: a
// shard has a batch when a majority of its replicas hold it durably, and a
// batch is settled when every shard has it.
type Watermark struct {
	network      *protocol.Network
	hostedShards [][]int
	// progress holds each ledger node's latest announcement, or nil.
	progress []*Progress
	// shardBatches never decreases: a batch that a shard had stays recoverable
	// when one replica loses its disk afterwards.
	shardBatches []uint64
	// shardReported is set once a majority of the shard's replicas has announced.
	shardReported []bool
}

// NewWatermark returns a Watermark at batch 0.
func NewWatermark(network *protocol.Network) *Watermark {
	watermark := &Watermark{
		network:       network,
		progress:      make([]*Progress, len(network.Ledgers)),
		shardBatches:  make([]uint64, network.Parameters.ShardCount),
		shardReported: make([]bool, network.Parameters.ShardCount),
	}
	for ledger := range network.Ledgers {
		watermark.hostedShards = append(watermark.hostedShards, ListHostedShards(network, ledger))
	}
	return watermark
}

// Update records the progress of a ledger node and reports whether Batch rose.
func (w *Watermark) Update(ledger int, progress Progress) bool {
	previous := w.progress[ledger]
	if previous != nil && previous.Incarnation == progress.Incarnation && previous.DurableBatch >= progress.DurableBatch {
		return false
	}
	previousBatch := w.Batch()
	w.progress[ledger] = &progress
	for _, shard := range w.hostedShards[ledger] {
		w.updateShard(shard)
	}
	return w.Batch() > previousBatch
}

func (w *Watermark) updateShard(shard int) {
	batches := make([]uint64, 0, 8)
	for replica := range w.network.Parameters.ReplicaCount {
		if progress := w.progress[w.network.ReplicaHost(shard, replica)]; progress != nil {
			batches = append(batches, progress.DurableBatch)
		}
	}
	if index := len(batches) - w.network.ReplicaQuorum(); index >= 0 {
		slices.Sort(batches)
		w.shardBatches[shard] = max(w.shardBatches[shard], batches[index])
		w.shardReported[shard] = true
	}
}

// Batch returns the last settled batch. It never decreases.
func (w *Watermark) Batch() uint64 { return slices.Min(w.shardBatches) }

// IsCurrent reports whether Batch rests on up-to-date replicas: a majority of
// every shard has announced, and no node is further ahead than cuts may be.
func (w *Watermark) IsCurrent() bool {
	limit := w.Batch() + w.network.Parameters.MaxUnsettledBatches
	isAhead := func(progress *Progress) bool { return progress != nil && progress.DurableBatch > limit }
	return !slices.Contains(w.shardReported, false) && !slices.ContainsFunc(w.progress, isAhead)
}

// GetUpperBound returns a batch above which none had settled before the announcements, or
// math.MaxUint64. That takes every replica of some shard, of which one keeps each settled batch.
func (w *Watermark) GetUpperBound() uint64 {
	announcedCounts, highestBatch := make([]int, len(w.shardBatches)), uint64(0)
	for ledger, progress := range w.progress {
		if progress != nil {
			highestBatch = max(highestBatch, progress.DurableBatch)
			for _, shard := range w.hostedShards[ledger] {
				announcedCounts[shard]++
			}
		}
	}
	if slices.Max(announcedCounts) < w.network.Parameters.ReplicaCount {
		return math.MaxUint64
	}
	return highestBatch
}

// ShardBatches returns a copy of the last batch that each shard has.
func (w *Watermark) ShardBatches() []uint64 { return slices.Clone(w.shardBatches) }

// HostedShards returns the read-only result of ListHostedShards for ledger.
func (w *Watermark) HostedShards(ledger int) []int { return w.hostedShards[ledger] }

// HasBatch reports whether the node at index ledger has announced batch.
func (w *Watermark) HasBatch(ledger int, batch uint64) bool {
	return w.progress[ledger] != nil && w.progress[ledger].DurableBatch >= batch
}
