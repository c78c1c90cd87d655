// Package matcher is the core of the matcher role. It performs I/O only through
// node.Environment and storage.FS. docs/protocol.md specifies the protocol.
//
// This package only connects the components in its subpackages, each of which owns its state:
//
//	chunks     accepts, verifies and fetches the gateways' chunks
//	window     bounds each gateway's unsettled work
//	ordering   reports the held chunks, and runs consensus on the markers of package sequencer
//	pipeline   computes a finalized cut's verdicts, has it opened, and clears it
//	opening    turns a finalized cut into the input of clearing
//	epoch      sets up, stores and serves the keys of escrowed envelopes
//	certify    collects a quorum's signatures on each cut, result and snapshot
//	feed       sends results to the ledger and tracks the watermark
//	snapshot   bounds the logs, and replaces a state that is too old to replay from
//	archive    copies the inputs and some snapshots to object stores
//
// A restart is not a separate path: it restores a snapshot or a checkpoint, and
// consensus finalizes the later blocks again.
//
// Handlers only record their input. After every event, Matcher.advance lets each
// component take the actions that have become possible.
package matcher

import (
	"errors"

	"kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/matcher/opening/escrow"
	"kiwara.example/kiwara/internal/node/stagemeter"
	"kiwara.example/kiwara/internal/protocol/flow"

	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/chunks"
	"kiwara.example/kiwara/internal/matcher/epoch"
	"kiwara.example/kiwara/internal/matcher/feed"
	"kiwara.example/kiwara/internal/matcher/opening"
	"kiwara.example/kiwara/internal/matcher/opening/reveal"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/pipeline"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/matcher/window"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// backlogBatches is the number of settled batches that a matcher has yet to clear when it leaves the signature checks to its peers.
const backlogBatches = 2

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
	// IsCopy says that FS is a copy, which may be old. The matcher then abstains as if its vote log were empty.
	IsCopy bool
	// CPUShare is the matcher's part of its host's CPUs, or 0 if that is unknown.
	CPUShare float64
	// Checkpoints is the default policy when it is the zero value.
	Checkpoints snapshot.CheckpointPolicy
	Archive     archive.Policy
}

// Matcher implements node.Core.
type Matcher struct {
	config      Config
	environment *observedEnvironment
	peers       *peers.Group
	meter       *stagemeter.Meter
	estimator   *flow.Estimator
	// isReplaying holds from a backlog of more than MaxUnsettledBatches until every settled batch is cleared.
	// The matcher cannot replace another signer before that.
	isReplaying bool

	// Start creates the components.
	store *store.Store
	// fileQueue serializes the writes to the snapshot directory.
	fileQueue    node.Queue
	pool         *sequencer.Pool
	windows      *window.Set
	chunks       *chunks.Cache
	verifier     *chunks.Verifier
	fetcher      *chunks.Fetcher
	chunkServer  *chunks.Server
	reporter     *ordering.Reporter
	orderer      *ordering.Orderer
	opening      opening.Stage
	reveals      *reveal.Stage
	escrow       *escrow.Stage
	epochs       *epoch.Manager
	subkeys      *epoch.SubkeyService
	pipeline     *pipeline.Pipeline
	gate         durabilityGate
	guard        *certify.Guard
	certifiers   [certify.SubjectCount]*certify.Certifier
	evidence     *certify.EvidenceLog
	forks        *certify.ForkDetector
	notifier     *notifier
	feed         *feed.Feed
	snapshots    *snapshot.Manager
	checkpoints  *snapshot.Checkpointer
	downloader   *snapshot.Downloader
	archiver     *archive.Archiver
	archiveProbe *archive.Probe
}

// New returns a matcher that has not yet read its disk.
func New(config Config, environment node.Environment) *Matcher {
	m := &Matcher{config: config, peers: peers.NewGroup(environment, config.Index, len(config.Network.Matchers))}
	m.gate.isDurable = m.isInputDurable
	m.environment = &observedEnvironment{environment, m.advance}
	m.meter = stagemeter.New(m.environment, config.Network)
	m.estimator = flow.NewEstimator(config.CPUShare)
	return m
}

