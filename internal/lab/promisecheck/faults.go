package promisecheck

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// With three replicas on four ledger nodes, any two nodes are a majority of some shard.
	localMatcherCount, localLedgerCount, localGatewayCount = 7, 4, 2
	maxFaultyMatchers                                      = 2

	faultDuration = 3 * time.Second
	faultTimeout  = 2 * time.Minute
	// healthyDuration separates the recovery from one fault and the next fault.
	healthyDuration = time.Second
)

// fault affects the given numbers of nodes at once. Its kind is kill, pause, partition, sitePartition, wipe,
// rollback, lostLedger, lostMatchers, or the behavior of a lying matcher.
type fault struct {
	kind                                    string
	matcherCount, ledgerCount, gatewayCount int
}

var scenarios = map[string][]fault{
	"none":      nil,
	"tolerable": {{"kill", 2, 1, 0}, {"pause", 2, 1, 0}, {"partition", 2, 1, 0}, {"rollback", 2, 1, 0}, {"wipe", 2, 1, 0}},
	"lying": {
		{"equivocate", 2, 0, 0}, {"wrong-result", 2, 0, 0}, {"censor", 2, 0, 0}, {"withhold", 2, 0, 0}, {"slow-leader", 2, 0, 0}, {"flood", 2, 0, 0},
		{"valid-flood", 2, 0, 0},
	},
	"gateways":  {{"kill", 0, 0, 1}, {"pause", 0, 0, 1}, {"partition", 0, 0, 1}, {"kill", 0, 0, 2}},
	"no-quorum": {{"pause", 3, 0, 0}, {"kill", 0, 2, 0}, {"partition", 4, 0, 0}, {"kill", 7, 0, 0}, {"pause", 0, 4, 0}, {"kill", 7, 4, 2}},
	"mixed": {
		{"partition", 2, 1, 1}, {"rollback", 2, 1, 0}, {"wrong-result", 2, 0, 0}, {"pause", 0, 2, 0}, {"wipe", 2, 1, 1}, {"kill", 7, 4, 2},
	},
	// A node whose key is being replaced is the second faulty matcher, or the faulty ledger node.
	changesScenario:  {{sitePartition, 2, 1, 1}, {"kill", 7, 4, 2}, {"pause", 1, 1, 0}, {"kill", 2, 0, 1}, {"kill", 7, 4, 2}},
	recoveryScenario: {{lostLedger, 7, 4, 2}, {lostMatchers, 7, 4, 2}},
}

func (f fault) String() string {
	return fmt.Sprintf("fault %s on %d matchers, %d ledger nodes and %d gateways", f.kind, f.matcherCount, f.ledgerCount, f.gatewayCount)
}

func (f fault) removesQuorum() bool { return f.matcherCount > maxFaultyMatchers || f.ledgerCount > 1 }

func (f fault) isTolerable() bool { return !f.removesQuorum() && f.gatewayCount == 0 }

func (f fault) drawTargets(random *rand.Rand, local *cluster.Cluster) (targets []node.ID) {
	if f.kind == sitePartition {
		return local.ListSiteNodes(random.IntN(localGatewayCount))
	}
	addTargets := func(role node.Role, count int) {
		candidates := local.NodeIDs(role)
		for _, index := range random.Perm(len(candidates))[:count] {
			targets = append(targets, candidates[index])
		}
	}
	addTargets(node.RoleMatcher, f.matcherCount)
	addTargets(node.RoleLedger, f.ledgerCount)
	addTargets(node.RoleGateway, f.gatewayCount)
	return targets
}

// injectFaults injects each fault of the scenario once, and repeats them until options.Duration has elapsed.
func (r *runner) injectFaults(ctx context.Context) (intervals []faultInterval, err error) {
	faults := scenarios[r.options.Scenario]
	if r.options.Scenario == "lying" && r.options.RevealMode == protocol.RevealEscrow {
		faults = append(slices.Clip(faults), fault{"wrong-shares", 2, 0, 0})
	}
	minCount := len(faults)
	if r.options.Amend {
		minCount = max(minCount, len(amendments)+1)
	}
	for start := time.Now(); len(intervals) < minCount || time.Since(start) < r.options.Duration; {
		if err := r.submitAmendment(ctx, len(intervals)); err != nil {
			return nil, fmt.Errorf("amend the network: %w", err)
		}
		effectiveBatch, err := r.changeTopology(ctx, len(intervals))
		if err != nil {
			return nil, fmt.Errorf("change the topology: %w", err)
		}
		next, randomStream := faults[len(intervals)%len(faults)], uint64(len(intervals))
		if next.kind == "wipe" || next.kind == "rollback" {
			// The same nodes lose their disks every time, which keeps a run within the fault bound.
			randomStream = 0
		}
		targets := next.drawTargets(rand.New(rand.NewPCG(^r.options.Seed, randomStream)), r.local)
		slog.Info("inject fault", "kind", next.kind, "targets", targets)
		interval, err := r.runFault(ctx, next, targets)
		if err == nil {
			err = r.waitForChange(ctx, effectiveBatch)
		}
		if err != nil {
			return nil, fmt.Errorf("fault %s on %v: %w", next.kind, targets, err)
		}
		intervals = append(intervals, interval)
	}
	return intervals, nil
}

