package ledgerclient

import (
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// subscriptionInterval is the period at which subscriptions are repeated.
	subscriptionInterval = 2 * time.Second
	// minFilterInterval spaces the messages that a series of filter changes causes.
	minFilterInterval = 20 * time.Millisecond
)

// subscriber holds the filter that the Reader's subscriptions carry.
type subscriber struct {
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

func (s *subscriber) isOwnFilterVersion(version uint64) bool {
	return version >= s.firstFilterVersion && version <= s.filterVersion
}

// UpdateFilter calls update, which reports whether it changed the filter, and
// returns the resulting version. See Batch.FilterVersion.
func (r *Reader) UpdateFilter(update func(*ledgerrpc.Filter) bool) uint64 {
	if update(&r.filter) {
		r.filterVersion++
		r.sendFilter()
	}
	return r.filterVersion
}

// SetBookInstruments replaces a second set of instruments, which UpdateFilter leaves alone, and returns the resulting version.
func (r *Reader) SetBookInstruments(instruments ledgerrpc.IDSet) uint64 {
	return r.UpdateFilter(func(*ledgerrpc.Filter) bool {
		r.bookInstruments = instruments
		return true
	})
}

func (r *Reader) sendFilter() {
	if r.isFilterPaused {
		return
	}
	r.sendSubscriptions(func(_ node.ID, shards []int) bool { return len(shards) > 0 })
	sentVersion := r.filterVersion
	r.isFilterPaused = true
	r.environment.After(minFilterInterval, func() {
		if r.isFilterPaused = false; r.filterVersion != sentVersion {
			r.sendFilter()
		}
	})
}

// listSources returns the connected replicas that are to push shard. They intersect every write quorum, and a replica
// pushes a batch before it announces it. So a slow replica delays no batch that settles without it.
func (r *Reader) listSources(shard int) (sources []node.ID) {
	sourceCount, homeIndex := r.network.Parameters.ReplicaCount-r.network.ReplicaQuorum()+1, r.getHomeIndex(shard)
	voters := r.watermark.ListShardReplicas(shard)[:r.network.Parameters.ReplicaCount]
	candidates := slices.Concat(voters[homeIndex:], voters[:homeIndex], r.watermark.ListShardReplicas(shard)[len(voters):])
	for _, replica := range candidates {
		if len(sources) < sourceCount && r.canServe(replica, shard, 0) {
			sources = append(sources, replica)
		}
	}
	return sources
}

// updateSubscriptions chooses each shard's sources again, and sends the subscriptions that change.
func (r *Reader) updateSubscriptions() {
	previous := r.subscribedShards
	r.subscribedShards = map[node.ID][]int{}
	for shard := range r.network.Parameters.ShardCount {
		for _, host := range r.listSources(shard) {
			r.subscribedShards[host] = append(r.subscribedShards[host], shard)
		}
	}
	r.sendSubscriptions(func(host node.ID, shards []int) bool { return !slices.Equal(shards, previous[host]) })
}

// sendSubscriptions sends the subscriptions for which isDue holds.
func (r *Reader) sendSubscriptions(isDue func(host node.ID, shards []int) bool) {
	for _, host := range slices.SortedFunc(maps.Keys(r.connected), node.ID.Compare) {
		if shards := r.subscribedShards[host]; r.connected[host] && isDue(host, shards) {
			r.sendSubscription(host, 0, shards)
		}
	}
}

func (r *Reader) sendSubscription(host node.ID, batch uint64, shards []int) {
	subscription := ledgerrpc.Subscription{Batch: batch, Shards: shards}
	if len(shards) > 0 {
		subscription.FilterVersion, subscription.Filter = r.filterVersion, r.filter
		subscription.Filter.Instruments = r.filter.Instruments.Unite(r.bookInstruments)
	}
	r.environment.Send(host, subscription.Message())
}

func (r *Reader) repeatSubscriptions() {
	for shard := range r.queryReplicas {
		r.queryReplicas[shard] = r.getHomeIndex(shard)
	}
	r.sendSubscriptions(func(node.ID, []int) bool { return true })
	r.environment.After(subscriptionInterval, r.repeatSubscriptions)
}
