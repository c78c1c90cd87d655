// Package ledger is the core of a ledger node, the system of record for the shards of
// which it hosts a replica. docs/ledger.md specifies it.
//
// A result certificate is the decision to commit, so replicas need no consensus. This
// package only connects the components and routes messages to them:
//
//	peers      connections, the highest certificate that any peer has shown, and the siblings' inventories
//	assembly   collects and verifies each batch's certificate and slices
//	commit     stores the batches in order, and applies them
//	history    the log of every batch, and its index
//	state      balances, open orders, keys and listings, as of any recent batch
//	query      answers gateways and peers, with bounded cost and fairly between clients
//	snapshot   stores the state and checks it against the matchers' certified roots
//	recovery   replays the log, installs a certified snapshot, backfills and repairs
//	archive    copies the history to object stores, prunes it, and reads it back
//
// A node announces only what is synced and answers only as of a named batch that it
// holds, so it can start with an old or empty disk.
package ledger

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/ledger/commit"
	"kiwara.example/kiwara/internal/ledger/peers"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/fragment"
	"kiwara.example/kiwara/internal/node/stagemeter"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// firstPollIntervals is the number of batch intervals after the start in which the answers to HandleConnection's requests are awaited.
const firstPollIntervals = 5

// boundPollInterval paces the polls that only Node.matchersBound needs, for which settlement does not wait.
const boundPollInterval = 10 * time.Second

// Config identifies a ledger node and its disk.
type Config struct {
	Genesis *protocol.Genesis
	Network *protocol.Network
	// Index is the node's index among the ledger nodes.
	Index int
	FS    storage.FS
	// Key determines the generation, and seals the archived segments. Without one, the generation is 0.
	Key     *signature.PrivateKey
	Archive archive.Policy
}

// Node implements node.Core.
type Node struct {
	environment *fragment.Fragmenter
	config      Config
	peers       *peers.Set
	announcer   *announcer
	meter       *stagemeter.Meter
	replicas    *replicaSet
	// isOpen is set once the disk has been read. openErr is set while opening a group fails.
	isOpen  bool
	openErr error
	witness witnessState
	// matchersBound rests on the matchers alone, so it also holds if this node and its siblings were restored from backups.
	matchersBound settlementBound
	// boundPolledAt is the time of the last poll for matchersBound.
	boundPolledAt time.Duration
	// recoveryCount is the number of recoveries that the groups are known to agree with. voidErr is set once another voids their results.
	recoveryCount int
	voidErr       error

	// subscriptions is keyed by gateway. It is replaced and never modified.
	subscriptions map[int]*ledgerrpc.Subscription
	tickedAt      time.Duration
	cancelTick    func()
}

// New returns a node that has not yet read its disk.
func New(environment node.Environment, config Config) *Node {
	n := &Node{environment: fragment.NewFragmenter(environment, config.Network.MaxFaulty()), config: config}
	n.meter = stagemeter.New(n.environment, config.Network)
	id := node.Ledger(config.Index)
	if config.Key != nil {
		id = config.Network.IdentifyKey(id, config.Key.PublicKey())
	}
	n.peers = peers.NewSet(environment, config.Network, id)
	n.replicas = &replicaSet{environment: environment, network: config.Network, peers: n.peers, root: config.FS, openGroup: n.openGroup, endConfigurations: map[int]uint32{}}
	n.witness = witnessState{environment: environment, root: config.FS}
	n.announcer = &announcer{environment: environment, network: config.Network, peers: n.peers, getProgress: n.getProgress, witness: &n.witness}
	return n
}

// Start implements node.Core.
func (n *Node) Start() {
	if len(n.replicas.groups) == 0 {
		n.recoveryCount = len(n.config.Network.ListRecoveries())
	}
	if n.openErr = n.replicas.openNewGroups(); n.openErr == nil {
		hasReadErrors := slices.ContainsFunc(n.replicas.groups, func(g *group) bool { return g.history.NeedsRescan() })
		n.openErr = n.witness.loadFiles(n.config.Key, n.replicas.initialBatch > 0 || n.replicas.released != nil, hasReadErrors)
	}
	switch {
	case errors.Is(n.openErr, syscall.ENOSPC):
		n.environment.After(commit.DiskRetryInterval, n.Start)
	case n.openErr != nil:
		n.environment.Fail(fmt.Errorf("read the ledger's data directory: %w", n.openErr))
	default:
		n.isOpen, n.announcer.incarnation = true, node.DrawUint64(n.environment)
		n.announcer.announceToAll()
		n.runTick(n.peers.BatchInterval())
	}
}

