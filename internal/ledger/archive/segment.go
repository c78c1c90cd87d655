package archive

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/ledger/archive/columns"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// A segment can be read one block at a time:
//
//	segment = frame(version list(batchCount byteCount) history.Index) block* seal
//	block   = frame((certificate path)*) columns
const (
	segmentVersion = 1
	// targetBlockBytes of slices end a block. Larger blocks save little space, and slow a sparse read.
	targetBlockBytes = 512 << 10
	// targetExtentBytes of compressed blocks are read with one request.
	targetExtentBytes = 1 << 20
)

type byteRange struct{ offset, byteCount int64 }

// selectBytes returns the part of r that content has.
func (r byteRange) selectBytes(content []byte) []byte {
	length := int64(len(content))
	return content[min(r.offset, length):min(r.offset+r.byteCount, length)]
}

// blockLocation describes the block of batchCount batches from firstBatch.
type blockLocation struct {
	firstBatch, batchCount uint64
	byteRange
	// extent contains this block and its neighbors.
	extent *byteRange
}

// segmentHeader is the first frame of one copy of a segment.
type segmentHeader struct {
	blocks []blockLocation
	index  history.Index
}

// buildSegment returns a segment without its seal. It checks that each block decodes to the entries from read.
func buildSegment(id segmentID, read func(batch uint64) (*ledgerrpc.Entry, error)) ([]byte, error) {
	var table, blocks []byte
	var pending []*ledgerrpc.Entry
	index, blockCount, pendingBytes := history.NewIndexBuilder(), 0, 0
	for offset := range id.batchCount {
		entry, err := read(id.firstBatch + offset)
		if err != nil {
			return nil, err
		}
		if entry = entry.SelectShards([]int{id.shard}); len(entry.Slices) == 0 {
			return nil, fmt.Errorf("the record of batch %d has no slice of shard %d", entry.Batch(), id.shard)
		}
		index.AddEntry(entry, int(offset))
		if pending, pendingBytes = append(pending, entry), pendingBytes+entry.DataBytes(); pendingBytes < targetBlockBytes && offset+1 < id.batchCount {
			continue
		}
		start := len(blocks)
		if blocks, err = appendBlock(blocks, pending); err != nil {
			return nil, err
		}
		if err := checkBlock(blocks[start:], pending); err != nil {
			return nil, err
		}
		table = codec.AppendCount(codec.AppendCount(table, len(pending)), len(blocks)-start)
		pending, pendingBytes, blockCount = nil, 0, blockCount+1
	}
	header := slices.Concat(codec.AppendCount([]byte{segmentVersion}, blockCount), table, index.Build())
	return append(objectstore.AppendFrame(make([]byte, 0, len(header)+len(blocks)+sealBytes), header), blocks...), nil
}

func appendBlock(buffer []byte, entries []*ledgerrpc.Entry) ([]byte, error) {
	var proofs []byte
	var shardSlices [][]byte
	for _, entry := range entries {
		proofs, shardSlices = codec.AppendHashes(entry.Certificate.Append(proofs), entry.Slices[0].Path), append(shardSlices, entry.Slices[0].Data)
	}
	return columns.Append(objectstore.AppendFrame(buffer, proofs), shardSlices)
}

func checkBlock(frames []byte, expected []*ledgerrpc.Entry) error {
	location := blockLocation{firstBatch: expected[0].Batch(), batchCount: uint64(len(expected))}
	actual, err := decodeBlock(expected[0].Slices[0].Shard, location, frames)
	if err == nil && !slices.EqualFunc(actual, expected, func(a, b *ledgerrpc.Entry) bool {
		return slices.EqualFunc(a.EncodeParts(), b.EncodeParts(), bytes.Equal)
	}) {
		return fmt.Errorf("the block from batch %d does not decode to its entries", location.firstBatch)
	}
	return err
}

// decodeHeader decodes the start of a segment.
func decodeHeader(id segmentID, prefix []byte) (*segmentHeader, error) {
	next := blockLocation{firstBatch: id.firstBatch, byteRange: byteRange{offset: objectstore.MeasureFrame(prefix)}}
	content, err := objectstore.ReadFrame(&prefix, nil)
	if err != nil {
		return nil, err
	}
	header, decoder := &segmentHeader{}, codec.NewDecoder(content)
	decoder.Version(segmentVersion)
	for range decoder.Int(int(id.batchCount)) {
		next.batchCount, next.byteCount = uint64(decoder.Int(int(id.batchCount))), int64(decoder.Int(math.MaxInt32))
		if next.extent == nil || next.extent.byteCount >= targetExtentBytes {
			next.extent = &byteRange{offset: next.offset}
		}
		next.extent.byteCount += next.byteCount
		header.blocks = append(header.blocks, next)
		next.firstBatch, next.offset = next.firstBatch+next.batchCount, next.offset+next.byteCount
	}
	header.index, err = history.DecodeIndex(decoder.Raw(decoder.Remaining()))
	return header, errors.Join(decoder.Err(), err, protocol.CheckRange("batch count", next.firstBatch-id.firstBatch, id.batchCount, id.batchCount))
}

func (h *segmentHeader) findBlock(batch uint64) blockLocation {
	return h.blocks[slices.IndexFunc(h.blocks, func(block blockLocation) bool { return batch-block.firstBatch < block.batchCount })]
}

// decodeBlock checks the checksums and the batch numbers, but no signature or Merkle path.
func decodeBlock(shard int, location blockLocation, frames []byte) ([]*ledgerrpc.Entry, error) {
	proofs, err := objectstore.ReadFrame(&frames, nil)
	if err != nil {
		return nil, err
	}
	shardSlices, err := columns.Decode(frames, int(location.batchCount))
	if err != nil {
		return nil, err
	}
	decoder, entries := codec.NewDecoder(proofs), make([]*ledgerrpc.Entry, len(shardSlices))
	for i, data := range shardSlices {
		entries[i] = &ledgerrpc.Entry{Certificate: protocol.ReadResultCertificate(decoder), Slices: []ledgerrpc.Slice{{Shard: shard, Path: decoder.Hashes(), Data: data}}}
		if expected := location.firstBatch + uint64(i); entries[i].Batch() != expected {
			decoder.Failf("batch is %d, expected %d", entries[i].Batch(), expected)
		}
	}
	return entries, decoder.Finish()
}

func verifyEntry(network *protocol.Network, entry *ledgerrpc.Entry) error {
	return errors.Join(entry.Certificate.Verify(network), entry.Slices[0].Verify(network, &entry.Certificate.Header))
}

// verifySegment decodes a whole segment, and checks every slice against its certificate and the index against the slices.
func verifySegment(network *protocol.Network, id segmentID, content []byte) error {
	header, err := decodeHeader(id, content)
	if err != nil {
		return err
	}
	index := history.NewIndexBuilder()
	for _, location := range header.blocks {
		entries, err := decodeBlock(id.shard, location, location.selectBytes(content))
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if err := verifyEntry(network, entry); err != nil {
				return err
			}
			index.AddEntry(entry, int(entry.Batch()-id.firstBatch))
		}
	}
	if !slices.Equal(index.Build(), header.index) {
		return errors.New("the index does not match the slices")
	}
	return nil
}
