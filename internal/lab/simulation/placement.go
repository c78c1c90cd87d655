package simulation

import (
	"slices"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/operator/rebalance"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

type replicaKey struct {
	host  node.ID
	shard int
}

// recordDurableBatch reports whether progress is new for one of its shards.
func (m *monitor) recordDurableBatch(from *machine, progress ledgerrpc.Progress) (isNew bool) {
	for _, shard := range progress.Shards {
		key := replicaKey{from.id, shard}
		if announced := m.durableBatches[key]; progress.DurableBatch > announced {
			m.durableBatches[key], isNew = progress.DurableBatch, true
		} else if progress.DurableBatch < announced && !from.faulty {
			m.simulation.reportViolation("%v holds batch %d after it had announced batch %d as durable", from.id, progress.DurableBatch, announced)
		}
	}
	return isNew
}

// planPlacements starts a new ledger node, and returns the changes that add it and then remove the one at removedIndex.
func (s *simulation) planPlacements(removedIndex int) (changes []protocol.Change) {
	planned, index := s.genesisNetwork.Clone(), len(s.genesisNetwork.Ledgers)
	s.nodeIDs = append(s.nodeIDs, node.Ledger(index))
	s.addMachine(node.Ledger(index)).start()
	ledgers, added := make([]int, index+1), []protocol.Member{protocoltest.NewLedgerMember(index)}
	for i := range ledgers {
		ledgers[i] = i
	}
	for _, remaining := range [][]int{ledgers, slices.Delete(slices.Clone(ledgers), removedIndex, removedIndex+1)} {
		sites := map[int]string{}
		for _, ledger := range remaining {
			sites[ledger] = ""
		}
		hosts, err := rebalance.Plan(planned.LatestPlacement().Hosts, sites)
		s.requireNoError(err)
		changes, added = append(changes, planned.NewPlacementChange(hosts, added, nil)), nil
		protocoltest.Amend(planned, uint64(len(changes)), changes[len(changes)-1])
	}
	return changes
}

// areShardsHandedOver reports whether every ledger node hosts just the shards of the latest placement.
func (s *simulation) areShardsHandedOver() bool {
	return !slices.ContainsFunc(s.machines, func(m *machine) bool {
		details, _ := m.getStatus().Details.(ledger.Details)
		return m.id.Role == node.RoleLedger && !slices.Equal(details.Shards, ledgerrpc.ListHostedShards(s.network, m.id.Index))
	})
}

// areStatesVerified reports whether every ledger node with a shard has matched a state certificate after batch.
func (s *simulation) areStatesVerified(batch uint64) bool {
	return !slices.ContainsFunc(s.machines, func(m *machine) bool {
		details, _ := m.getStatus().Details.(ledger.Details)
		return len(details.Shards) > 0 && details.VerifiedBatch <= batch
	})
}
