package bench

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/metrics"
)

// The roles in a report that are not those of nodes.
const (
	roleGenerator = "generator"
	roleChecker   = "checker"
	// roleFlooder is the nodes that a flood targets, throughout the run.
	roleFlooder = "flooder"
)

const sampleTimeout = time.Second

// Resources is what each role used during a period.
type Resources struct {
	// CPUCores is the mean of the sum over a role's processes.
	CPUCores map[string]float64 `json:"cpu_cores"`
	// PeakRSSMB is the highest resident set, in MiB, that one process had reached by the end.
	PeakRSSMB map[string]uint64 `json:"peak_rss_mb"`
	// TotalPeakRSSMB is the sum of that figure over the role's processes.
	TotalPeakRSSMB map[string]uint64 `json:"total_peak_rss_mb"`
	// DiskBytesPerOperation and SentBytesPerOperation are sums over a role's nodes, per settled operation.
	DiskBytesPerOperation map[string]float64 `json:"disk_bytes_per_operation"`
	SentBytesPerOperation map[string]float64 `json:"sent_bytes_per_operation"`
	// StagesMS has the durations that the nodes measured, by "role.stage".
	StagesMS map[string]StageLatency `json:"stages_ms"`
}

// StageLatency is estimated from the buckets of the nodes' histograms.
type StageLatency struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	// The median and the largest of the nodes' own p50.
	MedianNodeP50  float64 `json:"median_node_p50"`
	SlowestNodeP50 float64 `json:"slowest_node_p50"`
}

// resourceSample holds cumulative measurements at one time, by role.
type resourceSample struct {
	at    time.Duration
	usage map[string]cluster.Usage
	// metrics is indexed like run.adminClients.
	metrics map[string][]metrics.Snapshot
}

// groupByRole asks each node of an existing cluster for its role.
func groupByRole(ctx context.Context, addresses []string) (map[string][]*admin.Client, error) {
	clients := map[string][]*admin.Client{}
	for _, address := range addresses {
		client := admin.NewClient(address)
		requestContext, cancel := context.WithTimeout(ctx, adminTimeout)
		status, err := client.GetStatus(requestContext)
		cancel()
		if err != nil {
			return nil, fmt.Errorf("admin listener %s: %w", address, err)
		}
		role := status.Node.Role.String()
		clients[role] = append(clients[role], client)
	}
	return clients, nil
}

// fetchMetrics returns an empty snapshot for a node that is down or paused.
func fetchMetrics(ctx context.Context, client *admin.Client, timeout time.Duration) metrics.Snapshot {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	snapshot, _ := client.GetMetrics(ctx)
	return snapshot
}

// samplePhases takes a sample at the start of each phase and at the end of the last.
func (r *run) samplePhases(ctx context.Context) ([]resourceSample, error) {
	var samples []resourceSample
	for index := range len(r.Workload.Phases) + 1 {
		if err := r.clock.SleepUntil(ctx, r.Workload.PhaseStart(index)); err != nil {
			return nil, err
		}
		samples = append(samples, r.sampleResources(ctx))
	}
	return samples, nil
}

func (r *run) sampleResources(ctx context.Context) resourceSample {
	sample := resourceSample{
		at:      r.clock.Elapsed(),
		usage:   map[string]cluster.Usage{roleGenerator: r.pool.getUsage(), roleChecker: cluster.MeasureProcess(os.Getpid())},
		metrics: map[string][]metrics.Snapshot{},
	}
	if r.cluster != nil {
		for _, id := range r.cluster.Network().ListNodes() {
			role := id.Role.String()
			if r.isFlooder(id) {
				role = roleFlooder
			}
			sample.usage[role] = sample.usage[role].Merge(r.cluster.GetNodeUsage(id))
		}
	}
	var requests sync.WaitGroup
	for role, clients := range r.adminClients {
		snapshots := make([]metrics.Snapshot, len(clients))
		sample.metrics[role] = snapshots
		for i, client := range clients {
			requests.Go(func() { snapshots[i] = fetchMetrics(ctx, client, sampleTimeout) })
		}
	}
	requests.Wait()
	return sample
}

func (r *run) isFlooder(id node.ID) bool {
	return slices.ContainsFunc(r.Workload.Faults, func(fault workload.Fault) bool {
		return fault.Kind.IsFlood() && fault.Target.String() == id.String()
	})
}

