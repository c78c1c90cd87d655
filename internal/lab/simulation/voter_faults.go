package simulation

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/daemon/membership"
	"kiwara.example/kiwara/internal/lab/fault/byzantine"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// maxTransitionWait bounds the time for which a fault awaits a transition of the voters.
	maxTransitionWait = 4 * time.Second
	// surveyDuration exceeds the time for which a starting matcher awaits silent voters.
	surveyDuration   = 2500 * time.Millisecond
	maxBackfillDelay = 15 * time.Second
	// linkTimeout is the time after which the transport closes a silent link.
	linkTimeout = 3 * time.Second
	// wipeAttemptCount calls of can-stop cover a batch interval, in part of which some replica is behind.
	wipeAttemptCount    = 8
	wipeAttemptInterval = 30 * time.Millisecond
)

// voterFault is a fault that needs an operator's records.
type voterFault struct {
	name   string
	inject func(*operator)
}

var voterFaults = []voterFault{
	{"approved_wipe", (*operator).attemptWipe},
	{"ledger_wipe", func(o *operator) { o.loseLedgerDisk(drawElement(o.simulation, o.listLedgerMachines())) }},
	{"ledger_restart", (*operator).restartLedgerNodes},
	{"split_voters", (*operator).splitVoters},
	{"matcher_rollback", (*operator).rollBackMatchers},
	{"wrong_readiness", (*operator).lieAboutReadiness},
	{"next_voters_stop", (*operator).stopNextVoters},
	{"unnoticed_wipe", (*operator).wipeUnnoticed},
}

func (o *operator) injectVoterFault(f voterFault) {
	o.logger.Info("injecting", "fault", f.name)
	o.counters["injected_"+f.name]++
	f.inject(o)
}

// attemptWipe wipes up to two ledger processes in a row, each as soon as can-stop approves.
func (o *operator) attemptWipe() {
	if o.drawChance(0.5) {
		o.wipeDuringBackfill()
		return
	}
	for range 2 {
		m := drawElement(o.simulation, o.listLedgerMachines())
		o.retryWipe(m)
		o.schedule(o.drawDuration(maxFaultGap), m.start)
	}
}

// retryWipe reports whether can-stop approved one of wipeAttemptCount attempts to wipe m.
func (o *operator) retryWipe(m *machine) bool {
	for range wipeAttemptCount {
		if o.wipeIfApproved(m) {
			return true
		}
		o.runFor(wipeAttemptInterval)
	}
	return false
}

// wipeDuringBackfill wipes a ledger process, and attempts to wipe another while the first lacks batch 1.
func (o *operator) wipeDuringBackfill() {
	machines := o.listLedgerMachines()
	o.random.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	first := slices.IndexFunc(machines, o.retryWipe)
	if first < 0 {
		return
	}
	rebuilding := machines[first]
	rebuilding.withheldBatches = ledgerrpc.NewBatchPrefix(1)
	rebuilding.start()
	o.runFor(maxTransitionWait)
	others := slices.Delete(machines, first, first+1)
	if second := slices.IndexFunc(others, o.retryWipe); second >= 0 {
		o.schedule(o.drawDuration(maxFaultGap), others[second].start)
	}
	rebuilding.withheldBatches = nil
}

// loseLedgerDisk restarts m with an empty disk, unless one of its shards already has a failed replica.
func (o *operator) loseLedgerDisk(m *machine) {
	if o.isToleratedFailure(m) {
		o.logger.Info("wiping a disk", "node", m.id.Describe())
		o.counters["unapproved_wipes"]++
		o.wipeLedger(m)
		m.start()
	}
}

func (o *operator) restartLedgerNodes() {
	for _, m := range drawSubset(o.simulation, o.listLedgerMachines()) {
		m.cutPower()
		o.schedule(o.drawDuration(2*maxFaultGap), m.start)
	}
}

