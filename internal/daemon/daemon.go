// Package daemon runs one node as a process: it checks the node's configuration against its genesis
// and data directory, and connects the role's core to the event loop, the transport, the disk and
// the admin listener.
//
// Shutdown drains a gateway, and then closes every listener and connection, so that peers and
// clients move on at once. It flushes nothing: whatever a node has promised is already durable.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/internal/daemon/limits"
	"kiwara.example/kiwara/internal/daemon/membership"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/node/datadir"
	"kiwara.example/kiwara/internal/node/eventloop"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/node/metrics"
	"kiwara.example/kiwara/internal/node/netfault"
	"kiwara.example/kiwara/internal/node/sizing"
	"kiwara.example/kiwara/internal/node/survey"
	"kiwara.example/kiwara/internal/node/transport"
	"kiwara.example/kiwara/internal/platform/buildinfo"
	"kiwara.example/kiwara/internal/platform/rawsocket"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

const drainTimeout = 3 * time.Second

// daemon is the wiring of one node. Only faults, populateHeap, highestBatch, retirementBatch and expectedPeers change after the services have started.
type daemon struct {
	*identity
	configuration *config.Node
	logger        *slog.Logger
	metrics       *metrics.Registry
	fileSystem    storage.FS
	readMonitor   storage.ReadMonitor
	transport     *transport.Transport
	limiter       *limits.Limiter
	loop          *eventloop.Loop
	core          node.Core
	// relay wraps the core of the role, and membership wraps relay. Each then replaces core.
	relay      *governance.Relay
	membership *membership.Core

	// environment and partition pass everything through until a test network injects a fault.
	environment *netfault.DelayedEnvironment
	survey      *survey.Core
	partition   *netfault.Partition
	// behaviors may be nil. setBehavior is nil unless canMisbehave.
	behaviors   *Behaviors
	setBehavior SetBehavior
	// drain is gateway.Gateway.Drain. It is nil for other roles.
	drain func(done func())
	// populateHeap, unless it is nil, is started once the node is ready, because it would slow down the recovery. It belongs to monitorStatus.
	populateHeap func()
	// cpuShare is that of the sizing.Plan, or 0 without one.
	cpuShare float64
	// anonymousFramesPerSecond is the same.
	anonymousFramesPerSecond int
	// previousFailure is the error with which an earlier run exited, unless a clean shutdown followed.
	previousFailure string
	// isCopy is datadir.IsCopy at the start. monitorStatus closes firstReady.
	isCopy     bool
	firstReady chan struct{}
	// faults belongs to the event loop.
	faults admin.Faults
	// highestBatch, retirementBatch and expectedPeers are copies of those of membership, for other goroutines.
	highestBatch, retirementBatch atomic.Uint64
	expectedPeers                 atomic.Pointer[[]node.ID]

	// services run concurrently until their context ends. One that fails stops the others.
	services []func(ctx context.Context) error
	// closers are closed when Run returns.
	closers []io.Closer
}

// Run runs the node that the file at configPath configures, which must have the given role, until
// ctx ends or the node fails. It writes JSON log lines to logOutput.
func Run(ctx context.Context, role node.Role, configPath string, logOutput io.Writer) error {
	return runNode(ctx, role, configPath, logOutput, func(*daemon) {})
}

// RunProcess is Run for the only node of a process, whose threads and heap it also sizes. On a test network it builds the node with behaviors.
// If the node must restart, it replaces the process with a new one that has the same arguments.
func RunProcess(ctx context.Context, role node.Role, configPath string, logOutput io.Writer, behaviors *Behaviors) error {
	err := runNode(ctx, role, configPath, logOutput, func(d *daemon) {
		d.behaviors = behaviors
		plan := sizing.ComputePlan(sizing.ReadMachine(), d.network, d.id, len(d.genesis.Traders))
		plan.HeapBytes = cmp.Or(d.configuration.ReservedHeapMiB<<20, plan.HeapBytes)
		d.logger.Info("sizing the process", "workers", plan.WorkerCount, "reserved_heap_mib", plan.HeapBytes>>20, "memory_limit_mib", plan.MemoryLimitBytes>>20)
		d.populateHeap, d.cpuShare = plan.Apply(), plan.CPUShare
		d.anonymousFramesPerSecond = plan.AnonymousFramesPerSecond
	})
	if !errors.Is(err, errRestartRequired) || ctx.Err() != nil {
		return err
	}
	return errors.Join(err, syscall.Exec(findRunningExecutable(), os.Args, os.Environ()))
}

// findRunningExecutable returns a path of this process's program, even if an upgrade has replaced its file.
// It prefers the ordinary path, from which the kernel takes the process's name.
func findRunningExecutable() string {
	const runningPath = "/proc/self/exe"
	path, _ := os.Executable() // After an error, the comparison fails.
	installed, _ := os.Stat(path)
	running, _ := os.Stat(runningPath)
	if os.SameFile(installed, running) {
		return path
	}
	return runningPath
}

