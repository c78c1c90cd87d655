package peers

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// maxMissedPushes consecutive batches show that a matcher is slow. Each of them is outside the fastest quorum in some batches.
	maxMissedPushes = 8
	avoidanceTime   = 10 * time.Minute
	// A matcher's signer rate averages over about signerRateBatches certificates. It becomes late at lateMargin
	// below the rate of the f + 1st best candidate, and stays late until it is within half of that.
	signerRateBatches, lateMargin = 64, 0.2
)

// pushSource is the state from which a node chooses the matcher that it subscribes to.
type pushSource struct {
	pushMatcher node.ID
	// The slices of the missedCount batches through missedBatch were fetched.
	missedBatch  uint64
	missedCount  int
	avoidedUntil map[node.ID]time.Duration
	// ratings is indexed by matcher.
	ratings []rating
}

// rating says how early a matcher finishes its batches. The transfer of large slices outlasts the exchange
// of signatures, so even those of a matcher that completes the quorum arrive after the certificate.
type rating struct {
	// signerRate is the part of the recent certificates that it has signed.
	signerRate float64
	isLate     bool
}

func (p *pushSource) recordSigners(signatures protocol.Signatures) {
	for index := range p.ratings {
		p.ratings[index].signerRate -= p.ratings[index].signerRate / signerRateBatches
	}
	for _, signed := range signatures {
		p.ratings[signed.Signer].signerRate += 1.0 / signerRateBatches
	}
}

// markLateMatchers leaves f + 1 of candidates unmarked, or half of them if that is fewer, so that no matcher pushes to every node.
func (p *pushSource) markLateMatchers(candidates []node.ID, maxFaulty int) {
	var rates []float64
	for _, matcher := range candidates {
		rates = append(rates, p.ratings[matcher.Index].signerRate)
	}
	slices.Sort(rates)
	for _, matcher := range candidates {
		rated := &p.ratings[matcher.Index]
		deficit := rates[max(len(rates)-1-maxFaulty, len(rates)/2)] - rated.signerRate
		rated.isLate = deficit > lateMargin || rated.isLate && deficit > lateMargin/2
	}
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

// avoidSlowMatcher returns preferred, unless that is avoided or late and another of candidates is better.
func (s *Set) avoidSlowMatcher(preferred node.ID, candidates []node.ID) node.ID {
	s.markLateMatchers(candidates, s.network.MaxFaulty())
	usable := slices.DeleteFunc(slices.Clone(candidates), func(matcher node.ID) bool { return s.environment.Now() < s.avoidedUntil[matcher] })
	early := slices.DeleteFunc(slices.Clone(usable), func(matcher node.ID) bool { return s.ratings[matcher.Index].isLate })
	if len(early) > 0 {
		usable = early
	}
	if len(usable) == 0 || slices.Contains(usable, preferred) {
		return preferred
	}
	// The siblings usually prefer the next ones.
	return usable[(s.id.Index+s.network.Parameters.ReplicaCount)%len(usable)]
}

func (s *Set) isLocal(peer node.ID) bool {
	return s.network.GetSiteAt(peer, s.CertifiedBatch()) == s.network.GetSiteAt(node.Ledger(s.id.Index), s.CertifiedBatch())
}
