package matcher

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/internal/matcher/admission"
	"kiwara.example/kiwara/internal/matcher/feed"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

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
	host.guard = newRollbackGuard(network, m.feed.Survey())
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
