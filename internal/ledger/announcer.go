package ledger

import (
	"time"

	"kiwara.example/kiwara/internal/ledger/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// announcer tells matchers and gateways, which compute the watermark, what this node holds durably.
type announcer struct {
	environment node.Environment
	network     *protocol.Network
	peers       *peers.Set
	// getProgress returns the fields that describe the stored batches.
	getProgress func() ledgerrpc.Progress

	incarnation uint64
	announcedAt time.Duration
	// committedBatch is the durable batch at the last announceCommit.
	committedBatch uint64
}

func (a *announcer) announceToAll() {
	a.announceTo(node.RoleGateway, len(a.network.Gateways))
	a.announceTo(node.RoleMatcher, len(a.network.Matchers))
}

// announceCommit follows each commit. Matchers need the watermark only to stay
// within MaxUnsettledBatches of it, so they are told once per half of the
// batches that the reveal window and the settlement leave of that limit.
func (a *announcer) announceCommit() {
	previousBatch := a.committedBatch
	if a.committedBatch = a.getProgress().DurableBatch; a.committedBatch == previousBatch {
		return
	}
	parameters := a.network.ParametersAt(a.committedBatch)
	usualBacklog := 2 + parameters.RevealWindowMS/parameters.BatchIntervalMS
	interval := uint64(max(1, (int(parameters.MaxUnsettledBatches)-usualBacklog)/2))
	a.announceTo(node.RoleGateway, len(a.network.Gateways))
	if a.committedBatch/interval > previousBatch/interval {
		a.announceTo(node.RoleMatcher, len(a.network.Matchers))
	}
}

func (a *announcer) announceTo(role node.Role, peerCount int) {
	a.announcedAt = a.environment.Now()
	for index := range peerCount {
		a.sendProgress(node.ID{Role: role, Index: index})
	}
}

func (a *announcer) sendProgress(peer node.ID) {
	progress := a.getProgress()
	progress.Incarnation, progress.CertifiedBatch, progress.Subscribed = a.incarnation, a.peers.CertifiedBatch(), peer == a.peers.PushMatcher()
	a.environment.Send(peer, progress.Message())
}
