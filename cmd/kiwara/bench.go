package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"kiwara.example/kiwara/internal/lab/bench"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/platform/affinity"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

const maxScale = 10_000

type benchCommand struct {
	Workload   string               `required:"" xor:"mode" placeholder:"FILE" help:"The workload to run."`
	JSON       bool                 `help:"Print the report as JSON."`
	Seed       *uint64              `placeholder:"N" help:"Replace the workload's seed."`
	RateScale  float64              `default:"1" placeholder:"X" help:"Multiply the rates of the phases."`
	TimeScale  float64              `default:"1" placeholder:"X" help:"Multiply durations and fault times."`
	RevealMode *protocol.RevealMode `placeholder:"trader|escrow" help:"Who opens the commitments. Default: that of the workload's parameters, or escrow. An existing cluster keeps its own mode."`
	Preset     protocol.Preset      `placeholder:"NAME" help:"Timing parameters: single-site, multi-site or low-latency. Default: multi-site if the workload has sites, or single-site. An existing cluster keeps its own."`
	Profiles   string               `placeholder:"DIRECTORY" help:"Save a CPU profile of each role, from the end of the last phase."`

	Gateways      int           `group:"Local cluster:" placeholder:"N" help:"Gateway processes. The default follows the rate and the connections."`
	Ledgers       int           `group:"Local cluster:" placeholder:"N" help:"Ledger processes. The default is three for every 16 CPUs, or more if the workload's faults or sites need them."`
	Directory     string        `group:"Local cluster:" placeholder:"DIRECTORY" help:"Keep the nodes' logs and data in this empty directory."`
	NodeCPUs      affinity.CPUs `group:"Local cluster:" name:"node-cpus" placeholder:"LIST" help:"Confine the nodes to these CPUs, such as 0-23. Default: those that --generator-cpus leaves."`
	GeneratorCPUs affinity.CPUs `group:"Local cluster:" name:"generator-cpus" placeholder:"LIST" help:"Confine the generators, and the checker during the load, to these CPUs. Default: those that --node-cpus leaves."`
	archiveFlags  `group:"Local cluster:"`

	WriteGenesis string   `group:"Existing cluster:" placeholder:"FILE" help:"Write a genesis template with the workload's population, and exit."`
	Genesis      string   `group:"Existing cluster:" placeholder:"FILE" help:"Use the running, so far unused cluster with this genesis."`
	Admin        []string `group:"Existing cluster:" placeholder:"ADDRESS" help:"Admin listeners from which to read CPU, memory and stage latencies."`

	Generators int    `group:"Generators:" placeholder:"N" help:"Generator processes. The default follows the rate and the connections."`
	Listen     string `group:"Generators:" placeholder:"ADDRESS" help:"Wait for generators on other machines, without authentication."`
	Join       string `group:"Generators:" required:"" xor:"mode" placeholder:"ADDRESS" help:"Run one generator for the coordinator that listens there."`

	EvidenceDirectory string             `group:"Violations:" type:"existingdir" placeholder:"DIRECTORY" help:"Where to save the history around a violation. Default: the temporary directory."`
	PrintHistory      string             `group:"Violations:" required:"" xor:"mode" placeholder:"FILE" help:"Print a saved history, and exit."`
	Trader            *protocol.TraderID `group:"Violations:" placeholder:"N" help:"Print only this trader's envelopes and records."`
	Connection        *uint32            `group:"Violations:" placeholder:"N" help:"Print only what this connection sent and saw."`
	Batch             *uint64            `group:"Violations:" placeholder:"N" help:"Print only this batch."`
}

func (c *benchCommand) Run(ctx context.Context) error {
	filter := history.Filter{Trader: c.Trader, Connection: c.Connection, Batch: c.Batch}
	if c.PrintHistory != "" {
		return printHistory(c.PrintHistory, filter)
	}
	if filter != (history.Filter{}) {
		return errors.New("--trader, --connection and --batch require --print-history")
	}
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
		Workload: load, Logger: slog.Default(), ProfileDirectory: c.Profiles, EvidenceDirectory: c.EvidenceDirectory, OwnsProcess: true, GeneratorCPUs: c.GeneratorCPUs,
		Cluster:     cluster.Options{Directory: c.Directory, GatewayCount: c.Gateways, LedgerCount: c.Ledgers, CPUs: c.NodeCPUs, Archive: c.buildArchiveConfig()},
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

func printHistory(path string, filter history.Filter) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := history.VisitFile(file, func(segment *history.Segment) error { return segment.Print(os.Stdout, filter) }); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (c *benchCommand) readWorkload() (*workload.Workload, error) {
	load, err := workload.Read(c.Workload)
	if err = errors.Join(err,
		protocol.CheckRange("--rate-scale", c.RateScale, 0, maxScale),
		protocol.CheckRange("--time-scale", c.TimeScale, 1.0/maxScale, maxScale),
	); err != nil {
		return nil, err
	}
	load.Preset, load.RevealMode = c.Preset, protocol.RevealEscrow
	parameters, err := load.BuildParameters()
	if err != nil {
		return nil, err
	}
	load.RevealMode = *cmp.Or(c.RevealMode, &parameters.RevealMode)
	if c.Seed != nil {
		load.Seed = *c.Seed
	}
	load = load.Scale(c.RateScale, c.TimeScale)
	return load, load.Validate()
}
