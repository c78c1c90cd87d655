package ledgerrpc

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// Watermark computes the last settled batch from the ledger nodes' Progress: a
// shard has a batch when a majority of its replicas hold it durably, and a
// batch is settled when every shard has it.
//
// While a shard moves, the majority must be that of one placement, so that a starting node can tell
// whose answers cover every settled batch. A placement counts from its first batch, and until its hosts
// have fenced it. It is awaited until a later one has taken over, which Takeover describes.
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
	// replicaSets, by shard, is that of the first amendmentCount live amendments.
	replicaSets    [][]replicaSet
	amendmentCount int
	// firstSets holds, by shard, the index of the first of replicaSets that still counts. It never decreases.
	firstSets []int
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
		firstSets:     make([]int, network.Parameters.ShardCount),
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

func (w *Watermark) getReplicaSets(shard int) []replicaSet {
	if count := len(w.network.LiveAmendments()); w.replicaSets == nil || count != w.amendmentCount {
		w.replicaSets, w.amendmentCount = listReplicaSets(w.network), count
	}
	return w.replicaSets[shard]
}

// HasAnnouncedShard reports whether the latest announcement of the node at index ledger covers shard.
func (w *Watermark) HasAnnouncedShard(ledger, shard int) bool {
	return w.progress[ledger] != nil && slices.Contains(w.hosts[shard], ledger)
}

func (w *Watermark) updateShard(shard int) {
	sets := w.getReplicaSets(shard)
	getDurableBatch := func(ledger int) uint64 {
		if !w.HasAnnouncedShard(ledger, shard) {
			return 0
		}
		return w.progress[ledger].DurableBatch
	}
	isJoining := func(ledger int) bool { return slices.Contains(w.progress[ledger].JoiningShards, shard) }
	w.firstSets[shard] = max(w.firstSets[shard], findFirstSettlingSet(sets, w.network.ReplicaQuorum(), getDurableBatch, isJoining))
	for index := w.firstSets[shard]; index < len(sets); index++ {
		batches := make([]uint64, 0, 8)
		for _, host := range w.hosts[shard] {
			// A host of no known placement has its shard from an amendment that this node has yet to receive.
			isOfLaterPlacement := index == len(sets)-1 && !slices.ContainsFunc(sets, func(set replicaSet) bool { return slices.Contains(set.hosts, host) })
			progress := w.progress[host]
			// A host that has fenced the last set does so for such an amendment too.
			isFenced := progress != nil && index < len(sets)-1 && GetPlacementIndex(progress.Fences, shard) > sets[index].placementIndex
			if progress != nil && !isFenced && (slices.Contains(sets[index].hosts, host) || isOfLaterPlacement) {
				batches = append(batches, progress.DurableBatch)
			}
		}
		slices.Sort(batches)
		if majority := len(batches) - w.network.ReplicaQuorum(); majority >= 0 && batches[majority] >= sets[index].firstBatch {
			w.shardBatches[shard] = max(w.shardBatches[shard], batches[majority])
			w.shardReported[shard] = true
		}
	}
}

// ListPossibleSettlers returns the read-only sets of hosts of which a majority may have settled a batch of
// shard. A set is omitted if the announcements prove that its first batch cannot have been cut, provided
// that they cover the batches of the earlier sets.
func (w *Watermark) ListPossibleSettlers(shard int) (hostSets [][]int) {
	for _, set := range w.getReplicaSets(shard)[w.firstSets[shard]:] {
		if w.network.ComputeProvenSettledBatch(set.firstBatch) <= w.getHighestBatch() {
			hostSets = append(hostSets, set.hosts)
		}
	}
	return hostSets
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
// math.MaxUint64. That takes every possible settler of some shard, of which one keeps each settled batch.
func (w *Watermark) GetUpperBound() uint64 {
	for shard := range w.hosts {
		isSilent := func(host int) bool { return !w.HasAnnouncedShard(host, shard) }
		if !slices.ContainsFunc(slices.Concat(w.ListPossibleSettlers(shard)...), isSilent) {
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
