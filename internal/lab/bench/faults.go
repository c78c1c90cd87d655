package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/internal/lab/loadgen"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	recoveryTimeout = 60 * time.Second
	// latestDiskCopy is the latest time at which the disk for a rollback is
	// copied. The copy pauses the node, so it is made while the disk is small.
	latestDiskCopy = 3 * time.Second
)

// FaultReport shows what one fault did to one node.
type FaultReport struct {
	workload.Fault
	Node string `json:"node"`
	// Occurred is set if Evidence, which was observed, shows the fault's effect.
	Occurred bool   `json:"occurred"`
	Evidence string `json:"evidence"`
	// RecoveryMS is the time from the removal of the fault until the node was
	// ready and had caught up. It is nil if that took more than 60 s.
	RecoveryMS *float64 `json:"recovery_ms"`
}

// injector runs a workload's faults on a local cluster.
type injector struct {
	workload *workload.Workload
	cluster  *cluster.Cluster
	logger   *slog.Logger
	clock    loadgen.Clock
	// getSettledBatch returns the highest batch that clients have seen settled.
	getSettledBatch func() uint64

	// diskCopyMutex keeps the copies for rollbacks from pausing several nodes at once.
	diskCopyMutex sync.Mutex
	// mutex guards activeKinds and orders the requests that send them to a node.
	mutex sync.Mutex
	// activeKinds has one entry per fault, since the faults of one node may overlap.
	activeKinds map[node.ID][]workload.FaultKind
}

// checkFaultTargets fails if a fault names a node or a shard that network lacks.
func checkFaultTargets(faults []workload.Fault, network *protocol.Network) error {
	counts := map[workload.TargetKind]int{
		workload.TargetMatcher: len(network.Matchers), workload.TargetLedger: len(network.Ledgers),
		workload.TargetGateway: len(network.Gateways), workload.TargetShard: network.Parameters.ShardCount,
		workload.TargetLeader: 1, workload.TargetAll: 1, workload.TargetClient: 1, workload.TargetMarketMaker: 1,
	}
	for i, fault := range faults {
		if count, isCounted := counts[fault.Target.Kind]; isCounted && fault.Target.Index >= count {
			return fmt.Errorf("faults[%d]: target is %s, expected an index below %d", i, fault.Target, count)
		}
	}
	return nil
}

// runFaults injects every fault at its time, and returns when each node
// has recovered or timed out. A fault that outlasts the load ends with it.
func (j *injector) runFaults(ctx context.Context) ([]FaultReport, error) {
	j.activeKinds = map[node.ID][]workload.FaultKind{}
	load := j.workload
	reportsByFault := make([][]FaultReport, len(load.Faults))
	group, ctx := errgroup.WithContext(ctx)
	for i, fault := range load.Faults {
		if fault.Target.Kind.IsTrader() {
			continue
		}
		fault.DurationSeconds = min(fault.DurationSeconds, load.Duration().Seconds()-fault.AtSeconds)
		group.Go(func() (err error) {
			if reportsByFault[i], err = j.runFault(ctx, fault); err != nil {
				return fmt.Errorf("faults[%d] (%s %s): %w", i, fault.Kind, fault.Target, err)
			}
			return nil
		})
	}
	err := group.Wait()
	reports := []FaultReport{}
	for _, faultReports := range reportsByFault {
		reports = append(reports, faultReports...)
	}
	return reports, err
}

func (j *injector) runFault(ctx context.Context, fault workload.Fault) ([]FaultReport, error) {
	ids := j.listCandidates(fault)
	if fault.Kind == workload.FaultRollback {
		if err := j.saveDisks(ctx, ids, min(fault.Start()/2, latestDiskCopy)); err != nil {
			return nil, err
		}
	}
	if err := j.clock.SleepUntil(ctx, fault.Start()); err != nil {
		return nil, err
	}
	if fault.Target.Kind == workload.TargetLeader {
		leader, err := j.findLeader(ctx)
		if err != nil {
			return nil, err
		}
		ids = []node.ID{leader}
	}
	reports := make([]FaultReport, len(ids))
	var group errgroup.Group
	for i, id := range ids {
		reports[i] = FaultReport{Fault: fault, Node: id.String()}
		group.Go(func() error { return j.runNodeFault(ctx, id, &reports[i]) })
	}
	return reports, group.Wait()
}

