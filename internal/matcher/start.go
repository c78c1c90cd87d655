package matcher

import (
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/chunks"
	"kiwara.example/kiwara/internal/matcher/epoch"
	"kiwara.example/kiwara/internal/matcher/feed"
	"kiwara.example/kiwara/internal/matcher/opening"
	"kiwara.example/kiwara/internal/matcher/opening/escrow"
	"kiwara.example/kiwara/internal/matcher/opening/reveal"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/pipeline"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/matcher/window"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/stagemeter"
)

// Start implements node.Core.
func (m *Matcher) Start() {
	expectations := chunks.Expectations{Limits: m.environment.PeerLimits(), Network: m.config.Network, Index: m.config.Index}
	expectations.ExpectUnseenChunks()
	state, err := m.openStore()
	if err == nil {
		err = m.createComponents(state)
	}
	if err != nil {
		m.environment.Fail(fmt.Errorf("start matcher %d: %w", m.config.Index, err))
		return
	}
	node.RunPeriodically(m.environment, m.config.Network.Parameters.ViewTimeout()/2, m.runMaintenance)
	node.RunPeriodically(m.environment, snapshot.OfferInterval, m.snapshots.AnnounceSnapshots)
	// These steps finalize the logged blocks, so only unconsumed chunks enter the pool.
	// The second continues from a checkpoint that a damaged vote log does not reach.
	m.orderer.Step()
	m.orderer.Install(state.Position)
	m.orderer.Step()
	m.archiveProbe.Start(m.environment, m.orderer.Finalized().ClosedBatch)
	if state.IsCheckpoint {
		m.environment.Metrics().AddCounter("restored_checkpoints", 1)
		m.checkpoints.SuspendRestored(m.orderer.Finalized().CutBatch)
	}
	for _, chunk := range m.store.Chunks.ListReadable(m.pool.IsMissing) {
		m.pool.Add(chunk, m.config.Index)
	}
	storedChunks, storedBytes := m.store.Chunks.List(), 0
	expectations.ExpectStoredChunks(storedChunks)
	for _, chunk := range storedChunks {
		storedBytes += chunk.GetMaxBytes()
	}
	m.environment.PeerLimits().RecordChunks(storedBytes)
	m.advance()
}

// openStore reads the logs and, at the same time, restores the newest stored state.
func (m *Matcher) openStore() (*snapshot.StoredState, error) {
	files, err := store.OpenSnapshots(m.config.FS)
	if err != nil {
		return nil, err
	}
	var stored *snapshot.StoredState
	var restoring errgroup.Group
	startedAt := m.environment.Now()
	hashSeed := node.DrawUint64(m.environment)
	restoring.Go(func() (err error) {
		stored, err = snapshot.ReadStoredState(m.config.Genesis, m.config.Network, files, hashSeed)
		return err
	})
	cachePolicy := store.BypassCache
	if len(m.config.Archive.Stores) > 0 {
		cachePolicy = store.UseCache
	}
	m.store, err = store.Open(m.meter.WrapEnvironment(stagemeter.StageStore), m.config.FS, ordering.NewStoreVerifier(m.config.Network), cachePolicy)
	node.ObserveSince(m.environment, "open_logs", startedAt)
	if err := errors.Join(err, restoring.Wait()); err != nil {
		return nil, err
	}
	node.ObserveSince(m.environment, "restore_state", startedAt)
	if stored.SkipErr != nil {
		m.environment.Logger().Warn("skipped an unreadable snapshot", "error", stored.SkipErr)
	}
	return stored, nil
}

func (m *Matcher) createComponents(stored *snapshot.StoredState) error {
	m.fileQueue, m.pool = m.environment.NewQueue(), sequencer.NewPool(m.config.Network)
	if err := m.createEpochs(); err != nil {
		return err
	}
	if err := m.createCertification(); err != nil {
		return err
	}
	m.createChunkPath()
	m.createOrdering()
	m.createSnapshotting(stored)
	m.createPipeline(stored.State)
	if err := m.createArchiver(); err != nil {
		return err
	}
	// Consensus starts below a checkpoint, because peers may need every block after the stable snapshot.
	return m.orderer.Start(m.config.Key, m.snapshots.StablePosition(), m.config.TrustVoteLog, m.config.IsCopy)
}

func (m *Matcher) createEpochs() (err error) {
	m.epochs, err = epoch.Open(epoch.Config{Environment: m.environment, Network: m.config.Network, Peers: m.peers, Key: m.config.Key}, m.config.FS)
	if err == nil {
		m.subkeys = epoch.NewSubkeyService(m.epochs, m.isRegistered)
	}
	return err
}