// delayBackfill may keep a range of old batches from m for a while, so that replicas lack different parts of the history.
func (o *operator) delayBackfill(m *machine) {
	if !o.drawChance(o.delayedBackfillShare) {
		return
	}
	lastBatch := max(1, o.network.ComputeProvenSettledBatch(o.monitor.watermark))
	firstBatch := drawElement(o.simulation, []uint64{1, 1 + o.random.Uint64N(lastBatch)})
	m.withheldBatches = ledgerrpc.NewBatchRanges(ledgerrpc.BatchRange{First: firstBatch, Last: firstBatch + o.random.Uint64N(lastBatch-firstBatch+1)})
	o.logger.Info("withholding batches", "node", m.id.Describe(), "batches", m.withheldBatches)
	o.counters["injected_delayed_backfill"]++
	o.schedule(o.drawDuration(maxBackfillDelay), func() { m.withheldBatches = nil })
}

func isEntryOf(message node.Message, batches ledgerrpc.BatchRanges) bool {
	if batches == nil || message.Kind != ledgerrpc.KindEntry {
		return false
	}
	entry, err := ledgerrpc.DecodeEntry(message.Payload)
	return err == nil && batches.Intersect(ledgerrpc.BatchRanges{{First: entry.Batch(), Last: entry.Batch()}}) != nil
}

// lieAboutReadiness lasts until the end of the run, or until another lie.
func (o *operator) lieAboutReadiness() {
	behavior := drawElement(o.simulation, byzantine.ReadinessBehaviors)
	for _, m := range o.faultyMatchers {
		m.setBehavior(behavior)
	}
}

// waitForTransition returns at the start of a transition or at a random time within it, if one begins.
func (o *operator) waitForTransition() {
	voters := &o.monitor.voters
	isTransition := func() bool { return voters.getLastVoters().Current != voters.getLastVoters().Next }
	for deadline := o.now + maxTransitionWait; o.now < deadline && !isTransition() && !o.monitor.isLatestConfigurationCurrent(); {
		o.runFor(pollInterval)
	}
	if o.drawChance(0.5) {
		o.runFor(o.drawDuration(time.Duration(o.network.Parameters.MaxUnsettledBatches) * o.network.Parameters.BatchInterval()))
	}
}

// stopNextVoters kills the replicas that a transition would add, which may cancel it.
func (o *operator) stopNextVoters() {
	o.heal()
	o.waitForTransition()
	voters := &o.monitor.voters
	current, next := voters.configurations[voters.getLastVoters().Current], voters.configurations[voters.getLastVoters().Next]
	for _, m := range o.listLedgerMachines() {
		if current.listShards(m.id) == nil && next.listShards(m.id) != nil {
			m.kill()
			o.schedule(o.drawDuration(maxTransitionWait), m.start)
		}
	}
}

// wipeUnnoticed lets one replica alone store the latest batches, and wipes it behind a partition from a gateway, which so keeps
// its announcement. Then all other replicas but one get those batches, so that the gateway may count them as settled.
func (o *operator) wipeUnnoticed() {
	o.heal()
	wiped, lagging := drawElement(o.simulation, o.listLedgerMachines()), drawElement(o.simulation, o.listLedgerMachines())
	if wiped == lagging || wiped.process == nil || !o.isToleratedFailure(wiped) {
		return
	}
	gateway, lastSharedBatch := node.Gateway(o.random.IntN(len(o.network.Gateways))), o.monitor.voters.lastBatch
	laterBatches := ledgerrpc.AllBatches.Subtract(ledgerrpc.NewBatchPrefix(lastSharedBatch))
	isLagging := func(replica node.ID) bool { return replica != wiped.id }
	o.conditions.shouldDrop = func(_, to node.ID, message node.Message) bool {
		return to.Role == node.RoleLedger && isLagging(to) && isEntryOf(message, laterBatches)
	}
	o.runFor(o.drawDuration(maxFaultGap))
	isLagging = func(node.ID) bool { return true }
	o.conditions.silentLink = &[2]node.ID{gateway, wiped.id}
	o.loseLedgerDisk(wiped)
	o.runFor(o.drawDuration(linkTimeout - maxFaultGap))
	isLagging = func(replica node.ID) bool { return replica == wiped.id || replica == lagging.id }
	o.runFor(maxFaultGap)
	o.monitor.disks.checkPlanFromLaggingDisks()
	o.conditions.silentLink = nil
	o.updateConnections()
}

