// Package peers tracks a ledger node's connections, and what its peers have shown of the network's progress.
package peers

import (
	"fmt"
	"math"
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
	environment node.Environment
	network     *protocol.Network
	id          node.ID
	connected   map[node.ID]bool
	pushSource
	pollCount int
	// hosts is the result of listPossibleHosts when configuration was the latest.
	hosts         [][]node.ID
	configuration *protocol.Configuration

	// latest is the verified certificate of the highest batch.
	latest protocol.ResultCertificate
	// contactedAt holds the time of each peer's last certificate.
	contactedAt map[node.ID]time.Duration
	inventories map[node.ID]*receivedInventory
	// requestedBatches holds the highest batch whose slices were requested from each matcher.
	requestedBatches map[node.ID]uint64
}

// NewSet returns the Set of the replica id, with every peer disconnected.
func NewSet(environment node.Environment, network *protocol.Network, id node.ID) *Set {
	return &Set{
		environment: environment, network: network, id: id,
		pushSource: pushSource{pushMatcher: node.Matcher(0), avoidedUntil: map[node.ID]time.Duration{}, ratings: make([]rating, len(network.Matchers))},
		connected: map[node.ID]bool{}, contactedAt: map[node.ID]time.Duration{}, inventories: map[node.ID]*receivedInventory{},
		requestedBatches: map[node.ID]uint64{},
	}
}

// ID returns the ID of this process, with the generation of its key.
func (s *Set) ID() node.ID { return s.id }

// Index returns the index of this ledger node.
func (s *Set) Index() int { return s.id.Index }

// SetConnected records the state of a link, and reports whether PushMatcher has changed.
func (s *Set) SetConnected(peer node.ID, connected bool) bool {
	s.connected[peer] = connected
	delete(s.inventories, peer)
	return s.UpdatePushMatcher()
}

// IsConnected reports whether the link to peer is up.
func (s *Set) IsConnected(peer node.ID) bool { return s.connected[peer] }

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

// ListSiblings returns the connected processes that may store shard, the hosts of the latest placement first.
func (s *Set) ListSiblings(shard int) (siblings []node.ID) {
	if latest := s.network.LatestConfiguration(); latest != s.configuration {
		s.hosts, s.configuration = listPossibleHosts(s.network), latest
	}
	for _, host := range s.hosts[shard] {
		if s.connected[host] {
			siblings = append(siblings, host)
		}
	}
	return siblings
}

// listPossibleHosts returns, by shard, every generation of each node that has had it. A new key copies the shards of all earlier placements.
func listPossibleHosts(network *protocol.Network) [][]node.ID {
	hosts := make([][]node.ID, network.Parameters.ShardCount)
	for shard, indexes := range ledgerrpc.ListPossibleHosts(network) {
		for _, index := range indexes {
			generations := network.ListGenerations(node.Ledger(index))
			slices.Reverse(generations)
			hosts[shard] = append(hosts[shard], generations...)
		}
	}
	return hosts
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
		s.recordSigners(certificate.Signatures)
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
	return s.countMatcherContacts(timeout) > s.network.MaxFaulty()
}

func (s *Set) countMatcherContacts(timeout time.Duration) (matcherCount int) {
	for index := range s.network.Matchers {
		if s.hasContact(node.Matcher(index), timeout) {
			matcherCount++
		}
	}
	return matcherCount
}

// IsConfirmedByMatchers reports whether f + 1 matchers have recently sent a certificate.
func (s *Set) IsConfirmedByMatchers() bool { return s.hasCorrectMatcherContact(s.getContactTimeout()) }

// NeedsPoll reports whether IsConfirmedByMatchers is false, or has less than half of its timeout left.
func (s *Set) NeedsPoll() bool { return !s.hasCorrectMatcherContact(s.getContactTimeout() / 2) }

// HasMatcherQuorum reports whether the links to a quorum of matchers are up.
func (s *Set) HasMatcherQuorum() bool {
	matcherCount := 0
	for index := range s.network.Matchers {
		if s.connected[node.Matcher(index)] {
			matcherCount++
		}
	}
	return matcherCount >= s.network.Quorum()
}

// RequestCertificate asks peer for its latest certificate.
func (s *Set) RequestCertificate(peer node.ID) {
	s.environment.Send(peer, ledgerrpc.Fetch{Batch: s.CertifiedBatch()}.Message())
}

// RecordPollAnswer records that peer has sent its latest certificate, which AddCertificate has accepted.
func (s *Set) RecordPollAnswer(peer node.ID) { s.contactedAt[peer] = s.environment.Now() }

// RequestSlices asks matcher for the slices of shards in batch. The answer is no contact, because a
// matcher also sends it while it does not know how far the network is.
func (s *Set) RequestSlices(matcher node.ID, batch uint64, shards []int) {
	s.requestedBatches[matcher] = max(s.requestedBatches[matcher], batch)
	s.environment.Send(matcher, ledgerrpc.Fetch{Batch: batch, Shards: shards}.Message())
}

// PollSilentMatchers asks each matcher that FindMatchersBound does not yet count for its latest certificate.
func (s *Set) PollSilentMatchers() {
	for index := range s.network.Matchers {
		if !s.hasContact(node.Matcher(index), math.MaxInt64) {
			s.RequestCertificate(node.Matcher(index))
		}
	}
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
