package ledgerclient

import (
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// subscriptionInterval is the period at which subscriptions are repeated.
	subscriptionInterval = 2 * time.Second
	// minFilterInterval spaces the messages that a series of filter changes causes.
	minFilterInterval = 20 * time.Millisecond
)

// subscriber decides which replicas push each shard, and tells them the filter.
type subscriber struct {
	environment node.Environment
	network     *protocol.Network
	replicas    *Replicas

	filter ledgerrpc.Filter
	// bookInstruments extends filter.
	bookInstruments ledgerrpc.IDSet
	// filterVersion rises with each change. Its first value is random, which identifies
	// the excerpts that were selected for an earlier process.
	firstFilterVersion, filterVersion uint64
	// isFilterPaused is set for minFilterInterval after a change was sent.
	isFilterPaused bool
	// subscribedShards holds the shards that each ledger node is to push.
	subscribedShards map[node.ID][]int
}

func (s *subscriber) setFirstFilterVersion(version uint64) {
	s.firstFilterVersion, s.filterVersion = version, version
}

func (s *subscriber) isOwnFilterVersion(version uint64) bool {
	return version >= s.firstFilterVersion && version <= s.filterVersion
}

func (s *subscriber) updateFilter(update func(*ledgerrpc.Filter) bool) uint64 {
	if update(&s.filter) {
		s.filterVersion++
		s.sendFilter()
	}
	return s.filterVersion
}

func (s *subscriber) setBookInstruments(instruments ledgerrpc.IDSet) uint64 {
	return s.updateFilter(func(*ledgerrpc.Filter) bool {
		s.bookInstruments = instruments
		return true
	})
}

func (s *subscriber) sendFilter() {
	if s.isFilterPaused {
		return
	}
	s.sendSubscriptions(func(_ node.ID, shards []int) bool { return len(shards) > 0 })
	sentVersion := s.filterVersion
	s.isFilterPaused = true
	s.environment.After(minFilterInterval, func() {
		if s.isFilterPaused = false; s.filterVersion != sentVersion {
			s.sendFilter()
		}
	})
}

// listSources returns the connected replicas that are to push shard. They intersect every write quorum, and a replica
// pushes a batch before it announces it. So a slow replica delays no batch that settles without it.
func (s *subscriber) listSources(shard int) (sources []node.ID) {
	sourceCount, homeIndex := s.network.Parameters.ReplicaCount-s.network.ReplicaQuorum()+1, s.replicas.getHomeIndex(shard)
	voters := s.replicas.watermark.ListShardReplicas(shard)[:s.network.Parameters.ReplicaCount]
	candidates := slices.Concat(voters[homeIndex:], voters[:homeIndex], s.replicas.watermark.ListShardReplicas(shard)[len(voters):])
	for _, replica := range candidates {
		if len(sources) < sourceCount && s.replicas.canServe(replica, shard, 0) {
			sources = append(sources, replica)
		}
	}
	return sources
}

// updateSubscriptions chooses each shard's sources again, and sends the subscriptions that change.
func (s *subscriber) updateSubscriptions() {
	previous := s.subscribedShards
	s.subscribedShards = map[node.ID][]int{}
	for shard := range s.network.Parameters.ShardCount {
		for _, host := range s.listSources(shard) {
			s.subscribedShards[host] = append(s.subscribedShards[host], shard)
		}
	}
	s.sendSubscriptions(func(host node.ID, shards []int) bool { return !slices.Equal(shards, previous[host]) })
}

// sendSubscriptions sends the subscriptions for which isDue holds.
func (s *subscriber) sendSubscriptions(isDue func(host node.ID, shards []int) bool) {
	for _, host := range slices.SortedFunc(maps.Keys(s.replicas.connected), node.ID.Compare) {
		if shards := s.subscribedShards[host]; s.replicas.connected[host] && isDue(host, shards) {
			s.sendSubscription(host, 0, shards)
		}
	}
}

func (s *subscriber) sendSubscription(host node.ID, batch uint64, shards []int) {
	subscription := ledgerrpc.Subscription{Batch: batch, Shards: shards}
	if len(shards) > 0 {
		subscription.FilterVersion, subscription.Filter = s.filterVersion, s.filter
		subscription.Filter.Instruments = s.filter.Instruments.Unite(s.bookInstruments)
	}
	s.environment.Send(host, subscription.Message())
}