// advance takes every action that the events so far have made possible.
func (m *Matcher) advance() {
	m.windows.RecordSettlement(max(m.feed.EstimateSettledBatch(), m.getProvenSettledBatch()))
	if m.store.Err() == nil {
		m.advanceOrdering()
		m.chunks.ReleaseDeferred()
	}
	m.epochs.Advance(m.orderer.Finalized().CutBatch, m.orderer.Finalized().Epochs)
	m.verifier.VerifyOverdue(m.orderer.ProposedCut())
	m.gate.releaseDurable()
	m.pipeline.Advance(m.orderer.Proposal())
	m.gate.releaseDurable()
	m.isReplaying = m.pipeline.IsCatchingUp() || m.isReplaying && m.pipeline.ClearedBatch() < m.getSettledBatch()
	if m.chunks.HasAwaitedChunks() && m.store.Err() == nil {
		m.fetcher.ScheduleScan()
	}
	m.snapshots.StabilizeSettled(min(m.getSettledBatch(), m.archiver.SafeBatch()))
	m.checkpoints.WriteIfSettled(m.getSettledBatch())
}

// advanceOrdering runs consensus, and sends the signatures and reports that the guard permits.
func (m *Matcher) advanceOrdering() {
	m.orderer.Step()
	progress := ordering.Progress{Finalized: m.orderer.Finalized(), ProposedCut: m.orderer.ProposedCut(), Ledger: m.feed, LimitChunks: m.windows.LimitReport}
	m.feed.Survey().MayRestartFromGenesis = m.config.TrustVoteLog && m.getProvenSettledBatch() == 0
	progress.Definition = m.epochs.GetDefinition()
	m.guard.RecordProgress(progress.Finalized.ClosedBatch, m.pipeline.ClearedBatch())
	for _, certifier := range m.certifiers {
		certifier.SendDeferredSignatures()
	}
	if m.orderer.MayReport() && m.reporter.SendDueReports(progress) {
		m.orderer.SendDueProbes()
		m.orderer.Step()
	}
	if m.orderer.Proposal() != nil {
		m.fetcher.ScheduleScan()
	}
}

func (m *Matcher) getSettledBatch() uint64 { return max(m.feed.Watermark(), m.getProvenSettledBatch()) }

// getDurableBatch returns the last cleared batch whose input is durable.
func (m *Matcher) getDurableBatch() uint64 { return m.gate.limitBatch(m.pipeline.ClearedBatch()) }

// isInputDurable holds if this matcher could replay batch after a power loss, so that a recovery finds each settled batch on a quorum's disks.
func (m *Matcher) isInputDurable(batch uint64) bool {
	return m.orderer.SyncInput(batch) && !m.store.Keys.IsSyncing(batch)
}

func (m *Matcher) isGateFull() bool {
	return len(m.gate.held) >= int(m.config.Network.Parameters.MaxUnsettledBatches)
}

func (m *Matcher) getProvenSettledBatch() uint64 {
	return m.config.Network.ComputeProvenSettledBatch(m.orderer.Finalized().CutBatch)
}

func (m *Matcher) isRegistered(trader protocol.TraderID, key protocol.PublicKey) bool {
	return m.pipeline.IsRegistered(trader, key)
}

func (m *Matcher) getChunkDemand() chunks.Demand {
	return chunks.Demand{
		Proposed: m.orderer.ListProposedChunks(), Finalized: m.chunks.ListAwaitedChunks(), Reports: m.orderer.ListReports(), State: m.orderer.Finalized(),
	}
}

func (m *Matcher) getClearingProgress() snapshot.Progress {
	return snapshot.Progress{ClearedBatch: m.pipeline.ClearedBatch(), ClearedAt: m.pipeline.LastClearedAt(), SettledBatch: m.getSettledBatch()}
}

func (m *Matcher) runMaintenance() {
	m.certifiers[certify.SubjectCut].RetransmitSignatures()
	m.certifiers[certify.SubjectResult].RetransmitSignatures()
	if m.getSettledBatch() >= m.pipeline.ClearedBatch()+backlogBatches {
		m.peers.AnnounceBacklog()
	}
	m.downloader.HandleTimeouts()
	m.chunks.ExpectReports()
	m.archiver.Advance(min(m.getSettledBatch(), m.getDurableBatch()), m.snapshots.StablePosition().State.CutBatch)
	m.updateGauges()
}

