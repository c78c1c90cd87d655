package matcher

import (
	"fmt"

	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/feed"
	"kiwara.example/kiwara/internal/matcher/opening/reveal"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/protocol"
)

// maxWatermarkLag is the number of cuts that a ready matcher may have failed to report for its own watermark.
// Under backpressure, an announcement that reaches the others first holds back one.
const maxWatermarkLag = 2

// Details is the role-specific part of a matcher's node.Status.
type Details struct {
	View   uint64 `json:"view"`
	Leader int    `json:"leader"`
	// StandbyLeaders are furthest from a quorum, and lead only after a whole rotation of the others has failed.
	StandbyLeaders []int `json:"standby_leaders,omitempty"`
	// FinalizedHeight is the height of the last applied block.
	FinalizedHeight  uint64 `json:"finalized_height"`
	ViewTimeoutCount uint64 `json:"view_timeout_count"`
	CutBatch         uint64 `json:"cut_batch"`
	ClosedBatch      uint64 `json:"closed_batch"`
	ClearedBatch     uint64 `json:"cleared_batch"`
	Watermark        uint64 `json:"watermark"`
	// Voters are those of CutBatch.
	Voters protocol.Voters `json:"voters"`
	// UnreadyReplicas keep the ledger configuration that is in force from taking over: each is down, behind, or still copies history.
	// They are in the form of node.ID.Describe, because the text of a node.ID omits its generation.
	UnreadyReplicas []string `json:"unready_replicas,omitempty"`
	// EscrowEpoch is the epoch of CutBatch. While MissingEscrowKeyCount is positive, wiping other
	// matchers can destroy the last copy of a master key.
	EscrowEpoch           uint32 `json:"escrow_epoch,omitempty"`
	MissingEscrowKeyCount int    `json:"missing_escrow_key_count,omitempty"`
	// SnapshotBatch is the batch of the newest stable snapshot.
	SnapshotBatch     uint64             `json:"snapshot_batch"`
	PendingChunkCount int                `json:"pending_chunk_count"`
	Evidence          []certify.Evidence `json:"evidence,omitempty"`
	// LimitedGateways keep sending more than their windows, which a correct gateway does not.
	LimitedGateways []int `json:"limited_gateways,omitempty"`
	// ExcusedMisses covers the batches that this process has cleared.
	ExcusedMisses reveal.MissCounts `json:"excused_misses,omitempty"`
	Archive       *archiving.Status `json:"archive,omitempty"`
}

// Status implements node.Core.
func (m *Matcher) Status() node.Status {
	reason := m.findUnreadyReason()
	return node.Status{Ready: reason == "", Reason: reason, Batch: m.getDurableBatch(), Details: m.collectDetails()}
}

// GetSurvey returns what the ledger nodes have told this process about the latest certified batch.
func (m *Matcher) GetSurvey() *feed.Survey { return m.feed.Survey() }

func (m *Matcher) findUnreadyReason() string {
	switch status := m.orderer.Status(); {
	case m.store.CheckResponsive() != nil:
		return fmt.Sprintf("cannot write to the data directory: %v", m.store.CheckResponsive())
	case m.downloader.ActiveBatch() != 0:
		return fmt.Sprintf("downloading the snapshot of batch %d", m.downloader.ActiveBatch())
	case !m.guard.PermitsSigning():
		return m.guard.DescribeWait()
	case status.Recovering:
		return "recovering the consensus state from a quorum of matchers"
	case m.orderer.IsAwaitingFirstBlock():
		return "not signing: the vote log is empty, and no matcher has a finalized block; if the network has ever run, mount its data directories or use 'kiwara recover'; " +
			"a new network needs a quorum of the vote logs that 'kiwara init' has created, or trust_vote_log"
	case status.Abstaining:
		return "abstaining until a new view is finalized, because the vote log was empty, old, copied or corrupt"
	case m.peers.CountConnected() < m.config.Network.Quorum():
		return fmt.Sprintf("only %d matchers are connected, this one included; a quorum is %d", m.peers.CountConnected(), m.config.Network.Quorum())
	case m.isReplaying:
		return fmt.Sprintf("replaying batch %d of %d", m.pipeline.ClearedBatch()+1, m.orderer.Finalized().CutBatch)
	case m.getProvenSettledBatch() > m.feed.Watermark()+maxWatermarkLag:
		return fmt.Sprintf("reporting no cut, because the ledger nodes have announced batch %d to this matcher, and at least batch %d to others: check its links to them",
			m.feed.Watermark(), m.getProvenSettledBatch())
	}
	return m.epochs.FindUnreadyReason()
}

func (m *Matcher) collectDetails() Details {
	status, finalized := m.orderer.Status(), m.orderer.Finalized()
	voters := finalized.Voters.Voters
	if !finalized.Voters.IsSet {
		voters = m.config.Network.GetImpliedVoters(finalized.CutBatch)
	}
	var unreadyReplicas []string
	for _, replica := range m.feed.ListUnreadyReplicas(finalized.CutBatch, voters) {
		unreadyReplicas = append(unreadyReplicas, replica.Describe())
	}
	return Details{
		View: status.View, Leader: status.Leader, StandbyLeaders: m.orderer.ListStandbyLeaders(), FinalizedHeight: status.Tip.Height, ViewTimeoutCount: status.TimeoutCount,
		CutBatch: finalized.CutBatch, ClosedBatch: finalized.ClosedBatch,
		ClearedBatch: m.pipeline.ClearedBatch(), Watermark: m.feed.Watermark(), SnapshotBatch: m.snapshots.StablePosition().State.CutBatch,
		EscrowEpoch: finalized.Epochs.GetCurrent(), MissingEscrowKeyCount: m.epochs.CountMissingKeys(),
		PendingChunkCount: m.pool.Len(), Evidence: m.evidence.List(), ExcusedMisses: m.reveals.CountExcused(),
		Archive: m.archiver.Status(), Voters: voters, UnreadyReplicas: unreadyReplicas, LimitedGateways: m.windows.ListLimitedGateways(),
	}
}

func (m *Matcher) updateGauges() {
	details, metrics := m.collectDetails(), m.environment.Metrics()
	metrics.SetGauge("view", float64(details.View))
	metrics.SetGauge("view_timeouts", float64(details.ViewTimeoutCount))
	metrics.SetGauge("cut_batch", float64(details.CutBatch))
	metrics.SetGauge("cleared_batch", float64(details.ClearedBatch))
	metrics.SetGauge("watermark", float64(details.Watermark))
	metrics.SetGauge("snapshot_batch", float64(details.SnapshotBatch))
	metrics.SetGauge("escrow_epoch", float64(details.EscrowEpoch))
	metrics.SetGauge("missing_escrow_keys", float64(details.MissingEscrowKeyCount))
	metrics.SetGauge("pending_chunks", float64(details.PendingChunkCount))
	metrics.SetGauge("limited_gateways", float64(len(details.LimitedGateways)))
	metrics.SetGauge("evidence_entries", float64(len(details.Evidence)))
}