// splitVoters cuts some replicas, some matchers and perhaps a gateway off during a transition, if one begins.
// Later it restarts those matchers, or rolls back all, so that surveys hear only replicas that are behind.
func (o *operator) splitVoters() {
	o.heal()
	if o.drawChance(0.4) {
		o.separateFormerVoters()
	}
	o.waitForTransition()
	isolated := o.drawIsolatedReplicas()
	matchers := o.drawIsolatedMatchers()
	if o.drawChance(0.5) {
		isolated = append(isolated, o.getMachine(node.Gateway(o.random.IntN(len(o.network.Gateways)))))
	}
	for _, m := range slices.Concat(isolated, matchers) {
		o.logger.Info("isolating", "node", m.id.Describe())
		m.side = 1
	}
	o.conditions.reported = o.drawChance(0.5)
	o.updateConnections()
	o.runFor(o.drawDuration(4 * maxFaultGap))
	if m := drawElement(o.simulation, o.listLedgerMachines()); o.drawChance(0.5) {
		m.side = 1
		o.loseLedgerDisk(m)
		o.updateConnections()
		o.runFor(o.drawDuration(2 * maxFaultGap))
	}
	if o.drawChance(0.3) {
		o.rollBackMatchers()
		return
	}
	for _, m := range matchers {
		m.kill()
		m.start()
	}
	o.runFor(surveyDuration)
}

// drawIsolatedMatchers returns the faulty matchers, or f + 1 others. Where twins make that possible, a quorum remains.
func (o *operator) drawIsolatedMatchers() []*machine {
	if o.drawChance(0.6) {
		return o.faultyMatchers
	}
	isolated := slices.Clone(o.machines[:len(o.network.Matchers)])
	o.random.Shuffle(len(isolated), func(i, j int) { isolated[i], isolated[j] = isolated[j], isolated[i] })
	slices.SortStableFunc(isolated, func(a, b *machine) int { return len(o.machinesByID[b.id]) - len(o.machinesByID[a.id]) })
	return isolated[:faultyMatcherCount+1]
}

// separateFormerVoters loses the messages of the replicas that will join with one gateway and with the replicas that will leave.
// The matchers reach all of them, but some kinds of their messages miss those that will leave.
func (o *operator) separateFormerVoters() {
	voters, gateway := &o.monitor.voters, node.Gateway(o.random.IntN(len(o.network.Gateways)))
	current, latest := voters.configurations[voters.getLastVoters().Current], voters.getLatest()
	isLeaving := func(id node.ID) bool { return current.listShards(id) != nil && latest.listShards(id) == nil }
	isSeparated := func(joining, other node.ID) bool {
		isJoining := joining.Role == node.RoleLedger && current.listShards(joining) == nil
		return isJoining && (other == gateway || isLeaving(other))
	}
	o.logger.Info("separating the former voters", "gateway", gateway)
	isKindLost := map[node.Kind]bool{}
	o.conditions.shouldDrop = func(from, to node.ID, message node.Message) bool {
		if from.Role != node.RoleMatcher || !isLeaving(to) {
			return isSeparated(from, to) || isSeparated(to, from)
		}
		if _, isDrawn := isKindLost[message.Kind]; !isDrawn {
			isKindLost[message.Kind] = o.drawChance(0.3)
		}
		return isKindLost[message.Kind]
	}
}

