package ledgerrpc

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// Watermark computes the last settled batch from the ledger nodes' Progress: a
// shard has a batch when a majority of its replicas hold it durably, and a
// batch is settled when every shard has it.
type Watermark struct {
	network       *protocol.Network
	genesisShards [][]int
	// hostedShards, by ledger node, and hosts, by shard, follow the announcements.
	hostedShards map[int][]int
	hosts        [][]int
	// progress holds the latest announcement of each ledger node that has sent one.
	progress map[int]*Progress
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
		hostedShards:  map[int][]int{},
		hosts:         slices.Clone(network.LatestPlacement().Hosts),
		progress:      map[int]*Progress{},
		shardBatches:  make([]uint64, network.Parameters.ShardCount),
		shardReported: make([]bool, network.Parameters.ShardCount),
	}
	for shard, hosts := range watermark.hosts {
		for _, host := range hosts {
			watermark.hostedShards[host] = append(watermark.hostedShards[host], shard)
		}
	}
	genesisPlacement := network.GenesisPlacement()
	for ledger := range network.Ledgers {
		watermark.genesisShards = append(watermark.genesisShards, genesisPlacement.ListShards(ledger))
	}
	return watermark
}

// Update records the progress of a ledger node and reports whether Batch rose.
func (w *Watermark) Update(ledger int, progress Progress) bool {
	previous := w.progress[ledger]
	if previous != nil && previous.Incarnation == progress.Incarnation && previous.DurableBatch > progress.DurableBatch {
		return false
	}
	previousBatch := w.Batch()
	if w.progress[ledger] = &progress; progress.IsReassigned || ledger >= len(w.genesisShards) {
		end, _ := slices.BinarySearch(progress.Shards, len(w.hosts))
		w.setHostedShards(ledger, progress.Shards[:end])
	} else {
		w.setHostedShards(ledger, w.genesisShards[ledger])
	}
	for _, shard := range w.hostedShards[ledger] {
		w.updateShard(shard)
	}
	return w.Batch() > previousBatch
}

func (w *Watermark) setHostedShards(ledger int, shards []int) {
	if slices.Equal(shards, w.hostedShards[ledger]) {
		return
	}
	w.hostedShards[ledger] = shards
	for shard, hosts := range w.hosts {
		if !slices.Contains(shards, shard) {
			w.hosts[shard] = slices.DeleteFunc(slices.Clone(hosts), func(host int) bool { return host == ledger })
		} else if !slices.Contains(hosts, ledger) {
			w.hosts[shard] = append(slices.Clip(hosts), ledger)
		}
	}
}

func (w *Watermark) updateShard(shard int) {
	batches := make([]uint64, 0, 8)
	for _, host := range w.hosts[shard] {
		if progress := w.progress[host]; progress != nil {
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
// every shard has announced, and no node is further ahead than cuts may be. It has also passed
// the batches that a disaster recovery skips, which no client may see again.
func (w *Watermark) IsCurrent() bool {
	if slices.ContainsFunc(w.network.ListRecoveries(), func(recovery protocol.Recovery) bool { return w.Batch()+1 < recovery.ResumeBatch }) {
		return false
	}
	return !slices.Contains(w.shardReported, false) && w.network.ComputeProvenSettledBatch(w.getHighestBatch()) <= w.Batch()
}

func (w *Watermark) getHighestBatch() (batch uint64) {
	for _, progress := range w.progress {
		batch = max(batch, progress.DurableBatch)
	}
	return batch
}

// GetUpperBound returns a batch above which none had settled before the announcements, or
// math.MaxUint64. That takes every replica of some shard, of which one keeps each settled batch.
func (w *Watermark) GetUpperBound() uint64 {
	isSilent := func(host int) bool { return w.progress[host] == nil }
	for shard, assignedHosts := range w.network.LatestPlacement().Hosts {
		if hosts := w.hosts[shard]; len(hosts) >= len(assignedHosts) && !slices.ContainsFunc(slices.Concat(hosts, assignedHosts), isSilent) {
			return w.getHighestBatch()
		}
	}
	return math.MaxUint64
}

// ShardBatches returns a copy of the last batch that each shard has.
func (w *Watermark) ShardBatches() []uint64 { return slices.Clone(w.shardBatches) }

// Hosts returns the read-only indexes of the ledger nodes whose HostedShards include shard.
func (w *Watermark) Hosts(shard int) []int { return w.hosts[shard] }

// HostedShards returns the read-only shards that ledger has announced or, before that, was assigned.
func (w *Watermark) HostedShards(ledger int) []int { return w.hostedShards[ledger] }

// HasBatch reports whether the node at index ledger has announced batch.
func (w *Watermark) HasBatch(ledger int, batch uint64) bool {
	return w.progress[ledger] != nil && w.progress[ledger].DurableBatch >= batch
}
