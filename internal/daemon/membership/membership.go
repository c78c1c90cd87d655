// Package membership decides with which keys a node keeps links, and when a matcher's replaced process exits. It performs no I/O.
//
// Each key of a ledger node is a replica with its own link, from the adoption of its amendment. Matchers and gateways close
// it once a settled batch has voters that replace or revoke the key. Ledger nodes never do: package ledger limits what a
// retired sibling gets, and that sibling needs their inventories before it can exit. No timeout affects those links.
//
// The keys of a matcher share one link, which passes to the next key at the end of the handover.
package membership

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// ObserveInterval is the period of Core.Observe.
	ObserveInterval = time.Second
	// A node that has completed no batch for minStallDuration and stallIntervals batch intervals is not ready.
	minStallDuration = 5 * time.Second
	stallIntervals   = 3
	// siblingTimeout is how long a matcher with a replaced key keeps running without a link to another matcher.
	siblingTimeout = 2 * time.Second
	// matcherTimeout is how long a ledger node lacks the links to f + 1 matchers before it dials every sibling.
	// Two nodes that dial each other at once may both have to retry, so a normal start must end earlier.
	matcherTimeout = 5 * time.Second
)

// Progress is what a node stores of a Core, and restores after a restart. Neither field decreases.
type Progress struct {
	// HighestBatch is the highest batch of any status.
	HighestBatch uint64
	// RetirementBatch is a batch in which the configuration of the latest settled voters is in force. A ledger node does not use it.
	RetirementBatch uint64
}

// Config identifies a process.
type Config struct {
	// Network must be the one that the wrapped core uses.
	Network *protocol.Network
	// ID may have any generation, because Key decides that.
	ID       node.ID
	Key      protocol.PublicKey
	Progress Progress
	// GetTime is node.Environment.Now.
	GetTime func() time.Duration
}

// Core is a node.Core that passes all events to the core that it wraps, and derives from them
// which keys are in force. It belongs to the event loop.
type Core struct {
	node.Core
	network  *protocol.Network
	id       node.ID
	key      protocol.PublicKey
	getTime  func() time.Duration
	progress Progress

	// announcements holds, for each connected peer, the payload of its last ledgerrpc.Progress that watermark lacks, or nil.
	announcements map[node.ID][]byte
	watermark     *ledgerrpc.Watermark
	// voters is the configuration that settles batches, as far as this node knows.
	voters *protocol.Configuration
	// lastBatch is that of the last status, which first had it at lastBatchAt.
	lastBatch   uint64
	lastBatchAt time.Duration
	// isCurrent is set if the last status was ready.
	isCurrent bool
	// siblingLostAt is the time of the start, or of the last disconnection of a node of this role.
	siblingLostAt time.Duration
	// matchersReachedAt is the time of the start, or of the last Observe with links to f + 1 matchers.
	matchersReachedAt time.Duration
	// retiredErr is set while a matcher's replaced process runs only to upload. It then has no links, which its successor needs.
	retiredErr error
}

// New wraps core.
func New(config Config, core node.Core) *Core {
	config.Network.SetReachedBatch(config.Progress.HighestBatch)
	return &Core{
		Core: core, network: config.Network, id: config.Network.IdentifyKey(config.ID, config.Key), key: config.Key, getTime: config.GetTime,
		progress: config.Progress, announcements: map[node.ID][]byte{}, watermark: ledgerrpc.NewWatermark(config.Network),
		voters: config.Network.ConfigurationAt(config.Progress.RetirementBatch),
	}
}

// GetProgress returns what the node must store from time to time.
func (m *Core) GetProgress() Progress { return m.progress }

// Start implements node.Core.
func (m *Core) Start() {
	m.Core.Start()
	m.lastBatchAt, m.siblingLostAt, m.matchersReachedAt = m.getTime(), m.getTime(), m.getTime()
}

// HandleConnection implements node.Core.
func (m *Core) HandleConnection(peer node.ID, connected bool) {
	if connected {
		m.announcements[peer] = nil
	} else {
		m.applyAnnouncement(peer)
		m.watermark.Remove(peer)
		delete(m.announcements, peer)
	}
	if !connected && peer.Role == m.id.Role {
		m.siblingLostAt = m.getTime()
	}
	m.Core.HandleConnection(peer, connected)
}

