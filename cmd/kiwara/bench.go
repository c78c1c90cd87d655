package main

import (
	"context"
	"errors"
	"log/slog"
	"os"

	"kiwara.example/kiwara/internal/lab/bench"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

const maxScale = 10_000

type benchCommand struct {
	Workload   string              `required:"" xor:"mode" placeholder:"FILE" help:"The workload to run."`
	JSON       bool                `help:"Print the report as JSON."`
	Seed       *uint64             `placeholder:"N" help:"Replace the workload's seed."`
	RateScale  float64             `default:"1" placeholder:"X" help:"Multiply the rates of the phases."`
	TimeScale  float64             `default:"1" placeholder:"X" help:"Multiply durations and fault times."`
	RevealMode protocol.RevealMode `default:"escrow" placeholder:"trader|escrow" help:"Who opens the commitments. An existing cluster keeps its own mode."`
	Profiles   string              `placeholder:"DIRECTORY" help:"Save a CPU profile of each role, from the end of the last phase."`

	Gateways     int    `group:"Local cluster:" placeholder:"N" help:"Gateway processes. The default follows the rate and the connections."`
	Ledgers      int    `group:"Local cluster:" placeholder:"N" help:"Ledger processes. The default is one per shard, or per CPU if there are fewer."`
	Directory    string `group:"Local cluster:" placeholder:"DIRECTORY" help:"Keep the nodes' logs and data in this empty directory."`
	archiveFlags `group:"Local cluster:"`

	WriteGenesis string   `group:"Existing cluster:" placeholder:"FILE" help:"Write a genesis template with the workload's population, and exit."`
	Genesis      string   `group:"Existing cluster:" placeholder:"FILE" help:"Use the running, so far unused cluster with this genesis."`
	Admin        []string `group:"Existing cluster:" placeholder:"ADDRESS" help:"Admin listeners from which to read CPU, memory and stage latencies."`

	Generators int    `group:"Generators:" placeholder:"N" help:"Generator processes. The default follows the rate and the connections."`
	Listen     string `group:"Generators:" placeholder:"ADDRESS" help:"Wait for generators on other machines, without authentication."`
	Join       string `group:"Generators:" required:"" xor:"mode" placeholder:"ADDRESS" help:"Run one generator for the coordinator that listens there."`
}

func (c *benchCommand) Run(ctx context.Context) error {
	memory.EnableHugePages()
	if c.Join != "" {
		return bench.RunGenerator(ctx, c.Join)
	}
	load, err := c.readWorkload()
	if err != nil {
		return err
	}
	if c.WriteGenesis != "" {
		return jsonfile.Write(c.WriteGenesis, workload.NewPopulation(load).BuildGenesis())
	}
	memory.ReserveHeap(bench.ComputeCoordinatorHeapBytes(load))
	report, err := bench.Run(ctx, bench.Options{
		Workload: load, Logger: slog.Default(), ProfileDirectory: c.Profiles, MayLowerPriority: true,
		Cluster:     cluster.Options{Directory: c.Directory, GatewayCount: c.Gateways, LedgerCount: c.Ledgers, Archive: c.buildArchiveConfig()},
		GenesisPath: c.Genesis, AdminAddresses: c.Admin, GeneratorCount: c.Generators, ListenAddress: c.Listen,
	})
	if err != nil {
		return err
	}
	if c.JSON {
		return errors.Join(printJSON(report), report.Err())
	}
	return errors.Join(report.WriteText(os.Stdout), report.Err())
}

func (c *benchCommand) readWorkload() (*workload.Workload, error) {
	load, err := workload.Read(c.Workload)
	if err = errors.Join(err,
		protocol.CheckRange("--rate-scale", c.RateScale, 0, maxScale),
		protocol.CheckRange("--time-scale", c.TimeScale, 1.0/maxScale, maxScale),
	); err != nil {
		return nil, err
	}
	if load.RevealMode = c.RevealMode; c.Seed != nil {
		load.Seed = *c.Seed
	}
	return load.Scale(c.RateScale, c.TimeScale), nil
}