// drawIsolatedReplicas returns the replicas that the last batch's Next lacks, those that its Current lacks, or random ones.
func (o *operator) drawIsolatedReplicas() []*machine {
	voters, replicas := o.monitor.voters.getLastVoters(), o.listLedgerMachines()
	kept := o.monitor.voters.configurations[drawElement(o.simulation, []uint32{voters.Current, voters.Next})]
	others := slices.DeleteFunc(slices.Clone(replicas), func(m *machine) bool { return kept.listShards(m.id) != nil })
	if o.drawChance(0.5) {
		return append(others, drawElement(o.simulation, replicas))
	}
	if len(others) == 0 {
		return drawSubset(o.simulation, replicas)
	}
	return others
}

// matcherBackup is the state of every matcher's disk at one time.
type matcherBackup struct {
	disks    map[*machine]*memoryfs.Disk
	progress map[*machine]membership.Progress
	// maxCutBatch bounds the batches that the disks know.
	maxCutBatch uint64
}

func (o *operator) captureMatchers() matcherBackup {
	backup := matcherBackup{map[*machine]*memoryfs.Disk{}, map[*machine]membership.Progress{}, o.monitor.watermark + o.network.Parameters.MaxUnsettledBatches}
	for _, m := range o.machines {
		if m.id.Role == node.RoleMatcher {
			backup.disks[m], backup.progress[m] = m.disk.Clone(), m.storedProgress
		}
	}
	return backup
}

func (o *operator) backUpMatchers() {
	if len(o.matcherBackups) == 0 || o.drawChance(0.3) {
		o.matcherBackups = append(o.matcherBackups, o.captureMatchers())
	}
}

func (o *operator) restoreMatchers(backup matcherBackup) {
	for _, m := range o.machines {
		if backup.disks[m] != nil {
			m.kill()
			m.disk, m.storedProgress = backup.disks[m].Clone(), backup.progress[m]
		}
	}
	for _, m := range o.machines {
		if backup.disks[m] != nil {
			m.start()
		}
	}
}

// rollBackMatchers starts every matcher from a backup that lacks a settled batch, so none may vote or sign anything new.
// The operators then find the current disks again.
func (o *operator) rollBackMatchers() {
	index := slices.IndexFunc(o.matcherBackups, func(backup matcherBackup) bool { return backup.maxCutBatch >= o.monitor.disks.publishedBatch })
	if index < 0 {
		index = len(o.matcherBackups)
	}
	if index == 0 {
		return
	}
	backup := o.matcherBackups[o.random.IntN(index)]
	o.logger.Info("rolling back every matcher", "max_cut_batch", backup.maxCutBatch)
	o.counters["matcher_rollbacks"]++
	// The restored matchers reach only the ledger nodes on one side of a partition.
	side, previousSides := o.random.IntN(2), map[*machine]int{}
	if !slices.ContainsFunc(o.listLedgerMachines(), func(m *machine) bool { return m.side == side }) {
		side = 0
	}
	for m := range backup.disks {
		previousSides[m], m.side = m.side, side
	}
	current := o.captureMatchers()
	o.restoreMatchers(backup)
	o.runFor(surveyDuration + o.drawDuration(maxFaultGap))
	for m, previousSide := range previousSides {
		m.side = previousSide
	}
	o.logger.Info("restoring the current disks of the matchers")
	o.restoreMatchers(current)
}

// exceedFaultLimit wipes any number of ledger disks at once, starts former processes again, and rolls back every matcher.
// The network may never resume, but no survey or plan may miss a settled batch.
func (o *operator) exceedFaultLimit() {
	o.counters["injected_excessive_loss"]++
	if o.drawChance(0.5) {
		o.heal()
		o.runFor(o.drawDuration(maxTransitionWait))
	}
	for _, m := range o.listLedgerMachines() {
		if o.drawChance(0.4) {
			o.logger.Info("wiping a disk", "node", m.id.Describe())
			m.wipe()
		}
		m.isHeldDown = m.isHeldDown && !m.hasExited
	}
	o.monitor.disks.checkPlanFromLaggingDisks()
	for _, m := range o.listLedgerMachines() {
		o.schedule(0, m.start)
	}
	o.rollBackMatchers()
}