func runNode(ctx context.Context, role node.Role, configPath string, logOutput io.Writer, prepareProcess func(*daemon)) error {
	configuration, err := config.ReadNode(configPath)
	if err != nil {
		return err
	}
	d := &daemon{configuration: configuration, metrics: metrics.NewRegistry(), firstReady: make(chan struct{})}
	if d.identity, err = loadIdentity(configuration, role); err != nil {
		return err
	}
	d.logger = slog.New(slog.NewJSONHandler(logOutput, &slog.HandlerOptions{Level: configuration.LogLevel})).With("node", d.id)
	prepareProcess(d)
	d.partition = netfault.NewPartition(d.metrics)
	defer d.close()
	for _, step := range []func() error{
		d.openStorage, d.detectCopy, d.loadFailure, d.checkAmendments, d.checkOtherProcess, d.createEnvironment, d.createCore, d.createMembership, d.createRelay, d.createSurvey, d.createAdminServer,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	err = d.runServices(ctx)
	d.storeFailure(err)
	return err
}

// SelectInitialKey returns the key whose initial files datadir.Open may take over for the process of id that has ownKey.
func SelectInitialKey(genesis *protocol.Genesis, id node.ID, ownKey protocol.PublicKey) protocol.PublicKey {
	if id.Role == node.RoleLedger {
		return ownKey // Its initial files speak only of that key.
	}
	return genesis.GetMember(id).Key
}

func (d *daemon) openStorage() error {
	fileSystem, lock, err := datadir.Open(d.configuration.DataDirectory, d.network.ID, d.id, SelectInitialKey(d.genesis, d.id, d.member.Key))
	if err != nil {
		return err
	}
	d.fileSystem, d.closers = d.readMonitor.Wrap(fileSystem), append(d.closers, lock)
	if err := d.writeGenesisCache(); err != nil {
		d.logger.Warn("caching the genesis failed", "error", err)
	}
	return nil
}

func (d *daemon) createEnvironment() (err error) {
	settings := transport.Config{
		NetworkID: d.network.ID, Key: d.key, Dial: rawsocket.Dial, Logger: d.logger, Metrics: d.metrics,
	}
	if d.network.Parameters.TestNetwork {
		settings.Dial = d.partition.Dial
	}
	if d.id.Role != node.RoleGateway {
		if settings.Listener, err = d.openPublishedListener("listen", d.configuration.Listen, d.member.Address); err != nil {
			return err
		}
	}
	if d.transport, err = transport.New(settings); err != nil {
		return err
	}
	d.limiter = limits.New(limits.Config{
		Role: d.id.Role, Parameters: &d.network.Parameters, MatcherCount: len(d.network.Matchers), MaxFaulty: d.network.MaxFaulty(),
		Logger: d.logger, Metrics: d.metrics,
	})
	d.loop = eventloop.New(eventloop.Config{
		Send: d.sendMessage, Flush: d.transport.Flush, Logger: d.logger, Metrics: d.metrics, PeerLimits: d.limiter,
	})
	d.limiter.SetLoop(d.loop)
	d.environment = &netfault.DelayedEnvironment{Environment: d.loop}
	d.environment.Distances, err = d.computeDistances()
	return err
}

func (d *daemon) sendMessage(to node.ID, message node.Message) {
	d.limiter.RecordSent(to, message)
	d.transport.Send(to, message)
}

func (d *daemon) runServices(ctx context.Context) error {
	d.logger.Info("node starting", "name", d.member.Name, "network", d.network.ID, "version", buildinfo.FormatVersion(protocol.Release))
	serviceContext, stopServices := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServices()
	defer context.AfterFunc(ctx, func() { d.beginShutdown(stopServices) })()
	group, ctx := errgroup.WithContext(serviceContext)
	for _, service := range append(d.services, d.runCore, d.runTransport, d.monitorStatus, d.monitorFailedReads, d.recordProgress) {
		group.Go(func() error { return service(ctx) })
	}
	switch err := group.Wait(); {
	case errors.Is(err, node.ErrRetired):
		d.logger.Info("node retired", "reason", err)
	case err != nil && !errors.Is(err, context.Canceled):
		d.logger.Error("node failed", "error", err)
		return err
	default:
		d.logger.Info("node stopped")
	}
	return nil
}

func (d *daemon) beginShutdown(stopServices func()) {
	if d.drain == nil {
		stopServices()
		return
	}
	time.AfterFunc(drainTimeout, stopServices)
	d.loop.Post(func() { d.drain(stopServices) })
}

func (d *daemon) runCore(ctx context.Context) error { return d.loop.Serve(ctx, d.core) }

func (d *daemon) runTransport(ctx context.Context) error {
	d.transport.Run(ctx, d.limiter)
	return nil
}

func (d *daemon) close() {
	for _, closer := range d.closers {
		closer.Close()
	}
}
