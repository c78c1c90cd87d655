package daemon

import (
	"fmt"
	"math"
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
	// A node that has completed no batch for minStallDuration and stallIntervals batch intervals is not ready.
	minStallDuration = 5 * time.Second
	stallIntervals   = 3
	// siblingTimeout is how long a process with a replaced key keeps running without a link to a node of its role.
	siblingTimeout = 2 * time.Second
	// retirementDelay covers the batches that retired ledger nodes settle until every matcher has closed their links.
	retirementDelay = 2 * statusInterval
)

// membership is a node.Core that passes all events to the core that it wraps, and derives from them
// which keys are in force. It belongs to the event loop.
type membership struct {
	node.Core
	network *protocol.Network
	id      node.ID
	key     protocol.PublicKey
	getTime func() time.Duration

	// highestBatch is the highest batch of any status so far, also of earlier runs.
	highestBatch uint64
	// retirementBatch is the batch as of which this node refuses revoked ledger nodes and, on a ledger node, its
	// siblings' replaced keys. It follows highestBatch only as far as this node does not depend on them.
	retirementBatch uint64
	// certifiedBatch is the highest that a ledger node has announced to this process.
	certifiedBatch uint64
	// settledBatch is the highest watermark that a matcher has reported.
	settledBatch uint64
	// overtakenBatches holds the highest batch that a ledger node announced while the one at that ID was too far behind to help settle any.
	overtakenBatches map[node.ID]uint64
	// awaitedKeyBatches is the last matcher.Details.AwaitedLedgerKeys.
	awaitedKeyBatches map[int]uint64
	// gaplessBatch is the highest ledger.Details.GaplessBatch of a stalled ledger node, which needs no key that is replaced by then.
	gaplessBatch uint64
	// probedBatch is a stalled ledger node's CertifiedBatch during the one status interval that starts at probedAt, and otherwise 0.
	probedBatch uint64
	probedAt    time.Duration
	// lastBatch is that of the last status, which first had it at lastBatchAt.
	lastBatch   uint64
	lastBatchAt time.Duration
	// isCurrent is set if the last status was ready.
	isCurrent bool
	// heldBatch is a batch through which a ledger node held its whole history at heldAt.
	heldBatch uint64
	heldAt    time.Duration
	// connectedPeers holds each peer's last announcement, or nil.
	connectedPeers map[node.ID]*ledgerrpc.Progress
	// siblingLostAt is the time of the start, or of the last disconnection of a node of this role.
	siblingLostAt time.Duration
}

// Start implements node.Core.
func (m *membership) Start() {
	m.connectedPeers, m.overtakenBatches = map[node.ID]*ledgerrpc.Progress{}, map[node.ID]uint64{}
	m.Core.Start()
	m.lastBatchAt, m.siblingLostAt = m.getTime(), m.getTime()
}

// HandleConnection implements node.Core.
func (m *membership) HandleConnection(peer node.ID, connected bool) {
	delete(m.connectedPeers, peer)
	if connected {
		m.connectedPeers[peer] = nil
	} else if peer.Role == m.id.Role {
		m.siblingLostAt = m.getTime()
	}
	m.Core.HandleConnection(peer, connected)
}

func (m *membership) isConnected(peer node.ID) bool {
	_, isConnected := m.connectedPeers[peer]
	return isConnected
}

// HandleMessage implements node.Core.
func (m *membership) HandleMessage(from node.ID, message node.Message) {
	if from.Role == node.RoleLedger && message.Kind == ledgerrpc.KindProgress && m.isConnected(from) {
		if progress, err := ledgerrpc.DecodeProgress(message.Payload); err == nil {
			m.connectedPeers[from], m.certifiedBatch = &progress, max(m.certifiedBatch, progress.CertifiedBatch)
		}
	}
	m.Core.HandleMessage(from, message)
}