// runFault injects f, reverses it after faultDuration, and waits until every node and session has
// recovered. A tolerable fault also lasts until every session has traded despite it.
func (r *runner) runFault(ctx context.Context, f fault, targets []node.ID) (interval faultInterval, err error) {
	ctx, cancel := context.WithTimeout(ctx, faultTimeout)
	defer cancel()
	inject, reverse := selectActions(ctx, r.local, f.kind)
	if f.kind == "rollback" {
		err = runConcurrently(targets, r.local.SaveDisk)
	}
	waitForDuration(ctx, healthyDuration)
	if f.needsRecovery() {
		err = r.degradeCluster(ctx, targets)
	}
	if err = errors.Join(err, runConcurrently(targets, inject)); err != nil {
		return interval, err
	}
	interval = faultInterval{fault: f, start: time.Now()}
	waitForDuration(ctx, faultDuration)
	if f.isTolerable() {
		err = r.waitForSettlement(ctx, interval.start)
	}
	if f.needsRecovery() {
		if err := r.installRecovery(ctx, f.kind, targets); err != nil {
			return interval, err
		}
	}
	interval.end = time.Now()
	if err = errors.Join(err, runConcurrently(targets, reverse)); err != nil {
		return interval, err
	}
	err = runConcurrently(r.local.NodeIDs(), func(id node.ID) error { return waitForSuspensions(ctx, r.local.Admin(id)) })
	return interval, errors.Join(err, r.local.WaitUntilReady(ctx), r.waitForSettlement(ctx, interval.end))
}

// waitForSuspensions waits until observer suspends no peer. Until then a former liar counts as faulty.
func waitForSuspensions(ctx context.Context, observer *admin.Client) error {
	return retryCall(ctx, func() error {
		status, err := observer.GetStatus(ctx)
		if err == nil && len(status.SuspendedPeers) > 0 {
			err = fmt.Errorf("%s still suspends %v", status.Node, status.SuspendedPeers)
		}
		return err
	})
}

// waitForSettlement waits until every session has an applied envelope that it sealed after sealedAfter.
func (r *runner) waitForSettlement(ctx context.Context, sealedAfter time.Time) error {
	return retryCall(ctx, func() error {
		for index, s := range r.sessions {
			if applied := s.lastApplied.Load(); applied == nil || !applied.SealedAt.After(sealedAfter) {
				return fmt.Errorf("no new envelope of session %d settled in %s", index, time.Since(sealedAfter))
			}
		}
		return nil
	})
}

func selectActions(ctx context.Context, local *cluster.Cluster, kind string) (inject, reverse func(node.ID) error) {
	faults := admin.Faults{Behavior: kind}
	switch kind {
	case "kill", lostLedger, lostMatchers:
		return local.Kill, local.Restart
	case "wipe":
		return local.Wipe, local.Restart
	case "rollback":
		return local.Rollback, local.Restart
	case "pause":
		return local.Pause, local.Resume
	case "partition", sitePartition:
		faults = admin.Faults{Partitioned: true}
	}
	return func(id node.ID) error { return setObservedFaults(ctx, local.Admin(id), faults) },
		func(id node.ID) error { return local.Admin(id).SetFaults(ctx, admin.Faults{}) }
}

// setObservedFaults sets faults, and waits until the node's counters show that they had an effect.
func setObservedFaults(ctx context.Context, target *admin.Client, faults admin.Faults) error {
	initialCount, err := sumFaultCounters(ctx, target)
	if err = errors.Join(err, target.SetFaults(ctx, faults)); err != nil {
		return err
	}
	return retryCall(ctx, func() error {
		if count, err := sumFaultCounters(ctx, target); count <= initialCount {
			return errors.Join(errors.New("no fault counter increased"), err)
		}
		return nil
	})
}

func sumFaultCounters(ctx context.Context, target *admin.Client) (sum float64, err error) {
	snapshot, err := target.GetMetrics(ctx)
	for name, value := range snapshot.Counters {
		if strings.HasPrefix(name, "fault_") {
			sum += value
		}
	}
	return sum, err
}
