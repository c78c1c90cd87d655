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
//	pipeline     admits each finalized cut and clears each finalized close
//	certifier    collects a quorum's signatures on each cut, result and snapshot
//	notifier     sends certified cuts to the gateways
//	feed.Feed    sends results to the ledger and tracks the watermark
//
// snapshotter bounds the logs, and downloader replaces a state that is too old
// to replay from. A restart is not a separate path: it restores a snapshot or
// the checkpointer's later state, and consensus finalizes the later blocks again.
//
// Handlers only record their input. After every event, Matcher.advance lets each
// component take the actions that have become possible.
package matcher

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/internal/admission"
	"kiwara.example/kiwara/internal/exchange"
	"kiwara.example/kiwara/internal/ledger/feed"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/sequencer"
	"kiwara.example/kiwara/internal/signature"
	"kiwara.example/kiwara/internal/storage"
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

// Start implements node.Core.
func (m *Matcher) Start() {
	state, err := m.openStore()
	if err == nil {
		err = m.createComponents(state.restoredState)
	}
	if err != nil {
		m.host.Fail(fmt.Errorf("start matcher %d: %w", m.config.Index, err))
		return
	}
	m.host.runPeriodically(m.host.getRetryInterval()/2, m.runMaintenance)
	m.host.runPeriodically(snapshotOfferInterval, m.snapshots.announceSnapshots)
	// These steps finalize the logged blocks, so only unconsumed chunks enter the pool.
	// The second continues from a checkpoint that a damaged vote log does not reach.
	m.orderer.step()
	m.orderer.install(state.position)
	m.orderer.step()
	if state.isCheckpoint {
		m.host.Metrics().AddCounter("restored_checkpoints", 1)
		m.checkpoints.suspendRestored(m.orderer.finalized.CutBatch)
	}
	for _, chunk := range m.store.Chunks.List() {
		m.orderer.pool.Add(chunk, m.config.Index)
	}
	m.advance()
}

// openStore reads the logs and, at the same time, restores the newest stored state.
func (m *Matcher) openStore() (*storedState, error) {
	files, err := store.OpenSnapshots(m.config.FS)
	if err != nil {
		return nil, err
	}
	var stored *storedState
	var restoring errgroup.Group
	restoring.Go(func() (err error) {
		stored, err = readStoredState(m.config.Genesis, m.config.Network, files)
		return err
	})
	m.store, err = store.Open(m.host, m.config.FS, newStoreVerifier(m.config.Network))
	if err := errors.Join(err, restoring.Wait()); err != nil {
		return nil, err
	}
	if stored.skipErr != nil {
		m.host.Logger().Warn("skipped an unreadable snapshot", "error", stored.skipErr)
	}
	m.createFileOwners(stored.stable)
	return stored, nil
}

// createFileOwners creates the components that write to the snapshot directory.
func (m *Matcher) createFileOwners(stable certifiedSnapshot) {
	parameters, fileQueue := &m.config.Network.Parameters, m.host.NewQueue()
	m.evidence = newEvidenceLog(m.host, m.store.Snapshots, fileQueue)
	for subject := range subjectCount {
		m.certifiers[subject] = &certifier{
			host: m.host, subject: subject, evidence: m.evidence, onDiverged: m.handleDiverged,
			rounds: map[uint64]*signingRound{}, windowBatches: 2 * parameters.MaxUnsettledBatches,
		}
	}
	m.certifiers[SubjectSnapshot].windowBatches += parameters.SnapshotIntervalBatches
	m.snapshots = &snapshotter{
		host: m.host, files: m.store.Snapshots, fileQueue: fileQueue, certifier: m.certifiers[SubjectSnapshot],
		pruneLogs: m.pruneLogs, stable: stable, readCounts: make([]int, len(m.config.Network.Matchers)),
	}
	m.checkpoints = &checkpointer{
		host: m.host, policy: cmp.Or(m.config.Checkpoints, defaultCheckpointPolicy),
		store: m.store, fileQueue: fileQueue, results: m.certifiers[SubjectResult],
	}
}

