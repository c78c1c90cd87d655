package peers

import (
	"slices"

	"kiwara.example/kiwara/internal/node"
)

// IsCurrentWithoutOwnDisk is IsCurrent for a node that started with an empty disk. That node may have been
// one of the replicas that settled a batch, so no sibling may be silent.
func (s *Set) IsCurrentWithoutOwnDisk(shards []int) bool {
	revokedHosts := s.network.PlacementAt(s.CertifiedBatch()).RevokedLedgers
	isSilent := func(host int) bool {
		return host != s.index && !slices.Contains(revokedHosts, host) && !s.hasContact(node.Ledger(host), s.getContactTimeout())
	}
	return s.IsConfirmedByMatchers() || len(shards) > 0 && !slices.ContainsFunc(shards, func(shard int) bool { return slices.ContainsFunc(s.listHosts(shard), isSilent) })
}
