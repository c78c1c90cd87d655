package peers

import (
	"slices"

	"kiwara.example/kiwara/internal/node"
)

// RecordPollAnswer records that peer has sent its latest certificate, which AddCertificate has accepted.
func (s *Set) RecordPollAnswer(peer node.ID) {
	s.answeredAt[peer], s.contactedAt[peer] = s.environment.Now(), s.environment.Now()
}

func (s *Set) hasAnsweredPoll(peer node.ID) bool {
	answeredAt, found := s.answeredAt[peer]
	return found && s.environment.Now()-answeredAt < s.getContactTimeout()
}

// IsCurrentWithoutOwnDisk is IsCurrent for a node that started with an empty disk or with read errors. That node may have been
// one of the replicas that settled a batch, so the majority of each placement must be among its siblings.
// A revoked host counts in the placements from findFirstIndex(shard), which no later one has taken over.
func (s *Set) IsCurrentWithoutOwnDisk(shards []int, findFirstIndex func(shard int) int) bool {
	if s.IsConfirmedByMatchers() {
		return true
	}
	revokedHosts := s.network.PlacementAt(s.CertifiedBatch()).RevokedLedgers
	for index, placement := range s.network.ListPlacements() {
		if s.network.ComputeProvenSettledBatch(placement.FirstBatch) > s.CertifiedBatch() {
			break
		}
		for _, shard := range shards {
			unknownCount := 0
			for _, host := range placement.Hosts[shard] {
				isRetired := slices.Contains(revokedHosts, host) && index < findFirstIndex(shard)
				if !isRetired && !s.hasAnsweredPoll(node.Ledger(host)) {
					unknownCount++
				}
			}
			if unknownCount >= s.network.ReplicaQuorum() {
				return false
			}
		}
	}
	return len(shards) > 0
}