// HandleMessage implements node.Core.
func (m *Core) HandleMessage(from node.ID, message node.Message) {
	if _, isConnected := m.announcements[from]; isConnected && from.Role == node.RoleLedger && message.Kind == ledgerrpc.KindProgress {
		m.announcements[from] = message.Payload
	}
	m.Core.HandleMessage(from, message)
}

// applyAnnouncement decodes off the path of each batch. The wrapped core counts an invalid message.
func (m *Core) applyAnnouncement(peer node.ID) {
	payload := m.announcements[peer]
	if payload == nil {
		return
	}
	m.announcements[peer] = nil
	if progress, err := ledgerrpc.DecodeProgress(payload); err == nil {
		m.watermark.Update(peer, progress)
	}
}

// Status implements node.Core. A node is not ready while its key is not in force, or while batches do not advance.
func (m *Core) Status() node.Status {
	status := m.Core.Status()
	if status.Batch != m.lastBatch {
		m.lastBatch, m.lastBatchAt = status.Batch, m.getTime()
	}
	if reason := m.describeUnusableKey(status.Batch); reason != "" {
		status.Ready, status.Reason = false, strings.TrimSuffix(reason+"; "+status.Reason, "; ")
	} else if status.Ready && m.isStalled(status) {
		status.Ready, status.Reason = false, fmt.Sprintf("no batch has followed batch %d for %s", status.Batch, (m.getTime()-m.lastBatchAt).Truncate(time.Second))
	}
	return status
}

// isStalled leaves out the nodes that only wait for another role: a ledger node, and a matcher at its backlog limit.
func (m *Core) isStalled(status node.Status) bool {
	details, isMatcher := status.Details.(matcher.Details)
	if m.id.Role == node.RoleLedger || isMatcher && details.CutBatch >= details.Watermark+m.network.Parameters.MaxUnsettledBatches {
		return false
	}
	return !m.isAdvancing()
}

func (m *Core) isAdvancing() bool {
	interval := max(m.network.ParametersAt(m.lastBatch).BatchInterval(), m.network.ParametersAt(m.lastBatch+1).BatchInterval())
	return m.getTime()-m.lastBatchAt < minStallDuration+stallIntervals*interval
}

// Observe must be called with the node's status every ObserveInterval, and be followed by ListLinks.
// It returns a node.ErrRetired once the process must exit because its key was replaced.
func (m *Core) Observe(status node.Status) error {
	m.progress.HighestBatch, m.isCurrent = max(m.progress.HighestBatch, status.Batch), status.Ready && m.isAdvancing()
	details, isLedger := status.Details.(ledger.Details)
	m.network.SetReachedBatch(max(m.progress.HighestBatch, details.CertifiedBatch))
	if isLedger {
		m.voters = cmp.Or(m.network.GetConfiguration(details.Voters.Current), m.voters)
	} else {
		m.followWatermark()
	}
	if m.countLinks(node.RoleMatcher) > m.network.MaxFaulty() {
		m.matchersReachedAt = m.getTime()
	}
	return m.checkRetirement(status)
}

func (m *Core) countLinks(role node.Role) (count int) {
	for peer := range m.announcements {
		if peer.Role == role {
			count++
		}
	}
	return count
}

func (m *Core) followWatermark() {
	for _, peer := range slices.SortedFunc(maps.Keys(m.announcements), node.ID.Compare) {
		m.applyAnnouncement(peer)
	}
	m.progress.RetirementBatch = max(m.progress.RetirementBatch, m.network.GetEffectiveBatch(m.watermark.Voters().Current))
	m.voters = m.network.ConfigurationAt(m.progress.RetirementBatch)
}

// ListSiteLosses returns what the loss of each site would stop, with the voters that settle batches now and without downNodes.
func (m *Core) ListSiteLosses(status node.Status, downNodes []node.ID) []protocol.SiteLoss {
	hosts := make([][]int, len(m.voters.Replicas))
	for shard, replicas := range m.voters.Replicas {
		for _, replica := range replicas {
			hosts[shard] = append(hosts[shard], replica.Index)
		}
	}
	return m.network.ListSiteLossesAt(max(m.progress.HighestBatch, status.Batch), hosts, downNodes)
}
