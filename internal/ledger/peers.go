package ledger

import (
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// HandleConnection implements node.Core.
func (n *Node) HandleConnection(peer node.ID, connected bool) {
	n.connected[peer] = connected
	previousMatcher := n.pushMatcher
	n.pushMatcher = n.findConnectedMatcher(n.config.Index)
	switch {
	case n.store == nil:
	case n.pushMatcher != previousMatcher:
		n.announceProgress()
	case connected && peer.Role != node.RoleLedger:
		n.sendProgress(peer)
	}
	if connected && peer.Role != node.RoleGateway {
		n.environment.Send(peer, ledgerrpc.Fetch{Batch: n.certifiedBatch}.Message())
	}
}

// findConnectedMatcher returns the first connected matcher in cyclic order from
// first, or the one at first if none is connected.
func (n *Node) findConnectedMatcher(first int) int {
	matcherCount := len(n.network.Matchers)
	for offset := range matcherCount {
		if index := (first + offset) % matcherCount; n.connected[node.Matcher(index)] {
			return index
		}
	}
	return first % matcherCount
}

// listSiblings returns the connected nodes that host another replica of shard.
func (n *Node) listSiblings(shard int) (siblings []int) {
	for replica := range n.network.Parameters.ReplicaCount {
		if host := n.network.ReplicaHost(shard, replica); host != n.config.Index && n.connected[node.Ledger(host)] {
			siblings = append(siblings, host)
		}
	}
	return siblings
}

func (n *Node) announceProgress() {
	n.announceTo(node.RoleGateway, len(n.network.Gateways))
	n.announceTo(node.RoleMatcher, len(n.network.Matchers))
}

// announceCommit announces the batches from firstBatch. Matchers need the watermark
// only to stay within MaxUnsettledBatches of it, so they are told once per half of
// the batches that the reveal window and the settlement leave of that limit.
func (n *Node) announceCommit(firstBatch uint64) {
	parameters := &n.network.Parameters
	usualBacklog := 2 + parameters.RevealWindowMS/parameters.BatchIntervalMS
	interval := uint64(max(1, (int(parameters.MaxUnsettledBatches)-usualBacklog)/2))
	n.announceTo(node.RoleGateway, len(n.network.Gateways))
	if n.durableBatch/interval > (firstBatch-1)/interval {
		n.announceTo(node.RoleMatcher, len(n.network.Matchers))
	}
}

func (n *Node) announceTo(role node.Role, peerCount int) {
	n.announcedAt = n.environment.Now()
	for index := range peerCount {
		n.sendProgress(node.ID{Role: role, Index: index})
	}
}

func (n *Node) sendProgress(peer node.ID) {
	n.environment.Send(peer, ledgerrpc.Progress{
		Incarnation: n.incarnation, DurableBatch: n.durableBatch, CertifiedBatch: n.certifiedBatch, Subscribed: peer == node.Matcher(n.pushMatcher),
	}.Message())
}

// runTick runs once per batch interval. It paces the background work and, when
// no batch is being committed, recovers from a lost announcement or certificate.
// The next tick follows after at most timeout.
func (n *Node) runTick(timeout time.Duration) {
	interval := n.network.Parameters.BatchInterval()
	n.tickedAt = n.environment.Now()
	clear(n.ignored)
	if n.environment.Now()-n.announcedAt >= interval*3/2 {
		n.announceProgress()
		n.pollCertificate()
	}
	n.advanceDownload()
	n.advanceReplay()
	n.advanceBackfill()
	n.advanceVerification()
	n.environment.Metrics().SetGauge("ledger_lag_batches", float64(n.certifiedBatch-n.durableBatch))
	n.environment.Metrics().SetGauge("ledger_missing_batches", float64(n.countMissingBatches()))
	n.cancelTick = n.environment.After(timeout, func() { n.runTick(interval) })
}

// runTickIfDue follows each batch. While batches arrive, no timer has to wake the process.
func (n *Node) runTickIfDue() {
	if interval := n.network.Parameters.BatchInterval(); n.environment.Now()-n.tickedAt >= interval/2 {
		n.cancelTick()
		n.runTick(interval * 3 / 2)
	}
}

// pollCertificate asks enough matchers to include an honest one, and one sibling
// per shard, for their latest certificate. Each call chooses other peers.
func (n *Node) pollCertificate() {
	n.pollCount++
	poll := ledgerrpc.Fetch{Batch: n.certifiedBatch}.Message()
	matcher := n.pollCount * (n.network.MaxFaulty() + 1)
	for range n.network.MaxFaulty() + 1 {
		matcher = n.findConnectedMatcher(matcher + 1)
		n.environment.Send(node.Matcher(matcher), poll)
	}
	for _, shard := range n.shards {
		if siblings := n.listSiblings(shard); len(siblings) > 0 {
			n.environment.Send(node.Ledger(siblings[n.pollCount%len(siblings)]), poll)
		}
	}
}
