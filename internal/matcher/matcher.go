// Package matcher is the core of the matcher role. It performs I/O only through
// node.Environment and storage.FS. docs/protocol.md specifies the protocol.
//
// A batch passes through these components:
//
//	chunkCache   accepts and stores the gateways' chunks
//	verifier     checks their envelopes' signatures, sharing the work with the peers
//	reporter     reports the held chunks when a cut or a close is due
//	fetcher      requests the chunks that reports and markers name
//	orderer      runs consensus on markers
//	pipeline     admits each cut, speculates on its reveals, and clears it at its finalized close
//	certifier    collects a quorum's signatures on each cut, result and snapshot
//	notifier     sends certified cuts to the gateways
//	feed.Feed    sends results to the ledger and tracks the watermark
//
// snapshotter bounds the logs, and downloader replaces a state that is too old
// to replay from. A restart is not a separate path: it restores a snapshot or
// the checkpointer's later state, and consensus finalizes the later blocks again.
// rollbackGuard defers every signature until that state covers the ledger's.
//
// Handlers only record their input. After every event, Matcher.advance lets each
// component take the actions that have become possible.
package matcher

import (
	"errors"

	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/matcher/admission"
	"kiwara.example/kiwara/internal/matcher/feed"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// Config identifies a matcher and its data directory.
type Config struct {
	Genesis *protocol.Genesis
	Network *protocol.Network
	// Index is the matcher's index in Network.Matchers.
	Index int
	Key   *signature.PrivateKey
	FS    storage.FS
	// TrustVoteLog makes the matcher vote although its vote log was lost. It restarts
	// a network in which more than f logs were lost, and is off by default because
	// the matcher may contradict a forgotten vote (journal/sequencing.md).
	TrustVoteLog bool
	// Checkpoints defaults to defaultCheckpointPolicy when it is the zero value.
	Checkpoints CheckpointPolicy
}

// Matcher implements node.Core.
type Matcher struct {
	config Config
	host   *host

	// Start creates the components.
	store       *store.Store
	chunks      *chunkCache
	verifier    *verifier
	reporter    *reporter
	fetcher     *fetcher
	orderer     *orderer
	pipeline    *pipeline
	certifiers  [subjectCount]*certifier
	notifier    *notifier
	feed        *feed.Feed
	snapshots   *snapshotter
	checkpoints *checkpointer
	downloader  *downloader
	evidence    *evidenceLog
}

// New returns a matcher that has not yet read its disk.
func New(config Config, environment node.Environment) *Matcher {
	m := &Matcher{config: config}
	m.host = &host{
		Environment: environment, network: config.Network, index: config.Index, key: config.Key,
		isConnected: make([]bool, len(config.Network.Matchers)), afterEvent: m.advance,
	}
	return m
}

// advance takes every action that the events so far have made possible.
func (m *Matcher) advance() {
	if m.store.Err() == nil {
		m.orderer.step()
		m.advanceGuard()
		if !m.orderer.machine.Status().Recovering && m.reporter.sendDueReports() {
			m.orderer.step()
		}
		m.fetcher.scheduleScan()
	}
	m.verifier.verifyOverdue()
	m.pipeline.advanceAdmission(m.orderer.proposal)
	m.pipeline.advanceClearing()
	m.snapshots.stabilizeSettled(m.getSettledBatch())
	m.checkpoints.writeIfSettled(m.getSettledBatch())
}

// advanceGuard compares the matcher's progress with the ledger's, and sends the signatures that this permits.
func (m *Matcher) advanceGuard() {
	if err := m.host.guard.recordProgress(m.orderer.finalized.ClosedBatch, m.pipeline.clearedBatch); err != nil {
		m.handleDiverged(m.feed.Survey().LatestHeader().Batch, err)
	}
	for _, certifier := range m.certifiers {
		certifier.sendDeferredShares()
	}
}

func (m *Matcher) getSettledBatch() uint64 { return max(m.feed.Watermark(), m.getProvenSettledBatch()) }

// getProvenSettledBatch returns a batch that the finalized cuts prove to be
// settled, because a correct matcher reported each within the backlog limit.
func (m *Matcher) getProvenSettledBatch() uint64 {
	cutBatch := m.orderer.finalized.CutBatch
	return cutBatch - min(cutBatch, m.config.Network.Parameters.MaxUnsettledBatches)
}

func (m *Matcher) runMaintenance() {
	m.certifiers[SubjectCut].retransmitShares()
	m.certifiers[SubjectResult].retransmitShares()
	m.downloader.advanceTurn()
	m.downloader.requestParts()
	m.updateGauges()
}

func (m *Matcher) handleFinalized(block *evaluatedBlock) {
	m.pipeline.addBlock(block)
	m.chunks.evictObsolete(block.state)
}

func (m *Matcher) handleAdmitted(cut *admission.Cut) {
	if cut.Header.Batch <= m.getProvenSettledBatch() {
		return
	}
	m.certifiers[SubjectCut].signHeader(cut.Header.Append(nil), func(certificate *Attestation) {
		m.notifier.sendNotices(cut, certificate.Signatures)
		m.reporter.startRevealWindow(&cut.Header)
	})
}

func (m *Matcher) handleFullyRevealed(batch uint64) {
	if m.orderer.pool.ListsAllReveals(batch) {
		m.reporter.closeEarly(batch)
	}
}

func (m *Matcher) handleCleared(result *exchange.Result) {
	header := result.Header
	m.host.guard.recordResult(header)
	m.host.Metrics().AddCounter("cleared_operations", uint64(result.OperationCount))
	m.host.Metrics().AddCounter("fills", uint64(result.FillCount))
	if header.Batch <= m.getProvenSettledBatch() {
		return
	}
	m.certifiers[SubjectResult].signHeader(header.Append(nil), func(certificate *Attestation) {
		m.feed.AddCertificate(protocol.ResultCertificate{Header: header, Signatures: certificate.Signatures})
	})
	m.feed.AddResult(header, result.Slices, result.SliceTree)
}

// handleDiverged stores this matcher's result of batch, if it has one, for an
// audit, removes the checkpoint, which may hold the cause, and then stops the matcher.
func (m *Matcher) handleDiverged(batch uint64, cause error) {
	if m.host.hasDiverged {
		return
	}
	m.host.hasDiverged = true
	result := m.feed.GetResult(batch)
	m.snapshots.fileQueue.Run(func() {
		cause = errors.Join(cause, m.store.Snapshots.RemoveCheckpoint())
		if result != nil {
			cause = errors.Join(cause, m.store.Snapshots.WriteDivergedResult(result.Append(nil)))
		}
	}, func() { m.host.Fail(cause) })
}

func (m *Matcher) handleCaptured(state *capturedState) {
	if state.isSnapshot {
		m.snapshots.scheduleSnapshot(state)
	}
	if state.isCheckpoint {
		m.checkpoints.unsettled = state
	}
}

func (m *Matcher) handleRestored(state *restoredState) {
	m.orderer.install(state.position)
	m.pipeline = m.pipeline.replaceState(state)
	m.pipeline.acquireChunks()
}

func (m *Matcher) pruneLogs(base chainPosition) {
	m.orderer.prune(base)
	cleared := base.state
	cleared.ClosedBatch = cleared.CutBatch
	m.store.Chunks.Prune(cleared, m.orderer.finalized)
}
