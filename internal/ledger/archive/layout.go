// Package archive copies a ledger node's history to object stores, prunes what it has read back from
// them, and reads it again. docs/archive.md specifies it. The objects of a shard are:
//
//	results/SHARD/FIRST.segment   the certificates and slices of the batches from FIRST, and their index
//	results/SHARD/FIRST.summary   which of the 64 segments from FIRST mention each trader
//	results/SHARD/progress        the batch up to which the store has every segment
package archive

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const summarySegmentCount = min(64, history.MaxIndexOffsets)

// CountSegmentBatches returns the number of batches in each segment of network.
func CountSegmentBatches(network *protocol.Network) uint64 {
	return min(2*network.Parameters.SnapshotIntervalBatches, history.MaxIndexOffsets)
}

// segmentID is one shard's part of batchCount batches from firstBatch.
type segmentID struct {
	shard                  int
	firstBatch, batchCount uint64
}

// findSegment returns the segment that contains batch.
func findSegment(network *protocol.Network, shard int, batch uint64) segmentID {
	batchCount := CountSegmentBatches(network)
	return segmentID{shard, batch - (batch-1)%batchCount, batchCount}
}

func (id segmentID) getLastBatch() uint64 { return id.firstBatch + id.batchCount - 1 }

func (id segmentID) listBatches() ledgerrpc.BatchRanges {
	return ledgerrpc.BatchRanges{{First: id.firstBatch, Last: id.getLastBatch()}}
}

func (id segmentID) formatName() string {
	return fmt.Sprintf("results/%04d/%012d.segment", id.shard, id.firstBatch)
}

// getSummaryOffset returns the index of id among the segments of its summary.
func (id segmentID) getSummaryOffset() int {
	return int((id.firstBatch - 1) / id.batchCount % summarySegmentCount)
}

// getSummarySegment returns the segment at offset in the summary of id.
func (id segmentID) getSummarySegment(offset int) segmentID {
	id.firstBatch += uint64(offset-id.getSummaryOffset()) * id.batchCount
	return id
}

func (id segmentID) formatSummaryName() string {
	return fmt.Sprintf("results/%04d/%012d.summary", id.shard, id.getSummarySegment(0).firstBatch)
}

func formatProgressName(shard int) string { return fmt.Sprintf("results/%04d/progress", shard) }

// encodeProgress returns batch and its checksum, as text.
func encodeProgress(batch uint64) []byte {
	digits := fmt.Append(nil, batch)
	return fmt.Appendf(digits, " %08x\n", crc32.ChecksumIEEE(digits))
}

// readProgress returns 0 for a missing or corrupt object, which makes the shard's replicas check every segment again.
func readProgress(store objectstore.Store, shard int) (batch uint64, err error) {
	content, err := store.Get(formatProgressName(shard))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("%s in %s: %w", formatProgressName(shard), store, err)
	}
	if _, err := fmt.Sscan(string(content), &batch); err != nil || string(content) != string(encodeProgress(batch)) {
		return 0, nil
	}
	return batch, nil
}

// findArchivedBatch returns the end of the last segment of shard in store. The progress object may be lower, because a
// repair restarts it, or higher, if the store has lost segments. A missing segment is an error when it is read.
func findArchivedBatch(network *protocol.Network, store objectstore.Store, shard int) (uint64, error) {
	batch, err := readProgress(store, shard)
	if err != nil {
		return 0, err
	}
	directory := path.Dir(formatProgressName(shard))
	names, err := store.List(directory)
	if err != nil {
		return 0, fmt.Errorf("list %s in %s: %w", directory, store, err)
	}
	for _, name := range slices.Backward(names) {
		firstBatch, _ := strconv.ParseUint(strings.TrimSuffix(name, path.Ext(name)), 10, 64)
		if id := findSegment(network, shard, max(firstBatch, 1)); name == path.Base(id.formatName()) {
			return max(batch, id.getLastBatch()), nil
		}
	}
	return batch, nil
}
