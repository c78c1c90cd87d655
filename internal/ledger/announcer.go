package ledger

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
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
	// key is that of this process. It is nil in tests.
	key *signature.PrivateKey
	// getProgress returns the fields that describe the stored batches.
	getProgress func() ledgerrpc.Progress
	logEnd      *logEndGuard

	// keyEndBatch caches getKeyEndBatch for the first amendmentCount live amendments.
	keyEndBatch    uint64
	amendmentCount int

	incarnation uint64
	announcedAt time.Duration
	// committed is the progress at the last announceCommit.
	committed ledgerrpc.Progress
}

func (a *announcer) announceToAll() {
	a.announceTo(node.RoleGateway, a.network.CountGateways())
	a.announceTo(node.RoleMatcher, len(a.network.Matchers))
}

// announceCommit follows each commit. Matchers need the watermark only to stay
// within MaxUnsettledBatches of it, so they are told once per half of the
// batches that the reveal window and the settlement leave of that limit.
func (a *announcer) announceCommit() {
	previous := a.committed
	a.committed = a.getProgress()
	hasNewShards := a.committed.IsReassigned != previous.IsReassigned || !slices.Equal(a.committed.Shards, previous.Shards) ||
		!slices.Equal(a.committed.JoiningShards, previous.JoiningShards) || !slices.Equal(a.committed.Fences, previous.Fences)
	if a.committed.DurableBatch == previous.DurableBatch && !hasNewShards {
		return
	}
	parameters := a.network.ParametersAt(a.committed.DurableBatch)
	usualBacklog := 2 + parameters.RevealWindowMS/parameters.BatchIntervalMS
	interval := uint64(max(1, (int(parameters.MaxUnsettledBatches)-usualBacklog)/2))
	a.announceTo(node.RoleGateway, a.network.CountGateways())
	if hasNewShards || a.committed.DurableBatch/interval > previous.DurableBatch/interval {
		a.announceTo(node.RoleMatcher, len(a.network.Matchers))
	}
}

func (a *announcer) announceTo(role node.Role, peerCount int) {
	a.announcedAt = a.environment.Now()
	for index := range peerCount {
		a.sendProgress(node.ID{Role: role, Index: index})
	}
}

// sendProgress sends nothing while this process's key is pending. A starting peer, which cannot know
// that, would take its empty disk for that of the process in force. Nor does it while the end of the log is unknown.
func (a *announcer) sendProgress(peer node.ID) {
	if a.logEnd.isEndUnknown {
		return
	}
	if a.key != nil && a.network.IsKeyPending(node.Ledger(a.peers.Index()), a.key.PublicKey(), a.peers.CertifiedBatch()+1) {
		return
	}
	progress := a.getProgress()
	// The successor can be a witness without hearing this process only if that helps to settle no later batch.
	progress.DurableBatch = min(progress.DurableBatch, a.getKeyEndBatch())
	progress.Incarnation, progress.CertifiedBatch, progress.Subscribed = a.incarnation, a.peers.CertifiedBatch(), peer == a.peers.PushMatcher()
	a.environment.Send(peer, progress.Message())
}
