package archive

import (
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// segmentVersion starts the header:
//
//	segment = seal header block*
//	header  = frame(version list(descriptor) history.Index)
const segmentVersion = 1

// segmentHeader belongs to one copy of a segment.
type segmentHeader struct {
	blocks []blockDescriptor
	index  history.Index
	// isSealed is set if a current ledger node has signed the header, and so the digests of all blocks.
	isSealed bool
}

// buildSegment returns a segment of the entries from read, whose seal is zero.
func buildSegment(id segmentID, read func(batch uint64) (*ledgerrpc.Entry, error)) ([]byte, error) {
	var descriptors []byte
	var blocks [][]byte
	var pending []*ledgerrpc.Entry
	index, pendingBytes := history.NewIndexBuilder(), 0
	for offset := range id.batchCount {
		entry, err := read(id.firstBatch + offset)
		if err != nil {
			return nil, err
		}
		if entry = entry.SelectShards([]int{id.shard}); len(entry.Slices) == 0 {
			return nil, fmt.Errorf("the record of batch %d has no slice of shard %d", entry.Batch(), id.shard)
		}
		index.AddEntry(history.CollectIndexInput(entry), int(offset))
		if pending, pendingBytes = append(pending, entry), pendingBytes+entry.DataBytes(); pendingBytes < targetBlockBytes && offset+1 < id.batchCount {
			continue
		}
		descriptor, content, err := encodeBlock(pending)
		if err != nil {
			return nil, err
		}
		descriptors, blocks, pending, pendingBytes = append(descriptors, descriptor...), append(blocks, content), nil, 0
	}
	header := slices.Concat(codec.AppendCount([]byte{segmentVersion}, len(blocks)), descriptors, index.Build())
	return slices.Concat(slices.Insert(blocks, 0, objectstore.AppendFrame(make([]byte, sealBytes), header))...), nil
}

// decodeHeader decodes the start of a segment.
func decodeHeader(network *protocol.Network, id segmentID, prefix []byte) (*segmentHeader, error) {
	rest := prefix[min(sealBytes, len(prefix)):]
	content, err := objectstore.ReadFrame(&rest, nil)
	if err != nil {
		return nil, err
	}
	header, decoder := &segmentHeader{isSealed: hasValidSeal(network, id, prefix)}, codec.NewDecoder(content)
	decoder.Version(segmentVersion)
	nextBatch, offset := id.firstBatch, int64(len(prefix)-len(rest))
	for range decoder.Int(int(id.batchCount)) {
		descriptor := readDescriptor(decoder, nextBatch, id.batchCount, &offset)
		header.blocks, nextBatch = append(header.blocks, descriptor), nextBatch+descriptor.batchCount
	}
	header.index, err = history.DecodeIndex(decoder.Raw(decoder.Remaining()))
	return header, errors.Join(decoder.Err(), err, protocol.CheckRange("batch count", nextBatch-id.firstBatch, id.batchCount, id.batchCount))
}

func (h *segmentHeader) findBlock(batch uint64) *blockDescriptor {
	return &h.blocks[slices.IndexFunc(h.blocks, func(block blockDescriptor) bool { return batch-block.firstBatch < block.batchCount })]
}

func verifyEntry(network *protocol.Network, entry *ledgerrpc.Entry) error {
	return errors.Join(entry.Certificate.Verify(network), entry.Slices[0].Verify(network, &entry.Certificate.Header))
}

// verifySegment checks a whole segment against its seal or, without a valid one, against its certificates.
func verifySegment(network *protocol.Network, id segmentID, content []byte) error {
	switch header, err := decodeHeader(network, id, content); {
	case err != nil:
		return err
	case header.isSealed:
		return header.verifyDigests(content)
	default:
		return header.verifyEntries(network, id, content)
	}
}

func (h *segmentHeader) verifyDigests(content []byte) error {
	for _, descriptor := range h.blocks {
		_, err := descriptor.proofs.selectBytes(content, 0)
		for i := 0; i < len(descriptor.partitions) && err == nil; i++ {
			_, err = descriptor.partitions[i].selectBytes(content, 0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// verifyEntries checks every slice against its certificate, and the index against the slices.
func (h *segmentHeader) verifyEntries(network *protocol.Network, id segmentID, content []byte) error {
	index := history.NewIndexBuilder()
	for _, descriptor := range h.blocks {
		entries, err := decodeEntries(id.shard, &descriptor, content)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			// A reader replaces the record of a batch that a recovery skips by its placeholder.
			if err := verifyEntry(network, entry); err != nil && network.FindRecovery(entry.Batch()) == nil {
				return err
			}
			index.AddEntry(history.CollectIndexInput(entry), int(entry.Batch()-id.firstBatch))
		}
	}
	if !slices.Equal(index.Build(), h.index) {
		return errors.New("the index does not match the slices")
	}
	return nil
}