// listCandidates returns the nodes that fault hits, or every matcher for the leader.
func (j *injector) listCandidates(fault workload.Fault) []node.ID {
	switch index := fault.Target.Index; fault.Target.Kind {
	case workload.TargetMatcher:
		return []node.ID{node.Matcher(index)}
	case workload.TargetLedger:
		return []node.ID{node.Ledger(index)}
	case workload.TargetGateway:
		return []node.ID{node.Gateway(index)}
	case workload.TargetSite:
		return j.cluster.ListSiteNodes(index)
	case workload.TargetAll:
		if fault.Kind == workload.FaultNewEpoch {
			return []node.ID{node.Matcher(0)}
		}
		return j.cluster.Network().ListNodes()
	case workload.TargetShard:
		network := j.cluster.Network()
		var hosts []node.ID
		for replica := range network.Parameters.ReplicaCount {
			hosts = append(hosts, node.Ledger(network.LatestPlacement().Hosts[index][replica]))
		}
		if fault.Kind == workload.FaultWipe || fault.Kind == workload.FaultRollback {
			return hosts[:1]
		}
		return hosts
	default:
		return j.cluster.NodeIDs(node.RoleMatcher)
	}
}

func (j *injector) saveDisks(ctx context.Context, ids []node.ID, at time.Duration) error {
	if err := j.clock.SleepUntil(ctx, at); err != nil {
		return err
	}
	j.diskCopyMutex.Lock()
	defer j.diskCopyMutex.Unlock()
	for _, id := range ids {
		if err := j.cluster.SaveDisk(id); err != nil {
			return err
		}
	}
	return nil
}

func (j *injector) findLeader(ctx context.Context) (node.ID, error) {
	for _, id := range j.cluster.NodeIDs(node.RoleMatcher) {
		var details struct {
			Leader *int `json:"leader"`
		}
		status, err := j.probeStatus(ctx, id)
		if err == nil && status.Ready && json.Unmarshal(status.Details, &details) == nil && details.Leader != nil {
			return node.Matcher(*details.Leader), nil
		}
	}
	return node.ID{}, errors.New("no ready matcher reports a leader")
}

func (j *injector) runNodeFault(ctx context.Context, id node.ID, report *FaultReport) error {
	j.logger.Info("injecting fault", "kind", report.Kind, "node", id)
	effect := j.getEffect(report.Kind, id)
	j.setActive(id, report.Kind, true)
	if err := effect.apply(ctx); err != nil {
		return err
	}
	if err := j.clock.SleepUntil(ctx, report.End()); err != nil {
		return err
	}
	report.Evidence, report.Occurred = effect.collectEvidence(ctx)
	j.setActive(id, report.Kind, false)
	if err := effect.remove(ctx); err != nil {
		return err
	}
	j.logger.Info("removed fault", "kind", report.Kind, "node", id, "evidence", report.Evidence)
	report.RecoveryMS = j.measureRecovery(ctx, id)
	return nil
}

func (j *injector) setActive(id node.ID, kind workload.FaultKind, isActive bool) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if isActive {
		j.activeKinds[id] = append(j.activeKinds[id], kind)
		return
	}
	index := slices.Index(j.activeKinds[id], kind)
	j.activeKinds[id] = slices.Delete(j.activeKinds[id], index, index+1)
}

func (j *injector) isActive(id node.ID, kinds ...workload.FaultKind) bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return slices.ContainsFunc(j.activeKinds[id], func(kind workload.FaultKind) bool { return slices.Contains(kinds, kind) })
}

// measureRecovery waits until the node is ready, has passed the batch that was
// settled when the fault ended, and is at most one batch behind the clients.
func (j *injector) measureRecovery(ctx context.Context, id node.ID) *float64 {
	start, batchAtStart := j.clock.Elapsed(), j.getSettledBatch()
	for j.clock.Elapsed()-start < recoveryTimeout {
		settledBatch := j.getSettledBatch()
		status, err := j.probeStatus(ctx, id)
		if err == nil && status.Ready && status.Batch > batchAtStart && status.Batch+1 >= settledBatch {
			return new(convertToMilliseconds(j.clock.Elapsed() - start))
		}
		if j.clock.SleepUntil(ctx, j.clock.Elapsed()+statusPollInterval) != nil {
			break
		}
	}
	return nil
}
