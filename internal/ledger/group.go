package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/ledger/assembly"
	"kiwara.example/kiwara/internal/ledger/commit"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/peers"
	"kiwara.example/kiwara/internal/ledger/query"
	"kiwara.example/kiwara/internal/ledger/recovery"
	"kiwara.example/kiwara/internal/ledger/snapshot"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/fragment"
	"kiwara.example/kiwara/internal/node/stagemeter"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/flow"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// maxReadyLagBatches is how far a ready node may be behind the certificates, before protocol.Parameters.ScaleBatchCount.
const maxReadyLagBatches = 3

// maxBackgroundDelay bounds how long indexing and scrubbing wait for the first new batch. After a restart of every
// node they would delay it.
const maxBackgroundDelay = 2 * time.Second

// groupConfig holds what a group shares with its node.
type groupConfig struct {
	meter         *stagemeter.Meter
	environment   *fragment.Fragmenter
	network       *protocol.Network
	peers         *peers.Set
	directory     storage.FS
	assignment    ledgerrpc.Assignment
	stateConfig   state.Config
	key           *signature.PrivateKey
	archivePolicy archive.Policy
	// listSubscriptions is commit.Config.ListSubscriptions.
	listSubscriptions                    func(batch uint64) map[int]*ledgerrpc.Subscription
	onDurable, onApplied, onPushDeclined func()
	onApplyWork                          func(flow.Work)
	isWitness                            func() bool
}

// group connects the components of replicas that share one log and advance together.
type group struct {
	groupConfig
	history *history.Store
	// state is used only in stateQueue.
	state      *state.State
	stateQueue *commit.LazyQueue
	// fileQueue does every write but the appends to the log.
	fileQueue node.Queue

	assembler  *assembly.Assembler
	pipeline   *commit.Pipeline
	queries    *query.Server
	snapshots  *snapshot.Manager
	recovery   *recovery.Machine
	downloader *recovery.Downloader
	backfiller *recovery.Backfiller
	repairer   *recovery.Repairer
	archiver   *archive.Archiver

	// The log ended with initialBatch at openedAt.
	initialBatch uint64
	openedAt     time.Duration
	// isAnnounced is set once the group has caught up with what its node announces.
	isAnnounced bool
	// minConfiguration is the first whose batches the group may announce. For earlier ones, the node voted with a log of these shards
	// that it has released, so it would pass for a witness with less than it has announced.
	minConfiguration uint32
	// releaseBatches holds, for each shard for which the group no longer votes, the end of its log when it learned that.
	releaseBatches map[int]uint64
	// joining is nil unless the file joiningName applies.
	joining *joiningState
}

