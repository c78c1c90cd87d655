// Package demo runs a local test network with funded traders and light simulated trading, and lets
// the console act for one trader and kill or corrupt matchers. It listens on loopback only.
package demo

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	failureCheckInterval = 200 * time.Millisecond
	firstBatchTimeout    = time.Minute
	httpHeaderTimeout    = 10 * time.Second
)

// Options configures a demo.
type Options struct {
	// Cluster is used with the demo's own Genesis.
	Cluster cluster.Options
	// ConsolePort is 0 for any free port.
	ConsolePort uint16
	Preset      protocol.Preset
	RevealMode  protocol.RevealMode
	// RevealWindow is 0 for that of Preset.
	RevealWindow time.Duration
}

// Demo is a started demo network.
type Demo struct {
	Cluster *cluster.Cluster

	traders      []client.Trader
	listener     net.Listener
	settledBatch atomic.Uint64
	fillCount    atomic.Uint64
}

// Start starts the cluster and waits until it is ready and has settled a batch. The caller must call Stop.
func Start(ctx context.Context, options Options) (_ *Demo, err error) {
	parameters, err := options.Preset.BuildParameters()
	if err != nil {
		return nil, err
	}
	d := &Demo{}
	if d.listener, err = net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", options.ConsolePort)); err != nil {
		return nil, fmt.Errorf("console: %w", err)
	}
	options.Cluster.Genesis, d.traders = generateGenesis(parameters)
	options.Cluster.Genesis.Parameters.RevealMode = options.RevealMode
	if options.RevealWindow != 0 {
		options.Cluster.Genesis.Parameters.RevealWindowMS = int(options.RevealWindow.Milliseconds())
	}
	if d.Cluster, err = cluster.Start(ctx, options.Cluster); err != nil {
		return nil, errors.Join(err, d.listener.Close())
	}
	err = errors.Join(
		d.waitForFirstBatch(ctx),
		keyfile.Write(d.UserKeyPath(), d.traders[UserID].Key),
		keyfile.Write(d.AdministratorKeyPath(), d.traders[AdministratorID].Key),
	)
	if err != nil {
		return nil, errors.Join(err, d.Stop())
	}
	return d, nil
}

// waitForFirstBatch exists because nodes are ready before batch 1. If that batch is slow, the gateways refuse orders until it settles.
func (d *Demo) waitForFirstBatch(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, firstBatchTimeout)
	defer cancel()
	return d.Cluster.WaitForBatch(ctx, 1)
}

// Run serves the console and simulates trading until ctx ends. It fails if a node crashes.
func (d *Demo) Run(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	server := &http.Server{Handler: d.newConsoleHandler(), ReadHeaderTimeout: httpHeaderTimeout}
	context.AfterFunc(groupContext, func() { server.Close() })
	group.Go(func() error { return server.Serve(d.listener) })
	group.Go(func() error { return d.simulateTrading(groupContext) })
	group.Go(func() error { return d.waitForFailure(groupContext) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return d.Cluster.Err()
}

func (d *Demo) waitForFailure(ctx context.Context) error {
	for ticks := time.Tick(failureCheckInterval); ctx.Err() == nil && d.Cluster.Err() == nil; {
		<-ticks
	}
	return d.Cluster.Err()
}

// Stop stops every process.
func (d *Demo) Stop() error {
	d.listener.Close()
	return d.Cluster.Stop()
}

func (d *Demo) recordSettlement(settlement *client.Settlement) {
	d.settledBatch.Store(settlement.Batch)
	for _, records := range settlement.Traders {
		for record := range records.All() {
			if record.Kind == client.RecordFill {
				d.fillCount.Add(1)
			}
		}
	}
}

// GetProgress returns the last settled batch and the number of the simulated traders' fills.
func (d *Demo) GetProgress() (settledBatch, fillCount uint64) {
	return d.settledBatch.Load(), d.fillCount.Load()
}

// ConsoleURL returns the address to open in a browser.
func (d *Demo) ConsoleURL() string { return fmt.Sprintf("http://%s/", d.listener.Addr()) }

// UserKeyPath returns the key file of UserID.
func (d *Demo) UserKeyPath() string { return filepath.Join(d.Cluster.Directory(), "trader.key") }

// AdministratorKeyPath returns the key file of AdministratorID.
func (d *Demo) AdministratorKeyPath() string {
	return filepath.Join(d.Cluster.Directory(), "administrator.key")
}
