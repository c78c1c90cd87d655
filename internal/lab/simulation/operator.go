package simulation

import (
	"encoding/json"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/operator/maintenance"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	// maxLedgerMachines bounds the time of a run. The change that reaches it may add replica_count more.
	maxLedgerMachines = 7
	maxHistoryWarmup  = 6 * time.Second
	maxLateStartDelay = 5 * time.Second
	// A new host is late, is absent until the end of the faults, or else starts at once.
	lateHostShare, absentHostShare = 0.3, 0.15
)

// operator changes the ledger's members and wipes its disks, during the faults of an injector.
type operator struct {
	*injector
	// dead holds the ledger machines that are down until startDeadMachines.
	dead []*machine
	// wiped holds the ledger machines that have lost a disk, and may not have replaced its data yet.
	wiped []*machine
	// delayedBackfillShare is the share of the new and wiped replicas that delayBackfill affects.
	delayedBackfillShare float64
	// matcherBackups is ordered by age.
	matcherBackups []matcherBackup
}

// newOperator must precede startNetwork.
func newOperator(s *simulation) *operator {
	o := &operator{injector: newInjector(s), delayedBackfillShare: drawElement(s, []float64{0, 0.3, 0.7})}
	o.faultyLedger.faulty = false
	for _, m := range s.listLedgerMachines() {
		m.hasSupervisor = s.drawChance(0.5)
	}
	return o
}

// changeMembers proposes one or more amendments, without waiting for earlier ones to take effect.
func (o *operator) changeMembers() {
	canAdd := len(o.listLedgerMachines()) < maxLedgerMachines
	switch {
	case len(o.listSpareHosts()) > 0 && o.drawChance(0.3):
		o.revokeSpareHosts()
	case canAdd && o.drawChance(0.5):
		o.replaceKeys()
	default:
		o.moveShards(canAdd)
		if o.drawChance(0.3) {
			o.revokeSpareHosts()
		}
	}
	o.targets = o.machines
}

// listHosts returns the increasing ledger indexes that are not revoked.
func (o *operator) listHosts() (hosts []int) {
	for _, m := range o.listLedgerMachines() {
		if !o.monitor.voters.getLatest().isRetired(m.id) {
			hosts = append(hosts, m.id.Index)
		}
	}
	slices.Sort(hosts)
	return hosts
}

func (o *operator) listSpareHosts() []int {
	used := slices.Concat(o.monitor.voters.getLatest().hosts...)
	return slices.DeleteFunc(o.listHosts(), func(host int) bool { return slices.Contains(used, host) })
}

func (o *operator) revokeSpareHosts() {
	spareHosts := o.listSpareHosts()
	if len(spareHosts) == 0 {
		return
	}
	planned := o.getPlannedNetwork()
	o.proposeChange("revocation", planned.NewPlacementChange(planned.LatestPlacement().Hosts, nil, spareHosts))
}

func (o *operator) proposeChange(name string, change protocol.Change) {
	o.logger.Info("proposing", "sequence", len(o.changes)+1, "change", change.String())
	o.counters["proposed_"+name]++
	o.amendNetwork(change)
}

// replaceKeys gives up to replica_count hosts a new key, whose process runs beside the previous one.
func (o *operator) replaceKeys() {
	for range 1 + o.random.IntN(o.network.Parameters.ReplicaCount) {
		host, planned := drawElement(o.simulation, o.listHosts()), o.getPlannedNetwork()
		successor := node.Ledger(host).WithGeneration(o.monitor.voters.getLatest().generations[host] + 1)
		member := protocoltest.NewLedgerMember(host)
		member.Key = deriveNodeKey(successor).PublicKey()
		o.proposeChange("key_replacement", planned.ProposeMemberChange(node.Ledger(host), member))
		o.addReplica(successor)
	}
}

// moveShards replaces up to replica_count hosts of every shard, or of some, by new hosts or by other existing ones.
func (o *operator) moveShards(canAdd bool) {
	planned, candidates := o.getPlannedNetwork(), o.listHosts()
	firstAddedIndex, movedCount := len(planned.Ledgers)+len(planned.LatestPlacement().AddedLedgers), 1+o.random.IntN(planned.Parameters.ReplicaCount)
	var added []protocol.Member
	if canAdd && (len(candidates) == planned.Parameters.ReplicaCount || o.drawChance(0.7)) {
		candidates = nil
		for index := firstAddedIndex; index < firstAddedIndex+movedCount; index++ {
			added, candidates = append(added, protocoltest.NewLedgerMember(index)), append(candidates, index)
		}
	}
	hosts, ranks, keptShare := slices.Clone(planned.LatestPlacement().Hosts), o.random.Perm(firstAddedIndex), drawElement(o.simulation, []float64{0, 0, 0.5})
	for shard, previous := range hosts {
		if o.drawChance(keptShare) {
			continue
		}
		// The same hosts leave every shard first.
		hosts[shard] = slices.SortedFunc(slices.Values(previous), func(a, b int) int { return ranks[a] - ranks[b] })
		entering := slices.DeleteFunc(slices.Clone(candidates), func(host int) bool { return slices.Contains(previous, host) })
		copy(hosts[shard], entering[:min(movedCount, len(entering))])
	}
	change := planned.NewPlacementChange(hosts, added, nil)
	if len(change.Arguments) == 0 {
		return
	}
	o.proposeChange("move", change)
	for offset := range added {
		o.addReplica(node.Ledger(firstAddedIndex + offset))
	}
}