// openGroup loads the newest snapshot and replays the log after it.
func openGroup(config groupConfig) (*group, error) {
	store, err := config.openValidHistory()
	if err != nil {
		return nil, err
	}
	g := &group{groupConfig: config, history: store, stateQueue: commit.NewLazyQueue(config.environment, config.meter), fileQueue: config.environment.NewQueue()}
	g.releaseBatches = map[int]uint64{}
	if err := g.loadJoiningState(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	if err := g.createComponents(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	g.initialBatch, g.openedAt = store.LastBatch(), g.environment.Now()
	g.peers.AddStoredBatch(store.LastBatch())
	g.assembler.AdvanceWindow(g.pipeline.AppliedBatch())
	g.environment.Logger().Info("opened the ledger", "shards", g.getShards(), "applied_batch", g.pipeline.AppliedBatch(), "stored_batch", store.LastBatch())
	return g, nil
}

func (c *groupConfig) openHistory() (*history.Store, error) {
	options := history.Options{FillRandom: c.environment.FillRandom, SegmentBytes: c.archivePolicy.LogSegmentBytes}
	options.FindPlaceholder = func(batch uint64) *ledgerrpc.Entry { return ledgerrpc.FindPlaceholder(c.network, batch) }
	options.RecentBatchCount = int(c.network.Parameters.MaxExpiryBatches + c.network.Parameters.MaxUnsettledBatches)
	options.FindRecovery = c.network.FindRecovery
	if len(c.archivePolicy.Stores) > 0 {
		options.Archive = archive.NewReader(c.network, c.archivePolicy.NewStoreGroup(c.environment))
	}
	return history.Open(c.directory, options)
}

func (g *group) createComponents() (err error) {
	g.archiver = archive.New(archive.Config{
		Policy: g.archivePolicy, Environment: g.environment, Network: g.network, Index: g.peers.Index(), Key: g.key, History: g.history, Directory: g.directory, FileQueue: g.fileQueue,
	})
	files := snapshot.Files{Directory: g.directory, Network: g.network}
	if g.state, err = files.Restore(g.stateConfig, g.history.LastBatch(), g.environment.Logger()); err != nil {
		return err
	}
	// The state may be older than a release, and a download can replace it before the replay gets there.
	g.state.KeepShards(g.history.SelectStoredShards(g.state.Shards()))
	if g.snapshots, err = snapshot.NewManager(g.environment, g.peers, files, g.fileQueue); err != nil {
		return err
	}
	g.assembler = assembly.New(g.environment, g.network, g.peers, g.stateConfig.Shards, g.history.LastBatch())
	g.pipeline = commit.NewPipeline(g.meter.WrapEnvironment(stagemeter.StageCommit), commit.Config{
		Network: g.network, History: g.history, State: g.state, StateQueue: g.stateQueue, GetApplyDelay: g.getApplyDelay,
		ListSubscriptions: g.listSubscriptions, OnDurable: g.onDurable, OnApplied: g.handleApplied, OnApplyWork: g.onApplyWork,
		OnApplyQueued: func(batch uint64) { g.snapshots.CaptureIfDue(batch, g.state, g.stateQueue) },
	})
	g.queries = query.NewServer(g.environment, query.Config{
		History: g.history, State: g.state, StateQueue: g.stateQueue, ProveBalances: files.NewBalanceProver(), OnReadError: g.handleReadError,
		Key: g.key, Network: g.network,
	})
	g.backfiller = recovery.NewBackfiller(g.environment, g.history, g.fileQueue, g.assembler.FetchOld, g.assembler.CancelFetchOld)
	g.repairer = recovery.NewRepairer(g.environment, g.history, g.fileQueue, g.assembler.FetchOld)
	g.downloader = recovery.NewDownloader(g.environment, g.network, g.peers, func() { g.recovery.Advance() })
	g.recovery = recovery.NewMachine(g.environment, recovery.Config{
		Network: g.network, History: g.history, State: g.state, StateQueue: g.stateQueue, StateConfig: g.stateConfig,
		Assembler: g.assembler, Pipeline: g.pipeline, Snapshots: g.snapshots, Downloader: g.downloader,
		OnReadError: g.handleReadError, OnProgress: g.advancePipeline,
	})
	return g.recovery.Start()
}

func (g *group) getShards() []int { return g.recovery.Shards() }

func (g *group) hostsShard(shard int) bool { return slices.Contains(g.getShards(), shard) }

// canAnnounce reports whether the group knows the voters of its durable batch, and could not be mistaken for a witness of later ones.
func (g *group) canAnnounce() bool {
	durable := g.pipeline.DurableRecord()
	return !durable.IsUnreadable && durable.GetVoters(g.network).Current >= g.minConfiguration && !g.mayLackEarlierHostsBatches()
}

func (g *group) handleEntry(from node.ID, entry *ledgerrpc.Entry) error {
	defer g.advancePipeline()
	return g.assembler.HandleEntry(from, entry)
}

// advancePipeline commits the complete batches in order, and fetches the incomplete ones.
func (g *group) advancePipeline() {
	if g.recovery.Phase() != recovery.Following {
		return
	}
	for entry, certifiedAt := g.assembler.TakeNext(); entry != nil; entry, certifiedAt = g.assembler.TakeNext() {
		if err := g.pipeline.Accept(entry, certifiedAt); err != nil {
			g.environment.Fail(err)
			return
		}
	}
	g.pipeline.StartCommit()
	if g.assembler.AdvanceWindow(g.pipeline.AppliedBatch()); g.assembler.TakeDeclinedPush() {
		g.onPushDeclined()
	}
}

// getApplyDelay spreads the nodes' work on the latest batch over the interval. On a shared host it would
// otherwise compete with the slower nodes' commits and with the publication.
func (g *group) getApplyDelay(batch uint64) time.Duration {
	const stepCount, minSteps, maxSteps = 16, 2, 9
	if batch < g.peers.CertifiedBatch() {
		return 0
	}
	return g.peers.BatchInterval() * time.Duration(minSteps+g.peers.Index()%(maxSteps-minSteps+1)) / stepCount
}

func (g *group) handleApplied() {
	if g.recovery.Phase() == recovery.Draining {
		g.recovery.Advance()
	}
	g.advancePipeline()
	g.onApplied()
}

func (g *group) handleReadError(err error) {
	g.repairer.HandleReadError(err, g.pipeline.AppliedBatch()+1)
}

// runMaintenance must be called once per batch interval.
func (g *group) runMaintenance() {
	g.advanceJoining()
	g.downloader.Poll(g.getShards(), g.pipeline.AppliedBatch())
	g.recovery.Advance()
	g.backfiller.Advance()
	g.repairer.AdvanceRepairs()
	if g.pipeline.DurableBatch() > g.initialBatch || g.environment.Now() >= g.openedAt+maxBackgroundDelay {
		g.repairer.AdvanceIndex(g.pipeline.AppliedBatch())
		g.repairer.AdvanceScrub(g.getShards())
	}
	g.cancelRescanIfComplete()
	g.archiver.Advance(archive.Progress{Shards: g.getShards(), SettledBatch: g.findArchivableBatch(), SnapshotBatch: g.snapshots.OldestBatch()})
}

// cancelRescanIfComplete lets a log with a permanent read error be pruned and opened quickly again,
// once the history has every certified batch, so that the unreadable records cannot add one.
func (g *group) cancelRescanIfComplete() {
	if !g.history.NeedsRescan() || !g.isWitness() || !g.peers.IsConfirmedByMatchers() || g.history.LastBatch() < g.peers.CertifiedBatch() || len(g.history.ListGaps()) > 0 {
		return
	}
	// The next call retries after an error.
	g.fileQueue.Run(func() { _ = g.history.CancelRescan() }, nil)
}

// findArchivableBatch returns the last settled batch in the history. The placeholders of a recovery count only
// once a certified batch follows them, which proves that the matchers have installed the same plan.
func (g *group) findArchivableBatch() uint64 {
	lastBatch := g.history.LastBatch()
	if unconfirmed := g.network.FindRecovery(lastBatch); unconfirmed != nil {
		lastBatch = unconfirmed.LastBatch
	}
	return min(g.peers.SettledBatch(), lastBatch)
}

// countMissingBatches returns the number of certified batches of which the group has no intact
// copy. It is at least 1 while the node does not know how far the network is, or has not verified its copies.
func (g *group) countMissingBatches() uint64 {
	certifiedBatch := g.peers.CertifiedBatch()
	count := certifiedBatch - min(certifiedBatch, g.history.LastBatch()) + uint64(g.repairer.DamagedCount())
	for _, gap := range g.history.ListGaps() {
		count += gap.Count
	}
	if g.listVerified().GetPrefixEnd() < certifiedBatch || !g.peers.IsCurrent(g.getShards()) {
		return max(count, 1)
	}
	return count
}

func (g *group) findUnreadyReason() string {
	durableBatch, certifiedBatch := g.pipeline.DurableBatch(), g.peers.CertifiedBatch()
	switch diskErr, stall := cmp.Or(g.pipeline.DiskErr(), g.recovery.DiskErr()), g.assembler.DescribeStall(); {
	case diskErr != nil:
		return fmt.Sprintf("cannot write the log: %v", diskErr)
	case g.mayLackEarlierHostsBatches() && durableBatch >= g.joining.firstBatch && !g.joining.requiredBatch.isReachedBy(certifiedBatch):
		return "an earlier release left this move unfinished: start a majority of the previous hosts of these shards"
	case !g.peers.IsCurrent(g.getShards()):
		return "waiting for a result certificate"
	case stall != "":
		return fmt.Sprintf("stalled at batch %d of %d: %s", durableBatch, certifiedBatch, stall)
	case durableBatch+g.network.ParametersAt(certifiedBatch).ScaleBatchCount(maxReadyLagBatches) < certifiedBatch:
		return fmt.Sprintf("catching up: batch %d of %d", durableBatch, certifiedBatch)
	}
	return ""
}
