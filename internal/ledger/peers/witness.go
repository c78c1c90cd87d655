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
func (s *Set) IsCurrentWithoutOwnDisk(shards []int) bool {
	hasAnswered := func(host int) bool { return s.hasAnsweredPoll(node.Ledger(host)) }
	return s.IsConfirmedByMatchers() || len(shards) > 0 && !slices.ContainsFunc(shards, func(shard int) bool { return s.hasUnknownMajority(shard, hasAnswered) })
}

// hasUnknownMajority reports whether hosts that fail isKnown may have settled a batch of shard after CertifiedBatch.
func (s *Set) hasUnknownMajority(shard int, isKnown func(host int) bool) bool {
	for index, placement := range s.network.ListPlacements() {
		if s.network.ComputeProvenSettledBatch(placement.FirstBatch) > s.CertifiedBatch() {
			break
		}
		unknownCount := 0
		for _, host := range placement.Hosts[shard] {
			if !isKnown(host) && !s.IsSuperseded(shard, index, host) {
				unknownCount++
			}
		}
		if unknownCount >= s.network.ReplicaQuorum() {
			return true
		}
	}
	return false
}
