package ledgerrpc

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/internode"
)

// Watermark computes the last settled batch from the replicas' Progress: a shard has a batch
// once that has its protocol.Network.HasWriteQuorum, and a batch is settled when every shard has it.
type Watermark struct {
	network *protocol.Network
	// announcements holds the latest one of each replica, until its link closes.
	announcements map[internode.ID]*Progress
	// shards is indexed by shard.
	shards []shardState
	// batch is the lowest of the shards' batches, and voters are those of batch.
	batch  uint64
	voters protocol.Voters
	// certifiedBatch is the highest batch that any announcement has named.
	certifiedBatch uint64

	// replicas is the sorted keys of hostedShards.
	replicas     []internode.ID
	hostedShards map[internode.ID][]int
	// layoutVersion rises whenever those or a shardState.replicas may have changed.
	layoutVersion uint64
}

type shardState struct {
	// batch never decreases: a batch that a shard had stays recoverable when one replica loses its disk afterwards.
	batch  uint64
	voters protocol.Voters
	// hasQuorum is set once any batch has had a write quorum.
	hasQuorum bool
	// replicas is the result of Watermark.ListShardReplicas.
	replicas []internode.ID
}

// NewWatermark returns a Watermark at batch 0.
func NewWatermark(network *protocol.Network) *Watermark {
	w := &Watermark{network: network, announcements: map[internode.ID]*Progress{}, shards: make([]shardState, network.Parameters.ShardCount)}
	w.updateLayout()
	return w
}

// Update records the progress of replica and reports whether Batch rose.
func (w *Watermark) Update(replica internode.ID, progress Progress) bool {
	w.certifiedBatch = max(w.certifiedBatch, progress.CertifiedBatch, progress.DurableBatch)
	previous := w.announcements[replica]
	if previous != nil && previous.Incarnation == progress.Incarnation && previous.DurableBatch > progress.DurableBatch {
		return false
	}
	knownShardCount, _ := slices.BinarySearch(progress.Shards, len(w.shards))
	progress.Shards = progress.Shards[:knownShardCount]
	w.announcements[replica] = &progress
	if previous == nil || !slices.Equal(previous.Shards, progress.Shards) {
		w.updateLayout()
	}
	for _, shard := range progress.Shards {
		w.updateShard(shard)
	}
	lowest := slices.MinFunc(w.shards, func(a, b shardState) int { return cmp.Compare(a.batch, b.batch) })
	if lowest.batch == w.batch {
		return false
	}
	hasNewVoters := lowest.voters.Current != w.voters.Current
	w.batch, w.voters = lowest.batch, lowest.voters
	if hasNewVoters {
		w.updateLayout()
	}
	return true
}

// Remove forgets the announcement of a replica whose link has closed. It may lose its disk before the next one.
func (w *Watermark) Remove(replica internode.ID) {
	if w.announcements[replica] != nil {
		delete(w.announcements, replica)
		w.updateLayout()
	}
}

// updateShard tries each announced batch, because only an announcement tells the voters of a batch.
func (w *Watermark) updateShard(shard int) {
	state := &w.shards[shard]
	for _, announcer := range state.replicas {
		candidate := w.announcements[announcer]
		if candidate == nil || state.hasQuorum && candidate.DurableBatch <= state.batch {
			continue
		}
		hasBatch := func(replica internode.ID) bool { return w.HasBatch(replica, shard, candidate.DurableBatch) }
		if w.network.HasWriteQuorum(shard, candidate.Voters, hasBatch) {
			state.batch, state.voters, state.hasQuorum = candidate.DurableBatch, candidate.Voters, true
		}
	}
}

func (w *Watermark) updateLayout() {
	configuration := w.network.GetConfiguration(w.voters.Current)
	w.hostedShards = map[internode.ID][]int{}
	for shard, voters := range configuration.Replicas {
		w.shards[shard].replicas = slices.Clone(voters)
		for _, voter := range voters {
			w.hostedShards[voter] = append(w.hostedShards[voter], shard)
		}
	}
	for _, replica := range slices.SortedFunc(maps.Keys(w.announcements), internode.ID.Compare) {
		w.hostedShards[replica] = w.announcements[replica].Shards
		for _, shard := range w.hostedShards[replica] {
			if !configuration.HasReplica(shard, replica) {
				w.shards[shard].replicas = append(w.shards[shard].replicas, replica)
			}
		}
	}
	w.replicas = slices.SortedFunc(maps.Keys(w.hostedShards), internode.ID.Compare)
	w.layoutVersion++
}

