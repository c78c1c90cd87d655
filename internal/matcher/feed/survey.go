package feed

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// surveyTimeout is how long the other ledger nodes are awaited once a majority of every shard
// has answered. That majority may have old or empty disks, but a dead node must not block a start.
const surveyTimeout = 2 * time.Second

// Survey finds the latest certified result that the ledger nodes know. A matcher's
// own disk cannot tell it that, and neither can peers that were restored with it.
type Survey struct {
	environment node.Environment
	network     *protocol.Network
	watermark   *ledgerrpc.Watermark
	// answers is keyed by ledger node.
	answers        map[int]answer
	certifiedBatch uint64
	latestHeader   protocol.ResultHeader
	// hasMajority is set once a majority of every shard's replicas has answered.
	hasMajority, isComplete bool
}

type answer struct {
	incarnation uint64
	// isReceived is set once that incarnation has sent its last stored certificate, or announced that it has none.
	isReceived bool
}

// IsComplete reports whether every ledger node has answered, or a majority of
// every shard's replicas did so surveyTimeout ago. It never becomes false again.
func (s *Survey) IsComplete() bool { return s.isComplete }

// CertifiedBatch returns the highest batch whose certificate a ledger node has verified. It never decreases.
func (s *Survey) CertifiedBatch() uint64 { return max(s.certifiedBatch, s.latestHeader.Batch) }

// LatestHeader returns the highest certified header among the answers, or the zero value.
// It changes at most once per start of a ledger node.
func (s *Survey) LatestHeader() protocol.ResultHeader { return s.latestHeader }

// ListAwaitedLedgers returns the indexes of the ledger nodes that have not answered. A removed one counts until it is revoked.
func (s *Survey) ListAwaitedLedgers() []int {
	ledgers := slices.Compact(slices.Sorted(slices.Values(slices.Concat(ledgerrpc.ListPossibleHosts(s.network)...))))
	revoked := s.network.LatestPlacement().RevokedLedgers
	return slices.DeleteFunc(ledgers, func(ledger int) bool { return s.answers[ledger].isReceived || slices.Contains(revoked, ledger) })
}

// handleProgress requests the certificate at every announcement until it arrives.
func (s *Survey) handleProgress(ledger int, progress ledgerrpc.Progress) {
	s.certifiedBatch = max(s.certifiedBatch, progress.CertifiedBatch)
	if s.answers[ledger].incarnation != progress.Incarnation {
		s.answers[ledger] = answer{incarnation: progress.Incarnation}
	}
	switch {
	case s.answers[ledger].isReceived:
	case progress.DurableBatch == 0:
		s.recordAnswer(ledger)
	default:
		s.environment.Send(node.Ledger(ledger), ledgerrpc.Fetch{}.Message())
	}
}

func (s *Survey) handleEntry(ledger int, payload []byte) error {
	entry, err := ledgerrpc.DecodeEntry(payload)
	if err != nil || s.answers[ledger].isReceived {
		return err
	}
	if entry.Batch() > s.latestHeader.Batch {
		if err := entry.Certificate.Verify(s.network); err != nil {
			return fmt.Errorf("certificate of batch %d: %w", entry.Batch(), err)
		}
		s.latestHeader = entry.Certificate.Header
	}
	s.recordAnswer(ledger)
	return nil
}

func (s *Survey) recordAnswer(ledger int) {
	s.answers[ledger] = answer{s.answers[ledger].incarnation, true}
	if len(s.ListAwaitedLedgers()) == 0 {
		s.isComplete = true
	} else if !s.hasMajority && s.hasMajorityOfEveryShard() {
		s.hasMajority = true
		s.environment.After(surveyTimeout, func() { s.isComplete = true })
	}
}

// hasMajorityOfEveryShard accepts the hosts that serve a shard as well as the assigned ones, which may not run yet.
func (s *Survey) hasMajorityOfEveryShard() bool {
	for shard, assignedHosts := range s.network.LatestPlacement().Hosts {
		if max(s.countAnswers(assignedHosts), s.countAnswers(s.watermark.Hosts(shard))) < s.network.ReplicaQuorum() {
			return false
		}
	}
	return true
}

func (s *Survey) countAnswers(ledgers []int) (count int) {
	for _, ledger := range ledgers {
		if s.answers[ledger].isReceived {
			count++
		}
	}
	return count
}