func (m *Matcher) createCertification() (err error) {
	network := m.config.Network
	m.feed, m.notifier = feed.New(m.environment, network, m.config.Index), &notifier{environment: m.environment, network: network}
	m.archiveProbe = archive.NewProbe(network, m.config.Archive.Stores)
	m.guard = certify.NewGuard(network, m.config.Index, m.config.Key, m.feed.Survey(), m.archiveProbe, m.handleDiverged)
	m.evidence, err = certify.OpenEvidenceLog(m.environment, network, m.store.Snapshots, m.fileQueue)
	if err != nil {
		return err
	}
	m.forks = certify.NewForkDetector(m.store.Chunks, m.evidence)
	for subject := range certify.SubjectCount {
		m.certifiers[subject] = certify.NewCertifier(m.environment, network, m.peers, m.guard, m.evidence, subject)
	}
	return nil
}

func (m *Matcher) createChunkPath() {
	network := m.config.Network
	m.windows = window.NewSet(network, m.environment.Now)
	// The unobserved environment keeps a scan from counting as an event that schedules the next.
	m.fetcher = chunks.NewFetcher(m.environment.Environment, network, m.peers, m.store.Chunks, m.windows, m.getChunkDemand)
	m.chunkServer = chunks.NewServer(m.environment.Environment, m.peers, m.store.Chunks)
	verifying := m.meter.WrapEnvironment(stagemeter.StageVerify)
	m.verifier = chunks.NewVerifier(verifying, network, m.peers, m.store.Chunks)
	m.chunks = chunks.NewCache(verifying, network, m.peers, m.store.Chunks, m.pool, m.verifier, m.windows, chunks.CacheCallbacks{
		ListProposed: func() []sequencer.Reference { return m.orderer.ListProposedChunks() },
		IsRequired:   m.fetcher.IsRequired,
		OnSupplied:   m.fetcher.RecordResponse,
		IsCatchingUp: func() bool { return m.pipeline.IsCatchingUp() },
		NewPreparer:  func() func(*verdict.CheckedChunk) { return m.escrow.NewChunkPreparer() },
		OnChecked: func(chunk *verdict.CheckedChunk) {
			m.forks.HandleChunk(chunk.Chunk)
			m.opening.HandleChunk(chunk)
		},
	})
}

func (m *Matcher) createOrdering() {
	network := m.config.Network
	reports := sequencer.NewReportSet(network)
	m.reporter = ordering.NewReporter(m.environment, network, m.peers, m.guard, m.pool, reports)
	m.orderer = ordering.NewOrderer(m.environment, network, m.peers, m.store, m.pool, reports, ordering.Callbacks{
		OnFinalized: m.handleFinalized, OnEvidence: m.evidence.AddVotes, CoversLedger: m.guard.CoversLedger,
		OnFinalizeVote: func(block *ordering.Block) { m.escrow.ReleaseMasks(block) },
	})
}

func (m *Matcher) createSnapshotting(stored *snapshot.StoredState) {
	network := m.config.Network
	shardStates := &snapshot.ShardStateSigner{
		Environment: m.environment, Network: network, Certifier: m.certifiers[certify.SubjectShardState], OnCertified: m.feed.AddStateCertificate,
	}
	m.snapshots = snapshot.NewManager(m.environment, network, m.peers, m.store.Snapshots, m.fileQueue, m.certifiers[certify.SubjectSnapshot], shardStates, stored, m.pruneLogs)
	m.checkpoints = snapshot.NewCheckpointer(m.environment, network, m.config.Index, m.config.Checkpoints, m.store, m.fileQueue, m.certifiers[certify.SubjectResult], m.guard)
	m.downloader = snapshot.NewDownloader(m.environment, m.config.Genesis, network, m.peers, m.snapshots, m.getClearingProgress, m.handleRestored)
}

func (m *Matcher) createPipeline(state *snapshot.State) {
	network := m.config.Network
	m.reveals = reveal.NewStage(m.meter.WrapEnvironment(stagemeter.StageOpen), network, m.chunks, reveal.CloseReporter{ScheduleReport: m.reporter.ScheduleReport, ListsAllReveals: m.pool.ListsAllReveals})
	m.escrow = escrow.NewStage(m.meter.WrapEnvironment(stagemeter.StageOpen), escrow.Config{Network: network, Peers: m.peers, KeyLog: m.store.Keys, GetKeyring: m.epochs.GetKeyring})
	m.opening = opening.Switch{Trader: m.reveals, Escrow: m.escrow}
	m.pipeline = pipeline.New(m.meter.WrapEnvironment(stagemeter.StageClear), pipeline.Config{
		Network: network, Chunks: m.chunks, Opening: m.opening, Checkpoints: m.checkpoints, IsOutputFull: m.isGateFull,
		OnAdmitted: m.handleAdmitted, OnCleared: m.handleCleared, OnCaptured: m.handleCaptured,
	}, state)
}

func (m *Matcher) createArchiver() (err error) {
	m.archiver, err = archive.Open(archive.Config{
		Policy: m.config.Archive, Environment: m.environment, Network: m.config.Network, Index: m.config.Index, FS: m.config.FS, Logs: m.store,
	}, m.snapshots.StablePosition())
	return err
}