// Batch returns the last settled batch. It never decreases.
func (w *Watermark) Batch() uint64 { return w.batch }

// Voters returns those of Batch.
func (w *Watermark) Voters() protocol.Voters { return w.voters }

// FindHighestBatch returns the highest batch of the current announcements, and its voters.
func (w *Watermark) FindHighestBatch() (batch uint64, voters protocol.Voters) {
	voters = w.network.GetImpliedVoters(0)
	for _, replica := range w.replicas {
		if progress := w.announcements[replica]; progress != nil && progress.DurableBatch > batch {
			batch, voters = progress.DurableBatch, progress.Voters
		}
	}
	return batch, voters
}

// IsCurrent reports whether Batch rests on up-to-date replicas: every shard has had a write
// quorum, and no node is further ahead than cuts may be. It has also passed
// the batches that a disaster recovery skips, which no client may see again.
func (w *Watermark) IsCurrent() bool {
	if slices.ContainsFunc(w.network.ListRecoveries(), func(recovery protocol.Recovery) bool { return w.batch+1 < recovery.ResumeBatch }) {
		return false
	}
	highestBatch, _ := w.FindHighestBatch()
	lacksQuorum := slices.ContainsFunc(w.shards, func(state shardState) bool { return !state.hasQuorum })
	return !lacksQuorum && w.network.ComputeProvenSettledBatch(highestBatch) <= w.batch
}

// GetUpperBound returns a batch above which none had settled before the announcements, or math.MaxUint64.
// That takes a read quorum of some shard, and also its other voters, because a witness may have been restored from a backup.
func (w *Watermark) GetUpperBound() uint64 {
	highestBatch, voters := w.FindHighestBatch()
	for shard := range w.shards {
		isWitness := func(replica internode.ID) bool { return w.IsWitness(replica, shard) }
		isSilent := func(replica internode.ID) bool { return !w.HasBatch(replica, shard, 0) }
		if w.network.HasReadQuorum(shard, highestBatch, voters, isWitness) && !slices.ContainsFunc(w.network.ListReadVoters(shard, highestBatch, voters), isSilent) {
			return highestBatch
		}
	}
	return math.MaxUint64
}

// ShardBatches returns the last batch that each shard has.
func (w *Watermark) ShardBatches() []uint64 {
	batches := make([]uint64, len(w.shards))
	for shard := range batches {
		batches[shard] = w.shards[shard].batch
	}
	return batches
}

// LayoutVersion rises whenever a result of ListReplicas, ListShardReplicas or ListHostedShards may have changed.
func (w *Watermark) LayoutVersion() uint64 { return w.layoutVersion }

// ListReplicas returns, sorted and read-only, the voters of Batch and the other replicas that have an announcement.
func (w *Watermark) ListReplicas() []internode.ID { return w.replicas }

// ListShardReplicas returns, read-only, the replica_count voters of shard in Batch, followed by the other replicas that announce shard.
func (w *Watermark) ListShardReplicas(shard int) []internode.ID { return w.shards[shard].replicas }

// ListHostedShards returns the read-only shards that replica announces or, without an announcement, votes for in Batch.
func (w *Watermark) ListHostedShards(replica internode.ID) []int { return w.hostedShards[replica] }

// GetAnnouncement returns the read-only announcement of replica, or nil.
func (w *Watermark) GetAnnouncement(replica internode.ID) *Progress { return w.announcements[replica] }

// HasBatch reports whether replica announces batch, or a later one, for shard.
func (w *Watermark) HasBatch(replica internode.ID, shard int, batch uint64) bool {
	progress := w.announcements[replica]
	return progress != nil && progress.DurableBatch >= batch && ContainsShard(progress.Shards, shard)
}

// IsWitness reports whether replica announces shard as a witness.
func (w *Watermark) IsWitness(replica internode.ID, shard int) bool {
	return w.HasBatch(replica, shard, 0) && w.announcements[replica].IsWitness
}

// CertifiedBatch returns the highest batch whose certificate a ledger node has verified. It never decreases.
func (w *Watermark) CertifiedBatch() uint64 { return w.certifiedBatch }