func (o *operator) addReplica(id node.ID) {
	var startDelay time.Duration
	if o.drawChance(lateHostShare) {
		startDelay = o.drawDuration(maxLateStartDelay)
		o.counters["injected_late_host"]++
	}
	m := o.addLedgerMachine(id, startDelay)
	m.hasSupervisor = o.drawChance(0.5)
	o.delayBackfill(m)
	if o.drawChance(absentHostShare) {
		o.counters["injected_absent_host"]++
		o.stopUntilEnd(m)
	}
}

func (o *operator) stopUntilEnd(m *machine) {
	o.logger.Info("stopping a ledger node until the end", "node", m.id.Describe())
	o.dead, m.isDead = append(o.dead, m), true
	m.kill()
}

func (o *operator) startDeadMachines() {
	o.logger.Info("starting the dead ledger nodes")
	for _, m := range o.dead {
		m.isDead = false
		m.start()
	}
	o.dead = nil
}

// informUnreachableNodes gives the current amendment_files to each retired process whose own amendments name no sibling that still runs.
// No peer can authenticate to it.
func (o *operator) informUnreachableNodes() {
	latest := o.monitor.voters.getLatest()
	for _, m := range o.listLedgerMachines() {
		knowsSibling := func(other *machine) bool { return !latest.isReplaced(other.id) && m.process.acceptsPeer(other) }
		if m.process != nil && latest.isRetired(m.id) && !slices.ContainsFunc(o.listLedgerMachines(), knowsSibling) && len(m.process.relay.ListConfirmed()) < len(o.changes) {
			o.logger.Info("installing amendment files", "node", m.id.Describe())
			o.counters["installed_amendment_files"]++
			m.amendments = o.listConfirmedAmendments()
			m.kill()
			m.start()
		}
	}
}

// isToleratedFailure reports whether no configuration has a shard with m and another replica that is dead or lacks its wiped data.
// A configuration that has never voted may have more absent hosts.
func (o *operator) isToleratedFailure(m *machine) bool {
	o.wiped = slices.DeleteFunc(o.wiped, isRebuilt)
	hasFailed := func(replica node.ID) bool {
		other := o.getMachine(replica)
		return other != m && (other.isDead || slices.Contains(o.wiped, other))
	}
	return !slices.ContainsFunc(o.monitor.voters.configurations, func(c configuration) bool {
		return slices.ContainsFunc(c.listShards(m.id), func(shard int) bool { return c.countReplicas(shard, hasFailed) > 0 })
	})
}

func isRebuilt(m *machine) bool {
	status := m.getStatus()
	details, _ := status.Details.(ledger.Details)
	return status.Ready && details.MissingCount == 0 && len(details.Shards) > 0 && slices.Equal(details.ReadyShards, details.Shards)
}

// wipeIfApproved wipes the ledger process m, if 'kiwara can-stop --wipe --generation' approves that.
func (o *operator) wipeIfApproved(m *machine) bool {
	action := maintenance.Action{Node: node.Ledger(m.id.Index), Wipe: true, Generation: &m.id.Generation}
	if err := action.Check(o.network, o.collectStatuses()); err != nil {
		o.logger.Debug("can-stop refused a wipe", "node", m.id.Describe(), "error", err)
		return false
	}
	o.logger.Info("can-stop approved a wipe", "node", m.id.Describe())
	o.counters["approved_wipes"]++
	o.monitor.disks.checkRemoval(m, "approved wipe", func(copyKey) bool { return true })
	o.wipeLedger(m)
	return true
}

func (o *operator) wipeLedger(m *machine) {
	m.wipe()
	o.delayBackfill(m)
	o.wiped = append(o.wiped, m)
}

// collectStatuses returns the statuses of the processes that the operator's side of a partition reaches.
func (o *operator) collectStatuses() (statuses []admin.Status) {
	for _, m := range o.machines {
		if m.process == nil || m.process.paused || m.side != 0 {
			continue
		}
		status := m.getStatus()
		details, err := json.Marshal(status.Details)
		o.requireNoError(err)
		disconnectedPeers := map[node.ID]string{}
		for peer, link := range m.process.links {
			if link.IsExpected && !m.process.connected[peer] {
				disconnectedPeers[peer.WithGeneration(0)] = "disconnected"
			}
		}
		statuses = append(statuses, admin.Status{
			Node: m.id.WithGeneration(0), Network: o.network.ID, Ready: status.Ready, Reason: status.Reason, Batch: status.Batch,
			Details: details, DisconnectedPeers: disconnectedPeers,
		})
	}
	return statuses
}
