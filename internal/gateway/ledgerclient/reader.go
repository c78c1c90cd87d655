// Package ledgerclient is the gateway's end of settlement. It computes the watermark,
// hands out the settled batches in order, and reads state and history from the
// ledger nodes.
//
// For each shard the Reader subscribes to two of three replicas, with a filter for the sections
// that the gateway's clients need. Each pushes that excerpt of each slice
// while syncing it, so the excerpts are normally present when the watermark reaches
// their batch. Missing ones are fetched from a replica that has announced the batch.
// Only PeekComplete exposes anything above the watermark.
//
// A Reader performs no I/O. Call its methods on the event loop. A read calls its
// done callback exactly once, on the event loop, possibly before returning.
package ledgerclient

import (
	"errors"
	"fmt"
	"math"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/fragment"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Reader is one gateway's view of the ledger.
type Reader struct {
	environment *fragment.Fragmenter
	network     *protocol.Network
	gateway     int
	onProgress  func()
	watermark   *ledgerrpc.Watermark
	// connected, announcedAt and repliedAt are keyed by replica.
	connected              map[node.ID]bool
	announcedAt, repliedAt map[node.ID]time.Duration
	// settledBound is at least every batch that had settled when the Reader started.
	settledBound uint64

	ready bool
	// takenBatch is at most the watermark.
	takenBatch uint64
	// catchUpBatch is the watermark after its last jump, which shows that the Reader was cut off.
	catchUpBatch uint64
	// pending holds the batches above takenBatch of which some slice has arrived
	// or has been fetched.
	pending map[uint64]*pendingBatch
	subscriber

	requests      map[uint64]*request
	nextRequestID uint64
	// renewedBatches maps a batch to the watermark at its last renewLease.
	renewedBatches map[uint64]uint64
	// queryReplicas holds, for each shard, the replica that replied last. Each subscriptionInterval resets it to the home replica.
	queryReplicas []int
}

// New returns the Reader of the gateway at index gateway. It calls onProgress
// when it becomes ready, when the watermark rises, and when a batch is complete.
func New(environment node.Environment, network *protocol.Network, gateway int, onProgress func()) *Reader {
	return &Reader{
		environment:    fragment.NewFragmenter(environment, network.MaxFaulty()),
		network:        network,
		gateway:        gateway,
		onProgress:     onProgress,
		watermark:      ledgerrpc.NewWatermark(network),
		connected:      map[node.ID]bool{},
		announcedAt:    map[node.ID]time.Duration{},
		repliedAt:      map[node.ID]time.Duration{},
		settledBound:   math.MaxUint64,
		pending:        map[uint64]*pendingBatch{},
		renewedBatches: map[uint64]uint64{},
		requests:       map[uint64]*request{},
		queryReplicas:  make([]int, network.Parameters.ShardCount),
	}
}

// Start starts the Reader's timer. Call it once, before every other method.
func (r *Reader) Start() {
	// A random first ID keeps a reply to an earlier process from matching.
	r.nextRequestID = node.DrawUint64(r.environment)
	r.firstFilterVersion = r.nextRequestID / 2
	r.filterVersion = r.firstFilterVersion
	r.repeatSubscriptions()
}

// HandleMessage handles any message from a ledger node.
func (r *Reader) HandleMessage(from node.ID, message node.Message) {
	if err := r.dispatchMessage(from, message); err != nil {
		r.environment.Metrics().AddCounter("invalid_messages", 1)
		r.environment.Logger().Debug("dropped a message", "from", from, "error", err)
	}
}

func (r *Reader) dispatchMessage(from node.ID, message node.Message) error {
	if from.Role != node.RoleLedger {
		return errors.New("sender is not a ledger node")
	}
	switch message, isComplete := r.environment.Reassemble(from, message); {
	case !isComplete:
		return nil
	case message.Kind == ledgerrpc.KindProgress:
		return r.handleProgress(from, message.Payload)
	case message.Kind == ledgerrpc.KindExcerpt:
		return r.handleExcerpt(message.Payload)
	case message.Kind == ledgerrpc.KindReply:
		return r.handleReply(from, message.Payload)
	}
	return fmt.Errorf("unexpected message kind %d", message.Kind)
}

// HandleConnection records the state of a link. It ignores other roles than ledger.
func (r *Reader) HandleConnection(peer node.ID, connected bool) {
	if peer.Role != node.RoleLedger {
		return
	}
	r.connected[peer] = connected
	if !connected {
		r.watermark.Remove(peer)
	}
	r.updateSubscriptions()
}

// IsReady reports whether the Reader has learned the watermark. It stays true.
func (r *Reader) IsReady() bool { return r.ready }

// IsProvenCurrent reports whether the announcements prove that the watermark covers every batch
// that had settled when the Reader started. A majority cannot, because a replica may have been
// restored from a backup. It stays true.
func (r *Reader) IsProvenCurrent() bool { return r.ready && r.watermark.Batch() >= r.settledBound }

// IsCatchingUp reports whether TakeSettled has yet to return batches that settled while the Reader was cut off.
func (r *Reader) IsCatchingUp() bool { return r.takenBatch < r.catchUpBatch }

// FindUnreachableShard returns a shard most of whose voters are disconnected or silent, or -1.
func (r *Reader) FindUnreachableShard() int {
	const maxSilentIntervals = 10
	silentSince := r.environment.Now() - max(2*time.Second, maxSilentIntervals*r.network.ParametersAt(r.takenBatch).BatchInterval())
	isResponding := func(replica node.ID) bool { return r.connected[replica] && r.announcedAt[replica] > silentSince }
	_, voters := r.watermark.FindHighestBatch()
	for shard := range r.getShardCount() {
		if !r.network.HasWriteQuorum(shard, voters, isResponding) {
			return shard
		}
	}
	return -1
}

// Watermark returns the last settled batch. It never decreases.
func (r *Reader) Watermark() uint64 { return r.watermark.Batch() }

// TakenBatch returns the last batch that TakeSettled returned or, before that,
// the watermark at which the Reader became ready.
func (r *Reader) TakenBatch() uint64 { return r.takenBatch }

// ShardBatches returns a copy of the last batch that each shard has.
func (r *Reader) ShardBatches() []uint64 { return r.watermark.ShardBatches() }

// canServe reports whether replica is connected and has announced batch of shard. Batch 0 needs no announcement.
func (r *Reader) canServe(replica node.ID, shard int, batch uint64) bool {
	return r.connected[replica] && (r.watermark.HasBatch(replica, shard, batch) || batch == 0 && r.watermark.GetAnnouncement(replica) == nil)
}

// findReplica returns the first replica of shard, in cyclic order from the one at firstIndex, that canServe batch.
// index is -1 if there is none.
func (r *Reader) findReplica(shard, firstIndex int, batch uint64) (index int, replica node.ID) {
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
func (r *Reader) getHomeIndex(shard int) int {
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
