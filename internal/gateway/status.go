package gateway

import (
	"cmp"
	"fmt"
	"time"

	"kiwara.example/kiwara/internal/gateway/ingest"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Details is the role-specific part of a gateway's node.Status.
type Details struct {
	CutBatch         uint64 `json:"cut_batch"`
	Watermark        uint64 `json:"watermark"`
	ConnectionCount  int    `json:"connection_count"`
	PendingEnvelopes int    `json:"pending_envelopes"`
	// Congested is set while the exchange is overloaded or stalled.
	Congested bool `json:"congested"`
}

// Status implements node.Core.
func (g *Gateway) Status() node.Status {
	ledger, reason := g.reads.getState(), cmp.Or(g.getUnavailableReason(), g.getDegradedReason())
	if g.ingest.IsDraining() {
		reason = "shutting down"
	}
	grant := g.ingest.GetGrant()
	return node.Status{Ready: reason == "", Reason: reason, Batch: ledger.publishedBatch, Details: Details{
		CutBatch: g.ingest.GetLatestCut().Batch, Watermark: ledger.watermark, ConnectionCount: g.sessions.CountSessions(),
		PendingEnvelopes: g.ingest.CountPendingEnvelopes(), Congested: grant.IsLimited || grant.RefusesOrders,
	}}
}

// getUnavailableReason says why clients should use another gateway, or returns "". It
// is safe for concurrent use.
func (g *Gateway) getUnavailableReason() string {
	ledger, cut, matcherCount := g.reads.getState(), g.ingest.GetLatestCut(), g.countConnectedMatchers()
	switch {
	case matcherCount == 0 && cut.StartBatch == 0:
		return "no matcher is connected"
	case matcherCount == 0 && ledger.isAdvancing && ledger.watermark > cut.Batch:
		return fmt.Sprintf("no matcher is connected, and batch %d has settled without this gateway", ledger.watermark)
	case !ledger.hasWatermark:
		return "waiting for the watermark"
	case cut.StartBatch == 0:
		return "waiting for a cut notice"
	case !ledger.isProvenCurrent && (cut.FirstOwnBatch == 0 || ledger.watermark+1 < cut.FirstOwnBatch):
		// A batch that settled before this process started precedes the cut of its first chunk.
		return fmt.Sprintf("waiting for proof that no batch after %d has settled", ledger.watermark)
	case ledger.watermark < min(cut.StartBatch, g.config.Network.ComputeProvenSettledBatch(cut.Batch)):
		// Replicas that were restored from backups announce less than they had. From StartBatch on, the watermark
		// covers what had settled before this process started, and a small lag need not close the sessions.
		return fmt.Sprintf("watermark %d is out of date: cut %d proves that batch %d has settled", ledger.watermark, cut.Batch, g.config.Network.ComputeProvenSettledBatch(cut.Batch))
	case cut.Batch > ledger.watermark+2*g.config.Network.Parameters.MaxUnsettledBatches:
		// Matchers do not cut this far ahead, so it is this gateway that lags.
		return fmt.Sprintf("watermark %d is out of date at cut %d", ledger.watermark, cut.Batch)
	case ledger.watermark > cut.Batch+2*g.config.Network.Parameters.MaxUnsettledBatches:
		return fmt.Sprintf("cut %d is out of date at watermark %d", cut.Batch, ledger.watermark)
	case ledger.unreachableShard >= 0 && len(g.config.Network.Matchers)-matcherCount >= g.config.Network.Quorum():
		// The nodes that this gateway does not reach suffice to settle batches, as when its site is partitioned.
		return fmt.Sprintf("batch %d may be out of date: %d matchers are connected, and most replicas of shard %d do not respond", ledger.watermark, matcherCount, ledger.unreachableShard)
	case ledger.isCatchingUp:
		return fmt.Sprintf("catching up: batch %d of %d", ledger.publishedBatch, ledger.watermark)
	}
	return ""
}

func (g *Gateway) countConnectedMatchers() (count int) {
	for _, isConnected := range g.ingest.GetMatchersConnected() {
		if isConnected {
			count++
		}
	}
	return count
}

// getDegradedReason says why orders cannot settle, or returns "". The other gateways are
// probably no better, so the sessions stay open.
func (g *Gateway) getDegradedReason() string {
	matcherCount := g.countConnectedMatchers()
	switch shard := g.reads.getState().unreachableShard; {
	case shard >= 0:
		return fmt.Sprintf("most replicas of shard %d do not respond", shard)
	case matcherCount < g.config.Network.Quorum():
		return fmt.Sprintf("%d matchers are connected, and a quorum is %d", matcherCount, g.config.Network.Quorum())
	case g.ingest.GetGrant().RefusesOrders:
		return "orders are refused because batches do not settle"
	}
	return ""
}

// describeProgress is safe for concurrent use.
func (g *Gateway) describeProgress(now time.Duration, hasCertificate bool) *kiwarav1.Progress {
	watermark, cut := g.reads.getState().watermark, g.ingest.GetLatestCut()
	progress := &kiwarav1.Progress{
		CutBatch: max(cut.Batch, watermark), SettledBatch: watermark, Epoch: cut.Epoch, NextCut: g.ingest.DescribeNextCut(now),
	}
	if hasCertificate {
		progress.CutCertificate = cut.Certificate
	}
	return progress
}

// describeProgress adds the traders' share.
func (s *Session) describeProgress(hasCertificate bool) *kiwarav1.Progress {
	progress := s.gateway.describeProgress(s.loop.Now(), hasCertificate)
	progress.Credit = ingest.DescribeGrant(s.gateway.ingest.GetGrant())
	return progress
}

func (s *Session) describeOwnCut() *kiwarav1.OwnCut {
	cut := s.gateway.ingest.GetLatestCut()
	return &kiwarav1.OwnCut{Batch: cut.LastOwnBatch, ChunkAgeUs: uint64(max(s.loop.Now()-cut.LastOwnSentAt, 0).Microseconds())}
}

// describeNetwork runs on the read loop, which must encode the result at once.
func (g *Gateway) describeNetwork() *kiwarav1.NetworkStatus {
	status := &kiwarav1.NetworkStatus{
		Progress: g.describeProgress(g.loops.Read.Now(), false), ShardBatches: g.reads.ledger.Replicas.ShardBatches(), MatchersConnected: g.ingest.GetMatchersConnected(),
		PendingEnvelopes: uint32(g.ingest.CountPendingEnvelopes()), ConnectionCount: uint32(g.sessions.CountSessions()),
		DisagreeingMatchers: g.ingest.ListDissenters(g.loops.Read.Now()), FaultyMatchers: g.ingest.ListFaultyMatchers(g.loops.Read.Now()),
	}
	for matcher := range g.config.Network.Matchers {
		if g.loops.Read.PeerLimits().IsPeerSuspended(node.Matcher(matcher)) {
			status.SuspendedMatchers = append(status.SuspendedMatchers, uint32(matcher))
		}
	}
	for _, recent := range g.reads.recent {
		status.Batches = append(status.Batches, recent.status)
	}
	return status
}

// failIfUnavailable reports whether it has closed the session.
func (s *Session) failIfUnavailable() bool {
	reason := s.gateway.getUnavailableReason()
	if reason != "" {
		s.Fail(session.NewError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s", reason))
	}
	return reason != ""
}
