package ledger

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/flow"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// announcer tells matchers and gateways, which compute the watermark, what this node holds durably.
type announcer struct {
	environment node.Environment
	network     *protocol.Network
	peers       *peers.Set
	// getProgress returns the fields that describe the stored batches.
	getProgress func() ledgerrpc.Progress
	witness     *witnessState

	incarnation uint64
	announcedAt time.Duration
	// committed is the progress at the last announceCommit.
	committed  ledgerrpc.Progress
	workFilter flow.WorkFilter
}

func (a *announcer) announceToAll() {
	a.announceTo(node.RoleGateway, a.network.CountGateways())
	a.announceTo(node.RoleMatcher, len(a.network.Matchers))
}

// announceCommit follows each commit.
func (a *announcer) announceCommit() {
	previous := a.committed
	a.committed = a.getProgress()
	hasNewRole := a.committed.Voters != previous.Voters || a.committed.IsWitness != previous.IsWitness || !slices.Equal(a.committed.Shards, previous.Shards) ||
		!slices.Equal(a.committed.ReadyShards, previous.ReadyShards) || !slices.Equal(a.committed.CompleteShards, previous.CompleteShards)
	if a.committed.DurableBatch == previous.DurableBatch && !hasNewRole {
		return
	}
	interval := ledgerrpc.ComputeAnnouncementInterval(a.network.ParametersAt(a.committed.DurableBatch))
	a.announceTo(node.RoleGateway, a.network.CountGateways())
	if hasNewRole || a.committed.DurableBatch/interval > previous.DurableBatch/interval {
		a.announceTo(node.RoleMatcher, len(a.network.Matchers))
	}
}

// announceWork lets the matchers lower the gateways' rates to the capacity of the ledger.
func (a *announcer) announceWork(work flow.Work) {
	report, isDue := a.workFilter.SelectReport(work)
	if !isDue {
		return
	}
	for matcher := range a.network.Matchers {
		a.environment.Send(node.Matcher(matcher), node.Message{Kind: node.KindLoad, Payload: report.Encode()})
	}
}

func (a *announcer) announceTo(role node.Role, peerCount int) {
	a.announcedAt = a.environment.Now()
	for index := range peerCount {
		a.sendProgress(node.ID{Role: role, Index: index})
	}
}

func (a *announcer) sendProgress(peer node.ID) {
	if a.witness.isEndUnknown {
		return
	}
	progress := a.getProgress()
	progress.Incarnation, progress.CertifiedBatch, progress.Subscribed = a.incarnation, a.peers.CertifiedBatch(), peer == a.peers.PushMatcher()
	a.environment.Send(peer, progress.Message())
}
