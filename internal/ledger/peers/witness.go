package peers

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

type pollAnswer struct {
	receivedAt time.Duration
	batch      uint64
}

// RecordPollAnswer records that peer has sent its latest certificate, that of batch, which AddCertificate has accepted.
// isKeyReplaced is that of ledgerrpc.SiblingEntry.
func (s *Set) RecordPollAnswer(peer node.ID, batch uint64, isKeyReplaced bool) {
	if s.contactedAt[peer] = s.environment.Now(); !isKeyReplaced {
		s.pollAnswers[peer] = pollAnswer{s.environment.Now(), batch}
	}
}

// hasAnsweredPoll is false for a sibling whose next key may have helped to settle later batches.
func (s *Set) hasAnsweredPoll(sibling node.ID) bool {
	answer, found := s.pollAnswers[sibling]
	return found && s.environment.Now()-answer.receivedAt < s.getContactTimeout() &&
		ledgerrpc.FindUnheardKeyBatch(s.network, sibling.Index, answer.batch, s.CertifiedBatch()) == 0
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