func (m *Matcher) handleFinalized(block *ordering.Block) {
	m.peers.SetFinalizedCut(block.State.CutBatch)
	for _, decision := range block.Decisions {
		if decision.Phase == sequencer.PhaseCut {
			m.windows.RecordCut(decision.Batch, decision.Chunks)
			m.estimator.RecordCut(m.environment.Now(), decision.Batch)
		}
	}
	m.pipeline.AddBlock(block)
	m.escrow.ReleaseMasks(block)
	m.archiver.AddBlock(block)
	m.chunks.EvictObsolete(block.State)
}

func (m *Matcher) handleAdmitted(cut *verdict.Cut) {
	m.verifier.HandleCut(cut.Chunks)
	if cut.Header.Batch <= m.getProvenSettledBatch() {
		return
	}
	m.recordUnits(cut)
	m.certifiers[certify.SubjectCut].SignHeader(cut.Header.Append(nil), func(certificate *certify.Attestation) {
		m.notifier.sendNotices(cut, certificate.Signatures)
		m.notifier.admissions.addCut(m.notifier.environment, cut, m.orderer.Finalized().ClosedBatch)
		m.opening.HandleAcknowledged(&cut.Header)
	})
}

func (m *Matcher) handleCleared(result *exchange.Result) {
	header := result.Header
	m.guard.RecordResult(header)
	m.environment.Metrics().AddCounter("cleared_operations", uint64(result.OperationCount))
	m.environment.Metrics().AddCounter("fills", uint64(result.FillCount))
	m.environment.Metrics().SetGauge("state_limit_ratio", float64(result.StateBytes)/float64(m.config.Network.ParametersAt(header.Batch).GetStateLimitBytes()))
	if header.Batch <= m.getProvenSettledBatch() {
		m.gate.hold(header.Batch, func() {}) // It limits getDurableBatch.
		return
	}
	m.gate.hold(header.Batch, func() { m.signResult(header) })
	// The slices need not wait, because a ledger node stores them only with a certificate.
	m.feed.AddResult(header, result.Slices, result.SliceTree)
	m.sendLoads(header.Batch)
}

func (m *Matcher) signResult(header protocol.ResultHeader) {
	m.certifiers[certify.SubjectResult].SignHeader(header.Append(nil), func(certificate *certify.Attestation) {
		certified := protocol.ResultCertificate{Header: header, Signatures: certificate.Signatures}
		m.feed.AddCertificate(certified)
		m.archiver.AddCertificate(certified)
	})
}

// handleDiverged stores this matcher's result of batch, if it has one, for an
// audit, removes the checkpoint, which may hold the cause, and then stops the matcher.
func (m *Matcher) handleDiverged(batch uint64, cause error) {
	result := m.feed.GetResult(batch)
	m.fileQueue.Run(func() {
		cause = errors.Join(cause, m.store.Snapshots.RemoveCheckpoint())
		if result != nil {
			cause = errors.Join(cause, m.store.Snapshots.WriteDivergedResult(result.Append(nil)))
		}
	}, func() { m.environment.Fail(cause) })
}

func (m *Matcher) handleCaptured(state *snapshot.Capture) {
	m.gate.hold(state.Position.State.CutBatch, func() {
		if state.IsSnapshot {
			m.snapshots.ScheduleSnapshot(state)
		}
		if state.IsCheckpoint {
			m.checkpoints.ScheduleCheckpoint(state)
		}
	})
}

func (m *Matcher) handleRestored(state *snapshot.State) {
	m.orderer.Install(state.Position)
	m.archiver.SkipTo(state.Position)
	m.chunks.EvictAll()
	m.pipeline = m.pipeline.ReplaceState(state)
}

func (m *Matcher) pruneLogs(base ordering.Position) {
	if !m.store.PermitsPruning(base.State.CutBatch, m.orderer.Finalized().CutBatch) {
		return
	}
	m.orderer.Prune(base)
	cleared := base.State
	cleared.ClosedBatch = cleared.CutBatch
	m.store.Chunks.Prune(cleared, m.orderer.Finalized())
	m.forks.Prune(cleared)
	m.store.Keys.Prune(base.State.CutBatch)
	m.epochs.Prune(base.State.CutBatch, base.State.Epochs)
}
