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
// has answered. That majority may have old disks, but a dead node must not block a start.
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
	// heardBatches holds, by ledger node, a batch through which every key of that node has answered.
	heardBatches map[int]uint64
	// unconfirmedBatches holds, by ledger node, the effective batch of a key whose process has answered with a disk that may have been lost.
	unconfirmedBatches map[int]uint64
	// awaitedKeyBatches holds, by ledger node, the effective batch of the key whose process must answer next.
	awaitedKeyBatches map[int]uint64
	// hasTimer is set while a call of handleTimeout is scheduled.
	hasTimer, isComplete bool
}

func newSurvey(environment node.Environment, network *protocol.Network, watermark *ledgerrpc.Watermark) *Survey {
	return &Survey{
		environment: environment, network: network, watermark: watermark,
		answers: map[int]answer{}, heardBatches: map[int]uint64{}, unconfirmedBatches: map[int]uint64{}, awaitedKeyBatches: map[int]uint64{},
	}
}

type answer struct {
	incarnation uint64
	// durableBatch is that of the last announcement before isReceived.
	durableBatch uint64
	// isKeyReplaced is that of ledgerrpc.SiblingEntry.
	isKeyReplaced bool
	// isReceived is set once that incarnation has sent its last stored certificate.
	isReceived bool
	// isEmpty is set while it announces that it has none. It may have lost its disk, so it is no witness.
	isEmpty bool
}

// IsComplete reports whether every ledger node has answered, or a majority of every set of replicas
// that may have settled a batch did so surveyTimeout ago. It never becomes false again.
func (s *Survey) IsComplete() bool { return s.isComplete }

// CertifiedBatch returns the highest batch whose certificate a ledger node has verified. It never decreases.
func (s *Survey) CertifiedBatch() uint64 { return max(s.certifiedBatch, s.latestHeader.Batch) }

// LatestHeader returns the highest certified header among the answers, or the zero value.
// It changes at most once per start of a ledger node.
func (s *Survey) LatestHeader() protocol.ResultHeader { return s.latestHeader }

// ListAwaitedLedgers returns the indexes of the ledger nodes that have not answered. A removed one counts until it is
// revoked, and after that while it is part of a silent majority of possible settlers, because it settles batches until the takeover.
func (s *Survey) ListAwaitedLedgers() []int {
	ledgers := slices.Compact(slices.Sorted(slices.Values(slices.Concat(ledgerrpc.ListPossibleHosts(s.network)...))))
	revoked := s.network.PlacementAt(s.CertifiedBatch()).RevokedLedgers
	return slices.DeleteFunc(ledgers, func(ledger int) bool {
		return s.answers[ledger].isReceived || s.answers[ledger].isEmpty || slices.Contains(revoked, ledger) && !s.isInSilentMajority(ledger)
	})
}

// isInSilentMajority reports whether ledger and other hosts that have sent no certificate may have settled a batch among themselves.
func (s *Survey) isInSilentMajority(ledger int) bool {
	isReceived := func(host int) bool { return s.answers[host].isReceived }
	for shard := range s.network.Parameters.ShardCount {
		for _, hosts := range s.watermark.ListPossibleSettlers(shard) {
			if slices.Contains(hosts, ledger) && len(slices.DeleteFunc(slices.Clone(hosts), isReceived)) >= s.network.ReplicaQuorum() {
				return true
			}
		}
	}
	return false
}

// handleProgress requests the certificate at every announcement until it arrives.
func (s *Survey) handleProgress(ledger int, progress ledgerrpc.Progress) {
	s.certifiedBatch = max(s.certifiedBatch, progress.CertifiedBatch, progress.DurableBatch)
	previous := s.answers[ledger]
	hasAnswered := previous.incarnation == progress.Incarnation && (previous.isReceived || previous.isEmpty && s.isComplete)
	if !hasAnswered {
		s.answers[ledger] = answer{incarnation: progress.Incarnation, durableBatch: progress.DurableBatch, isEmpty: progress.DurableBatch == 0}
		if progress.DurableBatch > 0 {
			s.environment.Send(node.Ledger(ledger), ledgerrpc.Fetch{}.Message())
		}
	}
	s.checkCompletion()
}

func (s *Survey) handleEntry(ledger int, payload []byte) error {
	entry, err := ledgerrpc.DecodeSiblingEntry(payload)
	if err != nil || s.answers[ledger].isReceived {
		return err
	}
	if entry.Batch() > s.latestHeader.Batch {
		if err := entry.Certificate.Verify(s.network); err != nil {
			return fmt.Errorf("certificate of batch %d: %w", entry.Batch(), err)
		}
		s.latestHeader = entry.Certificate.Header
	}
	heardBatch := entry.Batch()
	if entry.IsKeyReplaced {
		// The process announces no batch after its successor's effective one, and cannot answer for that key.
		heardBatch = max(s.answers[ledger].durableBatch, 1) - 1
	}
	s.answers[ledger] = answer{incarnation: s.answers[ledger].incarnation, isReceived: true, isKeyReplaced: entry.IsKeyReplaced}
	s.recordHeardBatch(ledger, heardBatch)
	s.checkCompletion()
	return nil
}

func (s *Survey) checkCompletion() {
	switch {
	case s.isComplete:
	case len(s.ListAwaitedLedgers()) == 0 && !s.needsUnheardKeys() && !s.hasReplacedKey():
		s.isComplete = true
	case !s.hasTimer && s.hasMajorityOfEveryShard(nil):
		s.hasTimer = true
		s.environment.After(surveyTimeout, s.handleTimeout)
	}
}

// handleTimeout counts the witnesses again: a later answer can show that the network is not new, or that a later placement is in force.
func (s *Survey) handleTimeout() {
	unheardKeyBatches := s.listUnheardKeyBatches()
	s.isComplete = s.isComplete || s.hasMajorityOfEveryShard(unheardKeyBatches)
	if s.isComplete {
		clear(s.awaitedKeyBatches)
	} else if s.hasMajorityOfEveryShard(nil) {
		s.awaitedKeyBatches = unheardKeyBatches
	}
	if s.hasTimer = len(s.awaitedKeyBatches) > 0; s.hasTimer {
		s.requestAwaitedKeys()
		s.environment.After(keyPollInterval, s.handleTimeout)
	}
}

// hasMajorityOfEveryShard reports whether the witnesses intersect every majority that may have settled a batch.
// The ledger nodes that are keys of excluded do not count.
func (s *Survey) hasMajorityOfEveryShard(excluded map[int]uint64) bool {
	for shard := range s.network.Parameters.ShardCount {
		for _, hosts := range s.watermark.ListPossibleSettlers(shard) {
			if s.countWitnesses(shard, hosts, excluded) < s.network.ReplicaQuorum() {
				return false
			}
		}
	}
	return true
}

// countWitnesses counts an empty disk only at the network's first start, when no node knows of a batch or a live amendment.
// A host that has handed over its shards announces no batch either.
func (s *Survey) countWitnesses(shard int, ledgers []int, excluded map[int]uint64) (count int) {
	isFirstStart := s.CertifiedBatch() == 0 && len(s.network.LiveAmendments()) == 0
	for _, ledger := range ledgers {
		if current := s.answers[ledger]; current.isReceived && excluded[ledger] == 0 && s.watermark.HasAnnouncedShard(ledger, shard) || current.isEmpty && isFirstStart {
			count++
		}
	}
	return count
}
