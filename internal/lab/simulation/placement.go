package simulation

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/operator/rebalance"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// getPlannedNetwork returns the network as it will be once every change of amendNetwork is finalized.
func (s *simulation) getPlannedNetwork() *protocol.Network {
	planned := s.network.Clone()
	for index, change := range s.changes[len(s.network.LiveAmendments()):] {
		protocoltest.Amend(planned, s.getLastEffectiveBatch()+uint64(index+1), change)
	}
	return planned
}

// addLedgerMachine adds the machine of a key that the last change of amendNetwork introduces.
// The operators start it startDelay after that amendment is confirmed.
func (s *simulation) addLedgerMachine(id node.ID, startDelay time.Duration) *machine {
	s.nodeIDs = append(s.nodeIDs, id)
	m := s.addMachine(id)
	m.isHeldDown = true
	s.provisionMachine(m, len(s.changes), startDelay)
	return m
}

func (s *simulation) provisionMachine(m *machine, amendmentCount int, startDelay time.Duration) {
	confirmed := s.listConfirmedAmendments()
	if len(confirmed) < amendmentCount {
		s.schedule(amendmentRetryInterval, func() { s.provisionMachine(m, amendmentCount, startDelay) })
		return
	}
	m.amendments = confirmed
	s.schedule(startDelay, func() {
		m.isHeldDown = false
		m.start()
	})
}

// listConfirmedAmendments returns the longest list that a running node has.
func (s *simulation) listConfirmedAmendments() (longest []protocol.LiveAmendment) {
	for _, m := range s.machines {
		if m.process == nil {
			continue
		}
		if confirmed := m.process.relay.ListConfirmed(); len(confirmed) > len(longest) {
			longest = confirmed
		}
	}
	return longest
}

// replaceLedgerNode makes the operators add a ledger node, and then remove the one at removedIndex.
func (s *simulation) replaceLedgerNode(removedIndex int) {
	addedIndex := len(s.genesisNetwork.Ledgers)
	sites := map[int]string{}
	for index := range addedIndex + 1 {
		sites[index] = ""
	}
	s.rebalanceShards(sites, protocoltest.NewLedgerMember(addedIndex))
	s.addLedgerMachine(node.Ledger(addedIndex), 0)
	delete(sites, removedIndex)
	s.rebalanceShards(sites)
}

func (s *simulation) rebalanceShards(sites map[int]string, added ...protocol.Member) {
	planned := s.getPlannedNetwork()
	hosts, err := rebalance.Plan(planned.LatestPlacement().Hosts, sites)
	s.requireNoError(err)
	s.amendNetwork(planned.NewPlacementChange(hosts, added, nil))
}

func (s *simulation) listLedgerMachines() []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.id.Role != node.RoleLedger })
}

// areShardsReleased reports whether every ledger process hosts just its shards of the latest configuration, or has exited if its key is replaced.
func (s *simulation) areShardsReleased() bool {
	latest := s.monitor.voters.getLatest()
	return !slices.ContainsFunc(s.listLedgerMachines(), func(m *machine) bool {
		if latest.isReplaced(m.id) {
			return !m.hasExited || m.process != nil
		}
		details, _ := m.getStatus().Details.(ledger.Details)
		return !slices.Equal(details.Shards, latest.listShards(m.id))
	})
}

// areStatesVerified reports whether every ledger node with a shard has matched a state certificate after batch.
func (s *simulation) areStatesVerified(batch uint64) bool {
	return !slices.ContainsFunc(s.machines, func(m *machine) bool {
		details, _ := m.getStatus().Details.(ledger.Details)
		return len(details.Shards) > 0 && details.VerifiedBatch <= batch
	})
}