func (m *Matcher) createComponents(state *restoredState) error {
	host, network := m.host, m.config.Network
	m.feed, m.notifier = feed.New(host, network, host.index), &notifier{host: host}
	m.orderer = &orderer{
		host: host, store: m.store, pool: sequencer.NewPool(network), reports: sequencer.NewReportSet(network),
		evidence: m.evidence, onFinalized: m.handleFinalized,
	}
	m.fetcher = &fetcher{
		host: host, store: m.store.Chunks, orderer: m.orderer,
		listAwaitedChunks: func() []sequencer.Reference { return m.pipeline.listAwaitedChunks() },
		isUnresponsive:    make([]bool, len(network.Matchers)), readCounts: make([]int, len(network.Matchers)),
	}
	m.verifier = &verifier{host: host, store: m.store.Chunks, peers: make([]peerChecks, len(network.Matchers))}
	m.chunks = &chunkCache{
		host: host, store: m.store.Chunks, pool: m.orderer.pool, verifier: m.verifier, isRequired: m.fetcher.isRequired,
		isCatchingUp: func() bool { return m.pipeline.isCatchingUp() },
		onReveals:    func(chunk *admission.CheckedChunk) { m.pipeline.observeReveals(chunk.Batch, chunk) },
		handles:      map[protocol.Hash]*chunkHandle{}, intakes: map[node.ID]*intake{},
	}
	m.pipeline, m.reporter = newPipeline(host, m.chunks, m.checkpoints, m, state), newReporter(host, m.orderer, m.feed)
	m.downloader = &downloader{
		host: host, genesis: m.config.Genesis, snapshots: m.snapshots, getSettledBatch: m.getSettledBatch, onRestored: m.handleRestored,
		offers:      make([]snapshotOffer, len(network.Matchers)),
		getProgress: func() (uint64, time.Duration) { return m.pipeline.clearedBatch, m.pipeline.lastClearedAt },
	}
	// Consensus starts below a checkpoint, because peers may need every block after the stable snapshot.
	return m.orderer.start(m.snapshots.stable.position, m.config.TrustVoteLog)
}

// HandleMessage implements node.Core. While a log cannot be synced, the matcher
// ignores what it would have to store, and later catches up as after a partition.
func (m *Matcher) HandleMessage(from node.ID, message node.Message) {
	var err error
	switch {
	case from.Role == node.RoleLedger:
		if watermarkRose := m.feed.HandleMessage(from, message); !watermarkRose {
			return
		}
	case m.store.Err() != nil && (message.Kind == node.KindChunk || message.Kind == KindConsensus || message.Kind == KindSnapshotOffer):
		return
	case from.Role == node.RoleGateway:
		err = m.handleGatewayMessage(from, message)
	default:
		err = m.handleMatcherMessage(from, message)
	}
	if err != nil {
		m.host.rejectMessage(from, err)
	}
	m.advance()
}

func (m *Matcher) handleGatewayMessage(from node.ID, message node.Message) error {
	switch message.Kind {
	case node.KindChunk:
		m.chunks.handleChunk(from, message.Payload)
		return nil
	case node.KindCutNoticeRequest:
		return m.notifier.handleRequest(from.Index, message.Payload)
	}
	return fmt.Errorf("message kind %d is not valid from a gateway", message.Kind)
}

func (m *Matcher) handleMatcherMessage(from node.ID, message node.Message) error {
	switch message.Kind {
	case node.KindChunk:
		m.fetcher.isUnresponsive[from.Index] = false
		m.chunks.handleChunk(from, message.Payload)
		return nil
	case KindConsensus:
		return m.orderer.machine.HandleMessage(from.Index, message.Payload)
	case KindReport:
		return m.reporter.handleReport(from.Index, message.Payload)
	case KindChunkRequest:
		return m.fetcher.handleRequest(from.Index, message.Payload)
	case KindAttestation, KindAttestationRetry:
		attestation, err := DecodeAttestation(message.Payload)
		if err != nil {
			return err
		}
		return m.certifiers[attestation.Subject].handleAttestation(from.Index, attestation, message.Kind == KindAttestationRetry)
	case KindSignatureCheck:
		return m.verifier.handleCheck(from.Index, message.Payload)
	case KindSnapshotOffer:
		return m.downloader.handleOffer(from.Index, message.Payload)
	case KindSnapshotRequest:
		return m.snapshots.handleRequest(from.Index, message.Payload)
	case KindSnapshotPart:
		return m.downloader.handlePart(from.Index, message.Payload)
	}
	return fmt.Errorf("message kind %d is not valid from a matcher", message.Kind)
}

// HandleConnection implements node.Core.
func (m *Matcher) HandleConnection(peer node.ID, connected bool) {
	switch {
	case peer.Role == node.RoleMatcher:
		m.host.isConnected[peer.Index] = connected
		m.orderer.machine.SetConnected(peer.Index, connected)
	case peer.Role == node.RoleGateway && connected:
		m.notifier.resendNotices(peer.Index, m.orderer.finalized.ClosedBatch+1)
	}
	m.advance()
}

// advance takes every action that the events so far have made possible.
func (m *Matcher) advance() {
	if m.store.Err() == nil {
		m.orderer.step()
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
