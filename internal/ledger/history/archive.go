package history

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// MaxIndexOffsets is the number of batches, or of other indexes, that one Index covers.
const MaxIndexOffsets = blockBatches

// Archive serves the batches that a Store has pruned. It is safe for concurrent use.
type Archive interface {
	// ReadEntry returns the verified certificate of batch and the slices of shards.
	ReadEntry(batch uint64, shards []int) (*ledgerrpc.Entry, error)
	// ReadPage scans from 1 to maxBatchCount batches of query. prunedBatch is the last pruned batch.
	ReadPage(query *ledgerrpc.Query, maxBatchCount, prunedBatch uint64) (ArchivedPage, error)
}

// ArchivedPage is the first ScannedCount batches of a query.
type ArchivedPage struct {
	// Entries is in scan order, and has at least the sections that the query selects.
	Entries      []*ledgerrpc.Entry
	ScannedCount uint64
	// HasParts is set if an index shows that a trader may have parts.
	HasParts bool
	// Cost is the estimated CPU time.
	Cost time.Duration
}

// Candidates says which batches of a range may have a record for the traders of a query.
type Candidates struct {
	FirstBatch, BatchCount uint64
	offsets                batchSet
	hasParts               bool
}

// Contains reports whether batch, which must be in the range, is a candidate.
func (c *Candidates) Contains(batch uint64) bool {
	return c.offsets.contains(int(batch - c.FirstBatch))
}

// HasParts reports whether a searched index shows that a trader has parts.
func (c *Candidates) HasParts() bool { return c.hasParts }

// AddEveryBatch makes the whole range candidates.
func (c *Candidates) AddEveryBatch() {
	for offset := range int(c.BatchCount) {
		c.offsets.add(offset)
	}
}

// SearchSummary reports whether the index at offset in summary, the result of IndexBuilder.AddIndex, may have candidates.
func (c *Candidates) SearchSummary(summary Index, offset int, query *ledgerrpc.Query) bool {
	var indexes Candidates
	indexes.AddMatches(summary, query)
	c.hasParts = c.hasParts || indexes.hasParts
	return indexes.offsets.contains(offset)
}

// AddMatches adds the candidates that index has.
func (c *Candidates) AddMatches(index Index, query *ledgerrpc.Query) {
	c.addRows(storedBlock(index), query)
}

func (c *Candidates) addRows(block indexBlock, query *ledgerrpc.Query) {
	for _, trader := range query.Traders {
		row := block.getRow(trader)
		c.hasParts = c.hasParts || row.hasParts
		if query.Kind == ledgerrpc.QueryOrderEnd || (query.Kind == ledgerrpc.QueryOrderEvents && block.indexesOpenings()) {
			c.offsets.addAll(row.findOrderBatches(query.FirstOrderID))
		} else {
			c.offsets.addAll(row.all.batches)
		}
	}
}

// Index is the content of an index file without positions.
type Index []byte

// DecodeIndex checks the length and the version of content.
func DecodeIndex(content []byte) (Index, error) {
	if len(content) < traderRowsOffset || content[0] < 1 || content[0] > blockVersion {
		return nil, fmt.Errorf("content is not an index block of version 1 to %d", blockVersion)
	}
	return content, nil
}

// IndexBuilder builds an Index with either AddEntry or AddIndex.
type IndexBuilder struct{ block *openBlock }

// NewIndexBuilder returns an empty IndexBuilder.
func NewIndexBuilder() IndexBuilder { return IndexBuilder{newOpenBlock()} }

// AddEntry indexes a batch at offset.
func (b IndexBuilder) AddEntry(input *IndexInput, offset int) { b.block.addTraders(input, offset) }

// AddIndex indexes at offset every trader of index, with the range of its client order IDs.
func (b IndexBuilder) AddIndex(index Index, offset int) {
	rows, rowBytes := index[traderRowsOffset:], traderRowBytes[index[0]]
	for encoded := range slices.Chunk(rows[:len(rows)/rowBytes*rowBytes], rowBytes) {
		row, ids := b.block.getRowBuilder(protocol.TraderID(binary.BigEndian.Uint32(encoded))), decodeOrderRange(encoded)
		row.all.batches.add(offset)
		row.all.minID, row.all.maxID = min(row.all.minID, ids.minID), max(row.all.maxID, ids.maxID)
		row.hasParts = row.hasParts || ids == emptyOrderRange
	}
}

// Build returns the index.
func (b IndexBuilder) Build() Index { return Index(b.block.encode()) }

// ArchiveLossError reports a pruned batch of which every store has denied an intact copy.
type ArchiveLossError struct {
	Batch uint64
	Cause error
}

func (e *ArchiveLossError) Error() string {
	return fmt.Sprintf("no store has the pruned batch %d: %v", e.Batch, e.Cause)
}

func (e *ArchiveLossError) Unwrap() error { return e.Cause }

// ReadShards is Read for some of the shards, and also reads a pruned batch.
func (s *Store) ReadShards(batch uint64, shards []int) (*ledgerrpc.Entry, error) {
	if s.IsPruned(batch) {
		entry, err := s.options.Archive.ReadEntry(batch, shards)
		if err != nil && !storage.IsUnavailable(err) {
			return nil, &ArchiveLossError{batch, err}
		}
		return entry, err
	}
	entry, err := s.readCached(new([]byte), batch)
	if err != nil {
		return nil, err
	}
	return entry.SelectShards(shards), nil
}
