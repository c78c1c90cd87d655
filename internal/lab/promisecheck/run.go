package promisecheck

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	sessionCount = 8
	// phaseTimeout fails a run in which a node, an outcome or a read never arrives.
	phaseTimeout = 5 * time.Minute
)

// Options describes one run. The tags define the command's flags.
type Options struct {
	Scenario    string              `default:"mixed" help:"The faults of a local cluster: none, tolerable, lying, gateways, no-quorum, mixed, changes or recovery."`
	RevealMode  protocol.RevealMode `default:"trader" help:"Who opens a commitment: trader or escrow."`
	Amend       bool                `help:"Start under rules 1, and amend during the faults: to rules 2, escrow, rules 3, a new epoch, back to trader reveals, and rules 4, 5 and 6."`
	Archive     bool                `help:"Archive to two directories. The final reads follow the pruning of the ledger, and the audit covers every batch."`
	FIX         bool                `name:"fix" help:"Also trade through a FIX bridge, which is killed every 2 s, and restored from old copies of its directory."`
	REST        bool                `name:"rest" help:"Also trade through two REST bridges, which are killed in turn and get the same idempotency keys."`
	TypeScript  string              `name:"typescript" placeholder:"FILE" help:"With --rest, also send those requests through the TypeScript SDK. FILE is sdk/typescript/test/promise-driver.mjs."`
	Seed        uint64              `default:"1" help:"Determines the operations and the faulty nodes."`
	Rate        int                 `default:"2000" help:"Operations per second."`
	Duration    time.Duration       `default:"20s" help:"The minimum duration of the load. Each fault of the scenario occurs at least once."`
	TraderCount int                 `name:"traders" default:"256" help:"The number of traders."`
	Executable  string              `default:"kiwara" help:"The binary that the nodes of a local cluster run."`
	Directory   string              `help:"Keep the local cluster's logs and data in this empty directory."`
	NetworkPath string              `name:"network" placeholder:"FILE" help:"Use the running, so far unused network with this network file, and inject no fault."`
}

// Validate checks the range of each option.
func (o Options) Validate() error {
	if _, exists := scenarios[o.Scenario]; !exists {
		return fmt.Errorf("--scenario is %q, expected one of %q", o.Scenario, slices.Sorted(maps.Keys(scenarios)))
	}
	if o.Amend && (o.RevealMode != protocol.RevealTrader || o.NetworkPath != "" || len(scenarios[o.Scenario]) == 0) {
		return errors.New("--amend requires --reveal-mode trader, a --scenario with faults and no --network")
	}
	if o.Amend && o.Scenario == changesScenario {
		return errors.New("--scenario changes submits its own amendments, so it excludes --amend")
	}
	if o.Scenario == recoveryScenario && (o.Amend || !o.Archive) {
		return errors.New("--scenario recovery requires --archive, and excludes --amend")
	}
	if o.TypeScript != "" && !o.REST {
		return errors.New("--typescript requires --rest")
	}
	if (o.FIX || o.REST) && (o.RevealMode != protocol.RevealEscrow || o.NetworkPath != "" || o.Scenario == recoveryScenario) {
		return errors.New("--fix and --rest require --reveal-mode escrow, and exclude --network and --scenario recovery")
	}
	if o.Archive && o.NetworkPath != "" {
		return errors.New("--archive requires a local cluster, so it excludes --network")
	}
	return errors.Join(
		protocol.CheckRange("--rate", o.Rate, 100, 10_000_000),
		protocol.CheckRange("--duration", o.Duration, time.Second, 24*time.Hour),
		protocol.CheckRange("--traders", o.TraderCount, 32, 500_000),
	)
}

func (o Options) usesEscrow() bool { return o.Amend || o.RevealMode == protocol.RevealEscrow }

type runner struct {
	options Options
	// local is nil for an existing network.
	local    *cluster.Cluster
	sessions []*session
	// fix is nil without Options.FIX.
	fix *fixClient
	// rest is nil without Options.REST.
	rest   *restClient
	record Record
	// recoveryCount is the number of recovery plans so far.
	recoveryCount int
	// archivedBatch is the highest batch that a matcher reported as archived before a loss.
	archivedBatch uint64
}

// Run trades under faults and returns the record. It fails if a node crashes or does not recover.
func Run(ctx context.Context, options Options) (record *Record, err error) {
	r := &runner{options: options}
	if options.NetworkPath == "" {
		var archive *config.Archive
		if options.Archive {
			archive = &config.Archive{RetainedBatches: 1}
		}
		var siteRoundTripsMS [][]float64
		if options.Scenario == changesScenario {
			siteRoundTripsMS = listSiteRoundTrips()
		}
		r.local, err = cluster.Start(ctx, cluster.Options{
			Genesis: BuildGenesis(options), Executable: options.Executable, Directory: options.Directory, Archive: archive,
			MatcherCount: localMatcherCount, LedgerCount: localLedgerCount, GatewayCount: localGatewayCount, SiteRoundTripsMS: siteRoundTripsMS,
		})
		if err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, r.local.Err(), r.local.Stop()) }()
		options.NetworkPath = r.local.NetworkPath()
		r.record.onlyTolerableFaults = !slices.ContainsFunc(scenarios[options.Scenario], func(f fault) bool { return !f.isTolerable() })
	}
	network, err := client.ReadNetwork(options.NetworkPath)
	if err != nil {
		return nil, err
	}
	r.record.parameters, r.record.traderCount, r.record.usesEscrow = network.Parameters, options.TraderCount, options.usesEscrow()
	for index := range sessionCount {
		defer r.addSession(network, index).closeClients()
	}
	if options.FIX {
		var releaseAddress func()
		r.fix, releaseAddress, err = r.newFIXClient()
		if err != nil {
			return nil, err
		}
		defer releaseAddress()
	}
	if options.REST {
		r.rest, err = r.newRESTClient()
		if err != nil {
			return nil, err
		}
		defer r.rest.releaseAddresses()
	}
	for _, step := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"dial", r.dialSessions}, {"load", r.runLoad}, {"drain", r.drainSessions}, {"prune", r.waitUntilPruned}, {"restart", r.restartCluster},
		{"reread state", r.rereadState}, {"replay", r.replayStreams}, {"reread histories", r.rereadHistories}, {"audit", r.auditCluster},
	} {
		slog.Info("start step", "name", step.name)
		stepContext, cancel := context.WithTimeout(ctx, options.Duration+phaseTimeout)
		err := step.run(stepContext)
		cancel()
		if err != nil {
			return nil, err
		}
	}
	return &r.record, nil
}

