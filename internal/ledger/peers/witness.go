package peers

import (
	"slices"

	"kiwara.example/kiwara/internal/node"
)

// IsCurrentWithoutOwnDisk is IsCurrent for a node that started with an empty disk. That node may have been
// one of the replicas that settled a batch, so the majority of each placement must be among its siblings.
func (s *Set) IsCurrentWithoutOwnDisk(shards []int) bool {
	if s.IsConfirmedByMatchers() {
		return true
	}
	revokedHosts := s.network.PlacementAt(s.CertifiedBatch()).RevokedLedgers
	for _, placement := range s.network.ListPlacements() {
		if s.network.ComputeProvenSettledBatch(placement.FirstBatch) > s.CertifiedBatch() {
			break
		}
		for _, shard := range shards {
			unknownCount := 0
			for _, host := range placement.Hosts[shard] {
				if !slices.Contains(revokedHosts, host) && !s.hasContact(node.Ledger(host), s.getContactTimeout()) {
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
