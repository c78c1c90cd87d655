package simulation

import (
	"io"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	stepsPerVoterRun = 10
	// operationShare is the share of the steps after the first in which the operators change the ledger's members.
	operationShare = 0.25
	// voterFaultShare is the share of the faults that come from voterFaults.
	voterFaultShare = 0.5
	// excessiveLossShare is the share of runs that end with exceedFaultLimit instead of a recovery.
	excessiveLossShare = 0.25
	// escrowShare is low because the ledger does not depend on the reveal mode, and escrow runs are slower.
	escrowShare = 0.1
	// voterLoadInterval gives each batch a few envelopes.
	voterLoadInterval = 300 * time.Millisecond
)

// RunWithVoterChanges is Run on a network whose operators move shards, replace ledger keys, revoke hosts, wipe disks and restore
// every matcher from a backup. The monitor also reads the ledger's disks.
func RunWithVoterChanges(seed uint64, log io.Writer) Result {
	return runScenario(seed, log, (*simulation).runVoterChanges)
}

func (s *simulation) runVoterChanges() {
	selected := traderVariant
	if s.drawChance(escrowShare) {
		selected = escrowVariant
	}
	s.createNetwork(selected.drawGenesis(s, false))
	s.dropsMessagesOfClosedLinks, s.storesProgress = true, s.drawChance(0.5)
	s.monitor.enableDiskChecks()
	o := newOperator(s)
	s.startNetwork()
	s.startLoad(voterLoadInterval)
	if s.drawChance(0.3) {
		s.runFor(s.drawDuration(maxHistoryWarmup))
	}

	// A ledger node that is restored from a backup passes for a witness, so these runs only wipe.
	generalFaults := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.name == "ledger_disk_loss" })
	generalFaults, specificFaults := drawSubset(s, generalFaults), drawSubset(s, voterFaults)
	for step := range stepsPerVoterRun {
		o.backUpMatchers()
		switch {
		case step == 0 || s.drawChance(operationShare):
			o.changeMembers()
		case s.drawChance(voterFaultShare):
			o.injectVoterFault(drawElement(s, specificFaults))
		default:
			o.inject(drawElement(s, generalFaults))
		}
		s.runFor(s.drawDuration(maxFaultGap))
		s.monitor.disks.checkPlanFromLaggingDisks()
		o.repairRandomly()
	}
	if s.drawChance(excessiveLossShare) {
		o.exceedFaultLimit()
		return
	}
	o.checkLivenessWithDeadReplicas()
	o.startDeadMachines()
	s.waitUntil("the latest configuration votes", recoveryTimeout, s.monitor.isLatestConfigurationCurrent)
	s.waitUntil("every late host has started", recoveryTimeout, func() bool {
		return !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.isHeldDown && !m.hasExited })
	})
	o.informUnreachableNodes()
	s.finishRun()
	o.waitForCompleteHistories()
	o.removeFormerVoters()
	s.requireNoError(s.monitor.disks.checkPlan(s.listLedgerMachines()))
}

// drawSubset returns at least one of elements.
func drawSubset[T any](s *simulation, elements []T) (subset []T) {
	for len(subset) == 0 {
		subset = slices.DeleteFunc(slices.Clone(elements), func(T) bool { return s.drawChance(0.5) })
	}
	return subset
}

// checkLivenessWithDeadReplicas heals all faults, but keeps one replica of as many shards as possible down.
// Settlement must resume, and the whole history must be readable.
func (o *operator) checkLivenessWithDeadReplicas() {
	candidates := o.listLedgerMachines()
	o.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	for _, m := range candidates {
		m.withheldBatches = nil
		if o.isToleratedFailure(m) && !m.isHeldDown {
			o.stopUntilEnd(m)
		}
	}
	o.heal()
	o.waitForNextSettlement()
	lastBatch := o.monitor.watermark
	o.waitUntil("a batch that was cut after the healing settles", recoveryTimeout, func() bool {
		return o.monitor.watermark > lastBatch+o.network.Parameters.MaxUnsettledBatches
	})
	o.checkHistoryIsReadable()
}

// waitForCompleteHistories requires that every replica of the latest configuration gets every batch onto its disk.
func (o *operator) waitForCompleteHistories() {
	lastBatch, latest := o.monitor.watermark, o.monitor.voters.getLatest()
	replicas := slices.DeleteFunc(o.listLedgerMachines(), func(m *machine) bool { return latest.listShards(m.id) == nil })
	o.waitUntil("every voter holds every batch", recoveryTimeout, func() bool {
		return !slices.ContainsFunc(replicas, func(m *machine) bool { return m.getStatus().Details.(ledger.Details).HeldBatch < lastBatch })
	})
	for _, m := range replicas {
		contents := map[*machine]diskContent{m: o.monitor.disks.readDisk(m)}
		for _, shard := range latest.listShards(m.id) {
			counts := o.monitor.disks.countOtherCopies(contents, shard, nil, nil)
			for batch := uint64(1); batch <= lastBatch; batch++ {
				if counts[batch] == 0 {
					o.reportViolation("%s reports every batch through %d, but its disk lacks batch %d of shard %d", m.id.Describe(), lastBatch, batch, shard)
				}
			}
		}
	}
}

// removeFormerVoters requires that can-stop approves the wipe of every ledger process without a shard.
func (o *operator) removeFormerVoters() {
	for _, m := range o.listLedgerMachines() {
		if o.monitor.voters.getLatest().listShards(m.id) == nil {
			m.isHeldDown = true
			o.waitUntil("can-stop approves the wipe of the former voter "+m.id.Describe(), recoveryTimeout, func() bool { return o.wipeIfApproved(m) })
		}
	}
}

// checkHistoryIsReadable requires that every client replays every settled batch. It may have to retry while replicas copy the history.
func (o *operator) checkHistoryIsReadable() {
	lastBatch, finishedCount := o.monitor.watermark, 0
	for _, c := range o.clients {
		c.replayThrough(0, lastBatch, func() { finishedCount++ })
	}
	o.waitUntil("the whole history is readable", recoveryTimeout, func() bool { return finishedCount == len(o.clients) })
}

// replayThrough calls done once the client has received the batches after afterBatch through lastBatch.
func (c *client) replayThrough(afterBatch, lastBatch uint64, done func()) {
	s := c.simulation
	request := &kiwarav1.Subscribe{AfterBatch: new(afterBatch), EveryBatch: true, LastRecordKind: uint32(protocol.GetLastRecordKind())}
	for _, trader := range c.traders {
		request.Traders = append(request.Traders, uint32(trader.ID))
	}
	var cancel func()
	cancel, err := c.core.Subscribe(request, func(message *kiwarav1.SettledBatch) {
		afterBatch = message.Batch
		if afterBatch >= lastBatch {
			cancel()
			done()
		}
	}, func(err error) {
		s.logger.Info("a replay failed", "client", c.index, "after_batch", afterBatch, "error", err)
		s.schedule(maxFaultGap, func() { c.replayThrough(afterBatch, lastBatch, done) })
	})
	s.requireNoError(err)
}
