package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"al.essio.dev/pkg/shellescape"

	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/demo"
	"kiwara.example/kiwara/internal/protocol"
)

type demoCommand struct {
	Duration     time.Duration       `placeholder:"DURATION" help:"Stop after trading for this long, such as 30s. Default: run until Ctrl-C."`
	Port         uint16              `placeholder:"PORT" help:"The console's port on loopback. Default: any free port."`
	Directory    string              `type:"path" placeholder:"DIRECTORY" help:"Keep the keys, logs and data in this new directory. Default: a temporary one."`
	RevealMode   protocol.RevealMode `default:"escrow" placeholder:"trader|escrow" help:"Who opens sealed orders: their traders, or the matchers from an escrow. Default: escrow."`
	Preset       protocol.Preset     `default:"single-site" help:"Timing parameters: single-site, multi-site or low-latency."`
	RevealWindow time.Duration       `placeholder:"DURATION" help:"How long a batch waits for reveals after its cut. Default: that of the preset."`
	archiveFlags
}

func (c *demoCommand) Run(ctx context.Context) error {
	if c.Duration < 0 {
		return fmt.Errorf("--duration is %s, expected a positive duration", c.Duration)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "Starting a local cluster...")
	started, err := demo.Start(ctx, demo.Options{
		Cluster: cluster.Options{Executable: executable, Directory: c.Directory, Archive: c.buildArchiveConfig()}, ConsolePort: c.Port,
		Preset: c.Preset, RevealMode: c.RevealMode, RevealWindow: c.RevealWindow,
	})
	if errors.Is(err, context.Canceled) {
		return errors.New("interrupted before the cluster was ready")
	}
	if err != nil {
		return err
	}
	printDemoInstructions(started, executable)
	if c.Duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.Duration)
		defer cancel()
	}
	if err := errors.Join(started.Run(ctx), started.Stop()); err != nil {
		return err
	}
	settledBatch, fillCount := started.GetProgress()
	fmt.Printf("Stopped after %d settled batches with %d simulated fills.\n", settledBatch, fillCount)
	return nil
}

func printDemoInstructions(started *demo.Demo, executable string) {
	network := started.Cluster.Network()
	formatCommand := func(arguments ...string) string {
		return shellescape.QuoteCommand(append([]string{executable}, arguments...))
	}
	fmt.Printf("Running %d matchers, %d shards on %d ledger nodes, and %d gateways.\n\n",
		len(network.Matchers), network.Parameters.ShardCount, len(network.Ledgers), len(network.Gateways))
	fmt.Printf("Console: %s\n\n", started.ConsoleURL())
	fmt.Printf("Place an order from another terminal:\n  %s\n\n", formatCommand("order", "buy", "ACME-USD", "10", "102.00",
		"--network", started.Cluster.NetworkPath(), "--key", started.UserKeyPath(), "--trader", fmt.Sprint(demo.UserID)))
	fmt.Printf("Show every node:\n  %s\n\n", formatCommand("status", started.Cluster.Directory()))
	fmt.Printf("Trader %d is the administrator and issuer, with the key %s.\n", demo.AdministratorID, started.AdministratorKeyPath())
	fmt.Fprintln(os.Stderr, "Press Ctrl-C to stop.")
}
