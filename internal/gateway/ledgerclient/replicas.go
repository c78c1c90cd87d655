package ledgerclient

import (
	"math"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Replicas tracks which ledger nodes are connected and what they have announced. It sends nothing.
type Replicas struct {
	environment node.Environment
	network     *protocol.Network
	gateway     int
	// watermark has no announcement of a replica that has disconnected since.
	watermark   *ledgerrpc.Watermark
	connected   map[node.ID]bool
	announcedAt map[node.ID]time.Duration
	// settledBound is at least every batch that had settled when the Client started.
	settledBound uint64
	isReady      bool
}

func newReplicas(environment node.Environment, network *protocol.Network, gateway int) *Replicas {
	return &Replicas{
		environment: environment, network: network, gateway: gateway, watermark: ledgerrpc.NewWatermark(network),
		connected: map[node.ID]bool{}, announcedAt: map[node.ID]time.Duration{}, settledBound: math.MaxUint64,
	}
}

func (r *Replicas) setConnected(replica node.ID, isConnected bool) {
	r.connected[replica] = isConnected
	if !isConnected {
		r.watermark.Remove(replica)
	}
}

// recordProgress reports whether progress has raised the watermark.
func (r *Replicas) recordProgress(replica node.ID, progress ledgerrpc.Progress) (hasAdvanced bool) {
	hasAdvanced = r.watermark.Update(replica, progress)
	r.announcedAt[replica] = r.environment.Now()
	if r.settledBound == math.MaxUint64 {
		r.settledBound = r.watermark.GetUpperBound()
	}
	r.isReady = r.isReady || r.watermark.IsCurrent()
	return hasAdvanced
}

// IsReady reports whether the watermark is known. It stays true.
func (r *Replicas) IsReady() bool { return r.isReady }

// IsProvenCurrent reports whether the announcements prove that the watermark covers every batch
// that had settled when the Client started. A majority cannot, because a replica may have been
// restored from a backup. It stays true.
func (r *Replicas) IsProvenCurrent() bool { return r.isReady && r.watermark.Batch() >= r.settledBound }

// FindUnreachableShard returns a shard most of whose voters are disconnected or silent, or -1.
// The tolerated silence follows the batch interval at batch.
func (r *Replicas) FindUnreachableShard(batch uint64) int {
	const maxSilentIntervals = 10
	silentSince := r.environment.Now() - max(2*time.Second, maxSilentIntervals*r.network.ParametersAt(batch).BatchInterval())
	isResponding := func(replica node.ID) bool { return r.connected[replica] && r.announcedAt[replica] > silentSince }
	_, voters := r.watermark.FindHighestBatch()
	for shard := range r.network.Parameters.ShardCount {
		if !r.network.HasWriteQuorum(shard, voters, isResponding) {
			return shard
		}
	}
	return -1
}

// ShardBatches returns a copy of the last batch that each shard has.
func (r *Replicas) ShardBatches() []uint64 { return r.watermark.ShardBatches() }

// canServe reports whether replica is connected and has announced batch of shard. Batch 0 needs no announcement.
func (r *Replicas) canServe(replica node.ID, shard int, batch uint64) bool {
	return r.connected[replica] && (r.watermark.HasBatch(replica, shard, batch) || batch == 0 && r.watermark.GetAnnouncement(replica) == nil)
}

// findReplica returns the first replica of shard, in cyclic order from the one at firstIndex, that canServe batch.
// index is -1 if there is none.
func (r *Replicas) findReplica(shard, firstIndex int, batch uint64) (index int, replica node.ID) {
	replicas := r.watermark.ListShardReplicas(shard)
	for offset := range replicas {
		index = (firstIndex + offset) % len(replicas)
		replica = replicas[index]
		if r.canServe(replica, shard, batch) {
			return index, replica
		}
	}
	return -1, node.ID{}
}

// getHomeIndex returns the index of a voter of shard, and prefers one at this gateway's site. Beyond that it spreads the
// gateways over the voters, and gives consecutive shards the same host, so that their slices share a message.
func (r *Replicas) getHomeIndex(shard int) int {
	voterCount, replicas := r.network.Parameters.ReplicaCount, r.watermark.ListShardReplicas(shard)
	site := r.network.GetSiteAt(node.Gateway(r.gateway), r.network.GetReachedBatch())
	firstIndex := (r.gateway + voterCount - shard%voterCount) % voterCount
	for offset := range voterCount {
		index := (firstIndex + offset) % voterCount
		if r.network.GetSiteAt(replicas[index], r.network.GetReachedBatch()) == site {
			return index
		}
	}
	return firstIndex
}
