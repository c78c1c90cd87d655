package bench

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"slices"

	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/platform/affinity"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// connectionsPerProcess leaves room for each standby socket and a failover, under a limit of 20,000 open files.
	connectionsPerProcess = 5_000
	// singleProcessRate is the highest rate for one generator. The count grows
	// with the square root of the rate, since a busier process wakes up less per operation.
	singleProcessRate          = 60_000
	cpusPerProcess             = 4
	minCheckerThreads          = 2
	operationsPerCheckerThread = 100_000
	minGatewayCount            = 2
)

// Options configures a run. Workload and Logger are required.
type Options struct {
	Workload *workload.Workload
	Logger   *slog.Logger
	// Cluster configures the local cluster, whose genesis comes from Workload.
	// Its Executable also runs the local generators.
	Cluster cluster.Options

	// GenesisPath selects an existing cluster in place of a local one. No
	// operation may have reached it yet, since the checker starts from the genesis.
	GenesisPath string
	// AdminAddresses lists the existing cluster's admin listeners to measure.
	AdminAddresses []string

	// GeneratorCount defaults to a number that suits the workload.
	GeneratorCount int
	// ListenAddress, if set, is where generators join from other machines. No
	// local generator is started then.
	ListenAddress string
	// ProfileDirectory, if set, receives one CPU profile per role.
	ProfileDirectory string
	// EvidenceDirectory is where a run with a violation creates a directory for its history. The default is os.TempDir.
	EvidenceDirectory string
	// GeneratorCPUs confines the local generators. If only it or Cluster.CPUs is set, the other gets the remaining CPUs.
	GeneratorCPUs affinity.CPUs
	// OwnsProcess lets Run lower this process's scheduling priority permanently, and confine it to
	// GeneratorCPUs during the load, so that the checker yields to the cluster.
	OwnsProcess bool
}

func (o *Options) validate() error {
	switch {
	case o.GenesisPath != "" && len(o.Workload.Faults) > 0:
		return errors.New("the workload has faults, which cannot be injected into an existing cluster")
	case o.GenesisPath != "" && len(o.Workload.SiteRoundTripsMS) > 0:
		return errors.New("the workload has site_round_trips_ms, which cannot be applied to an existing cluster")
	case o.GenesisPath != "" && o.isConfined():
		return errors.New("--node-cpus and --generator-cpus require a local cluster")
	case o.GenesisPath == "" && o.ListenAddress != "":
		return errors.New("--listen requires --genesis, because a local cluster listens on loopback only")
	case o.GenesisPath == "" && len(o.AdminAddresses) > 0:
		return errors.New("--admin requires --genesis")
	case o.ListenAddress != "" && o.GeneratorCount == 0:
		return errors.New("--listen requires --generators, the number of generators that will join")
	}
	return errors.Join(
		o.Workload.Validate(),
		protocol.CheckRange("--generators", o.GeneratorCount, 0, o.Workload.Connections),
		protocol.CheckRange("--gateways", o.Cluster.GatewayCount, 0, protocol.MaxGateways),
		protocol.CheckRange("--ledgers", o.Cluster.LedgerCount, 0, protocol.MaxLedgers),
	)
}

// buildClusterOptions sizes the local cluster so that every fault's target exists,
// one gateway is no target, and the sites have equal numbers of gateways.
func (o *Options) buildClusterOptions() cluster.Options {
	options, load := o.Cluster, o.Workload
	gatewayCount := max(countProcesses(load, load.EstimateConnections()), countTargets(load, workload.TargetGateway)+1, minGatewayCount)
	gatewayCount = (gatewayCount + load.CountSites() - 1) / load.CountSites() * load.CountSites()
	options.SiteRoundTripsMS = load.SiteRoundTripsMS
	options.GatewayCount = cmp.Or(options.GatewayCount, min(gatewayCount, protocol.MaxGateways))
	load.GatewayCount = options.GatewayCount
	options.Genesis, options.Profiling = workload.NewPopulation(load).BuildGenesis(), o.ProfileDirectory != ""
	options.LedgerCount = cmp.Or(options.LedgerCount, options.CountLedgers(options.Genesis.Parameters, countTargets(load, workload.TargetLedger)))
	options.MatcherCount = workload.MatcherCount
	return options
}

// countProcesses returns the default number of generators, or of gateways, for connectionCount.
func countProcesses(load *workload.Workload, connectionCount int) int {
	count := min(int(math.Ceil(math.Sqrt(load.MaxRate()/singleProcessRate))), runtime.GOMAXPROCS(0)/cpusPerProcess)
	return min(max(count, (connectionCount-1)/connectionsPerProcess+1), load.Connections)
}

// countSubscriberProcesses returns the number of local generators that have only market-data subscribers. In a
// process with traders, their frames would delay the traders' callbacks, as those of real subscribers cannot.
func (o *Options) countSubscriberProcesses() int {
	if o.ListenAddress != "" {
		return 0
	}
	return (o.Workload.MarketDataSubscribers + connectionsPerProcess - 1) / connectionsPerProcess
}

// countCheckerThreads gives the checker about twice the CPU time that it needs.
// With more threads it would work in bursts that delay the cluster's processes.
func countCheckerThreads(load *workload.Workload) int {
	return min(max(int(load.MaxRate()/operationsPerCheckerThread), minCheckerThreads), runtime.GOMAXPROCS(0))
}

// countTargets returns the number of nodes of one kind that load's faults require.
func countTargets(load *workload.Workload, kind workload.TargetKind) (count int) {
	for _, fault := range load.Faults {
		if fault.Target.Kind == kind {
			count = max(count, fault.Target.Index+1)
		}
	}
	return count
}

// checkGenesis fails unless genesis has the population of load.
func checkGenesis(genesis *protocol.Genesis, load *workload.Workload) error {
	expected := workload.NewPopulation(load).BuildGenesis()
	if !genesis.Parameters.TestNetwork {
		return errors.New("test_network is false, expected true: the keys of simulated traders are public")
	}
	if genesis.BandPPM != load.BandPPM {
		return fmt.Errorf("band_ppm is %d, expected %d as in workload %q", genesis.BandPPM, load.BandPPM, load.Name)
	}
	if !slices.Equal(genesis.Traders, expected.Traders) || !slices.Equal(genesis.Allocations, expected.Allocations) {
		return fmt.Errorf("the traders or allocations are not those of workload %q; start from --write-genesis", load.Name)
	}
	return nil
}
