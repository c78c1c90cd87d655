package query

import (
	"cmp"

	"kiwara.example/kiwara/internal/gateway/batchcache"
	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// About eight queries cost as much as one read of a whole batch. minCachedOutcomeQueries is higher, because
	// one batch interval with that many makes the gateway read whole batches for the next cachedOutcomeBatches.
	minCachedOutcomeQueries = 32
	// cachedOutcomeBatches outlasts the backlog of confirmations that a long overload leaves.
	cachedOutcomeBatches = 1500
)

// newOutcomeCache returns the cache for queries of only outcomes. SDKs confirm each expiry with one, so
// an overload causes thousands per second.
func newOutcomeCache(environment node.Environment, ledger *ledgerclient.Reader) *batchcache.Cache {
	return batchcache.New(environment, batchcache.Config{
		BatchCount: cachedOutcomeBatches, MinReadCount: minCachedOutcomeQueries, ReadHistory: ledger.ReadHistory, ReduceBatch: copyOutcomes,
	})
}

// copyOutcomes returns a batch with only the outcomes of whole, which does not alias its slices.
func copyOutcomes(whole *ledgerclient.Batch) (*ledgerclient.Batch, error) {
	reduced := &ledgerclient.Batch{Certificate: whole.Certificate}
	var reader protocol.RecordReader
	for _, slice := range whole.Slices {
		copied, sections := protocol.AppendSliceHeader(nil), protocol.NewSliceReader(slice)
		for reader.Err() == nil && sections.Next() {
			if length := reader.MeasureOutcomes(&sections.Section); length > 0 {
				copied = protocol.AppendSection(copied, sections.Kind, sections.ID, sections.Records[:length])
			}
		}
		if err := cmp.Or(reader.Err(), sections.Err()); err != nil {
			return nil, err
		}
		reduced.Slices = append(reduced.Slices, copied)
	}
	return reduced, nil
}
