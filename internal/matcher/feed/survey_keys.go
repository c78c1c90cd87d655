package feed

import (
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// A process that stopped before its key's replacement cannot know what its successor has helped to settle. If a majority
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
// A key announces once the batch before its effective one is certified, and the answers cover the watermark under which that was cut.
func (s *Survey) listUnheardKeyBatches() map[int]uint64 {
	keyBatches, amendments := map[int]uint64{}, s.network.LiveAmendments()
	for ledger, heardBatch := range s.heardBatches {
		heardKey := s.network.MemberAt(node.Ledger(ledger), heardBatch).Key
		for i := range amendments {
			batch := amendments[i].EffectiveBatch
			if batch > heardBatch && s.network.ComputeProvenSettledBatch(batch-1) <= s.CertifiedBatch() && s.network.MemberAt(node.Ledger(ledger), batch).Key != heardKey {
				keyBatches[ledger] = batch
				break
			}
		}
	}
	return keyBatches
}

func (s *Survey) requestAwaitedKeys() {
	for _, ledger := range slices.Sorted(maps.Keys(s.awaitedKeyBatches)) {
		s.environment.Send(node.Ledger(ledger), ledgerrpc.Fetch{Batch: s.awaitedKeyBatches[ledger]}.Message())
	}
}

func (s *Survey) handlePendingKey(ledger int, pending ledgerrpc.PendingKey) {
	if batch, isAwaited := s.awaitedKeyBatches[ledger]; isAwaited && batch == pending.EffectiveBatch {
		s.certifiedBatch = max(s.certifiedBatch, pending.StoredBatch)
		s.recordHeardBatch(ledger, batch)
	}
}

func (s *Survey) recordHeardBatch(ledger int, batch uint64) {
	if s.heardBatches[ledger] = max(s.heardBatches[ledger], batch); batch >= s.awaitedKeyBatches[ledger] {
		delete(s.awaitedKeyBatches, ledger)
	}
}