// Status implements node.Core. A node is not ready while its key is not in force, or while batches do not advance.
func (m *membership) Status() node.Status {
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

func (m *membership) describeUnusableKey(batch uint64) string {
	switch {
	case m.network.MemberAt(m.id, batch+1).Key == m.key:
		return ""
	case m.network.IsKeyPending(m.id, m.key, batch+1):
		return fmt.Sprintf("waiting for the effective batch of the amendment that gives %s this key; this process has reached batch %d", m.id, batch)
	}
	return fmt.Sprintf("an amendment replaces this key by batch %d; the process exits once the others no longer need it", batch+1)
}

// isStalled leaves out the nodes that only wait for another role: a ledger node, and a matcher at its backlog limit.
func (m *membership) isStalled(status node.Status) bool {
	details, isMatcher := status.Details.(matcher.Details)
	if m.id.Role == node.RoleLedger || isMatcher && details.CutBatch >= details.Watermark+m.network.Parameters.MaxUnsettledBatches {
		return false
	}
	return !m.isAdvancing()
}

func (m *membership) isAdvancing() bool {
	interval := max(m.network.ParametersAt(m.lastBatch).BatchInterval(), m.network.ParametersAt(m.lastBatch+1).BatchInterval())
	return m.getTime()-m.lastBatchAt < minStallDuration+stallIntervals*interval
}

// observeStatus must be called periodically. It returns an error once the process must exit because its key was replaced.
func (m *membership) observeStatus(status node.Status) error {
	m.highestBatch, m.isCurrent = max(m.highestBatch, status.Batch), status.Ready && m.isAdvancing()
	if details, isMatcher := status.Details.(matcher.Details); isMatcher {
		m.settledBatch, m.awaitedKeyBatches = max(m.settledBatch, details.Watermark), details.AwaitedLedgerKeys
	}
	details, isLedger := status.Details.(ledger.Details)
	m.network.SetReachedBatch(max(m.highestBatch, details.CertifiedBatch))
	m.updateStalledLinks(status.Batch, details)
	switch {
	case !isLedger:
		m.retireSettledRevocations()
		m.recordOvertakenLedgers()
	case m.isKeyReplaced(status.Batch):
		m.retirementBatch = max(m.retirementBatch, status.Batch)
	case status.Ready && m.hasHistory(details) && m.getTime()-m.heldAt >= retirementDelay:
		m.retirementBatch = max(m.retirementBatch, m.heldBatch)
		m.heldBatch, m.heldAt = status.Batch, m.getTime()
	}
	return m.checkOwnKey(status)
}

// updateStalledLinks lets a stalled ledger node fetch from the successor of a sibling whose previous process has the link.
// The successor keeps the link if this node has every batch through the effective one, and otherwise gets it for a probe.
// The probe is shorter than siblingTimeout, so a previous process keeps running. A node without a batch awaits the previous processes' state.
func (m *membership) updateStalledLinks(batch uint64, details ledger.Details) {
	if m.probedBatch = 0; m.isAdvancing() {
		return
	}
	m.gaplessBatch = max(m.gaplessBatch, details.GaplessBatch)
	if batch > 0 && details.CertifiedBatch > batch && m.getTime()-m.probedAt >= minStallDuration {
		m.probedBatch, m.probedAt = details.CertifiedBatch, m.getTime()
	}
}

// hasHistory reports whether a ledger node has nothing left to fetch. It allows the one missing batch that stands
// for a batch in transit or for records that are not reread yet, which takes a sixteenth of the network's age.
// Connected matchers that confirm nothing are in their survey, which may await a new process that needs this node's history.
func (m *membership) hasHistory(details ledger.Details) bool {
	matcherCount := 0
	for peer := range m.connectedPeers {
		if peer.Role == node.RoleMatcher {
			matcherCount++
		}
	}
	hasRevocation := len(m.network.PlacementAt(m.highestBatch).RevokedLedgers) > len(m.network.PlacementAt(m.retirementBatch).RevokedLedgers)
	isSurveyRunning := matcherCount >= m.network.Quorum() && !hasRevocation
	return (details.IsConfirmedByMatchers || isSurveyRunning) && details.MissingCount <= 1 && !details.HasDamage
}

// retireSettledRevocations advances retirementBatch as far as batches have settled without the revoked nodes.
func (m *membership) retireSettledRevocations() {
	placement := m.network.PlacementAt(m.highestBatch)
	if len(placement.RevokedLedgers) > len(m.network.PlacementAt(m.retirementBatch).RevokedLedgers) {
		m.retirementBatch = max(m.retirementBatch, min(m.highestBatch, m.computeWatermark(placement).Batch()))
	}
}

// recordOvertakenLedgers keeps a stuck process from holding the link that its replacement needs to settle the effective batch.
// It ignores a process without a batch, which may be that replacement while the previous one is cut off.
func (m *membership) recordOvertakenLedgers() {
	highestBatch := uint64(0)
	for peer := range m.connectedPeers {
		highestBatch = max(highestBatch, m.estimateStoredBatch(peer))
	}
	for peer, progress := range m.connectedPeers {
		if progress != nil && progress.DurableBatch > 0 && progress.DurableBatch <= m.network.ComputeProvenSettledBatch(highestBatch) {
			m.overtakenBatches[peer] = max(m.overtakenBatches[peer], highestBatch)
		}
	}
}

// estimateStoredBatch returns the last batch that peer has announced, or 0. A process announces none after the effective
// batch of its key's replacement, but keeps storing them, so its CertifiedBatch counts once it is there.
func (m *membership) estimateStoredBatch(peer node.ID) uint64 {
	progress := m.connectedPeers[peer]
	if progress == nil || progress.DurableBatch == 0 {
		return 0
	}
	if batch := progress.DurableBatch; m.network.MemberAt(peer, batch).Key != m.network.MemberAt(peer, batch-1).Key {
		return max(batch, progress.CertifiedBatch)
	}
	return progress.DurableBatch
}

// computeWatermark uses the announcements of the connected ledger nodes that placement does not revoke.
func (m *membership) computeWatermark(placement *protocol.Placement) *ledgerrpc.Watermark {
	watermark := ledgerrpc.NewWatermark(m.network)
	for peer, progress := range m.connectedPeers {
		if progress != nil && !placement.IsRevoked(peer) {
			watermark.Update(peer.Index, *progress)
		}
	}
	return watermark
}

func (m *membership) isKeyReplaced(batch uint64) bool {
	return !slices.ContainsFunc(m.network.ListMembersSince(m.id, batch), func(member protocol.Member) bool { return member.Key == m.key })
}

// checkOwnKey fails if this node's key was replaced, unless the others still use this process:
// a matcher for its votes until its handover and for its unsettled batches, and a ledger node for its history.
func (m *membership) checkOwnKey(status node.Status) error {
	details, _ := status.Details.(matcher.Details)
	batch := max(status.Batch, details.CutBatch)
	if m.id.Role == node.RoleMatcher {
		batch = max(batch, m.network.GetVoterBatch(m.id.Index, batch, 0))
	}
	// A matcher that has missed its handover gets no more batches from its peers.
	knownBatch := max(batch, m.certifiedBatch)
	if !m.isKeyReplaced(knownBatch) {
		return nil
	}
	isNeeded := m.id.Role == node.RoleLedger || !m.isKeyReplaced(m.network.GetVoterBatch(m.id.Index, batch, protocol.KeyHandoverBatches))
	if m.id.Role == node.RoleMatcher && details.Watermark > 0 {
		// After a restart, an unsettled batch needs a quorum of its own keys again.
		isNeeded = isNeeded || !m.isKeyReplaced(details.Watermark+1)
	}
	if isNeeded && (m.hasSibling() || m.getTime()-m.siblingLostAt < siblingTimeout) {
		return nil
	}
	// A partition looks the same as siblings that have closed their links.
	return fmt.Errorf("%w: an amendment has replaced the key of %s as of batch %d; keep this data directory until the new process is ready, and start this one again if that waits for history or the matchers wait for this node", node.ErrRetired, m.id, knownBatch)
}

func (m *membership) hasSibling() bool {
	for peer := range m.connectedPeers {
		if peer.Role == m.id.Role {
			return true
		}
	}
	return false
}

// listIdentities returns the members as which peer may connect, the one in force first. It is empty for a revoked peer.
// A node that may lag behind the network also accepts every later key, because its peers may have no other.
func (m *membership) listIdentities(peer node.ID) []protocol.Member {
	batch := m.highestBatch
	switch {
	case m.network.PlacementAt(m.retirementBatch).IsRevoked(peer):
		return nil
	case peer.Role == node.RoleMatcher:
		batch = m.network.GetVoterBatch(peer.Index, batch, protocol.KeyRetirementBatches)
	case peer.Role == node.RoleLedger && m.id.Role == node.RoleLedger:
		batch = m.retirementBatch
		if stalledBatch := max(batch, m.gaplessBatch, m.probedBatch); m.network.MemberAt(peer, stalledBatch).Key != m.network.MemberAt(peer, batch).Key {
			batch = stalledBatch
		}
	case peer.Role == node.RoleLedger && m.id.Role == node.RoleMatcher:
		// The previous processes may be the only ones with the history, and hand it over once they have the effective batch.
		batch = max(min(batch, max(m.settledBatch, m.network.ComputeProvenSettledBatch(batch))), m.awaitedKeyBatches[peer.Index])
	}
	members := m.network.ListMembersSince(peer, batch)
	if len(members) > 1 && m.overtakenBatches[peer] > batch {
		members = m.network.ListMembersSince(peer, max(batch, min(m.overtakenBatches[peer], m.findAvailableBatch(peer.Index))))
	}
	return slices.DeleteFunc(members, func(member protocol.Member) bool {
		return m.isCurrent && m.network.IsKeyPending(peer, member.Key, max(batch, m.highestBatch)+m.network.Parameters.MaxUnsettledBatches)
	})
}

// findAvailableBatch returns the highest batch that, for each shard of the node at index ledger, a connected host has announced.
// Unless that reaches the effective batch, a new process has no source, and only the previous one can catch up.
func (m *membership) findAvailableBatch(ledger int) uint64 {
	watermark, availableBatch := m.computeWatermark(m.network.PlacementAt(m.retirementBatch)), uint64(math.MaxUint64)
	for _, shard := range watermark.HostedShards(ledger) {
		shardBatch := uint64(0)
		for _, host := range watermark.Hosts(shard) {
			if watermark.HasAnnouncedShard(host, shard) {
				shardBatch = max(shardBatch, m.estimateStoredBatch(node.Ledger(host)))
			}
		}
		availableBatch = min(availableBatch, shardBatch)
	}
	return availableBatch
}

// listSiteLosses counts a shard's earlier hosts while more of them serve it than of its assigned ones.
// A ledger node receives no announcements, so it returns nil while it can see that a move may be unfinished.
func (m *membership) listSiteLosses(status node.Status, downNodes []node.ID) []protocol.SiteLoss {
	batch := max(m.highestBatch, status.Batch)
	placement := m.network.PlacementAt(batch)
	if details, isLedger := status.Details.(ledger.Details); isLedger && m.mayBeMoving(details.Shards, placement) {
		return nil
	}
	watermark, hosts := m.computeWatermark(m.network.PlacementAt(m.retirementBatch)), slices.Clone(placement.Hosts)
	placements := m.network.ListPlacements()
	for shard := range hosts {
		isServing := func(host int) bool {
			return watermark.HasBatch(host, 0) && slices.Contains(watermark.Hosts(shard), host)
		}
		for _, earlier := range slices.Backward(placements) {
			if earlier.FirstBatch < placement.FirstBatch && countMatches(earlier.Hosts[shard], isServing) > countMatches(hosts[shard], isServing) {
				hosts[shard] = earlier.Hosts[shard]
			}
		}
	}
	return m.network.ListSiteLossesAt(batch, hosts, downNodes)
}

func countMatches(hosts []int, isMatch func(host int) bool) (count int) {
	for _, host := range hosts {
		if isMatch(host) {
			count++
		}
	}
	return count
}

// mayBeMoving reports whether this ledger node's shards differ from those of placement, or an amendment has given one of them a host that is not connected.
func (m *membership) mayBeMoving(shards []int, placement *protocol.Placement) bool {
	isAbsent := func(host int) bool { return host != m.id.Index && !m.isConnected(node.Ledger(host)) }
	hasAbsentHost := slices.ContainsFunc(shards, func(shard int) bool { return slices.ContainsFunc(placement.Hosts[shard], isAbsent) })
	return !slices.Equal(shards, placement.ListShards(m.id.Index)) || placement.FirstBatch > 0 && hasAbsentHost
}
