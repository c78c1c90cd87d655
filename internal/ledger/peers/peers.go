// Package peers tracks a ledger node's connections, and what its peers have shown of the network's progress.
package peers

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// minContactTimeout is the time for which a peer's certificate shows how far that peer is.
const minContactTimeout = 5 * time.Second

// Set is one ledger node's view of the other nodes. Call its methods on the event loop.
type Set struct {
	// IsSuperseded reports whether the silence of host cannot hide a batch of shard that the placement at placementIndex has settled.
	IsSuperseded func(shard, placementIndex, host int) bool

	environment node.Environment
	network     *protocol.Network
	index       int
	connected   map[node.ID]bool
	pushMatcher node.ID
	pollCount   int
	// possibleHosts is that of the first amendmentCount live amendments.
	possibleHosts  [][]int
	amendmentCount int

	// latest is the verified certificate of the highest batch.
	latest protocol.ResultCertificate
	// contactedAt holds the time of each peer's last certificate.
	contactedAt map[node.ID]time.Duration
	// pollAnswers holds each peer's last message with its latest certificate, and not that of a requested batch.
	pollAnswers map[node.ID]pollAnswer
	// requestedBatches holds the highest batch whose slices were requested from each matcher.
	requestedBatches map[node.ID]uint64
}

// NewSet returns the Set of the ledger node at index, with every peer disconnected.
func NewSet(environment node.Environment, network *protocol.Network, index int) *Set {
	return &Set{
		environment: environment, network: network, index: index, pushMatcher: node.Matcher(0),
		connected: map[node.ID]bool{}, contactedAt: map[node.ID]time.Duration{}, pollAnswers: map[node.ID]pollAnswer{},
		requestedBatches: map[node.ID]uint64{}, IsSuperseded: func(int, int, int) bool { return false },
	}
}

// Index returns the index of this ledger node.
func (s *Set) Index() int { return s.index }

// SetConnected records the state of a link, and reports whether PushMatcher has changed.
func (s *Set) SetConnected(peer node.ID, connected bool) bool {
	previous := s.pushMatcher
	s.connected[peer] = connected
	s.pushMatcher = s.findNearestMatcher()
	return s.pushMatcher != previous
}

// findNearestMatcher spreads the ledger nodes over the connected matchers of their own site, or else over all connected ones.
func (s *Set) findNearestMatcher() node.ID {
	var local []node.ID
	for index := range s.network.Matchers {
		if matcher := node.Matcher(index); s.connected[matcher] && s.isLocal(matcher) {
			local = append(local, matcher)
		}
	}
	if len(local) == 0 {
		return s.FindConnectedMatcher(s.index)
	}
	localRank := 0
	for ledger := range s.index {
		if s.isLocal(node.Ledger(ledger)) {
			localRank++
		}
	}
	return local[localRank%len(local)]
}

func (s *Set) isLocal(peer node.ID) bool {
	return s.network.GetSiteAt(peer, s.CertifiedBatch()) == s.network.GetSiteAt(node.Ledger(s.index), s.CertifiedBatch())
}

// IsConnected reports whether the link to peer is up.
func (s *Set) IsConnected(peer node.ID) bool { return s.connected[peer] }

// PushMatcher returns the matcher that this node subscribes to.
func (s *Set) PushMatcher() node.ID { return s.pushMatcher }

// FindConnectedMatcher returns the first connected matcher in cyclic order from
// firstIndex, or the one at firstIndex if none is connected.
func (s *Set) FindConnectedMatcher(firstIndex int) node.ID {
	matcherCount := len(s.network.Matchers)
	for offset := range matcherCount {
		if matcher := node.Matcher((firstIndex + offset) % matcherCount); s.connected[matcher] {
			return matcher
		}
	}
	return node.Matcher(firstIndex % matcherCount)
}

// ListSiblings returns the connected nodes that may host another replica of shard.
func (s *Set) ListSiblings(shard int) (siblings []node.ID) {
	for _, host := range s.ListHosts(shard) {
		if host != s.index && s.connected[node.Ledger(host)] {
			siblings = append(siblings, node.Ledger(host))
		}
	}
	return siblings
}

// ListHosts returns the read-only indexes of the nodes that may host shard.
func (s *Set) ListHosts(shard int) []int {
	if count := len(s.network.LiveAmendments()); s.possibleHosts == nil || count != s.amendmentCount {
		s.possibleHosts, s.amendmentCount = ledgerrpc.ListPossibleHosts(s.network), count
	}
	return s.possibleHosts[shard]
}

// CertifiedBatch returns the highest batch that is known to have a certificate.
func (s *Set) CertifiedBatch() uint64 { return s.latest.Header.Batch }

// SettledBatch returns the batch that CertifiedBatch proves to be settled.
func (s *Set) SettledBatch() uint64 { return s.network.ComputeProvenSettledBatch(s.CertifiedBatch()) }

