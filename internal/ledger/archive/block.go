package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/ledger/archive/columns"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// A block holds consecutive batches. Its sections are partitioned by key, so that a query of one trader or
// instrument decodes little else:
//
//	block      = proofs partition*
//	proofs     = frame((certificate path sliceVersion saltKey)*)
//	partition  = columns of each batch's sections from firstKey to lastKey
//	descriptor = batchCount extent list(firstKey lastKey extent)
//	extent     = byteCount SHA-256
const (
	// targetBlockBytes of slices end a block. A read of one whole slice decodes that much.
	targetBlockBytes = 4 << 20
	// targetPartitionBytes of sections end a partition. Smaller ones compress less.
	targetPartitionBytes = 128 << 10
)

// extent is a range of a segment.
type extent struct {
	offset, byteCount int64
	digest            protocol.Hash
}

func appendExtent(buffer, content []byte) []byte {
	digest := sha256.Sum256(content)
	return append(codec.AppendCount(buffer, len(content)), digest[:]...)
}

// readExtent advances offset to the end of the extent.
func readExtent(decoder *codec.Decoder, offset *int64) extent {
	read := extent{*offset, int64(decoder.Int(math.MaxInt32)), decoder.Hash()}
	*offset = read.getEnd()
	return read
}

func (e extent) getEnd() int64 { return e.offset + e.byteCount }

// selectBytes returns e from content, which starts at contentOffset of the segment.
func (e extent) selectBytes(content []byte, contentOffset int64) ([]byte, error) {
	start, end := e.offset-contentOffset, e.getEnd()-contentOffset
	if end > int64(len(content)) || sha256.Sum256(content[start:end]) != e.digest {
		return nil, fmt.Errorf("%w: the %d bytes at offset %d do not have their digest", storage.ErrCorrupt, e.byteCount, e.offset)
	}
	return content[start:end], nil
}

type partition struct {
	keyRange
	extent
}

// blockDescriptor locates the block of batchCount batches from firstBatch.
type blockDescriptor struct {
	firstBatch, batchCount uint64
	proofs                 extent
	partitions             []partition
}

func readDescriptor(decoder *codec.Decoder, firstBatch, maxBatchCount uint64, offset *int64) blockDescriptor {
	return blockDescriptor{firstBatch, uint64(decoder.Int(int(maxBatchCount))), readExtent(decoder, offset),
		codec.ReadList(decoder, func(decoder *codec.Decoder) partition {
			return partition{keyRange{decoder.Uvarint(), decoder.Uvarint()}, readExtent(decoder, offset)}
		})}
}

// encodeBlock requires one slice in each of entries. It checks that the block decodes to them.
func encodeBlock(entries []*ledgerrpc.Entry) (descriptor, content []byte, err error) {
	ranges := planPartitions(entries)
	proofs, partitions := splitSlices(entries, ranges)
	content = objectstore.AppendFrame(nil, proofs)
	descriptor = codec.AppendCount(appendExtent(codec.AppendCount(nil, len(entries)), content), len(ranges))
	for i, keys := range ranges {
		start := len(content)
		if content, err = columns.Append(content, partitions[i]); err != nil {
			return nil, nil, err
		}
		descriptor = appendExtent(binary.AppendUvarint(binary.AppendUvarint(descriptor, keys.firstKey), keys.lastKey), content[start:])
	}
	return descriptor, content, checkBlock(descriptor, content, entries)
}

func planPartitions(entries []*ledgerrpc.Entry) (ranges []keyRange) {
	byteCounts := map[uint64]int{}
	for _, entry := range entries {
		for sections := protocol.NewSliceReader(entry.Slices[0].Data); sections.Next(); {
			byteCounts[computeKey(sections.Kind, sections.ID)] += len(sections.Encoded)
		}
	}
	byteCount := targetPartitionBytes
	for _, key := range slices.Sorted(maps.Keys(byteCounts)) {
		if byteCount += byteCounts[key]; byteCount > targetPartitionBytes {
			ranges, byteCount = append(ranges, keyRange{firstKey: key}), byteCounts[key]
		}
		ranges[len(ranges)-1].lastKey = key
	}
	return ranges
}

// splitSlices returns, for each of ranges, one slice per entry.
func splitSlices(entries []*ledgerrpc.Entry, ranges []keyRange) (proofs []byte, partitions [][][]byte) {
	partitions = make([][][]byte, len(ranges))
	for _, entry := range entries {
		slice := &entry.Slices[0]
		sections, rest := protocol.NewSliceReader(slice.Data), slice.Data[1:]
		hasSection := sections.Next()
		for i, keys := range ranges {
			length := 0
			for ; hasSection && computeKey(sections.Kind, sections.ID) <= keys.lastKey; hasSection = sections.Next() {
				length += len(sections.Encoded)
			}
			partitions[i], rest = append(partitions[i], append(protocol.AppendSliceHeader(nil), rest[:length]...)), rest[length:]
		}
		proofs = codec.AppendBytes(append(codec.AppendHashes(entry.Certificate.Append(proofs), slice.Path), slice.Data[0]), rest)
	}
	return proofs, partitions
}

