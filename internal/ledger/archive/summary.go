package archive

import (
	"errors"
	"fmt"
	"io/fs"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
)

// A summary is frame(history.Index) seal. Release 0.3.0 wrote no seal, and ignores it.

// uploadSummary builds the summary that ends with the segment last from the sealed headers in store.
func (c *Config) uploadSummary(store objectstore.Store, last segmentID) error {
	const prefixBytes = 256 << 10
	summary := history.NewIndexBuilder()
	for offset := range summarySegmentCount {
		id := last.getSummarySegment(offset)
		header, err := readHeader(c.Network, store, id, prefixBytes)
		if err == nil && !header.isSealed {
			err = errUnsealed
		}
		if err != nil {
			return fmt.Errorf("%s: %w", id.formatName(), err)
		}
		summary.AddIndex(header.index, offset)
	}
	frame := objectstore.AppendFrame(nil, summary.Build())
	return store.Put(last.formatSummaryName(), append(frame, c.signFrame(last.formatSummaryName(), frame)...))
}

// readSummary returns nil for a summary that is missing, or has no valid seal and so could hide a trader.
func readSummary(network *protocol.Network, store objectstore.Store, id segmentID) (history.Index, error) {
	stored, err := store.Get(id.formatSummaryName())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	seal := stored
	content, err := objectstore.ReadFrame(&seal, nil)
	if err != nil || !isValidSeal(network, id.formatSummaryName(), stored[:len(stored)-len(seal)], seal) {
		return nil, err
	}
	return history.DecodeIndex(content)
}

// summaryKey changes with each pruning until the summary's last segment is pruned, because it may have been uploaded since.
type summaryKey struct{ firstBatch, prunedBatch uint64 }

// getSummary returns nil if there is no usable summary, which only makes the search slower.
func (r *Reader) getSummary(first segmentID, prunedBatch uint64, cost *readCost) history.Index {
	const entryBytes = 1 << 10
	key := summaryKey{first.firstBatch, min(prunedBatch, first.getSummarySegment(summarySegmentCount-1).getLastBatch())}
	summary, _ := r.shards[first.shard].summaries.getOrLoad(key, func() (history.Index, int, error) {
		summary, err := objectstore.ReadFirst(r.stores, first.formatSummaryName(), objectstore.RangeHedgeDelay, func(store int) (history.Index, error) {
			cost.addTime(requestCost)
			return readSummary(r.network, r.stores.Stores[store], first)
		})
		return summary, entryBytes + len(summary), err
	})
	return summary
}
