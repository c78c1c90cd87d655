// Package bench runs a workload against a cluster and reports on it.
//
// One coordinator (Run) starts the cluster, injects the faults and samples
// resource use. Generator processes (RunGenerator), on this machine or others,
// send the load and stream their history to the coordinator, which checks it and
// computes every latency and share from it.
package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/internal/lab/checker"
	"kiwara.example/kiwara/internal/lab/loadgen"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/affinity"
	"kiwara.example/kiwara/internal/platform/priority"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// drainTimeout bounds the wait for answers after the load has ended.
	drainTimeout = 30 * time.Second
	// historyStallTimeout bounds the wait for the next batch that every connection has seen.
	historyStallTimeout = 10 * time.Second
	progressInterval    = 10 * time.Second
)

// run is the state of one call to Run.
type run struct {
	Options
	genesis *protocol.Genesis
	network *protocol.Network
	// cluster is nil if the cluster already existed.
	cluster      *cluster.Cluster
	adminClients map[string][]*admin.Client
	pool         generatorPool
	analysis     analysis
	startedAt    time.Time
	clock        loadgen.Clock
	// allowedCPUs is set if the run confines its processes.
	allowedCPUs affinity.CPUs
	// lastLoadedBatch is the batch that had settled when the last operation was answered.
	lastLoadedBatch uint64
}

// Run runs options.Workload and removes what it started. An error means that
// the run could not be completed; Report.Err tells whether it passed.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	r := &run{Options: options, startedAt: time.Now()}
	r.analysis.evidence = evidence{parentDirectory: options.EvidenceDirectory, limitBytes: retainedHistoryBytes}
	if err := r.assignCPUs(); err != nil {
		return nil, err
	}
	r.GeneratorCount = cmp.Or(r.GeneratorCount, countProcesses(r.Workload, r.Workload.EstimateTraderConnections()))
	if r.Cluster.Executable == "" {
		if r.Cluster.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	ctx, r.pool.fail = context.WithCancelCause(ctx)
	defer func() { err = errors.Join(err, r.stopProcesses()) }()
	if r.GenesisPath != "" {
		err = r.attachCluster(ctx)
	} else {
		err = r.startCluster(ctx)
	}
	if err != nil {
		return nil, err
	}
	if err := r.connectGenerators(ctx); err != nil {
		return nil, errors.Join(err, r.getCrashes())
	}
	return r.measureLoad(ctx)
}

func (r *run) stopProcesses() error {
	r.pool.stop()
	if r.cluster == nil {
		return nil
	}
	return r.cluster.Stop()
}

func (r *run) getCrashes() error {
	if r.cluster == nil {
		return nil
	}
	return r.cluster.Err()
}

func (r *run) startCluster(ctx context.Context) (err error) {
	r.Logger.Info("starting the cluster", "traders", r.Workload.Traders, "accounts", r.Workload.Accounts)
	if r.cluster, err = cluster.Start(ctx, r.buildClusterOptions()); err != nil {
		return err
	}
	if isInMemory(r.cluster.Directory()) {
		r.Logger.Warn("the data is on tmpfs, where fsync costs nothing; set TMPDIR or --directory to a disk", "directory", r.cluster.Directory())
	}
	r.genesis, r.network, r.adminClients = r.cluster.Genesis(), r.cluster.Network(), map[string][]*admin.Client{}
	for _, id := range r.cluster.NodeIDs() {
		r.adminClients[id.Role.String()] = append(r.adminClients[id.Role.String()], r.cluster.Admin(id))
	}
	return checkFaultTargets(r.Workload.Faults, r.network)
}

func (r *run) attachCluster(ctx context.Context) (err error) {
	if r.genesis, r.network, err = config.ReadGenesis(r.GenesisPath); err != nil {
		return err
	}
	r.Workload.RevealMode = r.genesis.Parameters.RevealMode
	if err := checkGenesis(r.genesis, r.Workload); err != nil {
		return fmt.Errorf("%s: %w", r.GenesisPath, err)
	}
	if r.Workload.Parameters, err = json.Marshal(r.genesis.Parameters); err != nil {
		return err
	}
	r.adminClients, err = groupByRole(ctx, r.AdminAddresses)
	return err
}

// connectGenerators returns once every generator has connected its traders.
func (r *run) connectGenerators(ctx context.Context) error {
	listener, err := net.Listen("tcp", cmp.Or(r.ListenAddress, "127.0.0.1:0"))
	if err != nil {
		return err
	}
	defer listener.Close()
	r.Logger.Info("connecting the traders", "generators", r.GeneratorCount, "connections", r.Workload.Connections,
		"gateways", len(r.network.Gateways), "ledgers", len(r.network.Ledgers), "coordinator", listener.Addr())
	task := assignment{
		Version: linkVersion, Workload: r.Workload, Network: r.network.NetworkFile,
		Count: r.GeneratorCount, SubscriberPartCount: r.countSubscriberProcesses(), IsRemote: r.ListenAddress != "", IsProfiled: r.ProfileDirectory != "",
	}
	if r.ListenAddress == "" {
		r.pool.spawnGenerators(ctx, r.Cluster.Executable, listener.Addr().String(), task.countProcesses(), r.GeneratorCPUs)
	}
	if err := r.pool.acceptGenerators(ctx, listener, task); err != nil {
		return err
	}
	r.analysis.checker, r.analysis.statistics = checker.New(r.genesis, r.network), newStatistics(r.Workload)
	r.analysis.checker.HasLosslessLinks = r.cluster != nil
	return waitUntil(ctx, r.pool.isConnected)
}