func (n *Node) openGroup(assignment ledgerrpc.Assignment, directory storage.FS) (*group, error) {
	return openGroup(groupConfig{
		environment: n.environment, network: n.config.Network, peers: n.peers, directory: directory, assignment: assignment,
		stateConfig: state.Config{Genesis: n.config.Genesis, Shards: assignment.Shards, HashSeed: node.DrawUint64(n.environment)},
		key:         n.config.Key, archivePolicy: n.config.Archive,
		listSubscriptions: n.listSubscriptions, meter: n.meter, onDurable: n.handleDurable, onApplied: n.runTickIfDue, onApplyWork: n.announcer.announceWork,
		isWitness:      func() bool { return n.witness.isWitness },
		onPushDeclined: func() { n.announcer.sendProgress(n.peers.PushMatcher()) },
	})
}

// getProgress returns the fields that describe the stored batches.
func (n *Node) getProgress() ledgerrpc.Progress {
	r := n.replicas
	shards := r.updateAnnouncedGroups()
	return ledgerrpc.Progress{
		DurableBatch: r.announced.Batch, Voters: r.getVoters(), IsWitness: n.witness.isWitness,
		Shards: shards, ReadyShards: r.readyShards, CompleteShards: r.completeShards,
	}
}

func (n *Node) advanceWitness() {
	if !n.witness.isDurable {
		n.witness.advance(n.getProgress().DurableBatch, n.peers, n.replicas.collectShards((*group).getShards))
	}
}

func (n *Node) handleDurable() {
	n.advanceWitness()
	previousBatch := n.announcer.committed.DurableBatch
	n.announcer.announceCommit()
	if batch := n.announcer.committed.DurableBatch; batch > previousBatch {
		n.meter.FinishBatch(batch)
	}
}

// listSubscriptions returns none for a batch that has settled without this node.
func (n *Node) listSubscriptions(batch uint64) map[int]*ledgerrpc.Subscription {
	if batch <= n.peers.SettledBatch() {
		return nil
	}
	return n.subscriptions
}

// HandleConnection implements node.Core.
func (n *Node) HandleConnection(peer node.ID, connected bool) {
	switch hasNewPushMatcher := n.peers.SetConnected(peer, connected); {
	case !n.isOpen || n.stopIfVoid():
	case hasNewPushMatcher:
		n.announcer.announceToAll()
	case connected && peer.Role != node.RoleLedger:
		n.announcer.sendProgress(peer)
	case connected:
		n.requestInventory(peer)
	}
	if connected && peer.Role != node.RoleGateway {
		n.peers.RequestCertificate(peer)
	}
}

// runTick runs once per batch interval. It paces the background work and, when
// no batch is being committed, recovers from a lost announcement or certificate.
// The next tick follows after at most timeout.
func (n *Node) runTick(timeout time.Duration) {
	if n.stopIfVoid() {
		return
	}
	interval, details := n.peers.BatchInterval(), n.collectDetails()
	n.tickedAt = n.environment.Now()
	n.advanceWitness()
	n.matchersBound.addBound(n.peers.FindMatchersBound())
	n.exchangeInventories()
	isIdle := n.tickedAt-n.announcer.announcedAt >= interval*3/2
	hasNewPushMatcher := n.peers.UpdatePushMatcher()
	if isIdle || hasNewPushMatcher {
		n.announcer.announceToAll()
	}
	// Batches can keep arriving from too few matchers to prove that they are the latest.
	needsPoll := n.peers.NeedsPoll() || n.witness.requiredBatch == 0
	if isIdle || (needsPoll && n.tickedAt >= firstPollIntervals*interval) {
		n.peers.PollCertificates(details.Shards)
	}
	if n.matchersBound == 0 && n.tickedAt-n.boundPolledAt >= boundPollInterval {
		n.boundPolledAt = n.tickedAt
		n.peers.PollSilentMatchers()
	}
	n.openErr = n.replicas.openNewGroups()
	if err := n.replicas.releaseShards(); err != nil {
		n.environment.Fail(err)
		return
	}
	n.replicas.updateReadiness(n.witness.isDurable)
	n.announcer.announceCommit()
	for _, g := range n.replicas.groups {
		g.runMaintenance()
	}
	n.updateGauges(&details)
	n.cancelTick = n.environment.After(timeout, func() { n.runTick(interval) })
}

// runTickIfDue follows each batch. While batches arrive, no timer has to wake the process.
func (n *Node) runTickIfDue() {
	if interval := n.peers.BatchInterval(); n.environment.Now()-n.tickedAt >= interval/2 {
		n.cancelTick()
		n.runTick(interval * 3 / 2)
	}
}