func checkBlock(descriptor, content []byte, expected []*ledgerrpc.Entry) error {
	described := readDescriptor(codec.NewDecoder(descriptor), expected[0].Batch(), uint64(len(expected)), new(int64))
	actual, err := decodeEntries(expected[0].Slices[0].Shard, &described, content)
	if err == nil && !slices.EqualFunc(actual, expected, func(a, b *ledgerrpc.Entry) bool {
		return slices.EqualFunc(a.EncodeParts(), b.EncodeParts(), bytes.Equal)
	}) {
		return fmt.Errorf("the block from batch %d does not decode to its entries", described.firstBatch)
	}
	return err
}

// block is decoded one partition at a time. That checks digests and batch numbers, but no signature or Merkle path.
type block struct {
	*blockDescriptor
	// entries have slices without sections.
	entries []ledgerrpc.Entry
	// decoded holds each partition's slices, or nil.
	decoded [][][]byte
}

// decodeBlock decodes no partition. content starts at contentOffset of the segment.
func decodeBlock(shard int, descriptor *blockDescriptor, content []byte, contentOffset int64) (*block, error) {
	frame, err := descriptor.proofs.selectBytes(content, contentOffset)
	if err != nil {
		return nil, err
	}
	proofs, err := objectstore.ReadFrame(&frame, nil)
	decoder, b := codec.NewDecoder(proofs), &block{blockDescriptor: descriptor, decoded: make([][][]byte, len(descriptor.partitions))}
	for offset := range descriptor.batchCount {
		certificate := protocol.ReadResultCertificate(decoder)
		slice := ledgerrpc.Slice{Shard: shard, Path: decoder.Hashes(), Data: slices.Concat(decoder.Raw(1), decoder.Bytes(protocol.SaltBytes))}
		b.entries = append(b.entries, ledgerrpc.Entry{Certificate: certificate, Slices: []ledgerrpc.Slice{slice}})
		if expected := descriptor.firstBatch + offset; certificate.Header.Batch != expected {
			decoder.Failf("batch is %d, expected %d", certificate.Header.Batch, expected)
		}
	}
	return b, errors.Join(err, decoder.Finish())
}

// decodePartitions returns the length of the slices that it has decoded. content starts at contentOffset of the segment.
func (b *block) decodePartitions(indexes []int, content []byte, contentOffset int64) (byteCount int, err error) {
	for _, index := range indexes {
		frames, err := b.partitions[index].selectBytes(content, contentOffset)
		if err != nil {
			return 0, err
		}
		decoded, err := columns.Decode(frames, len(b.entries))
		if err != nil {
			return 0, err
		}
		for _, slice := range decoded {
			byteCount += len(slice)
		}
		b.decoded[index] = decoded
	}
	return byteCount, nil
}

func (d *blockDescriptor) selectPartitions(isSelected func(keyRange) bool) (indexes []int) {
	for index := range d.partitions {
		if isSelected(d.partitions[index].keyRange) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// assembleEntry returns batch with the sections of the partitions at indexes, which must be decoded. With every
// partition, that is the certified slice.
func (b *block) assembleEntry(batch uint64, indexes []int) *ledgerrpc.Entry {
	entry := b.entries[batch-b.firstBatch]
	slice := entry.Slices[0]
	parts, saltKey := [][]byte{slice.Data[:1]}, slice.Data[1:]
	if len(indexes) < len(b.partitions) {
		parts[0], saltKey = protocol.AppendSliceHeader(nil), nil
	}
	for _, index := range indexes {
		parts = append(parts, bytes.TrimPrefix(b.decoded[index][batch-b.firstBatch], protocol.AppendSliceHeader(nil)))
	}
	slice.Data = slices.Concat(append(parts, saltKey)...)
	entry.Slices = []ledgerrpc.Slice{slice}
	return &entry
}

// decodeEntries decodes a whole block of segment.
func decodeEntries(shard int, descriptor *blockDescriptor, segment []byte) (entries []*ledgerrpc.Entry, err error) {
	indexes := descriptor.selectPartitions(selectAll)
	b, err := decodeBlock(shard, descriptor, segment, 0)
	if err == nil {
		_, err = b.decodePartitions(indexes, segment, 0)
	}
	for offset := uint64(0); offset < descriptor.batchCount && err == nil; offset++ {
		entries = append(entries, b.assembleEntry(descriptor.firstBatch+offset, indexes))
	}
	return entries, err
}