func (r *run) measureLoad(ctx context.Context) (*Report, error) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(countCheckerThreads(r.Workload)))
	// A node that a fault restarts would inherit the priority, and fault proxies run in this process.
	if r.OwnsProcess && len(r.Workload.ListNodeFaults()) == 0 {
		priority.Lower()
	}
	if err := r.moveChecker(r.GeneratorCPUs); err != nil {
		return nil, err
	}
	r.clock = loadgen.Clock{Start: time.Now()}
	if err := r.pool.sendCommand(commandStart); err != nil {
		return nil, err
	}
	var samples []resourceSample
	var faults []FaultReport
	var stoppedAt time.Duration
	var tasks errgroup.Group
	startTask := func(task func() error) {
		tasks.Go(func() error {
			if err := task(); err != nil {
				r.pool.fail(err)
			}
			return context.Cause(ctx)
		})
	}
	stopped := make(chan struct{})
	startTask(func() error { return r.checkHistories(ctx, stopped) })
	startTask(func() error { return r.logProgress(ctx) })
	startTask(func() (err error) {
		samples, err = r.samplePhases(ctx)
		return err
	})
	if r.ProfileDirectory != "" {
		startTask(func() error { return r.saveProfiles(ctx) })
	}
	startTask(func() (err error) {
		defer close(stopped)
		faultInjector := injector{workload: r.Workload, cluster: r.cluster, logger: r.Logger, clock: r.clock, getSettledBatch: r.pool.getSettledBatch}
		if faults, err = faultInjector.runFaults(ctx); err == nil {
			stoppedAt, err = r.stopGenerators(ctx)
		}
		return err
	})
	if err := tasks.Wait(); err != nil {
		return nil, errors.Join(err, r.getCrashes())
	}
	r.Logger.Info("checked the history", "after_the_load", (r.clock.Elapsed() - r.Workload.Duration()).Round(time.Millisecond))
	if r.ProfileDirectory != "" {
		if err := r.writeProfile(roleGenerator, r.pool.getUpdates()[0].CPUProfile); err != nil {
			return nil, err
		}
	}
	return r.buildReport(samples, faults, stoppedAt), nil
}

// checkHistories leaves this machine to the load until stopped is closed, if the generators can keep the whole history in its memory.
func (r *run) checkHistories(ctx context.Context, stopped <-chan struct{}) error {
	if r.ListenAddress == "" && canSpoolInMemory(r.Workload) {
		<-stopped
	}
	return r.analysis.consumeHistories(ctx, r.pool.histories)
}

func (r *run) logProgress(ctx context.Context) error {
	for at := time.Duration(0); at < r.Workload.Duration(); at += progressInterval {
		if err := r.clock.SleepUntil(ctx, at); err != nil {
			return err
		}
		r.Logger.Info("sending the load", "elapsed", at, "duration", r.Workload.Duration(),
			"settled_batch", r.pool.getSettledBatch(), "checked_batch", r.analysis.checkedBatch.Load())
	}
	return nil
}

// stopGenerators waits for the answers to the load and for its history, and
// returns the time at which it told the generators to stop.
func (r *run) stopGenerators(ctx context.Context) (time.Duration, error) {
	if err := waitUntil(ctx, func() bool {
		sinceLoadEnded := r.clock.Elapsed() - r.Workload.Duration()
		return sinceLoadEnded > drainTimeout || sinceLoadEnded > 0 && r.pool.isDrained()
	}); err != nil {
		return 0, err
	}
	r.lastLoadedBatch = r.pool.getSettledBatch()
	completeBatch, progressAt := uint64(0), r.clock.Elapsed()
	if err := waitUntil(ctx, func() bool {
		if latest := r.pool.getCompleteBatch(); latest > completeBatch {
			completeBatch, progressAt = latest, r.clock.Elapsed()
		}
		return completeBatch >= r.lastLoadedBatch || r.clock.Elapsed()-progressAt > historyStallTimeout
	}); err != nil {
		return 0, err
	}
	r.Logger.Info("the load has ended", "settled_batch", r.lastLoadedBatch, "checked_batch", r.analysis.checkedBatch.Load())
	// The checker may now use every CPU.
	if err := r.moveChecker(r.allowedCPUs); err != nil {
		return 0, err
	}
	runtime.SetDefaultGOMAXPROCS()
	return r.clock.Elapsed(), r.pool.sendCommand(commandStop)
}

func (r *run) buildReport(samples []resourceSample, faults []FaultReport, stoppedAt time.Duration) *Report {
	report := r.analysis.buildReport(stoppedAt)
	report.Parameters, report.BandPPM = r.genesis.Parameters, r.genesis.BandPPM
	report.SetupSeconds = roundTo(r.clock.Start.Sub(r.startedAt).Seconds(), 1)
	for _, latest := range r.pool.getUpdates() {
		report.RefusedSubscribers += latest.RefusedSubscriberCount
	}
	addLateCheckerUsage(samples, r.Workload, cluster.MeasureProcess(os.Getpid()))
	report.Faults, report.Resources = append(faults, r.reportClientFaults()...), summarizeResources(samples[0], samples[len(samples)-1], report.SettledOperations)
	report.UncheckedBatches = r.lastLoadedBatch - min(r.lastLoadedBatch, report.Checked.Batches)
	for i := range report.Phases {
		report.Phases[i].Resources = summarizeResources(samples[i], samples[i+1], report.Phases[i].SettledOperations)
	}
	if err := r.getCrashes(); err != nil {
		report.Crashes = err.Error()
	}
	r.completeEvidence(report)
	return report
}

func waitUntil(ctx context.Context, condition func() bool) error {
	for ticks := time.Tick(statusPollInterval); !condition(); {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticks:
		}
	}
	return nil
}
