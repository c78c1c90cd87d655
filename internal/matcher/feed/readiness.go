package feed

import (
	"slices"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// FindReadyConfiguration returns the number of the configuration that should follow voters.Current as of batch, or else that number.
// It is voters.Next for as long as that could settle every shard, and otherwise the highest one in force that can take over.
func (f *Feed) FindReadyConfiguration(batch uint64, voters protocol.Voters) uint32 {
	next := f.network.GetConfiguration(voters.Next)
	if voters.Next != voters.Current && next != nil && f.isEveryShardReady(next, voters) {
		return voters.Next
	}
	for number := f.network.ConfigurationAt(batch).Number; number > voters.Current; number-- {
		candidate := f.network.GetConfiguration(number)
		if candidate != nil && f.isEveryShardReady(candidate, voters) {
			return number
		}
	}
	return voters.Current
}

// ListUnreadyReplicas returns the replicas that keep the configuration that is in force in batch from becoming voters.Next.
func (f *Feed) ListUnreadyReplicas(batch uint64, voters protocol.Voters) (replicas []node.ID) {
	candidate := f.network.ConfigurationAt(batch)
	for shard, shardReplicas := range candidate.Replicas {
		if candidate.Number <= voters.Next || f.isShardReady(shard, candidate, voters) {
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

func (f *Feed) isEveryShardReady(candidate *protocol.Configuration, voters protocol.Voters) bool {
	for shard := range candidate.Replicas {
		if !f.isShardReady(shard, candidate, voters) {
			return false
		}
	}
	return true
}

// isShardReady reports whether candidate could settle shard and has its history. To start a transition,
// it must also tolerate as many failures as voters.Current.
func (f *Feed) isShardReady(shard int, candidate *protocol.Configuration, voters protocol.Voters) bool {
	isReady := func(replica node.ID) bool { return f.isReady(replica, shard) }
	isComplete := func(replica node.ID) bool { return f.isComplete(replica, shard) }
	minReadyCount := f.network.ReplicaQuorum()
	if candidate.Number != voters.Next {
		minReadyCount = max(minReadyCount, f.network.GetConfiguration(voters.Current).CountReplicas(shard, isReady))
	}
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
