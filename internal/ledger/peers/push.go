package peers

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
)

const (
	// maxMissedPushes consecutive batches show that a matcher is slow. Each of them is outside the fastest quorum in some batches.
	maxMissedPushes = 8
	avoidanceTime   = 10 * time.Minute
)

// pushSource is the state from which a node chooses the matcher that it subscribes to.
type pushSource struct {
	pushMatcher node.ID
	// The slices of the missedCount batches through missedBatch were fetched.
	missedBatch  uint64
	missedCount  int
	avoidedUntil map[node.ID]time.Duration
}

// PushMatcher returns the matcher that this node subscribes to.
func (s *Set) PushMatcher() node.ID { return s.pushMatcher }

// RecordMissedPush records that the slices of the latest batch are fetched, because PushMatcher has not sent them in time.
func (s *Set) RecordMissedPush(batch uint64) {
	switch batch {
	case s.missedBatch:
	case s.missedBatch + 1:
		s.missedCount++
	default:
		s.missedCount = 1
	}
	s.missedBatch = batch
	if s.missedCount >= maxMissedPushes {
		s.avoidedUntil[s.pushMatcher], s.missedCount = s.environment.Now()+avoidanceTime, 0
	}
}

// UpdatePushMatcher reports whether PushMatcher has changed. It must be called once per batch interval.
func (s *Set) UpdatePushMatcher() bool {
	previous := s.pushMatcher
	s.pushMatcher = s.findNearestMatcher()
	return s.pushMatcher != previous
}

// findNearestMatcher spreads the ledger nodes over the connected matchers of their own site, or else over all connected ones.
// It passes a slow matcher only for another of those.
func (s *Set) findNearestMatcher() node.ID {
	var connected []node.ID
	for index := range s.network.Matchers {
		if matcher := node.Matcher(index); s.connected[matcher] {
			connected = append(connected, matcher)
		}
	}
	local := slices.DeleteFunc(slices.Clone(connected), func(matcher node.ID) bool { return !s.isLocal(matcher) })
	if len(local) == 0 {
		return s.avoidSlowMatcher(s.FindConnectedMatcher(s.id.Index), connected)
	}
	localRank := 0
	for ledger := range s.id.Index {
		if s.isLocal(node.Ledger(ledger)) {
			localRank++
		}
	}
	return s.avoidSlowMatcher(local[localRank%len(local)], local)
}

// avoidSlowMatcher returns preferred, unless that is avoided and another of candidates is not.
func (s *Set) avoidSlowMatcher(preferred node.ID, candidates []node.ID) node.ID {
	isUsable := func(matcher node.ID) bool { return s.environment.Now() >= s.avoidedUntil[matcher] }
	if isUsable(preferred) {
		return preferred
	}
	// The siblings usually prefer the next ones.
	firstIndex := slices.Index(candidates, preferred) + s.network.Parameters.ReplicaCount
	for offset := range candidates {
		if candidate := candidates[(firstIndex+offset)%len(candidates)]; isUsable(candidate) {
			return candidate
		}
	}
	return preferred
}

func (s *Set) isLocal(peer node.ID) bool {
	return s.network.GetSiteAt(peer, s.CertifiedBatch()) == s.network.GetSiteAt(node.Ledger(s.id.Index), s.CertifiedBatch())
}
