// Package ledger is the core of a ledger node, the system of record for the
// shards of which it hosts a replica.
//
// A result certificate is the decision to commit, so replicas need no consensus.
// The replicas of one node advance together, and a batch passes these stages:
//
//  1. Assemble (event loop): collect the certificate and each hosted shard's
//     slice from matchers or sibling nodes, and verify signatures and Merkle paths.
//  2. Accept (event loop): in batch order, check the hash chain.
//  3. Commit (commit queue, pool): append and sync one record. Meanwhile validate
//     the postings, and push each subscribed gateway its excerpt.
//  4. Announce (event loop): send the durable batch to matchers and gateways,
//     which compute the watermark.
//  5. Apply (state queue): update the versioned state and the history index.
//
// A node announces only what is synced and answers only as of a named batch that
// it holds, so an old or empty disk needs no special mode: the node fetches the
// batches that it lacks through the same stages. If it is far behind, it also
// downloads its siblings' state, continues from there, backfills the skipped
// history, and verifies the state by replaying that history.
// A stored batch that fails its checksum is assembled again.
package ledger

import (
	"fmt"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Config identifies a ledger node and its disk.
type Config struct {
	Genesis *protocol.Genesis
	Network *protocol.Network
	// Index is the node's index in Network.Ledgers.
	Index int
	FS    storage.FS
}

// Node implements node.Core.
type Node struct {
	environment *ledgerrpc.Fragmenter
	config      Config
	network     *protocol.Network
	shards      []int

	// store is nil until the disk has been read.
	store *store
	// The running commit owns store.validator, and stateQueue owns store.state.
	// commitQueue appends to the history, and fileQueue does all other writes.
	commitQueue, stateQueue, fileQueue node.Queue
	// Each kind of read has its own queue, so a flood of one starves no other.
	stateReads, orderReads, historyReads, recentReads, fetchReads readQueue
	// queuedQueries keeps the repetitions of a slow query from adding to the load.
	queuedQueries map[queryKey]bool
	queuedFetches map[fetchKey]int

	// appliedBatch <= durableBatch <= acceptedBatch <= certifiedBatch.
	appliedBatch, durableBatch, acceptedBatch uint64
	// recoveredBatch is the last batch that was stored when the node started.
	recoveredBatch uint64
	replaying      bool
	// certifiedBatch is the highest batch that is known to have a certificate.
	certifiedBatch uint64
	// acceptedDigest is the digest of the header of acceptedBatch. It is zero if
	// that batch was skipped or is damaged.
	acceptedDigest protocol.Hash
	// acceptedBytes is the length of the slices of acceptedBatch.
	acceptedBytes int
	// assemblies holds batches above acceptedBatch. Below it, repairs holds
	// damaged batches and backfills skipped ones.
	assemblies, repairs, backfills map[uint64]*assembly
	// uncommitted holds the accepted batches that wait for the running commit.
	uncommitted []*ledgerrpc.Entry
	committing  bool
	// diskErr is set while opening or syncing the log fails.
	diskErr error

	snapshotBatch   uint64
	snapshotBytes   int
	snapshotting    bool
	repairedCount   uint64
	rebuildingIndex bool
	// download is nil unless the node is far behind.
	download    *download
	backfilling bool
	// verification is set from an installation until a verified snapshot is stored.
	verification *verification

	incarnation           uint64
	announcedAt, tickedAt time.Duration
	cancelTick            func()
	connected             map[node.ID]bool
	// pushMatcher is the index of the matcher that this node subscribes to.
	pushMatcher int
	// subscriptions is keyed by gateway. Its values are immutable.
	subscriptions map[int]*ledgerrpc.Subscription
	// ignored holds the peers that sent invalid data since the last tick.
	ignored map[node.ID]bool
	// fetchSiblings holds, for each shard, the node that last served it.
	fetchSiblings map[int]int
	pollCount     int
	// certificateSenders holds the peers that have shown how far the network is.
	certificateSenders map[node.ID]bool
}

// New returns a node that has not yet read its disk.
func New(environment node.Environment, config Config) *Node {
	shards, stateQueue := ledgerrpc.ListHostedShards(config.Network, config.Index), environment.NewQueue()
	return &Node{
		environment:   ledgerrpc.NewFragmenter(environment, config.Network.MaxFaulty()),
		config:        config,
		network:       config.Network,
		shards:        shards,
		commitQueue:   environment.NewQueue(),
		stateQueue:    stateQueue,
		fileQueue:     environment.NewQueue(),
		stateReads:    readQueue{queue: stateQueue, capacity: maxLookupReads},
		orderReads:    readQueue{queue: stateQueue, capacity: maxScanReads},
		historyReads:  readQueue{queue: environment.NewQueue(), capacity: maxScanReads},
		recentReads:   readQueue{queue: environment.NewQueue(), capacity: maxScanReads},
		fetchReads:    readQueue{queue: environment.NewQueue(), capacity: maxScanReads},
		assemblies:    map[uint64]*assembly{},
		repairs:       map[uint64]*assembly{},
		backfills:     map[uint64]*assembly{},
		queuedQueries: map[queryKey]bool{},
		queuedFetches: map[fetchKey]int{},
		connected:     map[node.ID]bool{},
		subscriptions: map[int]*ledgerrpc.Subscription{},
		ignored:       map[node.ID]bool{},
		fetchSiblings: map[int]int{},

		certificateSenders: map[node.ID]bool{},
	}
}

// HandleMessage implements node.Core.
func (n *Node) HandleMessage(from node.ID, message node.Message) {
	if n.store == nil || n.ignored[from] {
		return
	}
	if err := n.dispatchMessage(from, message); err != nil {
		// This bounds the verification work that a lying matcher can cause.
		n.ignored[from] = true
		n.environment.Metrics().AddCounter("invalid_messages", 1)
		n.environment.Logger().Warn("dropped a message", "from", from, "error", err)
	}
}

func (n *Node) dispatchMessage(from node.ID, message node.Message) error {
	switch message, isComplete := n.environment.Reassemble(from, message); {
	case !isComplete:
		return nil
	case message.Kind == ledgerrpc.KindEntry && from.Role != node.RoleGateway:
		return n.handleEntry(from, message.Payload)
	case message.Kind == ledgerrpc.KindFetch && from.Role != node.RoleGateway:
		return n.handleFetch(from, message.Payload)
	case message.Kind == ledgerrpc.KindSubscription && from.Role == node.RoleGateway:
		return n.handleSubscription(from, message.Payload)
	case message.Kind == ledgerrpc.KindQuery && from.Role != node.RoleMatcher:
		return n.handleQuery(from, message.Payload)
	case message.Kind == ledgerrpc.KindReply && from.Role == node.RoleLedger:
		return n.handleReply(from.Index, message.Payload)
	}
	return fmt.Errorf("message kind %d is not expected from a %s", message.Kind, from.Role)
}

// Details is the node.Status.Details of a ledger node.
type Details struct {
	Shards []int `json:"shards"`
	// CertifiedBatch is the highest batch that the node knows to exist.
	CertifiedBatch uint64 `json:"certified_batch"`
	SnapshotBatch  uint64 `json:"snapshot_batch"`
	// RepairedCount is the number of damaged batches replaced since the start.
	RepairedCount uint64 `json:"repaired_count"`
	// MissingCount is the number of certified batches that the node lacks, and at least 1 while that is unknown.
	MissingCount uint64 `json:"missing_count"`
	// StateVerified is false until a downloaded state is checked against the certified history.
	StateVerified bool `json:"state_verified"`
}

// maxReadyLagBatches is how far a ready node may be behind the certificates.
const maxReadyLagBatches = 3

// Status implements node.Core.
func (n *Node) Status() node.Status {
	status := node.Status{
		Batch:   n.durableBatch,
		Details: Details{append([]int{}, n.shards...), n.certifiedBatch, n.snapshotBatch, n.repairedCount, n.countMissingBatches(), n.isStateVerified()},
	}
	switch {
	case n.diskErr != nil:
		status.Reason = fmt.Sprintf("cannot write the log: %v", n.diskErr)
	case !n.knowsCertifiedBatch():
		status.Reason = "waiting for a result certificate"
	case n.durableBatch+maxReadyLagBatches < n.certifiedBatch:
		status.Reason = fmt.Sprintf("catching up: batch %d of %d", n.durableBatch, n.certifiedBatch)
	default:
		status.Ready = true
	}
	return status
}
