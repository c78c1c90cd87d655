package feed

import (
	"slices"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// FindReadyConfiguration returns the number of the highest configuration that is in force in batch and
// can take over from the one with the number current. It returns current if there is none.
func (f *Feed) FindReadyConfiguration(batch uint64, current uint32) uint32 {
	for number := f.network.ConfigurationAt(batch).Number; number > current; number-- {
		candidate := f.network.GetConfiguration(number)
		if candidate != nil && f.isEveryShardReady(candidate, current) {
			return number
		}
	}
	return current
}

// ListUnreadyReplicas returns the replicas that keep the configuration that is in force in batch from taking over from current.
func (f *Feed) ListUnreadyReplicas(batch uint64, current uint32) (replicas []node.ID) {
	candidate := f.network.ConfigurationAt(batch)
	for shard, shardReplicas := range candidate.Replicas {
		if candidate.Number <= current || f.isShardReady(shard, candidate, current) {
			continue
		}
		for _, replica := range shardReplicas {
			if !f.isReady(replica, shard) || !f.isComplete(replica, shard) {
				replicas = append(replicas, replica)
			}
		}
	}
	slices.SortFunc(replicas, node.ID.Compare)
	return slices.Compact(replicas)
}

func (f *Feed) isEveryShardReady(candidate *protocol.Configuration, current uint32) bool {
	for shard := range candidate.Replicas {
		if !f.isShardReady(shard, candidate, current) {
			return false
		}
	}
	return true
}

// isShardReady reports whether candidate could settle shard, would tolerate as many failures as current, and has the shard's history.
func (f *Feed) isShardReady(shard int, candidate *protocol.Configuration, current uint32) bool {
	isReady := func(replica node.ID) bool { return f.isReady(replica, shard) }
	isComplete := func(replica node.ID) bool { return f.isComplete(replica, shard) }
	minReadyCount := max(f.network.ReplicaQuorum(), f.network.GetConfiguration(current).CountReplicas(shard, isReady))
	return candidate.CountReplicas(shard, isReady) >= minReadyCount && candidate.CountReplicas(shard, isComplete) > 0
}

func (f *Feed) isReady(replica node.ID, shard int) bool {
	progress := f.watermark.GetAnnouncement(replica)
	return progress != nil && ledgerrpc.ContainsShard(progress.ReadyShards, shard)
}

func (f *Feed) isComplete(replica node.ID, shard int) bool {
	progress := f.watermark.GetAnnouncement(replica)
	return progress != nil && ledgerrpc.ContainsShard(progress.CompleteShards, shard)
}
