package simulation

import (
	"context"
	"slices"

	"kiwara.example/kiwara/internal/node"
	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// checkPlan asks the planner for a recovery from the loss of every matcher, as if the power failed now and only the disks of
// survivors remained. It may refuse, but a plan must keep every published batch. The run continues unaffected.
func (d *diskMonitor) checkPlan(survivors []*machine) error {
	s := d.simulation
	request := disaster.Request{
		Loss: disaster.LostMatchers, Genesis: s.genesis, Network: s.genesisNetwork.Clone(), StoppedAt: startTime.Add(s.now + maxClockJump), OnBatch: func(uint64) {},
	}
	var replicas []node.ID
	for _, m := range survivors {
		request.Sources, replicas = append(request.Sources, disaster.Source{Node: node.Ledger(m.id.Index), FS: m.disk.Crash(nil).Root()}), append(replicas, m.id)
	}
	report, err := disaster.BuildPlan(context.Background(), request, memoryfs.New().Root())
	if err != nil {
		s.logger.Debug("the planner refused", "sources", disaster.DescribeReplicas(replicas), "error", err)
		s.counters["refused_plans"]++
		return err
	}
	s.counters["checked_plans"]++
	if report.Plan.LastBatch < d.publishedBatch {
		s.reportViolation("the plan from %s ends at batch %d, but batch %d has settled", disaster.DescribeReplicas(replicas), report.Plan.LastBatch, d.publishedBatch)
	}
	return nil
}

// checkPlanFromLaggingDisks calls checkPlan with the ledger nodes that have announced no shard through publishedBatch.
func (d *diskMonitor) checkPlanFromLaggingDisks() {
	s := d.simulation
	lagging := slices.DeleteFunc(s.listLedgerMachines(), func(m *machine) bool {
		for shard := range s.network.Parameters.ShardCount {
			if s.monitor.promisedBatches[replicaKey{m.id, shard}] >= d.publishedBatch {
				return true
			}
		}
		return false
	})
	if len(lagging) >= replicaQuorum {
		_ = d.checkPlan(lagging) // A refusal is the expected result.
	}
}
