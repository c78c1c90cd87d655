package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	slowFaultDelayMS   = 150
	probeTimeout       = 250 * time.Millisecond
	adminTimeout       = 5 * time.Second
	statusPollInterval = 50 * time.Millisecond
)

// counterPrefixByKind starts the names of the counters that a node
// increments under each fault.
var counterPrefixByKind = map[workload.FaultKind]string{
	workload.FaultNewEpoch: "fetched_master_keys", workload.FaultPartition: "fault_blocked_", workload.FaultSlow: "fault_delayed_",
	"equivocate": "fault_conflicting_", "wrong-result": "fault_wrong_", "withhold": "fault_withheld_",
	"censor": "fault_censored_", "slow-leader": "fault_late_", "flood": "fault_flood_", "wrong-shares": "fault_shares_",
	"wrong-keys": "fault_forged_", "valid-flood": "fault_flood_", workload.FaultChunkFlood: "fault_flood_",
}

// effect is one kind of fault on one node. Its methods are called once, in order.
type effect interface {
	apply(ctx context.Context) error
	collectEvidence(ctx context.Context) (evidence string, occurred bool)
	remove(ctx context.Context) error
}

func (j *injector) getEffect(kind workload.FaultKind, id node.ID) effect {
	switch kind {
	case workload.FaultKill:
		return &crashEffect{injector: j, id: id, stopNode: j.cluster.Kill}
	case workload.FaultWipe:
		return &crashEffect{injector: j, id: id, stopNode: j.cluster.Wipe}
	case workload.FaultRollback:
		return &crashEffect{injector: j, id: id, stopNode: j.cluster.Rollback}
	case workload.FaultPause:
		return &pauseEffect{injector: j, id: id}
	case workload.FaultNewEpoch:
		return &epochEffect{messageEffect{injector: j, id: id, kind: kind}}
	default:
		return &messageEffect{injector: j, id: id, kind: kind}
	}
}

func (j *injector) probeStatus(ctx context.Context, id node.ID) (admin.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return j.cluster.Admin(id).GetStatus(ctx)
}

// crashEffect kills a node, possibly changes its disk, and restarts it.
type crashEffect struct {
	*injector
	id       node.ID
	stopNode func(node.ID) error

	bytesBefore int64
	probeError  error
}

func (e *crashEffect) apply(ctx context.Context) error {
	e.bytesBefore = measureDirectory(e.cluster.DataDirectory(e.id))
	if err := e.stopNode(e.id); err != nil {
		return err
	}
	_, e.probeError = e.probeStatus(ctx, e.id)
	return nil
}

func (e *crashEffect) collectEvidence(context.Context) (string, bool) {
	if e.probeError == nil {
		return "the node still answered a status request", false
	}
	return fmt.Sprintf("the process exited and its port closed; data directory: %d KiB before, %d KiB at the restart",
		e.bytesBefore>>10, measureDirectory(e.cluster.DataDirectory(e.id))>>10), true
}

func (e *crashEffect) remove(context.Context) error {
	if e.isActive(e.id, workload.FaultKill, workload.FaultWipe, workload.FaultRollback) {
		return nil
	}
	return e.cluster.Restart(e.id)
}

// measureDirectory sums the sizes of the files under root. It skips the files
// that a running node deletes meanwhile, and returns 0 if root is absent.
func measureDirectory(root string) (totalBytes int64) {
	_ = filepath.Walk(root, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			totalBytes += info.Size()
		}
		return nil
	})
	return totalBytes
}

// pauseEffect suspends a node's process.
type pauseEffect struct {
	*injector
	id         node.ID
	probeError error
}

func (e *pauseEffect) apply(ctx context.Context) error {
	if err := e.cluster.Pause(e.id); err != nil {
		return err
	}
	// The signal takes effect asynchronously, so the first requests may be answered.
	for deadline := e.clock.Elapsed() + adminTimeout; e.probeError == nil && e.clock.Elapsed() < deadline; {
		_, e.probeError = e.probeStatus(ctx, e.id)
	}
	return nil
}

func (e *pauseEffect) collectEvidence(context.Context) (string, bool) {
	if !errors.Is(e.probeError, context.DeadlineExceeded) {
		return fmt.Sprintf("a status request did not time out (error: %v)", e.probeError), false
	}
	return fmt.Sprintf("a status request timed out after %s", probeTimeout), true
}

func (e *pauseEffect) remove(context.Context) error {
	if e.isActive(e.id, workload.FaultPause) {
		return nil
	}
	return e.cluster.Resume(e.id)
}

// messageEffect makes a node block, delay or falsify its messages.
type messageEffect struct {
	*injector
	id             node.ID
	kind           workload.FaultKind
	countersBefore map[string]float64
}

func (e *messageEffect) apply(ctx context.Context) error {
	e.countersBefore = fetchMetrics(ctx, e.cluster.Admin(e.id), adminTimeout).Counters
	return e.sendFaults(ctx)
}

func (e *messageEffect) collectEvidence(ctx context.Context) (string, bool) {
	counters := fetchMetrics(ctx, e.cluster.Admin(e.id), adminTimeout).Counters
	var increases []string
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		if increase := counters[name] - e.countersBefore[name]; increase > 0 && strings.HasPrefix(name, counterPrefixByKind[e.kind]) {
			increases = append(increases, fmt.Sprintf("%s +%.0f", name, increase))
		}
	}
	return cmp.Or(strings.Join(increases, ", "), "no counter of this fault increased"), len(increases) > 0
}

func (e *messageEffect) remove(ctx context.Context) error { return e.sendFaults(ctx) }

// sendFaults tells the node its active faults. While another fault keeps the
// node down, it retries until the node is back.
func (e *messageEffect) sendFaults(ctx context.Context) error {
	for {
		err := e.trySendFaults(ctx)
		_, isUnreachable := errors.AsType[*url.Error](err)
		retryAt := e.clock.Elapsed() + statusPollInterval
		if !isUnreachable || retryAt > e.workload.Duration()+recoveryTimeout || e.clock.SleepUntil(ctx, retryAt) != nil {
			return err
		}
	}
}

func (e *messageEffect) trySendFaults(ctx context.Context) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var faults admin.Faults
	for _, kind := range e.activeKinds[e.id] {
		switch {
		case kind == workload.FaultPartition:
			faults.Partitioned = true
		case kind == workload.FaultSlow:
			faults.DelayMS = slowFaultDelayMS
		case kind.IsByzantine():
			faults.Behavior = string(kind)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return e.cluster.Admin(e.id).SetFaults(ctx, faults)
}

// epochEffect starts a new escrow epoch, and takes its evidence from one matcher.
type epochEffect struct{ messageEffect }

func (e *epochEffect) apply(ctx context.Context) error {
	const marginBatches = 10
	e.countersBefore = fetchMetrics(ctx, e.cluster.Admin(e.id), adminTimeout).Counters
	_, err := e.cluster.Amend(ctx, protocol.Change{Kind: protocol.ChangeEscrowEpoch}, marginBatches)
	return err
}

func (*epochEffect) remove(context.Context) error { return nil }
