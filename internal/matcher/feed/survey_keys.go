package feed

import (
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// A process whose key is replaced cannot know what its successor has helped to settle. If a majority
// depends on its answer, the survey also hears the successor. The two share one link, so they answer in turn.

// keyPollInterval stays within the rate limit of a matcher's Fetch.
const keyPollInterval = 750 * time.Millisecond

// ListAwaitedKeyBatches returns, by ledger node, the effective batch of the key that needs that node's link to answer.
func (s *Survey) ListAwaitedKeyBatches() map[int]uint64 {
	if s.isComplete {
		return nil
	}
	return maps.Clone(s.awaitedKeyBatches)
}

// listUnheardKeyBatches returns, by ledger node that has answered, the effective batch of its next key if that may have announced a batch.
func (s *Survey) listUnheardKeyBatches() map[int]uint64 {
	keyBatches := map[int]uint64{}
	for ledger, heardBatch := range s.heardBatches {
		if batch := ledgerrpc.FindUnheardKeyBatch(s.network, ledger, heardBatch, s.CertifiedBatch()); batch != 0 {
			keyBatches[ledger] = batch
		}
	}
	return keyBatches
}

// needsUnheardKeys reports whether the answers are a majority only with processes whose successors may know later batches. It is for
// a survey in which every node has answered. Once every key has too, only the loss of a majority's disks can hide a settled batch.
func (s *Survey) needsUnheardKeys() bool {
	hasSilentKey := false
	for ledger, heardBatch := range s.heardBatches {
		hasSilentKey = hasSilentKey || ledgerrpc.FindUnheardKeyBatch(s.network, ledger, max(heardBatch, s.unconfirmedBatches[ledger]), s.CertifiedBatch()) != 0
	}
	return hasSilentKey && s.hasMajorityOfEveryShard(nil) && !s.hasMajorityOfEveryShard(s.listUnheardKeyBatches())
}

// hasReplacedKey reports whether a process has answered whose key is no longer in force. It counts only towards a majority.
func (s *Survey) hasReplacedKey() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.answers)), func(current answer) bool { return current.isKeyReplaced })
}

func (s *Survey) requestAwaitedKeys() {
	for _, ledger := range slices.Sorted(maps.Keys(s.awaitedKeyBatches)) {
		s.environment.Send(node.Ledger(ledger), ledgerrpc.Fetch{Batch: s.awaitedKeyBatches[ledger]}.Message())
	}
}

func (s *Survey) handlePendingKey(ledger int, pending ledgerrpc.PendingKey) {
	if batch, isAwaited := s.awaitedKeyBatches[ledger]; isAwaited && batch == pending.EffectiveBatch {
		s.certifiedBatch = max(s.certifiedBatch, pending.StoredBatch)
		if pending.IsUnconfirmed {
			s.unconfirmedBatches[ledger] = batch
		} else {
			s.recordHeardBatch(ledger, batch)
		}
		s.checkCompletion()
	}
}

func (s *Survey) recordHeardBatch(ledger int, batch uint64) {
	if s.heardBatches[ledger] = max(s.heardBatches[ledger], batch); batch >= s.awaitedKeyBatches[ledger] {
		delete(s.awaitedKeyBatches, ledger)
	}
}