// BatchInterval returns the batch interval as of CertifiedBatch.
func (s *Set) BatchInterval() time.Duration {
	return s.network.ParametersAt(s.CertifiedBatch()).BatchInterval()
}

// AddStoredBatch records that this node has verified the certificate of batch before its start.
func (s *Set) AddStoredBatch(batch uint64) {
	if batch > s.CertifiedBatch() {
		s.latest = protocol.ResultCertificate{Header: protocol.ResultHeader{Batch: batch}}
	}
}

// AddCertificate takes a certificate with signatures. It verifies it if isNeeded is set or its batch is the highest so far.
func (s *Set) AddCertificate(from node.ID, certificate *protocol.ResultCertificate, isNeeded bool) error {
	isHighest := certificate.Header.Batch > s.CertifiedBatch()
	isLatest := certificate.Header == s.latest.Header && slices.Equal(certificate.Signatures, s.latest.Signatures)
	if isHighest || (isNeeded && !isLatest) {
		if err := certificate.Verify(s.network); err != nil {
			return fmt.Errorf("certificate of batch %d: %w", certificate.Header.Batch, err)
		}
	}
	if certificate.Header.Batch > s.requestedBatches[from] {
		s.contactedAt[from] = s.environment.Now()
	}
	if isHighest {
		s.latest = *certificate
	}
	return nil
}

func (s *Set) getContactTimeout() time.Duration {
	const contactIntervals = 4
	return minContactTimeout + contactIntervals*s.BatchInterval()
}

func (s *Set) hasContact(peer node.ID, timeout time.Duration) bool {
	contactedAt, found := s.contactedAt[peer]
	return found && s.environment.Now()-contactedAt < timeout
}

func (s *Set) hasCorrectMatcherContact(timeout time.Duration) bool {
	matcherCount := 0
	for index := range s.network.Matchers {
		if s.hasContact(node.Matcher(index), timeout) {
			matcherCount++
		}
	}
	return matcherCount > s.network.MaxFaulty()
}

// IsConfirmedByMatchers reports whether f + 1 matchers have recently sent a certificate.
func (s *Set) IsConfirmedByMatchers() bool { return s.hasCorrectMatcherContact(s.getContactTimeout()) }

// NeedsPoll reports whether IsConfirmedByMatchers is false, or has less than half of its timeout left.
func (s *Set) NeedsPoll() bool { return !s.hasCorrectMatcherContact(s.getContactTimeout() / 2) }

// isConfirmedBySiblings reports whether a sibling has recently sent a certificate, and the silent
// hosts of shard are too few to have settled a later batch among themselves.
func (s *Set) isConfirmedBySiblings(shard int) bool {
	hasContact := func(host int) bool { return s.hasContact(node.Ledger(host), s.getContactTimeout()) }
	return slices.ContainsFunc(s.ListHosts(shard), hasContact) &&
		!s.hasUnknownMajority(shard, func(host int) bool { return host == s.index || hasContact(host) })
}

// IsCurrent reports whether CertifiedBatch can be taken for the network's: the matchers, or the siblings of each of shards, confirm it.
func (s *Set) IsCurrent(shards []int) bool {
	return s.IsConfirmedByMatchers() || !slices.ContainsFunc(shards, func(shard int) bool { return !s.isConfirmedBySiblings(shard) })
}

// RequestCertificate asks peer for its latest certificate.
func (s *Set) RequestCertificate(peer node.ID) {
	s.environment.Send(peer, ledgerrpc.Fetch{Batch: s.CertifiedBatch()}.Message())
}

// RequestSlices asks matcher for the slices of shards in batch. The answer is no contact, because a
// matcher also sends it while it does not know how far the network is.
func (s *Set) RequestSlices(matcher node.ID, batch uint64, shards []int) {
	s.requestedBatches[matcher] = max(s.requestedBatches[matcher], batch)
	s.environment.Send(matcher, ledgerrpc.Fetch{Batch: batch, Shards: shards}.Message())
}

// PollCertificates asks enough matchers to include a correct one, and the siblings of
// shards, for their latest certificate. Each call chooses other matchers.
func (s *Set) PollCertificates(shards []int) {
	s.pollCount++
	matcher := node.Matcher(s.pollCount * (s.network.MaxFaulty() + 1))
	for range s.network.MaxFaulty() + 1 {
		matcher = s.FindConnectedMatcher(matcher.Index + 1)
		s.RequestCertificate(matcher)
	}
	isAsked := map[node.ID]bool{}
	for _, shard := range shards {
		for _, sibling := range s.ListSiblings(shard) {
			if !isAsked[sibling] {
				isAsked[sibling] = true
				s.RequestCertificate(sibling)
			}
		}
	}
}