// sumIncrease returns the increase of a counter between two samples of a role's nodes.
// It lacks the part of a process that has exited.
func sumIncrease(before, after []metrics.Snapshot, counter string) (total float64) {
	for i, snapshot := range after {
		total += snapshot.Counters[counter]
		if earlier := before[i].Counters[counter]; earlier <= snapshot.Counters[counter] {
			total -= earlier
		}
	}
	return total
}

// computeReportedUsage takes a role's usage between two samples from its nodes'
// metrics, which have the current resident set instead of its peak.
func computeReportedUsage(before, after []metrics.Snapshot) cluster.Usage {
	total := cluster.Usage{CPUSeconds: sumIncrease(before, after, "process_cpu_seconds")}
	for _, snapshot := range after {
		residentBytes := uint64(snapshot.Gauges["process_resident_memory_bytes"])
		total = total.Merge(cluster.Usage{PeakRSSBytes: residentBytes, TotalPeakRSSBytes: residentBytes})
	}
	return total
}

// addLateCheckerUsage adds to samples what the checker has used after the last one, in proportion to the operations of each phase.
func addLateCheckerUsage(samples []resourceSample, load *workload.Workload, final cluster.Usage) {
	lateSeconds := final.CPUSeconds - samples[len(samples)-1].usage[roleChecker].CPUSeconds
	totalCount := max(countOperations(load.Phases), 1)
	for index, sample := range samples {
		late := cluster.Usage{CPUSeconds: lateSeconds * countOperations(load.Phases[:index]) / totalCount, PeakRSSBytes: final.PeakRSSBytes}
		usage := sample.usage[roleChecker].Merge(late)
		usage.TotalPeakRSSBytes = usage.PeakRSSBytes
		sample.usage[roleChecker] = usage
	}
}

func countOperations(phases []workload.Phase) (count float64) {
	for _, phase := range phases {
		count += phase.Rate * phase.DurationSeconds
	}
	return count
}

// summarizeResources describes the period between two samples, in which settledCount operations were due that settled.
func summarizeResources(first, last resourceSample, settledCount uint64) Resources {
	resources := Resources{map[string]float64{}, map[string]uint64{}, map[string]uint64{}, map[string]float64{}, map[string]float64{}, map[string]StageLatency{}}
	addRole := func(role string, usage cluster.Usage) {
		resources.CPUCores[role] = computeRatio(usage.CPUSeconds, (last.at - first.at).Seconds(), 2)
		resources.PeakRSSMB[role] = usage.PeakRSSBytes >> 20
		resources.TotalPeakRSSMB[role] = usage.TotalPeakRSSBytes >> 20
	}
	for role, snapshots := range last.metrics {
		addRole(role, computeReportedUsage(first.metrics[role], snapshots))
		resources.DiskBytesPerOperation[role] = computeRatio(sumIncrease(first.metrics[role], snapshots, "disk_written_bytes"), settledCount, 1)
		resources.SentBytesPerOperation[role] = computeRatio(sumIncrease(first.metrics[role], snapshots, "sent_bytes"), settledCount, 1)
	}
	// Measurements of local processes replace the reported ones.
	for role, usage := range last.usage {
		usage.CPUSeconds = max(usage.CPUSeconds-first.usage[role].CPUSeconds, 0)
		addRole(role, usage)
	}
	nodesByStage := map[string][]metrics.Histogram{}
	for role, snapshots := range last.metrics {
		for i, snapshot := range snapshots {
			for stage, after := range snapshot.Stages {
				increase, name := metrics.Histogram{}, role+"."+stage
				if increase.AddIncrease(first.metrics[role][i].Stages[stage], after); increase.Count() > 0 {
					nodesByStage[name] = append(nodesByStage[name], increase)
				}
			}
		}
	}
	for name, nodes := range nodesByStage {
		resources.StagesMS[name] = summarizeStage(nodes)
	}
	return resources
}

func summarizeStage(nodes []metrics.Histogram) StageLatency {
	computeQuantileMS := func(durations metrics.Histogram, quantile float64) float64 {
		return roundTo(1000*durations.QuantileSeconds(quantile), 1)
	}
	total, medians := metrics.Histogram{}, make([]float64, len(nodes))
	for i, durations := range nodes {
		total.AddIncrease(nil, durations)
		medians[i] = computeQuantileMS(durations, 0.5)
	}
	slices.Sort(medians)
	return StageLatency{computeQuantileMS(total, 0.5), computeQuantileMS(total, 0.99), medians[len(medians)/2], slices.Max(medians)}
}