func (r *runner) addSession(network *client.Network, index int) *session {
	s := &session{network: network, usesEscrow: r.options.usesEscrow(), verifiesReplay: index%2 == 0 && network.Parameters.RulesVersion >= protocol.Rules2}
	s.histories = map[client.TraderID][]*client.Settlement{}
	s.compactCounts = map[uint64]int{}
	for id := index * r.options.TraderCount / sessionCount; id < (index+1)*r.options.TraderCount/sessionCount; id++ {
		s.traders = append(s.traders, client.Trader{ID: client.TraderID(id), Key: deriveKey("trader", id)})
	}
	r.sessions, r.record.sessions = append(r.sessions, s), append(r.record.sessions, &s.sessionRecord)
	return s
}

func (r *runner) dialSessions(ctx context.Context) error {
	return runConcurrently(r.sessions, func(s *session) error { return s.dialClients(ctx) })
}

func (r *runner) runLoad(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel(nil)
	r.record.loadStart = time.Now()
	for index, s := range r.sessions {
		random := rand.New(rand.NewPCG(r.options.Seed, uint64(index)))
		group.Go(func() {
			cancel(s.sendOperations(ctx, random, float64(r.options.Rate)/sessionCount, r.options.TraderCount))
		})
		group.Go(func() { cancel(s.watchBook(ctx)) })
		group.Go(func() {
			for i := 0; waitForDuration(ctx, readInterval); i++ {
				if err := s.readState(ctx, s.traders[i%len(s.traders)].ID); err != nil && ctx.Err() == nil {
					s.failedReadCount++
				}
			}
		})
	}
	if r.fix != nil {
		group.Go(func() { cancel(r.fix.tradeThroughKills(ctx)) })
	}
	if r.rest != nil {
		group.Go(func() { cancel(r.rest.tradeThroughKills(ctx)) })
	}
	if r.local != nil && len(scenarios[r.options.Scenario]) > 0 {
		r.record.faults, err = r.injectFaults(ctx)
	} else {
		waitForDuration(ctx, r.options.Duration)
	}
	r.record.loadEnd = time.Now()
	return errors.Join(err, context.Cause(ctx))
}

func (r *runner) drainSessions(ctx context.Context) error {
	if err := runConcurrently(r.sessions, func(s *session) error { return s.sender.Drain(ctx) }); err != nil {
		return fmt.Errorf("wait for the outcome of every envelope: %w", err)
	}
	if r.rest != nil {
		var err error
		r.rest.history, err = readFinalHistory(ctx, r.local.NetworkPath(), r.rest.trader)
		if err != nil {
			return err
		}
		if err := r.rest.resolveKeyedHandles(ctx); err != nil {
			return err
		}
	}
	if r.fix != nil {
		return r.fix.finishSession(ctx)
	}
	return nil
}

// restartCluster makes the final reads come from the nodes' disks.
func (r *runner) restartCluster(ctx context.Context) (err error) {
	if r.local == nil {
		return nil
	}
	if err = runConcurrently(r.local.NodeIDs(), r.local.Kill); err != nil {
		return err
	}
	r.record.leakPaths, err = findLeaks(r.local.Directory())
	if err = errors.Join(err, runConcurrently(r.local.NodeIDs(), r.local.Restart)); err != nil {
		return err
	}
	return r.local.WaitUntilReady(ctx)
}

// rereadState also sets lastBatch past every read and every expiry.
func (r *runner) rereadState(ctx context.Context) error {
	if err := runConcurrently(r.sessions, func(s *session) error {
		return s.rereadTraders(ctx, func(trader client.TraderID) error {
			return errors.Join(s.readState(ctx, trader), s.proveBalances(ctx, trader))
		})
	}); err != nil {
		return err
	}
	for _, s := range r.sessions {
		r.record.lastBatch = max(r.record.lastBatch, s.readBatch, s.expiryBatch.Load())
	}
	return nil
}

func (r *runner) replayStreams(ctx context.Context) error {
	return runConcurrently(r.sessions, func(s *session) error { return s.replayStream(ctx, r.record.lastBatch) })
}

func (r *runner) rereadHistories(ctx context.Context) error {
	return runConcurrently(r.sessions, func(s *session) error { return s.rereadHistories(ctx, r.record.lastBatch) })
}

func runConcurrently[Item any](items []Item, call func(Item) error) error {
	var group sync.WaitGroup
	errs := make([]error, len(items))
	for i, item := range items {
		group.Go(func() { errs[i] = call(item) })
	}
	group.Wait()
	return errors.Join(errs...)
}
